# Bug 75: A restore succeeds without the notes of a request that is ordered meanwhile

**Partly mended.** What is left takes a cheating guardian, and honest ones that stay behind for a whole round of reads.

## How it showed

A separate review found it by reading, in both wallets. A phone is lost with a request in flight, and a gateway keeps that request until the member restores.

- It lets a redemption through after the search for records, and before the check of their notes. The restore succeeded without the change: 84 where 90 was due, in the web wallet.
- It lets the claim of a deposit through after the search. The restore succeeded with 0 of 100. The command line left a line in the history, unless the reserve had been silent, and the web wallet none.

A second restore found the money, but nothing told the member to make one.

## The cause

A restore reads twice, and took both reads for one moment: the request's inputs were spent, and its record was not there. The late look for deposits took any claim for one
whose notes the search had found. And `restore` did not look at how the deposits ended that it had taken up.

## The fix

- After the check, the search asks once more for the tags that had no record, and checks the notes of those that have one now. A third look is not needed: only a device that is still in use can spend
  those, and an older note that is spent later makes the reissue report error 201.
- The late look for deposits takes one up if its claim has an unspent note that the wallet does not know. It then ends as claimed by another device, and says to restore if that is lost.
- On the command line, a restore whose deposit ends so reports error 201, with the amount.

## The tests

[`late.rs`](../crates/wallet/tests/wallet/late.rs) has each request ordered at every moment of a restore, and a claim while the reserve is silent. `web/test/late.test.ts` has the two cases above. All five failed before the fix.
One more in each holds that a deposit whose notes the search has found is not taken up again.

## Cost, and what is left

One more round of five or more reads in each restore, of tags that it has shown already. After a silent reserve, one more check. That shows the guardians the notes of a deposit which another device has made since, as a restore would.
An error of the web wallet and a warning of the command line have a sentence more. No format changes.

A lost device's request for a *token* that is ordered after the restore cannot be known to it, and takes another, as [the guide](../docs/wallet.md#restoring) says.

"Spent" takes f+1 guardians, and "no record" t. So with a cheat among both, the check can show a request's inputs spent while the second look still lacks its record. The request has no receipt
until then, and a later restore finds its notes. `guardians_that_are_behind_do_not_make_a_restore_succeed…`, in [`open.rs`](../crates/wallet/tests/wallet/open.rs), is expected to fail. The web wallet reads in the same way.
We have not tried the fix, which is to hold the second look to the check's position, as [a failed payment](bug-19-failed-but-paid.md#copies) does. There it twice needed mending, and a mistake here would stall every restore.
