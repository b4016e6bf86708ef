# Bug 873: a segment that was cut short gave nothing of its last chunk

**Found by** a separate test of the servers.

**How it showed.** Two copies of a segment were left. One ended after nine sectors, and the other had a bad sector among those. The mint stayed closed, though they held every byte.

**The cause.** A repair took only whole chunks from a damaged file.

**The fix.** A guardian with no other copy of that chunk fills up what is left with zeros, and splices it with the donors' copies. It does so only for a file that was once whole or was moved aside, so never for an unfinished fetch.
It does not donate the filled chunk, since the zeros would spoil the others' votes and splices.

**The cost.** The searches of one more rotten chunk, while half the donors have no sound copy. The lost part counts towards the bound of [bug 785](bug-785-rot-shared-by-half.md), so damage just before the cut can still be too much.

**The tests.** store: `a_copy_that_was_cut_short_is_spliced_with_a_rotten_one` and `a_short_file_that_never_was_whole_is_not_spliced`.
