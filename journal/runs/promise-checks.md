# Checks of the promises

[The probe](../../lab/blackbox/probe/README.md), which shares no code with the mint, holds real processes to [the promises](../../docs/promises.md).
The newest runs come first. Those after "Since the first release" are about the code up to `977a911`, and [the 60 promises](first-list-of-promises.md) that the documents made at `4fccf01`.
At that commit it found 14 broken.

## Before the fifth release

A model that had written none of the product listed the promises afresh, from the requirements and the documents, and read no source of the product.
The last list had 193, many of them one promise in several words, and the probe reported on 100. These were missing there: replacing, adding and removing a guardian, staged upgrades, the bank, tellers, and the backups of the reserve and of a shop.
The page now groups them all into about 50 rows.

### What the checkers lacked

| gap | what was done |
|---|---|
| `together` could not pass. | Its folders are confirmed after their move to disks whose power can be cut, as the guide says, and the cut then deletes the operator's word with the run file. They cannot be there from the first start, since the benchmark hard-links segments out of them. Gateways are left to `kill_gateway`. |
| The outside checker could not read a replacement. | It follows rosters. A seating allows one new era, and only after its position. A leaver's key is void for that era's heads. |
| It took f+1 signers for a refusal, and for a read of "spent". | Two new rules demand t. The probe's scenes do too. |
| It knew no second tags. | The rules on tags cover them, and its own member sends six such requests. |
| No campaign made a signed restart. | `signed_restart` does. |
| The shop had never been paused, cut off, rolled back or wiped from outside. | `shop_through_disasters` does that on a lossy network, through a rotation and a replacement. The benchmark's own books allow no requests but its own, so the shop could not join `together`. |

A staged upgrade needs a program of another protocol version, and the tellers' calls are not documented. Neither was tried from outside.

### Runs on `d84de7a4`

These are release builds, on a machine of 32 cores with a load average of 100 to 230.

| run | seed | requests | result |
|---|---|--:|---|
| the probe, all 138 parts | 410701 | 219,320 | 137 kept, among them `status_without_quorum`, which had been changed and never run. **`stuffing_leader` did not end.** It needs its cheat to lead for seven minutes, and that lost its term four times, with a timeout of 150 ms on the overloaded machine. |
| `together` | 410711 | 86,143 | **One rule broken, by the checker's mistake.** It took notice 10, which guardians send at a handover, for junk. The same record keeps every rule once it knows notices 8 to 10. |
| `lost_history` | 410713 | 4,393 | kept |
| `slow_refill` | 410715 | 3,631 | kept |
| `rollbacks`, at 300 a second | 410717 | 44,831 | kept |
| `signed_restart` | 410711 | 16,735 | kept, with no false alarm |
| the new scenes | 410721 to 410725 | 845 | kept |
| `upgrade.loaded`, at 200 a second | 410731 | 17,917 | **Failed by our mistake:** the checker's member sent second tags to the last release's gateways, which cannot read them. Without those, the same seed was kept. |
| `upgrade.paying` | 410733 | 135 tokens | kept |

The scenes for the reserve's mirror and for a change of size were first run on debug builds of that work, with seeds 410741 and 410743.
`reserve_loses_its_key` **failed once, by its own mistake.** Its member redeemed just before the pause ended, was told that this was pending, and never ran the wallet again. It now runs `check` until that succeeds.

### The last runs

`release-check` made two passes, each with a new seed. The load average was 100 to 550, from these runs and from builds and tests beside them. A pass takes about 25 cores in its first minutes.

| run | `4211c6ef`, seed 508201 | `644b9cc1`, seed 508413 |
|---|---|---|
| the probe | [all 146 parts](probe-508201.jsonl), in 19 minutes. 142 kept, and **four failed** | 76 parts had ended when this was written, among them the reserve's restores. 72 kept, and **4 failed** |
| `together` | 86,717 requests, kept | 87,501, kept |
| `rollbacks` | 118,348, kept | 117,694, **failed** |
| `lost_history` | 4,371, kept | 4,350, **failed** |
| `signed_restart` | 16,566, kept | not ended when this was written |
| `slow_refill` | 3,791, kept | 3,793, kept |
| `upgrade.loaded` | 44,408, kept | 44,119, kept |
| `upgrade.paying` | 129 tokens, kept | 134, kept |

These four failed in the first pass:

- **`old_disks` and `mixtures` broke P5,** at a load average of over 500. Its rule "at rest" holds each guardian to the receipts of a second ago, while the members' last redemptions still run. In 48 of 36,384 readings a guardian was up to some dozens of positions behind, and each reading was true at its position.
  `old_disks` also ended while 60 payouts were paid and not yet acknowledged. We started both mints again from their folders: all seven stood at one position with nothing unpaid, in `old_disks` at just the 6,891 that the receipts predict.
  The rules are unchanged. They should wait for rest, and not for two seconds.
- **`other_format` stopped** at the mirror's new file, which lacks the header that it changes. It now passes over that folder, and was kept with the same seed.
- **`status_without_quorum` broke P42,** since it sought a new metric of `serve` at a guardian. Our first repair failed too, since `serve` has no metrics before it has a certificate. Given one, the scene was kept with the same seed, on `644b9cc1`.

The second pass found two faults of the product: [bug 905](../bugs/bug-905-cashed-cheque-is-never-swept.md) in `shop_through_disasters`, and [bug 906](../bugs/bug-906-stall-after-repaired-logs.md) in `flips_at_all_seven`. Both scenes had been kept twice before, so one pass is thin evidence for a promise that depends on timing.

Its `rollbacks` failed because requests were still open when the time for healing was over. The generator itself was up to 7 s late, so we put that down to the machine, and did not repeat it. Every request ended later, and both checkers kept every rule on its record.

Three more of its runs failed, and were not repeated:

- **`lost_history`** demands that some guardian says that it waits at the gate. This time all seven had noticed their rollback, and said that they were recovering. The campaign stopped there, and never put the true folders back.
  The mint rightly stayed closed, so 2,684 requests had no outcome, and four more rules failed for want of their receipts. No note was spent twice, and no reading was false. The assertion is too narrow, and is unchanged.
- **`halt_and_back` broke P33.** The true folders waited with "the reserve knows of another block", so the restored guardians had ordered a block before they halted. The guide calls for a signed restart then, and the scene expects none. It is the [case seen before](#true-folders-that-wait-for-ever).
- **`stuffing_leader` did not end,** since its cheat lost its term five times. It was kept in the first pass.

## Since the first release

These are release builds on one machine of 32 cores, which compilers, tests and benchmarks were using too. The results of the runs in which the new scenes were written are lost. No whole run had passed then.

| seed | commit | parts | load average | result |
|---|---|---|---|---|
| 91001 | `6066b5fc` | the 16 scenes of rotation, amendments, the shop, wages, workers and lossy links | 170 to 190 | **P26 broken** three times in `rotations_amid_kills`, [see below](#a-guardian-that-starts-denied-amendments). The other 15 were kept |
| 91005 to 91011, odd | `6066b5fc` | four drafts of `new_gateway_at_a_start` | about 300 | none showed the fault. 91007 crashed: with no fee the probe's members merged their notes until too few were left |
| 91013 | `6066b5fc` | `new_gateway_at_a_start` | about 300 | **P26 broken** in 21 starts of 21, as it should be before the fix |
| 91003 | `6066b5fc` | all 126, in 21 minutes | 150 to 425 | **failed:** 122 kept, P86 broken once, and three parts did not end. [All four](#mistakes-in-the-probe) were our own mistakes |
| 91003 | `ef84e8b6` | `rotations_amid_kills` and `lossy_links`, after those were mended | about 240 | kept |
| 91003 | `ef84e8b6` | `status_without_quorum` and `dishonest_shops`, likewise | about 200 | kept |
| 91004 | `ef84e8b6` | the five groups and `wallets`, with the shipped epochs | 90 to 330 | **P17 broken** once in `absences`: [a stall of 60 s](#a-stall-after-a-long-freeze). The other five were kept |
| 93001 | `13199778` | all 127 | 230 to 330 | stopped after five minutes, for a build with the stall's fix. The five parts that had ended were kept |
| 93003 | `2ee675b5` | all 127, in 20 minutes | 80 to 410 | **failed:** 125 kept. **P33 broken** in `halt_on_a_members_receipt`, by [an open fault](#true-folders-that-wait-for-ever). **P28 broken** in `index_on_disk`, by [our mistake](#mistakes-in-the-probe) |
| 93003 | `2ee675b5` | `index_on_disk`, after it was mended | about 160 | kept |
| 95001 | `2ee675b5` | `halt_after_reopening`, which is new | about 80 | kept |
| 96004 | `2ee675b5` | all 128, in 17 minutes, with the shipped epochs | 70 to 330 | kept. The program is that of seed 93003, so P33 was kept only by chance |

### A guardian that starts denied amendments

A gateway answered a valid request with error 106, "no such keyset". Before it says that, it asks all guardians for amendments, and believes t that answer 404.
But a guardian serves its pages before it has replayed its log. For about 0.2 s it answered 404 for links that it held, and with an empty disk it would do so until it had caught up.
In the run, all servers rebooted at about the time of an announcement. The probe did not record when the three errors came, so that this was their cause is an inference.

Our first three scenes waited for the gateway's error, with ordinary, hung and slow disks, and never saw it: five guardians must be in that moment at once, before any has left it.
Polling the guardians showed the 404 at once, so the scene now holds each of them to it.
A guardian that has not caught up now answers 503 for a link that it lacks, and the gateway then says "try again".

### A stall after a long freeze

Two guardians were frozen for 65 s and thawed. Once both said that they were ready, two others were frozen. The five that ran ordered nothing for 60 s, until the others were thawed too. No answer was wrong.
All five logged the same complaint within 7 ms, so they were not starved of processor time.

We then ran only that fault in six federations at once, on `ef84e8b6` with debug logs (seeds 92004 to 92024). These are the first 25 tries:

| frozen for, s | seconds until the next receipt |
|---:|---|
| 15 | 1.5, 2.6, 2.7, 3.4, 3.7, 6.6, 7.8, 9.4, 10.0, 14.1, over 15 |
| 30 | 1.4, 2.2, 5.4, 10.6, over 15 twice |
| 65 | 1.2, 6.5, 8.0, 9.0, 9.3, 10.8, 13.3, over 47 |

In the longest, the two that had thawed were 770 blocks behind, and fetched only 9 to 12 blocks a second.
They were asking each other for blocks that both lacked: [bug 154](../bugs/bug-154-asking-each-other.md).

With that mended, on `2ee675b5`, nine tries after 65 s took 0.8, 1.0, 1.7, 12.7, 13.6, 14.2, 14.2 and 14.4 s, and once between 15 and 47. The load average was 280 to 400, where it had been 160 to 250.
So the usual stall is no shorter, and nine tries are too few to show that the longest is gone. What takes those 14 s has not been traced. [A later test](../bugs/bug-154-asking-each-other.md#what-is-left) saw no such stall.

### True folders that wait for ever

**This is open.** It takes more than f restored folders, and a reserve that has lost its rows too. No answer was wrong, and nothing was lost.

All seven went back to backups and opened. A member's receipt halted them one second later. In that second they had ordered a block, and shown it to the reserve as their row.
With the true folders back, each waited with "the reserve knows of another block 15", although P33 and the guide said that the mint would open.
The scene had passed with seed 91003, presumably because the halt came before any row. A real member would never be that quick.

The gate cannot tell which history is true, so we did not change it. `halt_after_reopening` shows that a signed restart with `--accept-loss` reopens the mint, with all of the true history and a clean audit. The guide now says so.
`halt_on_a_members_receipt` keeps its rule, and so fails whenever a row comes first.

### Mistakes in the probe

A separate review checked each change to a scene. No rule or limit was relaxed.

- **`rotations_amid_kills`, P86.** The announcement of one rotation came into force between the proposal of the next and its approval. The command said "propose it again", as the documents do,
  and the scene repeated the approval 132 times instead. It now proposes again, once.
- **`lossy_links`** ran out of notes, like seed 91007. Members no longer merge equal notes.
- **`dishonest_shops`.** A shop took one note and refused the token, but not within the 3 s that the scene gives `pay`. The load average was 420 in those seconds, and tasks waited for a core 90% of the time.
  `pay` rightly said "not finished". The next `check` reported the loss as `pay` would have, and the scene looked for a balance in that report. It now expects the report.
- **`index_on_disk`, P28.** Eight of 924 reads got no answer in tries of 3 s, while the guardians were ready and ordering. The probe made requests of 256 notes on the same event loop, which blocked it.
  Asked side by side under that load, one guardian answered a separate thread 47 times of 47 within 30 ms, while the shared loop timed out 11 times of 13 (seed 94001, in part with a loop that we slowed further). The reads now have a thread.
- **`status_without_quorum`** reads `deploy/alerts.yml`, and we had run a copy of the probe's folder alone.

## The probe

These are all its runs on the mended code, with release builds on one machine of 32 cores. An odd seed has a fee and tiny epochs, and a multiple of 4 has neither.

| seed | commit | parts | result |
|---|---|---:|---|
| 90311 | `f6e392f` | 68 | kept |
| 90312 | `c5a85e7` | 68 | kept |
| 90313 | `5411913` | 68 | kept |
| 90315 | `37aaad7` | 62, without the floods | **P13 broken,** by [bug 72](../bugs/bug-72-files-made-in-vain.md), which is mended. `cheats_fill_the_room` did not end, since it waited for the old limit on payouts |
| 90316 | `c4214b4` | 72 | **P40 broken** once, by a mistake in the scene. All else was kept |
| 90317 | `c4214b4` | 72 | kept, on ten busy cores. The ten floods were run one by one, beside the rest |
| 90323 | `3116dd9` | 71, without the floods and `wedged_payouts` | kept, by a separate review on six busy cores. A further part, `stuffing_leader`, was stopped with no verdict |
| 90324 | `2734fcb` | 84 | kept |
| 90325 | `9ce4dd4` | 84 | kept |
| 90431 | `9ce4dd4` | 84 | 77 kept, by a separate review on six overloaded cores. **P37, P16 and P44 broken,** [see below](#on-the-final-code). Four parts had no verdict |
| 90441 | `10e1ce0` | 84 | kept |
| 90444 | `10e1ce0` | 84 | kept |

The scene of 90316 asked a gateway which had started before the guardians were live, and had yet to dial them again. That takes up to 1 s, in which it answers 301 to all, and to `/ready`.
A separate review reproduced this, also on `5411913`, and found that a ready gateway never refused. The scene now waits for `/ready`, holds the same calls to the same answers, and passes with that seed.

Under load, guardians, gateways and the reserve are killed, paused, cut off and slowed, and lose power. Disks are wiped, put back, rotten, full, hung or unreadable.
Clocks jump, guardians and leaders cheat, strangers flood every port, and wallets are killed, copied, restored and lied to. The probe's page says which part looks for which bug.

| | promise | seed 90441, on `10e1ce0` | cases | |
|---|---|---|---:|---|
| P1 | a note is spent at most once | kept | 396,533 |  |
| P2 | a race has exactly one winner | kept | 8,262 |  |
| P3 | what has a receipt is saved | kept | 385,204 |  |
| P4 | its outputs can always be issued | kept | 46,352 |  |
| P5 | one order | kept | 208,292 |  |
| P6 | no stale read | kept | 81,342 |  |
| P7 | notes are backed | kept | 303,415 |  |
| P8 | no quorum, no progress | kept | 3,474 |  |
| P9 | no fork | kept | 64,345 |  |
| P10 | any t sign, and no fewer | kept | 498,216 |  |
| P11 | unlinkability | kept | 22,017 | in part: no matcher of amounts or times; **broken** by open bug [30](../bugs/bug-30-linking.md), which the probe does not show |
| P12 | notes and offline payment | kept | 239 |  |
| P13 | service while some crash or cheat | kept | 43 | in part: only the cheats that the binary offers. Open bug [65](../bugs/bug-65-hindered-repair.md) costs seconds |
| P14 | the 5 ms race | kept | 7,529 | in part: not at full size or rate |
| P15 | bad shares do no harm | kept | 216,942 |  |
| P16 | the liar is named | kept | 22 |  |
| P17 | catching up | kept | 108 | in part: not at full size; **broken** at 1 Mbit/s by open bug [105](../bugs/bug-105-late-chunks.md), which the probe does not show |
| P18 | catching up costs the others nothing | not checked |  | needs peak load. See open bug [113](../bugs/bug-113-stakes-from-free-time.md) |
| P19 | scale | not checked |  | needs separate machines |
| P20 | what it is made of | not checked |  | by inspection |
| P21 | once in, once out | kept | 19,330 |  |
| P22 | no theft | kept | 1,500 |  |
| P23 | no blocking | kept | 108 |  |
| P24 | a refusal is final, and costs nothing | kept | 212,020 |  |
| P25 | retries agree | kept | 72,410 |  |
| P26 | bad input changes nothing | kept | 4,192 |  |
| P27 | fees | kept | 43,214 |  |
| P28 | a guardian's word is true | kept | 499,208 |  |
| P29 | nobody is framed, and proofs hold | kept | 998 |  |
| P30 | old or empty disks | kept | 54,847 |  |
| P31 | damaged or missing files | kept | 17,041 |  |
| P32 | service returns unaided | kept | 1,470 | **broken** on slow links by open bug [111](../bugs/bug-111-copies-after-a-thaw.md), which the probe does not show |
| P33 | beyond f disks it halts, and keeps what is left | kept | 728 | **broken** by open bugs [8](../bugs/bug-08-all-from-backups.md) and [107](../bugs/bug-107-bystanders.md), which the probe does not show. See also [100](../bugs/bug-100-rotten-marks.md) |
| P34 | a failed write stops it cleanly | kept | 137 |  |
| P35 | the key file is the whole backup | kept | 8 | **broken** at 1 Mbit/s by open bug [105](../bugs/bug-105-late-chunks.md), which the probe does not show |
| P36 | logs are pruned | kept | 96 | in part: not up to the 2 GiB that a cheat can make others keep |
| P37 | timing does not matter | kept | 13 | **broken** by open bugs [105](../bugs/bug-105-late-chunks.md) and [111](../bugs/bug-111-copies-after-a-thaw.md). The probe showed that once, on overloaded cores |
| P38 | strangers cannot stop it | kept | 43 | but see open bug [78](../bugs/bug-78-new-gateway.md) |
| P39 | bounds | kept | 86 | in part: of a cheat's junk, only lures are sent until memory levels off; **broken** by open bug [82](../bugs/bug-82-free-transfers.md), which the probe does not show |
| P40 | a gateway's limits | kept | 27 |  |
| P41 | /ready and status tell the truth | kept | 304 |  |
| P42 | the alerts fire | kept | 1,167 |  |
| P43 | restarts and upgrades | kept | 40 |  |
| P44 | a move changes only addresses | kept | 61 |  |
| P45 | the ceremony | kept | 106 | in part: no cheating founder |
| P46 | secrets and doors | kept | 11 |  |
| P47 | the reserve keeps its word | kept | 6,119 |  |
| P48 | it pays only on a receipt | kept | 20 |  |
| P49 | payouts wait, and nothing else does | kept | 12 | in part: from one address |
| P50 | the audit | kept | 194 | the probe forges no receipt during an audit: other tests [do](../bugs/bug-12-audit-believes-a-liar.md) |
| P51 | the wallet loses no money | kept | 661 |  |
| P52 | the wallet says what happened | kept | 3,623 |  |
| P53 | all or nothing | kept | 5 |  |
| P54 | a token pays once | kept | 370 |  |
| P55 | a locked payment is final | kept | 160 | **broken** by open bug [20](../bugs/bug-20-a-token-pays-once.md), which the probe does not show |
| P56 | the words bring the money back | kept | 29 |  |
| P57 | the wallet believes nobody | kept | 8 |  |
| P58 | the wallet's folder | kept | 5 |  |
| P59 | the web wallet | not checked |  | needs a browser |
| P60 | the documents are enough, and true | kept | 455 | in part: only the protocol and some commands; **broken** by open bug [109](../bugs/bug-109-a-halt-without-end.md), which the probe does not show |

Beside the probe, on `c5a85e7`:

| | result |
|---|---|
| storms 51000 to 51019, five at a time | 19 held. **51017 failed** before its first fault, by [a bug in the benchmark](../bugs/bug-67-copy-of-a-running-guardian.md). It held once that was mended |
| simulator seeds 9000000 to 9004099 | all 4,100 passed |

On `5411913`, each once, on a busy machine. The probe had 16 cores. The workloads had seed 2001 and eight cores for all their processes, and their files were unchanged.
Those of `promises/` were judged by [the outside checker](../../lab/blackbox/README.md), with a tenth of the notes and shares verified.

| | a second | result |
|---|---:|---|
| the whole probe, seed 90313 | | all 68 parts kept |
| `rollbacks`, `everything`, `rot`, `replays`, `no_room`, `reserve_away`, `epochs` | 400 to 1,000, as in the files | kept. The bench marks `rollbacks` as failed, since its generator was 253 ms late |
| `overdraft`, `lost_history` | 400, 200 | closed and halted, as they should |
| `cheats`, `disks` without its power cuts, and a copy of `disks` with kills at four of their times | 600 | kept. `epochs` shared the cores with `disks`, and with part of `cheats` |
| `rough_day`, `two_cheats` | 1,000, 200 | passed |
| `peak_races`, `peak_liar`, `peak_two_down` | 400 | passed, with a p99 of 382, 348 and 461 ms |
| `peak_rejoin` | 400 | no wrong answer, but **failed**: `rejoin_slowdown` was 1.59, and may be 1.1. The slow seconds fell in the transfer, whose cores the live guardians shared |
| no faults, to choose the rates: 500 ms allowed for the p99 | 1,000, 600, 400, 400 | all were served. 862, 514 and 1,135 ms **failed**, each beside other runs. The last ran alone, after the `peak_*` runs, and passed with 352 ms |
| `window` | 300 | stopped after a minute to free the cores, with no verdict |
| the probe's `cheats_fill_the_room` (P23), `pruning_past_cheats` (P36) and a stricter `stuffing_leader` (P39) | | kept |

With kills, `disks` changed its leader five times between seconds 101 and 119, all while three guardians were faulty. With f away, a cheat's vote to quit ends any term at once.
That may be what [cost time at peak](#what-cost-time), but we have not shown it.

On `c4214b4`, on a machine that did little else. The workloads had seed 2001.

| | result |
|---|---|
| storms 53000 to 53019, five at a time and beside the simulator | all 20 held |
| simulator seeds 9300000 to 9302499 | all 2,500 passed |
| `one_machine.toml`, with a seed of its own, and `payouts.toml`, at their full rates | passed |
| `peak_rejoin.toml` at 2,000 a second, with three cores for each guardian | did not start: seven ledgers of 300 million filled the disk |
| the same with 60 million, while a compiler ran at times | passed. `rejoin_slowdown` was 0.92, and the p99 369 ms |
| the same again, alone | no wrong answer, and `rejoin_slowdown` was 0.88. But it **failed**: the p99 was 3.6 s, the worst wait 8.3 s and the longest stall 2 s |

**That failure is not explained.** It did not fall in the catching up. Its logs were not kept, so we cannot say whether it came when the two others died.
We ran the same three more times on that commit, and it did not come again.

| the data was on | p99, worst wait | result |
|---|---|---|
| the one disk that all seven share | 337 ms, 695 ms | passed |
| the same | 370 ms, 1,096 ms | **failed**: `rejoin_slowdown` was 2.89. In just the slow seconds, a process that had nothing to do with the mint saw its own syncs take 120 to 170 ms |
| a tmpfs | 323 ms, 526 ms | passed. `rejoin_slowdown` was 1.00, and the only slow seconds were those of the deaths |

In the simulator, any of 15 pairs dying at four moments after such a return cost 632 ms at most. So the likely cause is a stall of the shared disk, but that is not shown.

Also on `c4214b4`, by a separate review, on ten cores of a busy machine. The seed was 90317 unless another is given.

| | result |
|---|---|
| the planted bug `unchecked-witnesses.patch` | caught, by P26 and five more |
| the planted bug `NO_SYNC=/` | caught by all ten scenes. Two did not end after that: `power_cut_of_wallet`, and `power_cut_of_reserve`, which waited for a reserve that could not start. That now breaks a rule of its own, and the scene is kept without the bug |
| `promises/window.toml`, with the outside checker, beside the probe | kept, but blocks came so slowly that the mint never paused |
| the same, with less beside it | kept. It paused at about second 380, and served again within 10 s of the fourth guardian's return |
| `mixtures`: two disks lost amid kills, copies made in mid-recovery, folders of two ages, and kills across cuts | kept, also with 90319 and 90320 |
| the three `halt_*` scenes, and three, five and six `*_from_backups`: each kind of receipt, a restart after the halt, and the guide's way back | kept, also with 90320 |
| `pause_and_return`, `audits_amid_kills` | kept, also with 90320 |
| `copies_of_one_wallet`, with a fee and a lying gateway | did not start, by a mistake in the scene, and was then kept. With copies made in mid-command too, kept with 90318 and 90320 |
| the README's `demo`, `dev`, wallet and audit commands, and the guide's for founding, running, TLS, a lost disk, a move and `proof show` | worked, with a program that was built already, and without systemd. The guide did not say that a passphrase needs 16 characters |

The parts from `mixtures` on are newer than the runs of the whole probe above. No bug has been planted for them.

Testers then tried to break the system from outside, with scripts and checkers of their own, and others tried each fix. They found bugs 87 to 100 and more of 8, 81, 84 and 86, none of which the probe shows.
Their runs are in [those bugs' files](../README.md). Under random faults they saw no fork, double spend or lost receipt. In one such run a wiped guardian was not live within 60 s. It had
epochs of one block and a very busy machine, and was still making progress. That was not run again.

| | commit | result |
|---|---|---|
| simulator seeds 9900000 to 9901999 | `7ade9a2` | all 2,000 passed |
| simulator seeds 9910000 to 9910499 | `9ce4dd4` | all 500 passed |
| storms 54000 to 54004, all at once | `9ce4dd4` | all 5 held |
| `one_machine.toml`, once, at its full rate | `9ce4dd4` | passed |

A run of the probe with seed 90320 and one of the fuzzers were begun on `0b700f8` or just before, and lost with their machine.

## On the final code

More testers found bugs 103 to 112, 114 and 115, and more of 81, 86 and 102. They too saw no fork, double spend or lost receipt within f. One of them ran the probe with seed 90431, beside other work on the same six cores:

- **P37:** after a long freeze the mint stood for 67 s. That has the signs of [bug 111](../bugs/bug-111-copies-after-a-thaw.md), which is open.
- **P16:** two gateways showed no proof. Only two lies were told in that run. One gateway heard none, and the other may have heard one. That is not explained, and a run of the liar alone was kept.
- **P44:** a guardian had not refused another's folder within 5 s. Its log shows it still starting, and three more runs were kept.

`add2265` is the last change to the Rust programs. `3ae98a5`, `b52729a` and `10e1ce0` change only the web wallet that they serve, and tests. These are all our runs from there on, and one before, on one machine of 32 cores with one disk.
The workloads' files were unchanged, and their seed was 4001. Each had 14 cores, and two ran at a time. We chose 1,000 a second beforehand for those that are written for 15,000.

| | commit | result |
|---|---|---|
| simulator seeds 9930000 to 9939999 | `babe9fb` | all 10,000 passed |
| simulator seeds 9940000 to 9949999 | `add2265` | all 10,000 passed |
| storms 55000 to 55019, seven at a time | `b52729a` | all 20 held. A first try started none, since we had not made their folders |
| the fuzzers, a million inputs for each of 67 targets, seed 4001 | `3ae98a5` | passed. The default is ten million |
| `two_cheats` | `3ae98a5` | passed |
| `rough_day`, on cores that a compiler and the simulator shared | `3ae98a5` | no wrong answer, but **failed**: its generator was 439 ms late |
| the same, on cores of its own | `b52729a` | passed |
| `peak`, with no faults, while two compilers used the disk | `3ae98a5` | no wrong answer, but **failed**: the p99 was 936 ms and may be 500, and it stalled for 1.3 s |
| the same, beside `rough_day` and a short build | `b52729a` | passed, with a p99 of 442 ms |
| `peak_races`, `peak_liar`, `peak_two_down` | `3ae98a5` | passed, with a p99 of 406, 392 and 386 ms |
| `peak_rejoin`, with all 300 million | `3ae98a5` | passed, with a p99 of 421 ms. It was back in 28 s, and `rejoin_slowdown` was 1.02 |
| `promises/cheats`, and `promises/disks` without its power cuts, with the outside checker | `3ae98a5` | kept |
| the README's `demo`, `dev`, wallet and audit commands, from a fresh clone | `3ae98a5` | worked |
| `one_machine` at 500 a second, on other machines | `3ae98a5`, `10e1ce0` | passed, three times each. [The figures](benchmark-runs.md#what-the-fixes-cost) |

`cargo xtask test` failed twice on the way, in three seeded tests whose schedules the fixes had shifted. One showed [more of bug 69](../bugs/bug-69-idle-connections.md#the-tests), one [bug 113](../bugs/bug-113-stakes-from-free-time.md),
and one had not met its attack. [Other seeded tests](../bugs/bug-100-rotten-marks.md) are known to pass by the luck of their seeds too.

Not run on the final code: `cargo xtask mutants`, the power cuts of `disks.toml`, `one_machine.toml` at its full rate, and anything at 15,000 a second or on separate machines.

## Earlier checks

All that follows is older than most of [the fixes](../README.md), and is by [another checker](../../lab/blackbox/README.md), which knows the README's eight promises. It found none of them broken, and so
missed the bugs that were there. `5138737`, `e211c67`, `5ea1654` and `a7e001a` were steps on the way to commit `a3a073c`, and are not in the repository by themselves.
The limits on unpaid payouts have since been lowered, to 10,000 for one address and 11,428 in all.

## On one machine, earlier

These are runs of commit `5ea1654` with real processes, each once, with the freshly drawn seed 16873. Each had eight cores of its own, and `window`
four. Up to four ran at a time, and only `window` beside `reserve_away`. The workloads are in [`workloads/promises`](../../workloads/promises).

| run | faults | a second | requests | accepted | result |
|---|---|---:|---:|---:|---|
| `rollbacks` | five old disks, two of them behind slow links, three empty and four rotten ones, amid joint restarts, cuts and wrong clocks | 800 | 117,870 | 104,691 | kept |
| `everything` | 32 faults of nearly every kind, with all four floods, two cheats and a frozen reserve | 600 | 115,914 | 103,394 | kept |
| `no_room` | the reserve is frozen for 62 s while a cheat floods its lane, disks are lost and all restart | 1,000 | 108,733 | 101,634 | kept |
| `reserve_away` | the reserve is frozen for 62 s, and nothing else | 1,000 | 79,785 | 79,779 | [**too slow**, and kept on `a7e001a`](#what-failed) |
| `rot` | 20 flipped bits, of which 7 fell in the vote journal | 400 | 47,048 | 39,052 | kept |
| `replays` | a cheat replays requests and serves false segments, and two sign false checkpoints | 400 | 59,937 | 54,010 | kept |
| `epochs` | of four guardians, one returns with an old disk and one with an empty one, an epoch later | 600 | 156,280 | 140,731 | kept |
| `window` | of four, one signs no true checkpoint and one is down, until the mint pauses | 300 | 141,515 | 127,395 | kept |
| `overdraft` | beyond f: notes are forged with five leaked key files | 400 | 15,054 | 3,162 | closed |
| `lost_history` | beyond f: all seven go back to old disks | 200 | 4,174 | 1,239 | halted |

The counts below are of the first eight together. The rules cover every request, and every guardian's signature was verified. Witnesses, notes,
blind signatures and shares were verified for a random tenth.

| | promise | checked | result |
|---|---|---|---|
| 1 | A note is spent at most once. Only losers are refused, for good, and they keep their other notes. | 2,037,124 spends; 69,321 refusals; 39,348 notes read afterwards | kept |
| 2 | What has a receipt is never lost, and yields valid signatures. | all 750,686 accepted requests, looked up afterwards; 258,951 blind signatures | kept |
| 3 | Honest guardians apply one order. | heads worked out again over 933,396 positions | kept |
| 3 | No read is older than a receipt. | 1,004,258 notes and tags | kept |
| 4 | Notes never exceed their backing. A deposit is credited once, and a redemption paid once. | 152,318 statements of the books; 26,476 deposits; 182,717 redemptions | kept |
| 5 | Requests wait, and service returns unaided. | 820,007 valid requests, all with an outcome; 1,203,116 calls told to try again | kept |
| 6 | No signature at a spend was seen at an issue. | all notes, of which a few thousand were issued in the runs | nothing shared was seen |
| 7 | Nobody steals, blocks or frames. | 758,029 answers; 104 proofs; no honest guardian accused, or muted in any log | kept |
| 8 | An old or empty disk catches up before it answers. | 110,394 answers by such guardians | kept |
| | A lost disk is noticed, also behind a slow link and in a joint restart. A sound one is never taken for lost. | all 20 old or empty disks, and each alarm [held against its fault](../outside-checker.md#a-review-of-those-mends) | kept |
| | A guardian comes back from rot by itself, and never answers from before what it has signed. | 28 flipped bits; 219,371 answers after faults of any kind | kept |
| | Payouts are acknowledged oldest first, and at most 28,000 wait (the limit is now 10,000, and a seventh more for others). One address gets half of that. | every head; 22,380 waited at most, and exactly 14,000 from one address | kept |
| | Only a redemption is told that there is no room. | 539,200 such answers, all in `no_room` and `reserve_away` | kept |
| | Reissues are not affected by that. | `reserve_away` | [**broken**, and kept on `a7e001a`](#what-failed) |
| | `/ready` says yes only if a quorum is live and, under load, the ledger has moved in the last 5 s. | 14,628 answers; 10,167 under load | kept |
| | The log stays within its window, also through a restart. The pause ends unaided. | 16,307 looks. In `window` it stopped at exactly 12,288 blocks, and never passed 203 MB | kept |
| | Clock steps of an hour and a day, and floods, break nothing above. | `rollbacks`, `everything` | kept |
| | An overdraft closes its keyset for good, with refusals 203 and 204. Honest members can still collect, redeem, and have a deposit paid back. | `overdraft`: 11,489 refusals and 22,029 reports, through a joint restart and two lost disks | kept |
| | Guardians halt on a receipt that their ledger lacks. | `lost_history`: all seven, about 3 s after their restart | kept |

The same ten had the same verdicts on commit `5138737`, with seeds 1001 and 1002. So had `everything` and `reserve_away` on `e211c67`, with seed 1004.

On `a7e001a` we ran all but `epochs` and `window` again, with seed 16873. `reserve_away` now passes, and the others had the same verdicts.
All but `reserve_away` were held to [three stricter rules](../outside-checker.md#three-rules-made-strict-again). `rot` and `lost_history`
failed those at first, by mistakes of the checker's, and the same records passed once it was mended.

Before they halted, the guardians of `lost_history` gave 28 answers from the old state, as [they may](../../docs/security.md#what-is-not-promised).

### What failed

[Operators are told](../../docs/recovering.md#payouts-that-wait) that reissues are not affected when there is no room for payouts. `reserve_away` allows the slowest 1% of them 1 s.

**Before a mend,** the redemptions that wait tried again 5,000 times a second and more, over HTTP/2 connections that the bench's members share.
The median reissue then took 5 s instead of 0.3, and the slowest 1% of the run over 17 s. Runs of seeds 1001 to 1004 all failed.
[A gateway now lets only 256 try](../payouts.md#what-we-got-wrong) at a time.

**After it, on `5ea1654`, the run still failed: the slowest 1% took 2.7 s.** While the reserve was frozen, the median stayed under 0.36 s and none took 0.8 s.
But when it came back, some 20,000 redemptions came in together, and for a few seconds the gateways gave error 301 to reissues too, 607 times.
Of 26,783 reissues, 439 took over 1 s, all sent within 4 s of the reserve's return. The slowest took 8.1 s. Every request ended rightly.

**After a second mend it passes.** On `a7e001a` a gateway lets them in by degrees. Two runs, side by side on eight cores each, gave no error 301:

| commit | seed | reissues | median | slowest 1% | slowest | over 1 s |
|---|---:|---:|---:|---:|---:|---:|
| `5ea1654` | 16873 | 26,783 | 287 ms | **2,697 ms** | 8.1 s | 439 |
| `a7e001a` | 16873 | 26,783 | 302 ms | 596 ms | 1.3 s | 17 |
| `a7e001a` | 72312, freshly drawn | 26,844 | 304 ms | 637 ms | 1.7 s | 22 |

So reissues are still a little slower for it. With the same seed, the last redemption ended 0.4 s later than before.

The bench marks `rollbacks` as failed, since its generator sent 1% of the requests over 417 ms late. That spoils its latencies, and none
of the checks. On `5138737` it marked `everything` too, and three first verdicts failed by [mistakes of the checker's](../outside-checker.md).

## At peak

These two runs are older than all that the runs above put to the test. Each had seven guardians, four gateways and five generators, on a machine of 8 cores each. It sent 15,000
requests a second of every kind for 160 s, with 80 ms round trips between guardians and 50 million notes spent before.

| run | seed | requests | accepted | refused | invalid | commit |
|---|---:|---:|---:|---:|---:|---|
| **C**, [`cheats.toml`](../../workloads/promises/cheats.toml) | 922 | 2,331,520 | 2,187,051 | 72,214 | 72,255 | `d745db5` |
| **D**, [`disks.toml`](../../workloads/promises/disks.toml) | 921 | 2,327,036 | 2,182,860 | 72,455 | 71,721 | `d745db5` |

Three earlier runs broke no promise either: seeds 911 and 912 at
`8096ecd`, and 901 at `b20881e`. They showed [two stalls](../short-absences.md), since mended.

**C:** guardians are killed, paused and cut off, and guardians 1 and 2 cheat in 14 ways, of which `dawdle` found
nothing to do. First comes one fault at a time, then both cheat while a third guardian is away.
Once three are cut off and a fourth paused. At the end all seven are killed.

**D:** guardian 5 is rolled back, and 6 is wiped. Then 5 is wiped while 6 cheats in four ways, and others are paused
and cut off. Besides, machines lose power for 2 s, and with it all that they have not synced:

| second | 53 | 67 | 86 | 109 | 125 |
|---|---|---|---|---|---|
| loses power | guardian 0 | **all seven** | the reserve and a gateway | guardian 3 | **all seven** |

### The result at peak

The counts are of both runs, for the commit above. The rules cover every request, across all generators. Every
signature by a guardian's identity or by the reserve was verified. **Witnesses, notes, blind signatures and
shares were verified for a random tenth of the requests,** and each invalid request was shown to be so.

| | promise | faults | checked | result |
|---|---|---|---|---|
| 1 | A note is spent at most once. | C, D | 21,314,599 spends | kept |
| 1 | A race has one winner, and only losers are refused. | C, D | 144,669 refusals | kept |
| 1 | Losers keep their other notes. | C, D | 160,065 notes read afterwards | kept |
| 2 | What has a receipt is never lost, not even when all lose power. | C, D | all 4,369,911 accepted requests, looked up afterwards | kept |
| 2 | A receipt yields valid signatures. | C, D | 4,369,911 receipts; 3,444,136 blind signatures verified | kept |
| 3 | Honest guardians apply one order. | C, D | 9,871 signed positions, 16 checkpoints; heads worked out again over 3,666,354 of about 4,466,000 positions | kept |
| 3 | No read is older than a receipt. | C, D | 6,175,992 notes and tags read | kept |
| 4 | Only valid requests are accepted, and notes never exceed their backing. | C, D | 4,369,911 accepted, 143,976 invalid; 47,613 statements of a guardian's books | kept |
| 4 | A deposit is credited once. | C, D | 95,935 deposits | kept |
| 4 | A redemption is paid once, in full and to its account. | C, D | 95,769 redemptions | kept |
| 5 | With more than f away, requests wait, and service returns unaided. | C, D | 4,514,580 valid requests, all with an outcome; 3,380,318 calls told to try again | kept |
| 6 | Guardians cannot link issue and spend. | C, D | about 14,200 notes both issued and spent; one set of keys for everyone | nothing shared was seen |
| 7 | Nobody steals, redirects or blocks money. | C: `steal`, `censor`, `withhold_shares` | 4,662,489 answers; 2,655,529 witnesses | kept |
| 7 | Nobody is framed. | C: `frame`; D: lost disks | no honest guardian accused | kept |
| 8 | An old or empty disk catches up before it answers. | D | 100,999 answers by two guardians, through three lost disks | kept |
| 8 | And before it votes. | D | guardian 5, which never cheats, was not convicted of a double vote | kept, [in a narrow sense](#what-was-not-tested) |
| | A restarted guardian never answers from before what it has signed. | C, D | 692,486 answers | kept |
| | A retry gets the same outcome and signatures. | C, D | 186,542 requests | kept |
| | A final refusal is final. | C, D | 144,669 refusals | kept |
| | An honest guardian signs only what is true. | C, D | 1,353,070 outcomes and sets of shares; 745,956 readings | kept |
| | A note carries a standard BLS signature. | C, D | 2,194,125 notes, about 1,400 of them issued in the run | kept |
| | A guardian that signs a lie is named, with a proof that anyone can check. | C, D | all three liars; 270 proofs | kept |
| | A tag finds its record, and the record its notes. | C, D | 4,419,922 look-ups; one recovery in each run | kept |
| | A bad request gets the documented error, and leaves no trace. | C, D | 143,976 requests | kept |
| | The reserve loses nothing that it has answered. | D | all 48,190 deposits, after its power cut | kept |

On the same commit, 10,016 [simulator seeds](../simulator.md#what-10000-seeds-reached) passed, and so did
[`peak.toml`](benchmark-runs.md). [Security](../../docs/security.md#still-open) lists what is known to be open.

### What cost time

Both runs returned to the full rate by themselves after every fault. These are not broken promises, but
members would notice them.

- **One fault at a time never stopped service for a second.** The worst second's p99 was 1.3 s, when two were
  cut off, and 1.2 s when the leader was paused or a cheat flooded. With two equivocating it was 1.4 s.
- With more than f away or cheating, the mint stood still or crawled until a few seconds after that ended.
  After all seven lost power, service was back in 5 to 10 s. After all were killed, in 5 s.
- **D was slow from second 101 to 119,** while one guardian recovered a wiped disk, one equivocated, and a third
  was paused and then another lost power. That is more than f, but each of those two was away for only 3 s.
  The logs show 15 changes of leader in 18 s. The likely cause is [bug 68](../bugs/bug-68-silent-voter.md), which is mended.
- In C the slowest 1% waited 16 s. In C 0.08% of honest requests, and **in D 2.2%,** had neither an answer
  nor an outage to excuse that when their member stopped trying. They ended when they were sent again. In the
  earlier runs that was 0.01% for C, and 0.17% and 5.7% for D.
- The bench itself marks D as failed, since its generators sent 1% of their requests over 114 ms late, and it
  allows 100. That spoils D's latencies, and none of the checks. We did not run it again.

## What was not tested

This is about the earlier checker. [The probe](#the-probe) has since tried slow and full disks, gateways that lie or restart, fees, the halt and the way back, the ceremony, the command-line wallet and the audit.

- **Votes cannot be seen from outside.** We take the guardians' word that they hold evidence from ordering, or
  hold none. A guardian that lost its disk votes again once it has every block up to one made after its restart,
  and cannot vote twice. The mint goes on meanwhile: by its log, it was then up to 437 blocks behind (seed 911).
  It answers only when it is level.
- **A cheat is not held to its word** while it cheats, nor for 30 s after. In C and `replays` that is most of the run.
- **Unlinkability is mathematics.** The checker sees only that no signature at a spend was shown at an issue.
- **Order in time is checked within each generator,** since their clocks differ. Order in the ledger is checked across all.
- **Not at peak:** the present program, two disks lost at once, rot, floods and clock steps. **No power was cut** in the runs on
  one machine, so only the older runs show that what is saved was synced.
- **Not at all:** a disk that is slow or full, a gateway that lies or restarts, and fees. Nor epochs that end by their bytes: the
  replaying cheat wrote too little to end one. Nor a lost history that only the reserve's payouts or a member's receipt can show,
  a restart after the halt, or the way back from it.
- **Whether a gateway was verifying requests itself** is not in the record. `rollbacks` and `everything` send forgeries throughout, which
  should make it. Nor does a rule ask how soon a muted leader is replaced.
- **A receipt does not name its lane.** So the checker sees the bound on all unpaid payouts, but not each lane's.
- **`/status` is not signed.** That a lost disk was noticed, and how long the log is, are the guardian's word.
- **Not from outside:** the ceremony, the wallets (restoring, locked notes, offline payment), `harbormint audit`,
  rate limits and TLS. [Security](../../docs/security.md) names the project's own tests for these.
- The checker takes the record from the bench, which is our own code. It speaks to gateways and to the
  guardians' pages, but opens no session with a guardian itself. Only 16 bytes of each id and key are compared.

## Where the documents of `4fccf01` weakened the brief

1. **P2.** "exactly one succeeds, unless each loses on another input" (`README.md`). The brief has no exception.
2. **P3, P4, P30.** A guardian "that is recovering a lost disk counts among" the f (`docs/security.md`), and so does one with unnoticed rot: "Such a guardian counts towards f, perhaps unknowingly." A lost key file "counts for ever among the two that may fail" (`docs/operating.md`). The brief's "any f guardians crash" is then fewer.
3. **P4, P32.** "Service after more than f disks are lost at once" is not promised (`docs/security.md`), and "There is no tool for that case" (`docs/operating.md`). The brief says that outputs "can always be issued", and with more than f away only that requests are delayed.
4. **P9.** "Never restore a data folder" (`docs/operating.md`) makes old disks the operator's fault, though `README.md` promises P30. That the mint "halts rather than risk a fork" speaks only of disks that are lost. The brief says "never forks".
5. **P1.** A note is known by a 128-bit key, and a locked payment falls to a payer who "does 2^64 work" (`docs/security.md`). A token can pay two devices "one time in 1,023".
6. **P7.** The audit "takes the totals on" the guardians' word, and the reserve "can invent a deposit or keep a payout" (`docs/security.md`). f+1 guardians, not t, "can also make money", since the rest take their word for a batch. That is beyond f, but is a lower bar than the brief's t-of-n signature.
7. **P11.** Not promised: "That timing and amounts hide links" and "Privacy after a restore" (`docs/security.md`). "Asking whether notes are spent shows the guardians that they belong together" (`docs/wallet.md`). A gateway can "see whom you paid" (`web/README.md`). The brief, and the first paragraph of `README.md`, have no such exceptions.
8. **P12.** Not promised: "That an unlocked note received offline is yours" (`docs/security.md`). A final offline payment needs a payer "who is online" (`docs/wallet.md`), and `send` needs a network when it lacks change.
9. **P13, P36, P39.** With f cheats and one slow or dead guardian "the others' disks fill". "A cheat's lane passes no admission control, and can take half of its peers' cores." "Floods by a cheat slow everyone". A leader can hold a lane back "for as long as it likes" (`docs/security.md`).
10. **P13, P38.** Without a fee "anyone can compete with members on equal terms, and fill the disks by reissuing". "Shares that are collected wait in one line, which anyone can fill". "The peers' port has not been attacked." (`docs/security.md`)
11. **P13, P20.** The brief asks for research into "asynchronous Byzantine consensus". Progress here needs messages to "arrive within some bound", and the timeouts stop doubling at "19 s and 32 s" (`README.md`).
12. **P13, P23.** A browser "needs one honest gateway" (`docs/protocol.md`), though `docs/security.md` promises against "Every gateway".
13. **P16.** "A signature on a false checkpoint is ignored, and names nobody." "Proof of a lie among guardians stays with those that saw it." "a proof expels nobody" (`docs/security.md`). Proofs are "gone from this guardian" with its disk (`docs/architecture.md`). A cheat in the ceremony leaves "no proof to pass on" (`docs/operating.md`).
14. **P17.** Against a cheat that hurries epochs, "We have not tried it with epochs of the real size", and an honest guardian "needs a link" that is fast enough (`docs/security.md`).
15. **P18.** The workloads allow `rejoin_slowdown = 1.1`, and the one run shows "p99 2% higher" (`docs/benchmarks.md`). The brief says "without slowing".
16. **P19.** "All that needs processors with AVX-512 IFMA", and the figures are "single runs" (`README.md`) of a few minutes. At peak the sizing's 180 bytes a request come to 233 GB a day, and `docs/operating.md` says to size "by the average rate".
