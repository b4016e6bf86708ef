# Bug 108: a guardian whose volume hung went on saying that it was ready

**Mended.**

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** Three guardians' volumes hung as a network volume does: writes, syncs and `statfs` did not return. The mint was stalled, and yet 11 of 60 such guardians, with 8 threads each,
answered `/ready` with 200, let `status` exit with 0, and showed `harbormint_ready 1`.

**The cause.** The dashboard called `statvfs` each second from a task. If that thread was the one that drove the runtime's timers, every task stopped, and with them the judge of readiness.
The pages run on another runtime, and showed its last verdict for ever.

**The fix.** One thread of its own measures disk and memory (`headroom.rs`). A call that hangs holds only that thread, and no second one is made.

Other calls can block a task too: the listing of a folder that holds stray files (`runtime/src/disk.rs`), and what `disk/src/folder.rs` does at a start or with a damaged file.
They stay where they are, and `readiness/watchdog.rs` covers them all. It runs beside the pages, and withdraws a verdict of "no obstacle" that has not been renewed for 40 of its own turns, which is 4 s.
The obstacle is then `frozen`, for `/ready`, `status`, the gauges and the gateways alike. It counts turns and not time, so a process that is paused or starved as a whole is not taken for frozen.

**The tests.** guardian: `a_measure_that_hangs_holds_up_no_reader_and_is_not_begun_again` failed with the measure on the caller's thread, and
`a_verdict_is_withdrawn_if_the_judge_has_stopped_and_not_if_it_is_slow` with the watchdog's limit out of reach. No test in CI hangs a real process's volume.

The tester's case again: none of 36 hung guardians said that it was ready, in 12 rounds. With the main runtime's threads held by `strace`, a guardian said `frozen` after 4.1 s, 3 times of 3,
and was ready again once they were let go. Before the fix it still said 200 after 10 s.

**What it cost.** A thread, ten wake-ups a second, and a new value of `obstacle`, which an older `harbormint status` cannot parse. While `statvfs` hangs, the figures for disk and memory stay as they were.

In a separate review no sound guardian was called frozen, and none of 12 on hung volumes said that it was ready.
