# Bug 1652: a leaver that a reversion seated again could not start on its last folder

**Mended.** A separate test of recovery found it.

**How it showed.** The guardian ended with "Destroy its key file", while the restart waited for it. Its last folder has the whole of the earlier era, and is the copy most likely to be left.

**The cause.** `era::enter` went by the eras that the folder had saved, and did not ask the reserve for later ones.

**The fix.** A guardian that has left asks the reserve once before it ends. If later eras seat it again, it saves them and starts. It touches nothing otherwise. Its last message names this case.

If the restart takes that folder's ledger, its last block has seated the newcomer, and the guardians hand over again at once. Cutting that block off would not prevent this, since the seating is carried before it, and would lose that block's payments.

**What it costs.** A leaver ends one call to the reserve later. A leaver that has destroyed its key file, as the guide tells it to, still counts as a faulty guardian of the earlier era.

**The test.** wallet: `a_leaver_that_a_reversion_seats_again_brings_the_ledger_of_its_last_folder`.
