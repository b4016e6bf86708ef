# Bug 118: tests that held by the luck of their seed

**Mostly mended.** Where the system misses an old limit on some seeds, that limit stays, in a test that is expected to fail. See [what is left](#what-is-left).

## The problem

Most of ordering's tests, and all of the cheats' tests, saw one schedule. A separate review reseeded them, and 1 of 14 runs was green.
One more fsync at the start had already kept the fix for [bug 100](bug-100-rotten-marks.md) out. Our own first sweep had 0 green runs of 6 in each suite.

`HARBORMINT_SEED=N` now gives every test other seeds, and `cargo xtask seeds A..B [NAME...]` sweeps. CI still runs each test once: a pass over both suites takes about 750 s of CPU.

We expected tight limits. Of ordering's eight lucky tests, five had found faults.

## Faults of the system

Unless the next section lists it, the test is unchanged.

| test, and how often it failed | cause | fix, and what it gained by itself |
|---|---|---|
| `a_leader_that_has_voted_to_end_its_term…`, 5 of 6 | Eight quick views halved the timeouts, though they were quick only because the leader kept a slow disk's pace. It can wait half a timeout at most, so a queue built up again. | No halving below what a quorum's disks need: 3 of 12 failed. |
| | The slow guardian went on voting for up to eight proposals of a term that had ended, while the next term timed out. | No vote in a term that a quorum has voted to end: 0 of 12. The slowest batch went from 1.8–2.2 s to 1.1–1.3 s. |
| `…catches_up_on_a_link_that_is_mostly_taken…`, 5 of 6, and `…in_a_time_that_follows_the_gap`, 1 of 6 | For a gap of 8 MB it fetched 8 MB of copies. A request counted as queued only while the *same* peer answered, but all peers share the link. | Any peer's answer counts: 0.81 to 1.02 of the limit, and 3 of 16 failed. |
| | After 2 s it forgot that the link was full, and asked at once for all the pushes that were still in its queue. | A peer's window starts at one after a pause on a slow link: 0.67 to 0.79, and 0 of 16. |
| `a_leader_on_a_slow_link…`, 6 of 6 | The others sent canaries while the leader still had time to fetch the burst. Those waited behind it, and were held against the leader. | A canary waits for the burst's time too: 1 of 30. |
| `a_leader_keeps_its_term_on_long_round_trips`, 5 of 9 | A leader paces itself by its open proposals, which take three hops. Voters excused it by the two that they see. | They excuse all three, up to half a timeout: 0 of 8. A dawdler can gain 62 ms a batch from that. |

The last passed on 6 of 6 seeds before bug 100's extra fsync, so it depended on the phase of two timers, which no seed moves. **A sweep does not find every lucky test.**

Also tried for the copies: to stop each request's clock for the time that useful answers would take at 1 MiB/s. Alone that gave 0.72 to 0.82 on five seeds, and with the first fix 0.61 to 0.97 on 16. It needs one more constant, and was dropped ([patch](../patches/bug-118-credit-for-answers.patch)).

## Tests that were wrong

| test, and how often it failed | old | new | figures |
|---|---|---|---|
| ordering: `pruning_bounds_the_disk`, 3 of 6 | At one moment, the disk is under an eighth of what was ordered. | The median of 1,000 moments is. That the peak is too is expected to fail, and it may not be over by a section of 32 KiB. | The bound is 265 KB. Medians were 253 to 255, and peaks 279 to 284, on 16 seeds. |
| `an_idle_federation…does_not_grow`, 1 of 9 | One moment against one 30 s before, plus 4,095 bytes. | The largest of a second against the largest of one 30 s before, with the same slack. | Each view adds a file of 4,096 bytes, and then deletes one. |
| `a_leader_on_a_slow_link…`, 1 of 30 after the fix | On one seed, the lane is ordered and the leader keeps its term. | The same on eight seeds of eight, with the first batch 30 ms late, so that the lane is reported whole. With the last one late it is expected to fail (bug 65). | Jitter used to choose between the two cases. A leader that asks in two parts drowns in copies. |
| `a_lone_batch_wakes_an_idle_leader`, 26 of 90 | Under 45 ms on one seed, with up to 1 ms of jitter. | Under 42 ms on four seeds with no jitter. With jitter, 45 ms is expected to fail. | 41.3 ms without, and 43.3 to 46.2 ms with jitter. It had passed our first 16 runs, so we suspected the gate at every start. That was wrong: before the gate it fails on 24 of 90 seeds, and takes the same 41 ms without jitter. |
| cheats: `alone::*`, two of them 1 of 6 | The attacker has done each trick after six rounds. | Members go on paying, as promptly, until it has, for 60 more at most. | |
| `two_forgers…`, 2 of 6, and `copies_of_old_requests…`, 1 of 6 | They counted from guardian 0's position just after the deposits. | The same assertions. Every test starts once all guardians have applied the deposits. | 19 against 16 was the *honest* round's count, and no forgery. |
| `a_session_that_has_earned_it…` and `replies_that_are_far_longer…`, 1 of 6 each | They went on at a receipt, which takes only t guardians. | The same assertions, after a wait for the last guardian. | Both causes are inferred. The second did not fail again in 70 seeds, even before the change. |
| `a_client_brings_ten_thousand…`, 5 of 6 | Exactly 10,000 of 10,010 are accepted. | The first 9,500 are. Exactly 10,000 are, once each refused one has been offered to every guardian. | A client gives up when t lanes are full. That was at 9,966 and 9,969. |
| `leaders::*`, two of them 1 of 6 | The seed drew each disk's fsync, up to 32 ms. | The same assertions, with the disks that the old seed drew, and after 6 s in which the timeouts come to fit those. A new test has four slow disks, and allows 4 s. | Slow disks buy a leader time, by design. With four, a censor costs members 1.8 to 2.5 s. |
| `last_copy::*`, two of them 1 of 9 | They took the log's start to be pruned. | The same assertions, once it is. | With a whole log the guardian rebuilds its ledger, and stops for the better reason. |
| `a_guardian_that_goes_live_slows_no_request`, 2 of 6 | In each of 8 s, the slowest is within 1.2 times the first second's. | That holds for the 6 s around its return. In all 8 s, p90 is within 1.2 times, and the slowest within 1.5. The old limit for the slowest of later seconds is in the next test. | Bug 113 begins there: up to 1.22 for the slowest, and 1.08 for p90, on 8 seeds. Bug 63, which the test is for, gave 2.4. |
| `…slows_no_request_later_on_either`, 2 of 6 | Expected to fail at 1.2 times the slowest. | The same limit, expected to fail on one of six seeds. | 1.11 to 1.30 on 8 seeds. |

## What is left

- Three of ordering's cases are expected to fail: a leader on a slow link in a busy mint ([65](bug-65-hindered-repair.md)), a lone batch with jitter, and the peak of a pruned disk. Each failed as expected on 12 further seeds.
  We had first given them quantiles and wider limits. A separate review found that less strict, so the old limits are back. The lone batch has met its limit since it is [ordered while it is verified](../ordering-while-verifying.md).
- `leaders::one_that_paces_itself_just_under_the_timeout` allows eight rounds of payments. On 40 seeds the leader was replaced after three to eight. It failed on 1 seed of 15, and on 2 of 40 without the fix for long round trips. Its limit is unchanged.
  After [the work on full links](../full-links.md) the lane in two parts passes, and this test failed on 3 seeds of 120. [The refused work](../refused-work.md) traced that.
  The leader lets its proposals out every 225 ms, and voters allow a silence of 172. On those seeds two of three voters saw only 185 to 191 ms, so their complaints need over 25 pauses. Every member was still answered in time.
  A stricter rule would end the term of an honest leader, which waits 187 ms when votes are slow to reach it. CI runs one fixed seed, in simulated time.
- Neither small limit is a stall or a disk that grows. A lone batch takes 41.3 ms, and each of its five hops may add the test's 1 ms of jitter. A pruned disk deletes whole files, so its peak is over by up to one section.

## Two tests on real processes that a kill could mislead

Each failed once in a whole run on a busy machine. Both damaged the newest write after a kill, and expected it to be treated as
saved data. But the kill can fall inside that write, and then nothing has relied on it.

- `reserve_files::` now ends the reserve's log with an answered commit. A separate review found it as strict.
- `quarantine::rotten_contents_are_kept_and_counted` now damages a section of votes that the watermark names. The log of the
  failed run shows that the page was repaired from its spare. The assertions are the same.

## The true limits

- **A lone batch** takes 41.3 ms without jitter, and each of its five hops may add the test's 1 ms. So the limit is 46.3 ms, which no schedule can bring down to 45.
- **A pruned disk** deletes whole files, so its peak is over the bound by up to one section.
- **A leader that paces itself** outlasts eight rounds of payments on seeds 74, 103 and 119 of 120. In those too, every member was answered in time.
  It lets its proposals out every 225 ms. Voters count a silence only from the last one that they have worked through, and allow 150 ms and a tenth of the time, which is 172.
  On those seeds two of three voters saw silences of 185 to 191 ms, so their complaints need over 25 pauses. On seed 0 they saw 203 to 209, and needed 15.
  To count from the proposals' arrival would catch it sooner. But an honest leader waits 187 ms when votes are slow to reach it, and would then lose its term. We left the rule.
  With `13199778` it also fails on seed 9, which we did not trace.
