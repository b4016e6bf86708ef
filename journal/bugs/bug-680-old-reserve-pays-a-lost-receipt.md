# Bug 680: a reserve from before an accepted loss paid a receipt that was written off

**Since then** [the reserve waits for its guardians](../reserve-waits.md), which ends what remained here. The rest of this entry describes the earlier fix.

**Found by** a separate review, as a lead. We reproduced it on real processes.

**How it showed.** A member redeemed 16 while the reserve was down. The guardians lost that redemption, and restarted with `--accept-loss`, so the note was unspent again.
The reserve then went back to a backup, and paid the old receipt.

**The cause.** Only the mint's eras say what is written off. Guardians remind a reserve of them once a second, but it paid before that, and while they were down.

| option | verdict |
|---|---|
| a copy pays nothing | A confirmed backup and an image still would. |
| only guardians' deliveries pay at first | Anybody can hand in a guardian's old bulletin. |
| no payout after a start until t guardians are heard | [Built, and it lost](bug-521-image-answers-behind-the-pin.md): a good receipt could be unpayable. |
| ask the guardians first, and let only a copy wait for them | Chosen. |

**The fix.** A guardian that has caught up shows its era by its signed inventory, or by storing a row. Both exist in `c2d3a44`. Until t have shown the reserve's era, each payout waits for a new round of calls.
It is then not made if more than f have shown an era that the reserve does not know, or if the folder is an unconfirmed copy. The flag that held deposits back does this job too.

**The cost.** That round, while a mint is closed. An unconfirmed copy then pays no receipt.

**What remains.** An image or a confirmed backup pays the receipt if it can ask no guardians, and none has reminded it yet.
"Image, loss, restart, the guardians stop, the image is put back" and "redeem, the guardians stop, the reserve restarts" look the same to the reserve, and the second must pay.

**The test.** federation: `no_folder_from_before_an_accepted_loss_pays_a_receipt_that_was_written_off`. Its last step shows what remains, and is expected to fail.
