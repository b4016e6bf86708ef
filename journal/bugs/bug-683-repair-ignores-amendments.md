# Bug 683: a guardian with a damaged segment ignored its own amendments

**Found by** a separate test of the operators' tools.

**How it showed.** One guardian and the reserve had moved. The others started with a damaged segment, of which that guardian had a sound copy. They dialled the founding addresses, and the mint stayed closed.

**The cause.** The dialler learnt the chain from the books once they were installed, and that waited for the repair.

**The fix.** A guardian follows the chain in its newest checkpoint before it fetches what is damaged. It costs nothing.

Later amendments are in blocks that it cannot apply yet. If those moved the reserve and every sound guardian, one of those now tells it where to ask, as in [443](bug-443-survivor-and-reserve-moved.md).

**The test.** federation: `guardians_with_a_damaged_segment_find_the_sound_one_by_their_own_amendments`.
`so_do_those_whose_amendments_came_after_their_newest_checkpoint` has the later amendments.
