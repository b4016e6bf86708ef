# Bug 1248: after a restart had lost a payout, the audit said "NOT backed" for good

**Mended.** A separate test of the operator's tools found it. `amend` audits first, so the fees were not paid again, but no later fees could be paid out either.

**How it showed.** The reserve had paid out the fees. The guardians went back to before that, with `--accept-loss`, and the amendment came back. The audit said that the reserve's payouts are not the ledger's, although the account covered every note.
A lost redemption did the same, even once its shortfall was paid in.

**The cause.** The audit took every payout that the ledger lacks for a forgery, which it never passes.

**The fix.** A payout whose receipt is good, and is from before an accepted loss, counts only against the balance. So it takes from the fees first, as any loss does, and `amend` pays out no more than is left of them. A position shows how many losses came before it, so the audit needs nothing new for that.
After [a reversion](bug-1451-backups-of-an-earlier-era.md) the amendments lack the roster that signed such a receipt, so the audit takes that from the reserve's eras.

**What lost.** An entry that writes the payout off in the ledger would have changed its format, and would have served only for fees.

**The cost.** t leaked keys could date a forged payout before such a loss. The audit would then show it only as a loss, but an honest reserve pays no such receipt. The ledger goes on counting the lost fees, and the audit shows them as spent.

**The tests.** federation: `a_mint_is_backed_after_a_restart_has_lost_only_a_payout_of_fees`, and the end of `a_restart_that_accepts_a_loss_reopens_backups_beside_a_sound_reserve`.
