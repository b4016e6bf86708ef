# Bug 431: the rows of a reserve that knew it was a copy opened the gate

**Found by** a separate review, by reading. A test then showed it on real processes.

**How it showed.** The guardians went back to disk images, and the reserve to a backup made of files. All opened, and a note with a secured receipt was spent again.

**The cause.** The reserve knew that it was a copy, and its rows did not say so. [Bug 203](bug-203-images-without-rows.md) had claimed that the true folders must open there. Nothing promises that: a restored reserve needs a person anyway.

**The fix.** A copy's signed rows end in one more byte. They hold guardians back as before, and open none. Run files and fresh blocks still do.

A signed restart is a way on, so the copy's rows do open an era that began in that very folder. That takes the table `restarted_here`, which a further copy empties.
The flag `is_copy` could not do the job: it also guards the journal, of which a restart says nothing.

| option | why not |
|---|---|
| Guardians ask `GET /folder` too | The folder can be swapped between two calls, and the 404 of an earlier release is not signed. |
| A new field in all rows | Guardians and reserves of `c2d3a44` could not work with new ones. |

**What it costs.** If more than f guardians reboot while the reserve is an unconfirmed copy, reissues wait too. `c2d3a44` cannot read a copy's rows, so its guardians wait, and its `recover` cannot restart there.

**What remains.** A reserve that does not know that it is old, or whose keeper has confirmed it, still opens images. That is bug 203.

**The tests.** federation: `a_copy_of_the_reserve_opens_no_images_and_opens_the_true_folders_once_it_is_confirmed`. guardian: `rows_of_a_copy_of_the_reserve_hold_back_and_do_not_open`.
