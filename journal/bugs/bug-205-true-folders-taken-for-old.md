# Bug 205: the true folders did not reopen a mint whose backups had run

**Mended, up to a limit:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Mended for backups made of files. Open for disk images.** A separate test showed it on real processes.

**How it showed.** Five of seven went back to backups, and the reserve lost its rows. The other two ran beside them. With the true folders back, the five said "empty or old", and the mint stayed closed until a signed restart.

**The cause.** The backups passed the gate, and voted. The bystanders saved those votes, and showed them to the true folders, as in [bug 107](bug-107-bystanders.md).

**The fix** is that of [bug 201](bug-201-paid-twice-in-the-window.md), at no further cost. A copy stays at the gate, so it signs nothing that could spoil a true folder.

**What is left.** Images [pass the gate](bug-203-images-without-rows.md) if the rows are lost too. Their keys have then signed two histories, and each side's folder is old by the other's votes.
Nothing says which is the true one: the same disks and messages come about if the first history was the mistake. A guardian that ignored such votes would fork a mint that had given receipts since.
It could ignore those of a history that never changed the ledger, but the bystanders would have to prove that, and unlearn final blocks. We have not tried it. A signed restart reopens the mint, and loses nothing.

**The tests.** federation: `backups_that_ran_beside_a_bystander_with_no_rows_spoil_no_true_folder`. The same with `images_` is expected to fail.

Images can also shut the true folders out with no bystander: they order a batch that was waiting when they were taken, and leave a row for it. [The probe](../runs/last-runs.md#the-long-checks) meets such rows now and then. That has no test of its own, and we have not read which batch it was.
