# One kind of signed message for everything that a guardian says

**Problem.** A guardian has to vouch for outcomes, shares, reads and deposits, 15,000 times a second,
and each must be provable on its own. One Ed25519 signature for each would cost 16 µs to make and
43 µs to check, seven times over at the gateway.

**Options.** These were weighed on paper. Only the last was built.

| | receipt | what a gateway must receive | mechanisms |
|---|---|---|---|
| a signature for each statement | 5 × 64 B | its own answers | one |
| all sign each block's outcome root; a second root for shares; a fresh signature for retries and reads | 5 × 64 B and one path | a path into every block for each of its requests | three |
| **each guardian signs a root over whatever it is sending to one connection** | 5 × (109 B and a path of up to 12 hashes) | its own answers, with no paths | one |

The first design was the second row. Writing it out showed that its fall-back (attest the same leaf
afresh, under a root of the guardian's own) has to exist for retries anyway, and that a wallet has to
accept both forms. So the fall-back became the only form. It is called a bulletin.

**What it costs.** A receipt carries five paths, about 1.5 KB under load where it would have been 0.7.

**What it gives.**

- Receipts, refusals, deposit attestations and payout orders are all one type, `Certificate`.
- Batching needs no timer. Whatever queued up while the last frame was written goes in the next.
- A block's root would have compared guardians' histories for free. To keep that, each bulletin's
  header carries the signer's position and the head of a hash chain through all its changes.

**Payouts.** The guardians were to assemble a receipt among themselves and then deliver it. Instead
each delivers its own attestation and the reserve counts to t, as a multi-signature account would.
That removed a gossip protocol.

**A trap found while writing it.** A watch names an id and a tag, and nothing binds the two. If a
guardian answered "refused: the tag is used" to a watch, anyone could pair an accepted id with
another request's tag and get a signed lie out of an honest guardian. A refusal is signed only for a
whole request, whose id the guardian has computed.
