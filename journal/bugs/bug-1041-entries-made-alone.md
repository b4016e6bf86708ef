# Bug 1041: entries that were made alone passed for confirmed, and reached no guardian

**Mended in part.** Found by a separate review, and shown on real programs by a separate test.

**How it showed.** After `go-alone` the keeper credited an account, and was told the same as ever. The disk was lost. The restore called itself whole, and the audit passed.

**The cause.** A reserve that was alone offered its log to nobody, and nothing said that an entry was on one disk.

**The fix.** Each command of the keeper's says that the reserve is alone, and that nothing is confirmed. Guardians that are still up store its records, as long as those only add to their copies, and a restore takes them. The restore also tells the keeper to look for such entries.

**What is open.** We first argued that the rest cannot be mended, since with no guardian up every other disk holds the same bits. A separate review found that this stands only in a narrow form: if no guardian has stored the entry and no backup has it, neither a restore nor an audit can notice its loss. That does not show that the loss cannot be avoided. It also lost entries beside guardians that were up:

- An image from before is confirmed, since no pin covers them, and its records replace theirs at the guardians. 0.5 noticed that case by chance, through the pin that [bug 1033](bug-1033-alone-takes-deposits.md) took away. Exports [are guarded](bug-1044-export-made-alone.md) against it, and other entries are not.
- A guardian that has restarted stores nothing until the mint opens.
- The only guardian that has them is off during the restore, which warns of that.

The next thing to try is that a folder which a guardian's copy goes on from counts as outdated. The record is sealed under the reserve's key, so no guardian can forge that.
`test_an_image_does_not_erase_a_credit_that_was_made_alone` in `lab/blackbox/test_alone.py` is expected to fail.

**The tests.** harbormint: `reserve_confirmed::a_restore_keeps_what_was_entered_alone_in_its_backup_or_at_the_guardians_that_were_up`. The model `mirror`, variant `AloneReplaces`.
