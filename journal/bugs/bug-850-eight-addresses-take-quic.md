# Bug 850: clients at eight addresses can keep unlisted gateways on TCP

**Open.** **Found by** a separate review of the promises, among the caveats in the documents.

**How it shows.** A guardian lets 32 clients use QUIC, four from one address. Once those are taken, an unlisted gateway's lossy link stays on TCP, where it is served but carries less. No answer is wrong.

**The cause.** Permits go to those who come first, and last as long as their links. One accepted request earns one.

**The way round.** [List the gateway](../../docs/operator-reference.md#listed-gateways). It then needs no permit.

**What could mend it.** The link with the least weight could make way. But a link cannot move back to TCP, so that would let strangers cut others' connections. It was not built.

**The test.** runtime: `clients_at_eight_addresses_leave_a_permit_for_a_ninth` is expected to fail. It asks for the permits alone: we did not run this on real processes.
