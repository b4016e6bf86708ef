# Bug 900: a restored reserve exports a payout again

Open.

**How it shows.** The reserve is restored from a backup that is older than an `export`. The money is back at the member's cash-out address, and the next export pays it again.

**What limits it.** Guardians notice that the reserve has gone back, and nothing is exported until operators adopt its journal. Once a statement with the first payout is imported, that debit is unmatched and stops exports.
So it takes a keeper who skips [the manual's debits](../../docs/bank.md#after-a-restore), and who exports before that statement or dismisses its debit.

**A design, not built.** After a restore or an adoption, refuse to export until a statement that closes after that day has been imported. Let `export --from-records FILE` enter the lost batches from their pain.001 files.

**The test.** harbormint: `a_restored_reserve_exports_no_payout_again`.
