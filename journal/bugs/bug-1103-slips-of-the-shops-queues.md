# Bug 1103: transfers wait for each other, pauses add up, and two shops share an event's id

**Mended.** A separate test of the shop found all four.

| It showed as | because | Now |
|---|---|---|
| With the reserve down, a refund by token waited 16 s for each payout before it. | Each waited the reserve out in turn. | Only the first of a round does, and the others get a second each. |
| After a restart that accepted a loss, refunds failed with "can spend only 0.00". | The whole balance was in a reissue, and too little money was final. | Money on its way in makes a transfer wait, and the shop carries that reissue on. |
| One `Retry-After` was served twice. | An answer that came during a pause began a new one. | A pause ends at a time, and not after a length. |
| Two shops gave `payout.done` one id. | It followed from the `Idempotency-Key` alone. | It follows from the shop's account too. An event of release 0.5 that a restore finds again has a new id. |

The tests are `a_refund_by_token_does_not_wait_out_each_payout_to_a_silent_reserve` and `two_shops_give_their_events_different_ids`. The second and the third have no test in the project yet.

A customer's token that needed a new page also waited up to 15 s for a payout whose reserve was silent, since that payout held the wallet's turn to spend. The treasurer now gives the turn up a second after the mint has taken a payout. The test is `test_a_token_does_not_wait_behind_a_payout_whose_reserve_is_silent` in `lab/blackbox/test_shop.py`.
