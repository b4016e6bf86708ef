# Bug 874: a segment is not rebuilt if every copy's list of hashes is damaged too (open)

**Found by** a separate test of the fixes of bugs 871 to 873. It is older than those, and [bug 400](bug-400-one-chunk-rotten-everywhere.md) had admitted it.

**How it shows.** Each of seven copies had one flipped bit in its data, and one in its chunks' hashes, all in different places. The mint stayed closed. So it did when every copy lacked only its last byte.

**The cause,** by reading. A fetch waits for one list that is wholly right. Lists are neither voted on nor worked out from the wanted length. No fix has been built.

The same test found that two short copies are never combined, since [a short chunk is not donated](bug-873-short-copy-gives-nothing.md). That has no test.

**The way round.** An operator hands in a sound copy.

**The test** is expected to fail. store: `copies_whose_lists_of_hashes_are_all_damaged_are_combined`.
