# Bug 620: the fix of bug 206 closed the mint after faults within f

**Found by** a separate test of the servers. It was never released.

**How it showed.** While the reserve was down, five of seven guardians got new disks, one at a time. After a power cut they waited for good, with everything up. So did three, if two others stayed off.

**The cause.** f+1 peers had to vouch for each row that a guardian had jumped over, and a replaced disk cannot.

**The fix.** That rule is undone, and kept as [a patch](../patches/bug-206-peers-vouch.patch). Fewer vouchers would not do: one may cheat, and all disks may have been replaced.

**What it costs.** [Bug 206](bug-206-jumped-over-a-row.md) is open again. It takes a fork, and so more than f faults.

**The test.** federation: `a_power_cut_heals_after_disks_were_replaced_in_turn_while_the_reserve_was_down`.
