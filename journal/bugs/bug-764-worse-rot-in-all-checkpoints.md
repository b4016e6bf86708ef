# Bug 764: worse rot in every checkpoint closes the mint (open)

**Found by** a review of the fix of [bug 763](bug-763-flipped-bits-in-all-checkpoints.md).

**How it shows.** Both checkpoints of every guardian have more than one wrong bit, each guardian's in other places. All stay in `starting`, though their copies together hold every byte. Nothing is deleted.

**The cause.** Guardians do not offer each other damaged checkpoints, as they do segments. That needs a new message, and has not been tried.

**The way round.** One sound copy of a recent checkpoint reopens the mint. "Damaged files" in the operators' guide has the step.

**The test.** `last_copy::worse_rot_in_every_checkpoint_takes_one_sound_file_from_an_operator` is expected to fail, and then takes the way round.
