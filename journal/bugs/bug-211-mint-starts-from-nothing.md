# Bug 211: a reserve from its founding day let a used mint start from nothing

**Who found it.** A separate test of the operator's tools.

**How it showed.** Five guardians started on empty folders, and the reserve on a backup from before the first block. The five opened at position 0, and called a spent note unspent.

**The cause.** The reserve knew that it was a copy, and still signed that the mint had never opened.

**The fix.** An unconfirmed copy says that it has. So a new mint whose reserve was moved waits for `reserve confirm`.
A backup of the key alone has no anchor. With empty folders that is a new mint, bit for bit, as in [bug 203](bug-203-images-without-rows.md).

**The test.** federation: `a_copy_of_the_reserve_from_before_the_first_block_opens_no_empty_folders`.
