# Bug 1030: a disk image erased confirmed records, from the mirror too

**Mended.** Found by a separate test of the reserve.

**How it showed.** After an image was taken, a statement booked a payout, and the keeper named a new bank account and removed a teller. Guardians confirmed the image. Members were shown the former IBAN, the removed key credited again, and `cancel` refunded what the bank had paid. The image's next entry replaced those records in the mirror, so a restore lacked them too.

**The cause.** A change with no line in the journal was confirmed by the mirror, and a start was compared only with the pin.

**The fix.** Each such change gets a line that moves nothing, and is confirmed by the pin like any other: see [the design](../one-meaning-of-confirmed.md). The text of a `--reference` is now sent before its entry, whose line covers it.

**What it costs.** A command of the bank that changes anything adds one line, and takes one round of ordering. An import or export that moved money waited for that already.

**The tests.** harbormint: `reserve_confirmed::an_image_that_lacks_a_change_which_moved_no_money_is_outdated_and_erases_nothing`. The model `mirror`, variant `MirrorConfirms`.
