# Bug 874: a segment was not rebuilt if every copy's list of hashes was damaged too

**Mended.** A separate test of the fixes of bugs 871 to 873 found it. It is older than those, and [bug 400](bug-400-one-chunk-rotten-everywhere.md) had admitted it.

**How it showed.** Each of seven copies had one flipped bit in its data, and one in its chunks' hashes, all in different places. The mint stayed closed. So it did when every copy lacked only its last byte.

**The cause.** A fetch waited for one list that was wholly right. Lists were neither voted on nor worked out from the wanted length, and a file without a sound list was not donated at all.

**The fix.** A damaged list is donated as a rotten chunk is, and so are the chunks before it. Once half the donors have no sound list, a guardian hashes its own pages at the wanted length, which gives one more copy that is right for each sound chunk. It then tries that, the vote, and splices of two copies, against the file's name.

**The cost.** In that case the file is read once more. No message is new, and release 0.5 takes a rotten list for none.

**What remains** is [bug 785](bug-785-rot-shared-by-half.md)'s bound on a splice. Two copies that both end inside the same chunk are still never combined, since [a short chunk is not donated](bug-873-short-copy-gives-nothing.md).

**The tests.** store: `copies_whose_lists_of_hashes_are_all_damaged_are_combined` and `a_copy_that_has_lost_the_end_of_its_list_needs_no_donor`.
