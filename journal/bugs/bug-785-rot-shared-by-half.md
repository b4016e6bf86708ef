# Bug 785: a chunk was not rebuilt if half the guardians shared a bad part, and the rest another

**Partly open.** **Found by** a separate test of the servers.

**How it showed.** One sector of a chunk was bad at four guardians, and another at the other three. The mint stayed closed, though their copies together held every byte.

**The cause.** Copies were combined only by majority.

**The fix.** Where the vote fails, a guardian splices its copy with each donor's, and then with all together. It cuts them into ever smaller pieces, and holds each choice of pieces against the chunk's hash.
The search begins once half the donors have no sound copy. One that lacks the file now counts too, so the only two copies mend each other.

**The cost.** A splice hashes the chunk at most 8,192 times. Each donor can cause two for a chunk in one fetch, whatever it sends, and only while half of them have no sound copy. They share one core with the search for a flipped bit.

**What remains.** The choices double with each bad piece, and only the whole chunk has a hash. Two copies are mended if they differ in up to twelve pieces of one size, and a long run of damage is few large pieces.
More scattered damage in one chunk can still take a sound copy from an operator. So can damage that no two copies mend and no majority, while a cheat adds junk. Stored hashes of sectors would end both, but segments have none. An outline has the hashes of pages, by which each of a chunk's 16 pages could be spliced alone. That has not been tried, and a repair deletes the outline first.
More copies give more choices: seven with different junk over five sectors were not mended. What [a short copy](bug-873-short-copy-gives-nothing.md) has lost counts as bad pieces too.
A chunk that needs a splice and also has a flipped bit in every copy is not mended. The search for that bit takes seconds, and would have to run for each choice.

**The tests.** recovery: `a_chunk_with_one_bad_sector_at_four_guardians_and_another_at_three_is_spliced` and `the_only_two_copies_of_a_chunk_are_spliced`.
cheats: `segments_are_rebuilt_if_half_the_guardians_share_one_rot_and_half_another`. store: `splice::`, of which `so_do_two_with_forty` is expected to fail, as is `a_flipped_bit_that_both_halves_of_a_splice_share_is_undone`.
