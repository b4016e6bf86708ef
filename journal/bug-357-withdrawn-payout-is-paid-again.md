# Bug 357: after an adoption, a payout that was withdrawn can be spent again

**Open.** Found by a separate test of the operator's tools.

**How it shows.** A member redeems 1,000, and takes the cash. The reserve goes back to a backup that lacks both. The adoption pays her again, and she deposits that before the keeper repeats the debit.

**The cause.** The debit can be repeated only after the payout, and the fifth approval allows payouts and transfers at once.

| option | verdict |
|---|---|
| transfers wait for `reserve confirm`, also after an adoption | Every adoption would then need the keeper, and a stop of the reserve. |
| the reserve keeps a debit `--from-records` that the account cannot cover, and makes it in the commit that pays that account | The one to try. It takes a table, and a look-up for each payout. |

Neither was built, for lack of time.

**The test.** reserve-server: `a_payout_that_is_made_again_is_not_there_to_be_spent_again`, which is expected to fail.
