# Bug 1248: after a restart has lost a payout of fees, the audit says "NOT backed" for good

**Open.** A separate test of the operator's tools found it. `amend` audits first, so the fees are not paid again, but no later fees can be paid out either.

**How it shows.** The reserve has paid out the fees. The guardians go back to before that, with `--accept-loss`, and the amendment comes back. The audit says that the reserve's payouts are not the ledger's, although the account covers every note.

**The cause.** For a link that comes back, the ledger files no payout, since the reserve may have made it already. So it still counts those fees, and its chain of payouts lacks one that the journal has.

**What to try.** The ledger needs an entry that writes such a payout off, since the replay of ordered blocks must not change. It has not been tried.

**The test.** federation: `a_mint_is_backed_after_a_restart_has_lost_only_a_payout_of_fees` is expected to fail.
