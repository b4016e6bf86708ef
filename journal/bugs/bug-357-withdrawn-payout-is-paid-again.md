# Bug 357: after an adoption, a payout that was withdrawn could be spent again

**Found by** a separate test of the operator's tools.

**How it shows.** A member redeems 1,000, and takes the cash. The reserve goes back to a backup that lacks both. The adoption pays her again, and she deposits that before the keeper repeats the debit.

**The cause.** The debit can be repeated only after the payout, and the fifth approval allows payouts and transfers at once.

| option | verdict |
|---|---|
| transfers wait for `reserve confirm`, also after an adoption | Every adoption would then need the keeper, and a stop of the reserve. |
| the reserve keeps a debit `--from-records` that the account cannot cover, and makes it in the commit that pays that account | Chosen. It takes a table, and a look-up for each payout. |

**The fix.** The keeper repeats every debit before the adoption. One that its account cannot cover waits in the table `arrears`, and is made in the commit that brings the money.
The account pays nothing meanwhile, or the member could spend the first of two payouts. No table could hold such a debit: the journal has only what is made, and a refusal is final.
`present` took its payout for the journal's last movement, which a debit can now follow. It names the number instead.

**The cost.** A look-up for each payout and transfer. A mistaken debit blocks its account until the keeper credits as much.
The reserve cannot know of a debit that the keeper has not repeated, so the guide has them finish before operators sign.

**The tests.** reserve-server: `a_payout_that_is_made_again_is_not_there_to_be_spent_again`, whose debit now says that it is from the records, and `an_account_pays_nothing_while_a_repeated_debit_waits_for_the_rest`. federation: `a_copy_takes_a_debit_only_from_the_keepers_records`.

At first a waiting debit bound only its own account: see [bug 520](bug-520-passed-on-and-withdrawn.md).
