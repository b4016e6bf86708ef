# Bug 850: clients at eight addresses could keep unlisted gateways on TCP

**Mended. Found by** a separate review of the promises, among the caveats in the documents.

**How it showed.** A guardian lets 32 clients use QUIC, four from one address. Once those were taken, an unlisted gateway's lossy link stayed on TCP, where it is served but carries less. No answer was wrong.

**The cause.** Permits went to those who came first, and lasted as long as their links. One accepted request earned one.

**The fix.** A link counts its accepted requests, which fade in 5 s. Its claim is one more than that count, divided by the permits of its address.
When no permit is free, a caller takes that of the weakest claim, if its own is over twice as strong. To keep a gateway out, a crowd must now bring half of that gateway's rate on each of 32 links.
A smaller limit for each address would only have raised the number of addresses from eight to 32.

**What it costs.** A link cannot be made to go back to TCP, so the one that makes way is closed, and its client dials again. Strangers can so cut the link of a gateway that brings less than any of them.
That happens once, since the new link is on TCP until it outworks another. Listed gateways need no permit. No format or message has changed.

**The tests** are in runtime: `clients_at_eight_addresses_leave_a_permit_for_a_ninth`, which was expected to fail, `a_busy_gateway_gets_a_permit_from_any_crowd_and_keeps_it` and `work_that_was_brought_long_ago_holds_no_permit`.
They ask for the permits alone. No test closes a real link for a busier one.
