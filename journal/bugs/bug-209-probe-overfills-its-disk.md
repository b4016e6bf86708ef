# Bug 209: the probe's `full_disks` died of ENOSPC

**Who found it.** A run of the probe. The fault was its own.

**The cause.** `leave_free` measured the free space, and then allocated all but as little as 64 KiB of it, while seven guardians wrote to the same disk. If they took more than that in between, the allocation failed.

**The fix.** It measures again and repeats. The room that it leaves, and the scene's rules, are unchanged.

**The test.** The scene itself.
