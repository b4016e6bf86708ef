# A separate review of the new curves, shares, index, links, workers and amendments

A separate review read these changes as they came, and tried them on real processes. Each thing that it tried is now a scene of [the probe](../lab/blackbox/probe/README.md),
but for the web wallet, which it drove in Chromium and in Node. All ran on one 32-core machine that others loaded, at times to 440.

## Found

| | what happened | state |
|---|---|---|
| 1 | **The web wallet paid one request again and again.** A shop took the token, or one note of it, and then refused it. Three calls of `pay` cost 3,806 for a request of 1,250. | Mended, and checked again. |
| 2 | **Anyone could pass for a worker,** and so get the key shares, if the list held a key of small order, such as a placeholder of 64 zeros. | Mended, and checked again. `--gateway-keys` was not tried. |
| 3 | A script's `check` on a copy emptied the original, if that had been renamed. | Changed, and not tried again. It still restores a copy at the original's own path, and one of `977a911`. (On `8c260d9b`, a `check` at that path got error 727.) |
| 4 | A withdrawal could get a lower number than an approval that only a cheat had kept. This was read, and not run. | Mended. |
| 5 | **A guardian's start waits until the whole file system is flushed,** with other programs' files. Beside compilers that took 14 s, again and again. `kill_all` then had a gap of 25 s, against 1.7 s on the same disk at rest and 1.2 s in memory. | Open. The log says so. Give the data folder a file system of its own. |
| 6 | A browser's copy that has learnt of spent notes does not say that the original's change is missing until a restore. It showed 3,236 of 3,644. | Open. No money is lost. |
| 7 | `wallet request --wait` exits with 0 for a token that is worth too little. A till must read `missing`. This was read, and not run. | Open. |
| 8 | Seven different bits in one 64 KiB chunk of a segment, one at each guardian, close the mint, although each byte has six sound copies. | Open. The file is named, and one backup of it reopens the mint. |
| 9 | A cheat that stamps a false era escapes all proofs but those of bad shares, also in a mint that was never restarted. | Open, and [stated](eras-in-statements.md#what-is-left). |

## Tried, and held

- **A flipped bit at all seven,** in each kind of file, at the same place and at different ones. The mint served again by itself, but for row 8 and the same bit in every copy of a segment.
- **A restart that loses receipts.** No proof spans two eras, and the same lie within one era convicts. `recover adopt` names the exact shortfall, also when a lost redemption is sent again.
- **Amendments.** Rivals amid kills, four moves and then each disk lost, a moved reserve and then four disks lost, a wind-down, and false ballots.
- **The curves.** We read the weights, the subgroup test on sums, the exceptions of the chain, the hints, the selections and the Ed25519 batch, and found no fault.
  Guardians on IFMA, AVX2 and blst gave the documented verdict on points of small order, false encodings, errors that cancel and the edges of ZIP-215. arkworks confirmed every share, in both forms.
  We did not work through the bounds of the AVX2 field for BLS12-381, measure timing, or send false hints.
- **Five signers.** In bursts of 450, every gateway named both liars, also if their errors cancelled in one request of eight.
- **The index,** with 384 MB and 356,000 spent notes: six power cuts, and then flipped bits, short files, swapped names, deletions and another guardian's files, at all seven.
- **Workers** that were killed, paused or talked nonsense. The longest wait was 0.42 s.
- **The quiet mint.** Guardians caught up with no traffic and no reserve. With the leader and the next paused, a request took 0.4 s.
- **Payment requests,** with shops that lie, kills and repeats, and at the web library's shop with tokens that are partly spent or delivered twice.
- Junk datagrams, and the gateway, wallet and audit of `977a911` against the new guardians.

## Every run

| commit | seed | what | result |
|---|---|---|---|
| `f8790af` | 2001 | 3 new scenes | 2 kept. `restart_with_a_loss` asked for a metric that does not exist. |
| `9028bd7` | 2002 | 4 new scenes | 3 kept. `restart_with_a_loss` counted payouts that it had not waited for. Mended, it was kept. |
| `9028bd7` | 2003 | `hostile_points` | Broken: it took "inquire" to verify a request. With "submit" it was kept. |
| `802d904` | 2005 | 4 new scenes | Kept. |
| `802d904` | 2007 | the five groups and `liar`, at load 40 to 340 | 4 kept. `crashes` broke P16: only four lies were told to three gateways. `mixtures` broke P5: two guardians lagged by over a second, and read truly at their positions. |
| `3a7b604` | 2009 | `hostile_points`, `two_liars_in_bursts`, `liar` | Kept. |
| `05a6b44` | 2011, 2012 | 15 scenes, mostly of the gate and readiness | Kept. |
| `05a6b44` | 2013 | the faults of `everything` but floods and clocks, at 200 a second and 1% loss, at load 140 | All 17 rules kept, but it **failed**: 60% got a final answer, and requests outlasted the time for healing. |
| `05a6b44`, `70e4569` | | kills, a pause and a partition at 1% loss, twice each, at load 120 to 190 | Void: the generator lagged by 1 to 2 s. One of each failed. |
| `c02b97b`, `70e4569` | | the same, with priority | Both passed, with medians of 414 ms and 11.6 s. |
| `c02b97b` | 2014 | `index_on_disk` | Kept. |
| `c02b97b` | 2015 | 25 parts, at load 185 | 22 kept. `copies_of_one_wallet` met the new error 727, and `censoring_leader` a mint too quiet to change its leader. `pruning_past_cheats` missed four epochs in 90 s. |
| `c02b97b` | 2016 | those three and `juggling_leader`, the first two adapted, at load 50 | Kept. |
| `5adee67` | 1799420997 | **the whole probe,** at load 55 to 440 | **Failed, with 100 of 103 parts kept,** and no wrong answer. See below. |
| `5adee67` | 1799420997 | those three, in memory, at load 17 to 83 | Kept, `stuffing_leader` with the line below. |
| `5adee67` | 2021, 2022 | `kill_all`, in memory and on the disk at rest | Kept. See row 5. |
| `5adee67` | 2013 | the lossy `everything` again, at load 40 | Passed. 92% got a final answer in time, with a median of 450 ms. |
| `5adee67` | 2023 | `everything`, judged by the outside checker | No promise was broken in 113,522 requests. |
| `5adee67` | | `test_upgrade.py` | Passed. |

In the whole run, `mixtures` was still being served when its final audit ran out of time. `idle_on_the_peers_port` saw one rejoin of 12.7 s, against 0.6 s in the control.
We blame the load and row 5 for both, but the controls changed the load and the disk together. `audits_amid_kills`, which had once stalled for 60 s, was kept.

`stuffing_leader` cannot end as it stands. The cheat's lures take the place of heartbeats, and a quiet mint has none. It needs `await s.timed(5)` as the first line of `all_laid`,
in `mishap_scenes.py`. With that the honest grew by 31 to 46 MB, of 64 allowed.

Later commits changed the gateway's least limit, and were read but not run.

## Tests that changed

`full_disks` now takes each guardian through every step of the margin, down and up, and requires the phase `disk_full` of each.
`liar` lies on until each gateway has heard two lies. Two scenes wake the mint or restore a copy, as the documents now require. Their rules are the same.

We read the fault tests that others replaced, and found them as strict, with one exception. The store's `growth.rs` went with the old index, and no new test gives up an `advance` halfway.
