# One outcome for every transfer, and what a wallet may believe

These came from reasoning about what an attacker on the wire can do, not from a failure that we saw.

## A transfer that the reserve refuses

A wallet signs a deposit, the reserve says "not enough money", and the wallet forgets it. Whoever saw
the bytes can send them again once the account is full. Or he can forge the "no" to a transfer that
was made. Either way money reaches the mint that the wallet does not claim.

| option | why not, or why |
|---|---|
| a sequence number for each account | One account could have only one transfer under way, and two devices would collide. |
| an expiry time | The reserve would need a clock, which its simulated form must not have. |
| **record and sign refusals too** | A transfer has one verdict for ever. It costs a row for each refusal. |

The same rule then holds on both sides of the wallet: only a signed answer ends an operation.

With calls sharing one fsync, a test build on a shared machine made 871 transfers a second one at a
time, and 9,575 with 64 under way.

## Which attestations the reserve drops

Each guardian sends its own attestation of a redemption, so the reserve must hold some until t agree,
and must bound them. If it dropped the first to arrive, guardians that deliver a long backlog in
different orders might never overlap. It drops the highest position, so all honest guardians' piles
hold the same oldest redemptions.

## Refused requests could hide money from a restore

A restore stops after 100 tags with no record. A refused request uses up a counter and leaves none, and
anyone can cause one by handing over a spent token.

| option | |
|---|---|
| always a new counter | 100 spent tokens hide every later note. The test of this fails without the bound. |
| reuse the counter after a refusal | The guardians can link each refused request to the member's next. |
| **new counters, up to 64 past the last record** | Linkable only after 64 refusals in a row. A payer can cause those: see [linking](linking.md#tags). |

## The claim key needs no counter

With a counter, two devices on one seed could sign the very same transfer, and take it for two. A
deposit has a random nonce instead, and its claim key follows from that. The reserve's journal
publishes the nonce, so a restore can still find the key.

## Do the tests notice?

We broke seven checks, one at a time. Five were caught. Two were not: taking a true certificate for
some other deposit, and dropping the oldest attestation in place of the newest. The tests were made
stricter, and now catch both.
