# Bug 680: a reserve from before an accepted loss paid a receipt that was written off

**Found by** a separate review, as a lead. We reproduced it on real processes.

**How it showed.** A member redeemed 16 while the reserve was down. The guardians lost that redemption, and restarted with `--accept-loss`, so the note was unspent again.
The reserve then went back to a backup, and paid the old receipt.

**The cause.** Only the mint's eras say what is written off. Guardians remind a reserve of them once a second, but it paid before that, and while they were down.

| option | verdict |
|---|---|
| a copy pays nothing | A confirmed backup and an image still would. |
| only guardians' deliveries pay at first | Anybody can hand in a guardian's old bulletin. |
| the keeper's word opens payouts too | A keeper who confirms a backup does not know what was written off. |
| no payout after a start until t guardians are heard in the reserve's era | Chosen. |

**The fix.** A guardian that has caught up shows its era by its signed inventory, or by storing a row. Both exist in `c2d3a44`. Until t have, a new payout waits as one does that is not covered.
The flag that held deposits back does this job too.

**The cost.** A reserve that starts while a mint is closed pays no receipt until the mint opens. If it never does, the keeper must credit the receipt's holder.

**What is left out.** An original folder with no row and no restart does not wait, since guardians of `977a911` could never end that.
Nor does an image or a confirmed backup from after a wind-down, since [the guardians may be gone](bug-521-image-answers-behind-the-pin.md). It can pay what was written off later, until they remind it.

**The test.** federation: `no_folder_from_before_an_accepted_loss_pays_a_receipt_that_was_written_off`.
