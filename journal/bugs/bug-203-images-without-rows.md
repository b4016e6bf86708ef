# Bug 203: disk images open a mint that has lost receipts without rows

**Mended, up to a limit:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Open.** It is what [bug 201](bug-201-paid-twice-in-the-window.md) leaves. The model found it (L8), and a test shows it on real processes.

**How it shows.** More than f guardians go back to images of their disks, and reboot. A receipt that no row covers is lost, and its notes can be spent again.

## Two histories that no guardian can tell apart

Both begin with a mint whose rows are current. At time T the reserve becomes unreachable, and each guardian's disk is imaged.

| | A | B |
|---|---|---|
| after T | The power fails everywhere. | A member spends a note, and gets a receipt. Then the power fails everywhere, and the images are put back. |
| an hour after T | All start, and the reserve is back. The member and its gateway stay away. | The same. |

The disks are the same bit for bit, with their inodes and times of birth. No memory survives. The reserve has heard the same calls at the same times, and the clocks agree.
So every guardian does in B what it does in A. One of three promises must give way:

1. A power cut heals unaided. Then the mint opens in A, and so in B.
2. Reissues go on while the reserve is down. Otherwise B has no receipt.
3. No receipt is lost beyond f.

We keep the first two, since the brief promises safety only up to f. The same pair fits a reserve that goes back to T with the images, if it is an image too, or a copy that its keeper has confirmed.
One that knows that it is a copy [opens nobody](bug-431-rows-of-a-copied-reserve.md).

A backup that `c2d3a44` wrote has no anchor, and passes as an image does. That ends once the reserve has heard of the upgrade: [bug 432](bug-432-backup-without-state.md).

Only a witness that does not go back helps: a member's receipt, which [halts the mint however late it is shown](bug-202-late-receipt.md), a gateway's, or a counter in hardware.

For the same reason [a cold start still waits for the reserve](bug-204-cold-start-needs-the-reserve.md).

**The test.** federation: `disk_images_from_before_an_outage_of_the_reserve_stay_closed` is expected to fail.
