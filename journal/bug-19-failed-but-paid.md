# Bug 19: "Failed" is shown for a payout that was made

**Partly mended.** What is left takes a backup or a copy of the wallet's files.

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

**Open:** if a redemption or lock is pending when the files are copied, and one copy then makes it under another tag, the other gets error 201 and calls it failed.
It warns that a copy may have made the payment. Keeping the salt across tags would not be enough: the mint refuses spent notes before it looks at the tag, so the copy
never comes to the request that was paid. It would have to search all tags, as a restore does, and we did not build that.
`a_payout_that_a_copy_has_made…`, in [`open.rs`](../crates/wallet/tests/wallet/open.rs), is expected to fail.
