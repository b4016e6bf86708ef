# Bug 900: a restored reserve exported a payout again

**Mended.**

**How it showed.** The reserve was restored from a backup that was older than an `export`. The money was back at the member's cash-out address, and the next export paid it again, unless the keeper had repeated each payout as a debit by hand.

**The cause.** Guardians notice that the journal has gone back, and have their own payouts made again. Nothing tied that to what had left through the bank.

**The fix** has two rules, in `bank/lost_exports.rs`.

1. A payout's id names the account that it debited, with a keyed check over the id and the amount. So the pain.001 file enters a lost payout, and so does its debit or its return in any statement, even if the member's enrolment was lost too. If the money has yet to be paid again by the mint, the debit waits as any other from the keeper's records does.
2. The folder stores the generation of the pin under which it knows all exports, and exports only while t guardians report that generation. An adoption changes it, and a copy or `go-alone` has none. `reserve resume-exports` takes the files and stores the new one. This needs a table of its own, since the flag of a copy is cleared by `confirm`, and an image never has it.

**Options that lost.**

- *Make the repeat the same file.* A payout is all that an address holds, so a later redemption changes its amount. Banks also keep the ids of past uploads for a limited time, if at all.
- *Set a flag when a run finds itself outdated.* The same image can be started again after the adoption, and that run is never outdated.
- *Wait for a statement that closes after the restore.* It shows no file that the bank has accepted and not booked yet, nor that no earlier statement was skipped. It would cost a day and still need the keeper's word.

**What remains the keeper's.** No folder can tell that the files it was shown are all. If one is left out, the first statement with its debits enters it.

**The tests.** harbormint: `a_restored_reserve_exports_no_payout_again`, and the two after it.
