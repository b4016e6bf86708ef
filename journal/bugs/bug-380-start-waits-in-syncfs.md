# Bug 380: a start waits for other programs' files

**Found by.** A separate review.

**How it showed.** On a busy disk a start took 14 to 25 s, with no HTTP.

**Cause.** commonware's runtime begins with `syncfs`, so that nothing acts on writes which a killed process left in the page cache. The call has no switch.

**Fix.** The runtime starts on `/proc/self/fd/N`, which leads to an empty folder in `/dev/shm`. We then lock the true folder, fsync each of its files, its folders and those above, and turn the descriptor to it.
A disk of our own would have had to repeat two released file headers. A symbolic link could be removed by anyone. The warning about the wait is gone.

**Cost.** One fsync for each file at a start, on eight threads. A guardian needs `/proc`. `syncfs` is still called, on the tmpfs, so a test that slows that call must spare a tmpfs.

**Test.** `readiness::a_start_waits_for_nobody_elses_files_and_a_stuck_disk_shows_in_an_idle_mint`.
