# Bug 764: worse rot in every checkpoint closed the mint

**Mended where most copies have each byte.** A review of the fix of [bug 763](bug-763-flipped-bits-in-all-checkpoints.md) found it.

**How it showed.** Both checkpoints of every guardian had more than one wrong bit, each guardian's in other places. All stayed in `starting`, though their copies together held every byte.

**The cause.** Guardians did not offer each other damaged checkpoints, as they do segments.

**The fix.** A guardian that starts with no checkpoint offers the two newest in its quarantine, and asks its peers for theirs. The copies vote on each byte of the heading and the state, and those that hold one guardian's signature vote on that. The result is checked as any peer's checkpoint is, and is then offered and fetched as one.
The store's repair could not do the job, since it needs a file's hash beforehand, and each guardian's file has other signatures.

**The cost.** No message is new: the copies are asked for under a digest of their epoch, which release 0.5 does not answer. Such a guardian holds up to two copies for each peer until it is next started. One with a sound checkpoint does nothing new.

**What remains.** If most copies are wrong in the same byte, or are of different lengths, it takes one sound file from an operator. "Damaged files" in the operators' guide has the step.

**The tests.** cheats: `checkpoints_with_worse_rot_at_every_guardian_are_combined` and `rot_that_all_checkpoints_share_takes_one_sound_file_from_an_operator`, whose check that the mint opens by itself is expected to fail. guardian: `salvage::`.
