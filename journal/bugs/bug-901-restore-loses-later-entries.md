# Bugs 901 and 902: a restore lost all entries since the backup

**Mended** by [the mirror](../mirror.md).

**How it showed.** A member deposits 30.00 of 50.00 after the day's backup, and the reserve's disk is lost. After the restore the member has the notes, and 50.00 in the account (901).
If the lost entry is a `cash-out --from-account` that was exported, `resume-exports` enters a debit that nothing covers. No account can pay then, and no command names that debit (902).

**The cause.** The journal is on one disk. The guardians' pin shows that lines are lost, but not what they said.

**The tests.** harbormint: `reserve_restored`.
