# Bug 212: a move of the pin shut the true folders out

**Who found it.** The probe, in `halt_on_a_members_receipt`. No release had it.

**How it showed.** Disk images opened, and were halted before any request. With the true folders back, the mint stayed closed: the run files and rows named another block.

**The cause.** Since [bug 221](bug-221-reserve-loses-a-credit.md), guardians move the pin unasked whenever the journal has grown. The images did so at once, and told the witnesses of that block.

**The fix.** A block that only moves the pin is not witnessed. It has no position and no receipt. If more than f go back and lose it, the next check moves the pin again.

**The test.** federation: `images_that_have_only_moved_the_pin_do_not_shut_the_true_folders_out`.
