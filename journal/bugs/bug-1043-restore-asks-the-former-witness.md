# Bug 1043: a restore asked only the former witness, and called itself whole

**Mended in part.** Found by a separate test.

**How it showed.** The keeper had named another witness, and later restored without `--witness`. The first mint's guardians agreed with an old log, and a confirmed credit was missing.

**The cause.** The witness is an option of each start, so no backup knows it.

**The fix.** Without `--witness`, the restore also asks the guardians of every other mint that has an account. They can only add lines. If they do, it takes t of them. If too few answer, it says so, and goes on: a second mint that has shut down must not block a restore.

**What stays.** A mint that got its account only when it became the witness, and after the backup, is in nothing that the restore can read. A folder that lacks its entries is found outdated when it starts with that witness.
`test_a_restore_is_whole_although_a_later_mint_has_become_the_witness`, in `lab/blackbox/test_open_reserve.py`, is expected to fail. It pauses the first mint, since the restore refuses once that has pinned a missing line.

**The tests.** reserve-server: `other_witness`. It covers what those guardians can do to a restore, but not the command's loop over the mints.
