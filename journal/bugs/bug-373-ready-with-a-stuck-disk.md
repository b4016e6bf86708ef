# Bug 373: an idle guardian with a stuck disk is ready

**Found by.** It was a documented limit.

**How it showed.** `/ready` stayed 200 until the first request.

**Cause.** An idle guardian never touched its disk.

**Fix.** Once a second it opens its lock file as if to write, and syncs it. If that fails or takes 3 s, it has the obstacle `disk_stuck`. Nothing is written.
The thread that measures free space could not do this: while it hung, the guardian would go by an old figure. The judge also keeps its pace while final blocks wait in a quiet mint.

**Cost.** One fsync of a clean file a second. A fault in only a subfolder still shows only with the first request.

**Test.** `readiness::a_start_waits_for_nobody_elses_files_and_a_stuck_disk_shows_in_an_idle_mint`.
