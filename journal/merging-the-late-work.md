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
| The tool that draws the figures from reports | Its reports are of code that was never released. | [figures-from-reports.patch](patches/figures-from-reports.patch) |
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

Every request was served, and no answer was wrong. The host was noisier in the later code's runs, so the size of the loss is uncertain. We have not found the cause. It reads no more pages. The suspects are:

- look-ups that run ahead in parallel (try `STRETCHES_AHEAD_MAX = 1`);
- `allow_huge_pages`, which turns huge pages off below 8 GB;
- the gateways' new tuning, with up to 16 network threads and a burst that grows with the cores.

`thin_links` ran once on each, and failed on both. `1de76c81` answered the burst in 4,981 ms, refused in 1,835 and served 21.5%. `803a9dce` answered in 2,753 ms, refused in 9 and served 29.9%.
On that commit `slow_refill` passed with seed 680921, and `lost_history` broke no promise.
