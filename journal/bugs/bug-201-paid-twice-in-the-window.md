# Bug 201: a token paid twice after more than f went back to backups

**Who found it.** The probe, and then a separate test on real processes. The documents had called it a limit.

**How it showed.** All guardians were put back from backups and rebooted. One token paid two members, and the audit passed. It took one of three things:
the receipt was of the last quarter second, or the reserve was down when it was given, or the reserve went back too.

**The cause.** Answers did not wait for their row, and the rows alone opened the gate.

## The fix

- **A block waits for its row.** A guardian that answers applies no change until the reserve has stored a certificate that covers it.
  Holding the block, and not the replies, covers reads, refusals, payouts and reports in one place, and nothing piles up for a session.
- **After a failed call or half a second it goes on,** and waits for no row until one is stored within a quarter second. The reserve's timeout of 15 s could not do that job.
- **The rows open no copy.** A guardian knows a copy by the anchor that the wallet uses. It waits for a fresh block. At first its run file opened it too, which was [bug 430](bug-430-leftover-run-file.md).
  The run file could not do that job, since a reboot takes it.
- **The anchor is replaced before each answer that has no row,** so a backup from the same outage is a copy even if it is written over the folder in place.
  The record has the log's height too, for a backup that took the log before the block and the anchor after it.
  With rows it is replaced in the background, once a second, for a reserve that goes back too. An idle guardian writes nothing.
- **The ways on** are `--confirm-copy`, which exits so that it cannot stay in a unit file, and a signed restart.

## What lost

The first two are cases of `lab/models`, where GB shows that with backups made of files no receipt is ever contradicted. The model has no leftover run file, no [partial backup](bug-432-backup-without-state.md) and no confirmed copy. The rest were weighed on paper.

| variant | how it fails |
|---|---|
| W16, a copy gets its own anchor when it starts | It is started twice. |
| W17, the rows open up to f copies | One copy, one cheat and one guardian that missed the block are a quorum of four. |
| The reserve says whether its rows may be stale | It cannot know. A guardian that is cut off from it looks like one that has stopped, and goes on answering. |
| No answer without a row | Reissues would rest on one server. |
| A new anchor before every answer | Five fsyncs in a row for each block, to cover a backup that is under a second old while the reserve goes back too. |

## What a separate review found in it

- GB failed as first written, with an answer whose block a power cut then took. The program fsyncs a block before it applies it, so GB now assumes that, and the trace is W18.
- A block waited its half second even if the call had failed at once.
- Without the reserve, a guardian with a slow disk trails the others by its anchor's fsyncs. That uncovered [bug 213](bug-213-last-lane-never-tried.md).
- Three tasks waited on one `watch`, which wakes them in a random order. The simulator no longer gave one trace for one seed.

## What it costs

- Each change waits for a round trip to the reserve and its fsync, or for two if a call is under way. The reserve gets a call from each guardian for each such block, where it got four a second.
- When the reserve hangs, answers stall for half a second. After that each round of blocks waits for five fsyncs.
- More than f current copies stay closed until operators confirm them. The same goes for one copy while f others are silent.

Timed in turn against `c2d3a44`, at `1ec6b1f`, on one otherwise idle machine of 32 cores with the AVX2 back end. All seven guardians, the gateways and the load shared it, with 80 ms between guardians.
**The reserve was 0 ms away,** so a real mint adds its round trip. No answer was wrong.

| | `c2d3a44` | `1ec6b1f` |
|---|---|---|
| p50 at 2,000 a second, ms (`one_machine.toml`, 12 s) | 453; 443; 440 | 460; 451; 448 |
| p99 there, ms | 536; 517; 527 | 549; 537; 530 |
| highest rate with a p99 under 1 s (`ramp.toml`, 2,500 to 10,000 in 25 s) | 5,600; 5,700; 5,900 | 4,800; 5,800; 6,000 |

The host was busy in the first pair. An earlier set of runs began its ramp at 8,000, which overloaded both: they served at most 4,900; 5,400; 5,200 and 5,000; 5,800; 5,000.
With 200 ms added to the reserve's answers, a separate test saw a median of 0.72 s, against 0.12 to 0.34 s without. That machine was overloaded, so it needs measuring again.

It left [disk images](bug-203-images-without-rows.md), [backups without `state/`](bug-432-backup-without-state.md), [a row's unsigned success](bug-433-unsigned-success-of-a-row.md) and [a slow reserve](bug-500-slow-reserve-never-waited-for.md).

**The tests.** federation: `copies::`. simulator: `backups_answer_nobody_though_no_pause_and_no_reserve_came_before_them`. The probe: `all_from_backups_in_an_outage`.

**Tests that changed.** Those of the rows, and of halts, need backups that no anchor gives away. Their backups now keep the anchor by a hard link, as a disk image would. They assert what they did before.
