# Bug 1043: a restore asked only the former witness, and called itself whole

**Mended.** Found by a separate test.

**How it showed.** The keeper had named another witness, and later restored without `--witness`. The first mint's guardians agreed with an old log, and a confirmed credit was missing.

**The cause.** The witness is an option of each start, so no backup knows it.

**The fix.** Without `--witness`, the restore also asks the guardians of every other mint that has an account. They can only add lines. If they do, it takes t of them. If too few answer, it says so, and goes on: a second mint that has shut down must not block a restore.

That left a mint which got its account only when it became the witness, and after the backup. It was in nothing that the restore could read.

**The second fix.** The first mint's guardians now keep the mirror whoever is the witness. They get only records that t of the witness's have stored, so they hold no branch that those lack. A restore finds the later mint's federation file there, and then asks its guardians.

**What it costs.** One more mint's guardians store the mirror, and learn the time and size of each commit. No answer waits for them.

**What stays.** If none of the first mint's guardians has heard the reserve since the change, they and the backup hold the same bits as if it had never happened. The folder is then found outdated when it starts with its witness. Once the first mint has pinned a later line, the restore refuses.

**The tests.** reserve-server: `other_witness`, and `test_a_restore_is_whole_although_a_later_mint_has_become_the_witness` in `lab/blackbox/test_reserve.py`. The test after it has the case that stays.
