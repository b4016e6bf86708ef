# Bug 63: the slowest requests double when a returning guardian goes live

**Mended.**

## How it showed

On separate machines at 15,000 a second, the slowest 1% took over twice as long for two seconds. On a network with no delay that is 1.9 times over the whole catch-up, where 1.1 is promised. No answer was wrong.

## The causes

It shows in simulated time too, where processors are free. So nobody was short of cores: requests waited.

1. **A new session has earned nothing.** A gateway gave the guardian its full part of the requests at once. Each needs a [stake](../fair-shares.md), and those had to come from the
   free time. So they waited until the gateway lost patience and handed them on, which makes two and a half times the usual wait. On real processes `free_time_waiting` and `handed_on` rose in just that second.
2. **It was in line to vouch before it could.** A guardian counted as keeping up from 32 blocks behind. It then still lacked part of a lane, or its cores were busy with old blocks.
   The batches of the f lanes before it waited up to 150 ms for a stand-in.

## The fixes

1. For 3 s a client only watches in a new session, which earns as much as submitting does. That holds only while t sessions are older, so a client that has just started waits for nothing.
   Giving new sessions credit would have given it to every stranger.
2. A peer is in line for a lane only if it has all of it that is ordered, and says that it is ready. A guardian that is not ready itself ignores the second. This only decides who checks first, and never what counts as valid.

## The tests

All are deterministic, and we saw each fail without its part of the fix. They replace one in `tests/bench.rs` that passed or failed by chance.

| test | usual worst wait, ms | on the return, without | with |
|---|---:|---:|---:|
| cheats: `a_guardian_that_goes_live_slows_no_request` | 291 | 708 | 318 |
| ordering: `no_lane_waits_for_a_returning_guardian_that_lacks_part_of_it` | 244 | 344 | under 269 |
| ordering: `no_lane_waits_for_a_returning_guardian_that_is_busy_with_old_blocks` | 244 | 365 | under 269 |

On real processes: four guardians 80 ms apart and two gateways on 8 cores of one machine, with the data in memory, at 2,000 retail reissues a second. One guardian is away for 12 s, and has one core to itself.

| `rejoin_worst_second`, seeds 1 to 4 | | | | |
|---|---:|---:|---:|---:|
| before (`5411913`) | 1.73 | 1.75 | 2.05 | 1.34 |
| after | 0.97 | 1.00 | 1.37 | 1.00 |

The 1.37 came 5 s after going live, and 1.4 s after the guardian had taken up its part. Its signing was waiting for its one core, and nothing waited for free time. We did not find out why the core fell short just then.

A separate review tried the first fix against two mute, censoring, busy or rejecting guardians among the five older sessions, and against sessions that end in turn or again and again
(`handing_on.rs` of the client's tests). No request was lost, and none waited over 1.1 s. The 3 s are measured on the monotonic clock.

## What it cost

The others take a returning guardian's part of the requests for 3 s longer. A peer that is behind in a lane, or not ready, may have its batches checked once more. In the runs above the busiest guardian took 492 to 515 µs a request before, and 497 to 530 after.

## What is left

It has not been measured again on separate machines, at peak, or under overload. A gateway that restarts is new at all guardians at once, so at a high rate its own first second is still slow. With fewer than t older sessions, as when two guardians of seven return while a third is down, a new session gets its part at once, as before.
