# Bug 19: "Failed" is shown for a payout that was made

**Partly mended.** What is left takes a copy of the wallet's files that is made and used while the paying command still runs.

## How it showed

The disk filled up after the mint's yes, or standard output was closed. `redeem 300` exited with 1, the member repeated it, and the shop had 600.

## The cause

Only a missing answer counted as "not finished", although an operation that is on disk is resumed after any error. A failed print replaced the exit status.

## The fix

- Every error of an operation that is on disk is 722, with status 3 and its number ([`finish.rs`](../crates/wallet/src/finish.rs)).
- A commit can fail in its last sync and count all the same. So after a failed first commit the wallet looks for the operation, and
  reports a failure only if it is not there (`Wallet::begin`).
- The report of a payment cannot fail, and a print that fails changes no payment's status. Standard error says what was done
  ([`output.rs`](../crates/harbormint/src/wallet/output.rs)). A command that only shows something, such as `words`, still exits with 1.
- An earlier operation's trouble is never reported as the command's own.

On the way we found that a deposit counted twice, as pending and as spendable, if the wallet stopped between its last two writes. That is mended too.

## The tests

[`disks.rs`](../crates/wallet/tests/wallet/disks.rs) fills the disk at each write of a redemption, a lock, a deposit and a `receive`. All four got error 704 before the fix, for
an operation that was then carried out. [`mishaps.rs`](../crates/harbormint/tests/wallet/mishaps.rs) fails each of the first twelve syncs of a real `redeem`, and prints to `/dev/full`. Both of those failed with the program from
before the fix. The two scripted cases that first showed the bug now pass.

## Cost, and what is left

In JSON, `balance` is `null` if it cannot be read after a payment. A `send` that cannot be printed exits with 0, and `token NUMBER` prints it.

A separate review found that the [salt](bug-20-a-token-pays-once.md) had added a case. A backup from amid a redemption in parts salted its next part anew, and said "only 1,024 is paid" of 1,040 that were.
Each later part's salt now follows from the part before. `a_backup_from_amid_a_redemption_in_parts…`, in [`fees.rs`](../crates/wallet/tests/wallet/fees.rs), failed before that.

If a redemption or lock was pending when the files were copied, and one copy then made it under another tag, the other got error 201 and called it failed.
The mint refuses spent notes before it looks at the tag, so that copy never comes to the request that was paid. Now a payment that is read back from the files, and whose notes prove spent,
ends as [not known](../docs/wallet.md#what-the-wallet-knows). That holds even if only some are read as spent: a reading is settled note by note, so cheats and guardians that are behind could make it look so.
`a_payout_that_a_copy_has_made…`, in [`outcomes.rs`](../crates/wallet/tests/wallet/outcomes.rs), and `a_backup_does_not_say…`, in [`reports.rs`](../crates/harbormint/tests/wallet/reports.rs), on real processes, failed before that.

The price is a new status, `unknown`, which an older program cannot read from the files, and that a wallet which was merely overtaken also says so of a pending payment.
A payment that is begun and refused within one command is still called failed. That is wrong only if a copy is taken while the command waits, and makes the payment under another tag before the command has its answer.
`a_payout_that_a_copy_makes_while…`, in [`open.rs`](../crates/wallet/tests/wallet/open.rs), shows that, and is expected to fail.

## The web wallet

**Mended.**

If a write failed after the operation was on disk, the call threw, the form showed the error above its live button, and the redemption completed by itself.

`Wallet.finish` no longer throws: after any error it returns the operation as it stands, and the screen goes to its page, which says not to do it again. A call that throws has paid nobody and never will. The first screen says when the browser cannot save the wallet (704). A restore that has begun and cannot end throws 722.

`web/test/endings.test.ts` fills the disk at every write of each kind of payment. It failed before the fix for a lock, a redemption and a deposit. The first case is in `web/browser-test/mishaps.test.ts`, and failed in Chromium against the binary before the fix. A second there keeps the storage full.

The rule rests on the store: a write that is rejected must have changed nothing. IndexedDB promises that. The full disk is a `put` that throws, not a real one.
