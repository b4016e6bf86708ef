# Bug 583: `--memory-mb` is no bound

**Mended in part.** Found by [work that did not land](refused-work.md), where a guardian took 825 MB of 512 at 4,000 requests a second.

**The causes.** The allocator kept freed memory for two minutes, which was most of what the process held. It gives each thread about 20 MB of its own. And a lane's window is the protocol's, whatever the setting.

**The fix,** for the first, is that work's. Within 400 MB of the setting, freed memory is kept for 5 ms, and within 200 MB not at all. A thread looks twice a second, since the guardian's own timers know nothing of the program's allocator.
That work measured a fifth more CPU at the last step. With more to spare nothing changes.

**What is left.** That work also limited the cores, which probably cost it the rate. We leave that to `--threads`. Cheats that fill their lanes can pass a small setting.

**The tests.** harbormint: `freed_memory_is_kept_only_while_there_is_plenty_to_spare`. guardian: `the_lanes_of_the_largest_federation_fit_in_the_least_setting` is expected to fail.
