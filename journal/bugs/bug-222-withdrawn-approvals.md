# Bug 222: withdrawn approvals came back with the reserve's backup

**Since then** [the reserve waits for its guardians](../reserve-waits.md), which ends what remained here. The rest of this entry describes the earlier fix.

**Found by** a separate test of the reserve.

**How it showed.** Four operators approved a seal, and withdrew. The reserve went back to a backup from between. One operator's `recover seal` then closed the mint.

**The cause.** A withdrawal is kept only on the reserve's board, and no pin covers that.

**The fix.** A reserve that [finds itself a copy](bug-221-reserve-loses-a-credit.md) clears its board. Anybody can read approvals, and could then post the old ones again.
So it also draws a new series, which is the upper half of each approval's number. Signed formats do not change.

An expiry would need clocks that agree. Clearing the board at every start would also cover images of a disk, but a plain restart would then lose approvals that were confirmed, and an adoption that guardians had yet to read.

**The cost.** Operators repeat their approvals after a restore or a move.

**What remains.** An image of the whole disk is known as a copy [only if it lacks a pinned movement](bug-521-image-answers-behind-the-pin.md). Any other brings its approvals back.
"Approve, image, withdraw, the image is put back, start" and "approve, start" leave every server's disk the same, and the second must keep its approval.
Running guardians could remember withdrawals and post them again, which is not built. It would not cover a withdrawal while they are down, and that is when operators sign seals.

**The test.** federation: `withdrawn_approvals_neither_come_back_with_a_backup_nor_can_be_posted_again`.
reserve-server: `an_image_brings_back_no_withdrawn_approval` is expected to fail.
