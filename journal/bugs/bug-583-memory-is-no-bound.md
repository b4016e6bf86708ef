# Bug 583: `--memory-mb` is no bound

**Partly mended.** Found by [work that did not land](../refused-work.md), where a guardian took 825 MB of 512 at 4,000 requests a second.

**The causes.** The allocator keeps freed memory for two minutes. It gives each thread about 20 MB of its own. And a lane's window is the protocol's, whatever the setting.

**[The first attempt](../patches/bug-583-memory-is-no-bound.patch),** at the first, is that work's. Within 400 MB of the setting, freed memory is kept for 5 ms, and within 200 MB not at all.

**On real processes.** [`bug-581-loads.sh target/release memory`](bug-581-loads.sh) offers 4,000 a second for 35 s to four guardians with 512 MB and 50 million spent notes, and pauses one for 8 s.
It had 16 cores with AVX2, beside [the runs of bug 581](bug-581-overload-outlasts-its-burst.md). No answer was wrong.

| | `33179d7f` | `5a53f5fd`, with the attempt |
|---|---|---|
| largest guardian, MB | 503; 500; 459 | 413; 399; 355 |
| a guardian's CPU for each served, µs | 749; 701; 645 | 928; 884; 707 |
| served, % | 99.46; 100; 100 | 95.43; 99.16; 100 |
| p99, ms | 26,460; 2,771; 892 | unanswered; 25,788; 990 |
| p99 of the generator's lag, ms | 32; 20; 5 | 104; 86; 6 |

**Why it came out.** No run passed the setting without it, so none shows a cure. It saved about 100 MB, for 10 to 26% more CPU, and served less in two runs of three.
The run that reached 825 MB was three times as long, with twice the notes and a seal.

## The fix

That attempt paid its price all the time, since its margin of 400 MB was most of a small setting. A guardian now keeps freed memory until less than a quarter of its part for traffic is left, and then gives it back in one sweep.
If that is not enough, it keeps none. Its own lane also follows the setting below one block's worth, so that 31 lanes fit in 384 MB.

Four guardians with 384 MB got 5,000 a second for 36 s, which is about all that their two cores can do, and one was paused for 8 s. This is one run of each, side by side, with IFMA and a margin of a third.

| | before | after |
|---|---|---|
| largest guardian, MB | 370 | 302 |
| a guardian's CPU for each served, µs | 435 | 464 |
| served, % | 97.0 | 92.3 |

So the sweep holds a guardian near its threshold, for 7% more CPU while it is there. No run passed the setting without it, and `tight_memory.toml` was not run in full.

**The tests.** harbormint: `freed_memory_is_kept_until_the_margin_is_reached`. guardian: `the_lanes_of_the_largest_federation_fit_in_the_least_setting`.

## What is left

The ledger's newest entries follow the charter, and what a cheat can make a guardian hold follows the protocol. Neither follows the setting, so a small one can still be exceeded.

A final block may order 8 MiB of any lane, so a guardian must be able to hold that of each cheat. A bound below it would take a change of the protocol, or a store for batches that are not final yet.

guardian: `what_cheats_can_make_a_guardian_hold_fits_in_its_setting` is expected to fail. It adds up the bounds on ten cheats' lanes and unread messages, which fit in 2,048 MB and not in 384.
It measures no process, and no test counts the newest entries. [`tight_memory.toml`](../../workloads/tight_memory.toml) holds guardians to their setting, but has no cheat.
