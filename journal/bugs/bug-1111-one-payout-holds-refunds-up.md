# Bug 1111: one payout that waits for the reserve holds each refund up

**Mended.** A separate test of the shop found it. With the reserve down and one payout waiting, each refund by token took 15 to 45 s.

Each round waited the reserve out for the first payout. The upkeep did so again, and both held the wallet's turn to spend.

A transfer that waits for the reserve now gives way within a second to a refund that needs no reserve and has had no try yet. The upkeep leaves its other operations for later while a transfer waits there.

Remembering from round to round that the reserve is silent was rejected: a reserve that takes over a second would never be heard again. As it is, such a reserve's payouts stay `pending` only while refunds follow each other without a pause.

The test is `refunds_by_token_pass_a_payout_that_waits_for_the_reserve`.
