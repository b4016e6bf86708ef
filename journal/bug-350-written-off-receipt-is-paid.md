# Bug 350: a redemption that was written off is still paid

**Open.** Found by a separate review.

**How it shows.** Operators restart with `--accept-loss`. The notes of a lost redemption can be spent again, and the reserve also pays its receipt. The audit then shows the shortfall.

**The cause.** The ledger that named those notes is gone, and a receipt does not name them.

| option | why not |
|---|---|
| the reserve refuses receipts at the positions that a restart leapt over | The member has given up her notes for that receipt, and her wallet would wait for the payout for ever. It also misses a position that was used again. |
| and wallets then submit the lost request again | It would mend redemptions whose notes are still unspent, and changes both wallets. Not built, for lack of time. |

Neither helps with a lost reissue, whose old and new notes both stay valid. That is the loss for which the operators sign.

**The test.** reserve-server: `a_redemption_that_was_written_off_is_not_paid`, which is expected to fail.
