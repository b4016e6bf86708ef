# Bug 1041: entries that were made alone passed for confirmed, and reached no guardian

**Mended.** Found by a separate review, and shown on real programs by a separate test.

**How it showed.** After `go-alone` the keeper credited an account, and was told the same as ever. The disk was lost. The restore called itself whole, and the audit passed.

**The cause.** A reserve that was alone offered its log to nobody, and nothing said that an entry was on one disk.

**The fix.** Each command of the keeper's says that the reserve is alone, and that nothing is confirmed. Guardians that are still up store its records, as long as those only add to their copies, and a restore takes them. The restore also tells the keeper to look for such entries.

**What cannot be mended.** Suppose that no guardian is up, and the disk is lost before the next backup. Then every other disk holds the same bits whether or not the entry was made. No restore and no audit can notice that loss.

**The tests.** harbormint: `reserve_confirmed::a_restore_keeps_what_was_entered_alone_in_its_backup_or_at_the_guardians_that_were_up`. The model `mirror`, variant `AloneReplaces`.
