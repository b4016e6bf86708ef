# Bug 75: A restore succeeds without the notes of a request that is ordered meanwhile

**Mended.**

## How it showed

A separate review of the wallets found it by reading, in both. A phone is lost with a request in flight, and a gateway keeps that request until the member restores.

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

[`late.rs`](../../crates/wallet/tests/wallet/late.rs) has each request ordered at every moment of a restore, and a claim while the reserve is silent. `web/test/late.test.ts` has the two cases above. All five failed before the fix.
One more in each holds that a deposit whose notes the search has found is not taken up again.

## Cost, and what is left

One more round of five or more reads in each restore, of tags that it has shown already. After a silent reserve, one more check. That shows the guardians the notes of a deposit which another device has made since, as a restore would.
An error of the web wallet and a warning of the command line have a sentence more. No format changes.

A lost device's request for a *token* that is ordered after the restore cannot be known to it, and takes another, as [the guide](../../docs/wallet.md#restoring) says.

## Guardians that are behind

The same review left this part open, with a test that was expected to fail.
"Spent" takes f+1 guardians, and "no record" t. So with a cheat among both, the check could show a request's inputs spent while the second look still lacked its record.
The restore then succeeded with 16 of 17 on the command line, and 84 of 90 in the browser.

The second look is now held to a position by which all the spent notes were spent, with the reads that [a failed payment](bug-19-failed-but-paid.md#copies) uses. A position counts only once the route
that gave it has shown f+1 guardians there, so an honest one has reached it and the others will. Of several tries the lowest counts.

`guardians that are behind do not make a restore succeed…` failed first in each wallet. The earlier test for this had three guardians show a note spent and its record missing at one position, which takes more than f cheats.
Now two lag by one request and one cheats. `neither_a_false_position_nor_a_busy_mint_stalls_a_restore` and `a gateway that backs a guardian's false position does not stall a restore` hold the other side.

**It costs** two more reads for each 255 spent notes, which the check has shown already, and a retry if guardians are behind. While more than f of those that answer are behind or cheat, a restore waits.

## A second restore

A separate review of the fix found this by reading. A restore that ended unfinished leaves its deposit, or its reissue, pending. The next one finishes that after its own search,
but looked only at how its own operations ended. If the lost device's request was ordered in between, it succeeded with 0 of 100, or with 16 of 17.

A restore now reports error 201 if *any* operation that it waits for ends so after the search. The search itself ends a pending deposit whose claim it has found, so that this is not said to be missed.
`nor_does_a_second_restore…` and `a_second_restore_does_not_succeed…` order the request at every moment, and both failed first.

The web wallet gives each operation its own line. But of a reissue that was overtaken it said only "You got the rest", with 84 of 90. It now says to restore again, and `a restore that is overtaken after its search…` failed first.

**It costs** a needless error 201, and one more restore, if such an operation was overtaken before the search but hears so only after it.

## At a closed keyset

A tester, in a separate review of the fix for [bug 86](bug-86-refused-take-back.md), found by reading that the web wallet left out "restore again" if the rest of an overtaken restore went to the member's account.
It said only "Paid to your account", with 84 of 90. That line now has the warning too, at no cost. `so does one whose other notes are paid to the account…` failed first.
