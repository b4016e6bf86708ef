# Merging the late work

[Work on `c2d3a44`](refused-work.md) had key rotation, the shop, payrolls, packages and a faster core. `1de76c81` had meanwhile got 430 commits of fixes.
Of 859 files, 168 conflicted and 129 more were changed by both and merged silently.

## One merge, or a port of each feature

We merged once, committed the conflict markers, and resolved them one folder at a time from the bottom of the crate graph. So the commits from `7435e27e` until the workspace compiles do not build: skip them in a bisection.
A port of each feature would have kept every commit whole. But the work was one squashed commit, and rotation runs through nearly every crate.

## What git did not show

The late work took `c2d3a44` for unreleased, and changed formats without new versions.

| what | would have happened | now |
|---|---|---|
| Rotations were a new field of the trailer's section 3. | No checkpoint with a ballot or an amendment would have opened. | They have section 5. |
| `PEER_VERSION` stayed 3. | Old and new guardians would have misread each other's reports. | It is 4. |
| The wallet's tables changed at version 6. | No released wallet would have had them. | A migration from 9 to 10, and of the web wallet's records from 3 to 4. |
| `Federation::rely_on` swapped the amendments, and the list of keysets only grew. | After a restart that lost a rotation, its notes would have been taken as genuine, and a ledger's new keyset would have been unknown. | It adds and hides keysets. Work that has begun still finds a hidden one, so nothing panics. |
| `parse_amount` was rewritten. | `1.250` would have been refused with three decimals, as in [251](bugs/bug-251-amounts-with-three-decimals.md). | It passes both sides' cases. |
| A guardian took links from the reserve before it had caught up, and links now held keysets. | After a restart that lost a rotation, a replay could have skipped a valid batch. | It [takes keysets only from its ledger](keysets-from-the-ledger.md). |
| A take-back found its payment by the notes that were not yet seen spent, while a shop's token now stayed unclaimed after that. | The shop's receipt could no longer be asked for. | It finds the payment that holds the notes. |
| A guardian with a damaged segment showed its checkpoint's amendments early, and keys were opened only when those changed. | It could have lacked the later keysets until the next amendment. | One function does both. |
| `/ready` failed at a mint with a closed keyset. | It would have failed for ever, although a rotation had brought new keys. | It asks about the active keyset. |

## What stayed out

The first two patches apply to `c2d3a44`.

| what | why | where |
|---|---|---|
| The gateways' one rule for the limit, balancing, and the pacing of lanes | `thin_links` failed with it, at 2,540 ms for 2,000. It is to be run against a rival design. The figure of 34,100 a second needs it. | [one-rule-for-the-limit.patch](patches/one-rule-for-the-limit.patch) |
| The tool that draws the figures from reports | Its reports are of code that was never released. | Since rebuilt as [`lab/figures`](../lab/figures) |
| Replacing a guardian | It is not whole. | It was [finished later](replacing-a-guardian.md). |
| `give_back_freed_memory` | `33119515` had tried it, and it cost service. | `c3c8d428` |
| Renaming `_ms` metrics to `_seconds` | It breaks operators' queries. | `c3c8d428` |
| `cargo package`, and a symbolic link to the web wallet | The build scripts read sibling crates, and a copy in place of the link would have served a stale wallet. | `c3c8d428` |

## The cold cache

With a billion notes and a cold cache, the late work had a p99 of 1,211 ms, where `c02b97b` had 683. Reading its store, `apply.rs` and `read_set.rs` showed no cause.
Its reports show that it read no more pages: 0.189 for a request, against 0.193. So each read waited longer, or something else did. The two never ran on one host. The suspects, likeliest first:

1. That host's disk. At 2,000 a second, a run with 11% stolen gave 1,277 ms.
2. Up to six stretches of each of two blocks now read at once, and compete with clients' look-ups for the disk. A seal makes each repeat its look-up, one after another. `STRETCHES_AHEAD_MAX = 1` would tell.
3. `allow_huge_pages` turns huge pages off below 8 GB, and this guardian probes a gigabyte of filters at random. That would slow a warm run too, whose p99 was 873 ms.
4. `give_back_freed_memory`, which stayed out. It acts within 400 MB of the memory setting, and the largest guardian was seen 447 MB below it.

To measure, run this on `1de76c81` and on the merge in turn, with 55 GB free in `FOLDER`: `COLD=1 lab/memory/measure.sh mint FOLDER 1000`.

## Its speed

`1de76c81` and the merge at `ba6b75bd` ran in turn, three times each, on 32 otherwise idle EPYC cores without IFMA. The workload was `one_machine.toml`, cut to 20 s and 3 million spent notes.

| | `1de76c81` | the merge |
|---|---|---|
| 4,000 a second: p50, ms | 550, 535, 538 | 444, 443, 446 |
| p99, ms | 656, 638, 649 | 503, 501, 505 |
| a guardian's CPU for a request, µs | 623, 587, 585 | 659, 657, 665 |
| 12,000 a second, which overloads the machine: share completed | 48%, 69%, 65% | 57%, 78%, 65% |

So members wait 95 ms less, and a guardian that has cores to spare uses 12% more of them. We take both for the smaller jobs, and did not measure that alone. About 5 ms are the benchmark's own, whose verifier now takes smaller batches.

`rotation.toml` passed in its one run, with a p99 of 647 ms and a longest stall of 132 ms. `thin_links` failed in its one run: the burst's answers took 2,146 ms, where 2,000 are allowed.

### A cold cache is still slower

These are of `803a9dce`, which also has the new recovery rules, on the same kind of machine. Each is `COLD=1 lab/memory/measure.sh mint FOLDER 1000`, three times in turn.

| | `1de76c81` | `803a9dce` |
|---|---|---|
| passed | no, yes, no | no, no, no |
| p50, ms | 627, 563, 808 | 1,215, 866, 815 |
| p99, ms, of 1,000 allowed | 1,981, 834, 1,356 | 1,879, 1,597, 1,521 |
| rejoin, s, of 10 allowed | 6.8, 6.3, 7.9 | 11.7, 11.3, 7.3 |
| a guardian's CPU for a request, µs | 705, 682, 744 | 778, 777, 757 |
| pages read for a request | 0.186, 0.190, 0.183 | 0.182, 0.182, 0.188 |
| time that the machine waited for its host, s | 35, 10, 36 | 83, 32, 44 |

Every request was served, and no answer was wrong. The host was noisier in the later code's runs, so the size of the loss is uncertain. It reads no more pages. We had three suspects, and [the runs below](#small-jobs-on-a-full-machine) point to a fourth:

- look-ups that run ahead in parallel (try `STRETCHES_AHEAD_MAX = 1`);
- `allow_huge_pages`, which turns huge pages off below 8 GB;
- the gateways' new tuning, with up to 16 network threads and a burst that grows with the cores.

`thin_links` ran once on each, and failed on both. `1de76c81` answered the burst in 4,981 ms, refused in 1,835 and served 21.5%. `803a9dce` answered in 2,753 ms, refused in 9 and served 29.9%.
On that commit `slow_refill` passed with seed 680921, and `lost_history` broke no promise.

### Small jobs on a full machine

`1de76c81` and `67548e6e` ran in turn on 32 EPYC cores without IFMA, with the AVX2 back end. The later code also ran with each of three switches, from [this patch](patches/merging-the-late-work-switches.patch) to it:

- **full jobs** (`X_JOBS`): `job_notes` is always 2,048, as in `1de76c81`, where it would go down to 640;
- **huge pages** (`X_HUGE`): every server has them;
- **no look-ahead** (`X_AHEAD`): `STRETCHES_AHEAD_MAX` is 1, no look-up begins before its block's turn, and a gateway has at most four network threads.

The workload was `long_history.toml` with `evict.py` and seed 68, **cut from 60 measured seconds to 35**. All runs shared one preloaded ledger, by hard links. So a pass here is no pass of the whole workload.
Each cell has the three rounds. A round began with `1de76c81`. The first and third went on from left to right, and the second from right to left.

| | `1de76c81` | `67548e6e` | huge pages | full jobs | no look-ahead |
|---|---|---|---|---|---|
| time stolen by the host, % | 6, 4, 1 | 7, 0, 1 | 5, 1, 1 | 2, 0, 1 | 1, 0, 0 |
| passed | no, no, no | no, no, no | no, no, no | no, yes, yes | no, no, yes |
| p50, ms | 2,111; 1,274; 656 | 1,784; 557; 777 | 1,388; 525; 709 | 897; 511; 529 | 879; 675; 447 |
| p99, ms | unserved; 1,975; 1,279 | 19,431; 1,248; 1,364 | 2,367; 1,294; 1,176 | 1,650; 701; 802 | 1,341; 1,380; 590 |
| rejoin, s | 15.8, 8.9, 7.9 | 14.0, 6.4, 7.7 | 11.5, 8.8, 7.2 | 7.0, 5.4, 5.3 | 7.7, 7.4, 6.6 |
| a guardian's CPU for a request, µs | 820, 784, 724 | 778, 740, 757 | 783, 743, 743 | 730, 648, 664 | 763, 751, 717 |
| of that, validating | 153, 151, 127 | 163, 161, 154 | 166, 161, 152 | 135, 113, 116 | 158, 152, 157 |
| and signing | 483, 415, 333 | 398, 322, 332 | 393, 324, 322 | 344, 272, 283 | 350, 326, 289 |
| the gateways' CPU for a request, µs | 556, 531, 542 | 516, 500, 506 | 491, 497, 497 | 535, 529, 537 | 498, 496, 486 |
| idle cores, % | 9, 13, 19 | 11, 19, 16 | 12, 17, 17 | 17, 26, 23 | 16, 17, 20 |
| one read of the disk, ms | 0.6, 0.4, 0.3 | 0.6, 0.2, 0.2 | 0.5, 0.3, 0.3 | 0.3, 0.2, 0.2 | 0.3, 0.3, 0.2 |
| pages read for a request | 0.180, 0.199, 0.202 | 0.186, 0.207, 0.202 | 0.197, 0.200, 0.208 | 0.208, 0.210, 0.212 | 0.203, 0.207, 0.209 |
| largest guardian, MB | 1,667; 1,588; 1,603 | 1,638; 1,535; 1,559 | 1,833; 1,912; 1,693 | 1,582; 1,518; 1,533 | 1,579; 1,511; 1,495 |
| step "fsync, reserve, apply", mean ms | | 46, 11, 17 | 33, 13, 14 | 17, 7, 8 | 18, 14, 8 |
| step "author's job and batch" | | 256, 95, 116 | 212, 95, 104 | 160, 87, 93 | 139, 105, 51 |
| step "last verifier's job" | | 319, 110, 142 | 240, 115, 127 | 177, 96, 100 | 161, 128, 59 |
| step "proposal and two votes" | | 460, 200, 255 | 384, 210, 223 | 286, 154, 160 | 271, 227, 147 |

No answer was wrong. The first three runs served 98.88%, 99.49% and 99.97%, and their generator was late. All others served every request.

**The machine is short of cores, and the disk hardly matters.** The step that holds the ledger's look-ups takes 7 to 46 ms. The wait grows in the jobs and the votes, and with the time that the host steals.
A few percent stolen change more than any switch, so these runs neither repeat nor refute the loss against `1de76c81`, which had the noisier host this time. At 1% stolen, it gave 656 and 1,279 ms, and the later code 777 and 1,364.

**Small jobs are the one cost that showed in every round.** Full jobs saved 6%, 12% and 12% of a guardian's CPU, and the last two match the 12% that the merge had added. Their worst run's validating was cheaper than the best run's with small jobs.
They also beat `1de76c81` in each round's p50, p99 and rejoin, although twice with a quieter host.
We think that `job_notes` misjudges a shared machine. Each of the seven guardians is given nine of the 32 cores, so it sees idle ones and spends them on small jobs. Jobs that wait for a core also seem slow, which makes the next ones smaller. We did not record the jobs' sizes.

Our three suspects:

- Huge pages gained nothing that we can tell from noise, and cost 130 to 380 MB. `1de76c81` had none either in these runs, so they cannot have been the loss.
- The look-ahead and the gateways' threads were switched together. That gave the best single run and two failures, on the quietest host, and the step of the look-ups did not clearly change. It is not ruled out.
- The gateways take less CPU than those of `1de76c81`. Their larger burst was not tried.

**Nothing is changed yet.** Small jobs [shorten the wait where cores are idle](curve-work.md), and we have not measured full jobs there with this code. A rule that keeps both would make jobs full when their threads wait for a core. [That was built later](guardian-cpu.md#jobs).
