# Bug 350: a redemption that was written off was still paid

**Found by** a separate review.

**How it showed.** Operators restarted with `--accept-loss`. The notes of a lost redemption could be spent again, and the reserve also paid its receipt.

**The cause.** The reserve took t attestations for proof that the ledger has a redemption, also when they were of a history that had been given up.

| option | verdict |
|---|---|
| refuse the positions that the restart leapt over | It misses a position that restored guardians used again. |
| refuse whole receipts, and take only guardians' deliveries | Anybody can hand in an old bulletin. |
| count only what was signed after the leap | Chosen. Each attestation already says where its signer's ledger stood. |

**The fix.** For a position from before the last write-off, an attestation counts only if its signer's ledger had made that leap. Guardians sign their unpaid redemptions anew for each delivery, so those that the ledger kept are paid.
A payout that was made is still acknowledged. A lost request can be submitted again, and is then paid once under its id.

**The cost.** A look-up of the eras for each delivery. A wallet that does not submit the request again waits for its payout until a restore finds the notes.

**What cannot be mended.** A payout that was made before the restart, and a lost reissue, whose old and new notes both stay valid. Nothing that is left names their notes. That is the loss for which the operators sign.

**The tests.** reserve-server: `a_redemption_that_was_written_off_is_not_paid`. federation: `after_a_loss_the_reserve_pays_only_the_redemptions_that_the_ledger_has`.
