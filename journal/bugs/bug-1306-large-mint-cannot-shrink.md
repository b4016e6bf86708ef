# Bug 1306: a large mint soon cannot remove a guardian

**Open.** [A separate review](../review-of-the-last-changes.md#what-stays) found it by reading. The mint goes on serving.

**How it shows.** Once a mint of 31 guardians has had three rotations, `amend propose --remove-guardian` is refused. A smaller mint gets there later.

**The cause.** A change of size shares every keyset out again that has ever been active. A checkpoint must hold the old dealings and the new, which grow with the square of the roster. `Amendments::has_room_for` refuses what would not fit.

The list of eras once had a like bound, of about 60 signed restarts. It is now sent in parts, as `the_most_guardians_can_tell_each_other_of_forty_restarts` shows.

**The test.** ledger: `the_largest_mint_can_remove_a_guardian_after_three_rotations` is expected to fail.
