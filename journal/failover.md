# When two guardians die

**Problem.** We want no stall over 500 ms when any two of seven die, at 80 ms round trips. In the
[comparison of engines](engines.md), Simplex stalled for up to 473 ms with the leader and its successor
killed, and up to 1,163 ms with them paused. AlephBFT did better, because there everybody speaks all
the time and nobody waits for one guardian.

## Hop by hop

Ordering is never told that a connection has closed, so a kill is as silent to it as a pause. What
matters is whether the leader's last words reached everyone. Times are in ms after its last proposal:

| | before | before, if only some got it | now, either way |
|---|---:|---:|---:|
| the last block is final | 120 | 90 | 90 or 120 |
| the leader is missed | | | 190 |
| votes to end the term | 330 | 550 | 230 |
| votes to end the dead successor's | 370 | 590 | 270 |
| the third leader proposes | 410 | 630 | 310 |
| its block is final | 530 | 750 | 430 |

That is arithmetic, without fsyncs. A view with a proposal has twice the time of one without, hence
the middle column.

**A wrong guess** was that the pause was worse because no resets arrive. The three runs' records show
stalls of 458, 698 and 500 ms when the two froze. The longest ones, of 866, 680 and 1,163 ms, came
when they *woke*, and each of the two that we looked into cost an honest leader its term.

## What was changed

- **Every guardian says whom it misses.** Reports already go to all, at least every 50 ms, and wait for
  no disk. A peer is missed once a quorum has been heard 150 ms after it. So a guardian that stalls
  itself blames nobody. A term ends when a quorum misses its leader, and so does the successor's.
- **A term that cannot finalize ends at once.** With two down, one guardian's vote to end a term
  stops all finalizing. The others used to find that out by a timeout of 750 ms.
- **Nobody waits for a missing peer**, as a voucher or for data.
- **A lane is proposed only as far as a quorum holds it** while its author is missing, and for 4 s
  after. Its links do not all fail or heal together, so voters would have to fetch and verify.

The first two only make a timeout fire early, so safety is untouched. See `simplex/vigil.rs`.

| other options, none built | why not |
|---|---|
| Shorter timeouts | They must cover fetches and fsyncs. |
| Each guardian acts on its own suspicion | It saves a hop, but one bad link then ends a term when two are down. |
| Vote to end both terms at once | It saves a hop, but the votes would bypass the engine's journal. |

## Simulated

    ORDERING_DEATHS=40 cargo test -p harbormint-ordering any_two -- --nocapture

The longest stall in ms, over all 21 pairs. In a *clean* death all that was sent arrives. In a *ragged*
one each link loses up to its last 60 ms. Each pair died at 12 moments before, and 40 after.

| | before | after |
|---|---:|---:|
| the leader and another, clean | 450 | 396 |
| the leader and another, ragged | 926 | 412 |
| two others, clean | 128 | 128 |
| two others, ragged | 186 | 190 |
| two down, and the leader's link to a third holds its packets for 400 ms | 588 | 388 |
| two come back, link by link (six cases) | 184 | 56 |

The first version left 480 ms. A guardian that lacked the last block asked the dead leader for it, and
the new leader counted the dead among those who held a batch.

## Real processes

`two_killed.toml` and `two_paused.toml` at 1,000 requests a second, with a million notes preloaded, in
turn on one machine of 32 cores. Others kept its load between 30 and 150, so only the stalls say much.

| longest stall, ms | before | after |
|---|---|---|
| two killed | 1,394, 588, 1,364 | 340, 344 |
| two paused | 446, 437, 444 | 358, 371, 341 |

In these runs the new version changed leader only at the fault. It often loses the first term while the
guardians boot, as the old one sometimes did. One steady run of each had a p50 of 300 ms and 298, and
a p99 of 382 and 824, which is the machine's noise. In the first paused run of each, p99 stayed high
after the two woke. That did not recur, and we do not know why.

Seven more runs that ended, at 5,000 a second or a load of 95 and more, drowned with either version,
and stalled for 0.4 to 1.7 s.

At commit `d745db5` we ran both at 5,000 a second on 30 quiet cores, in turn. The leader and its successor go at
the same moment, and the paused ones wake after 10 s.

| `--rate 5000` | longest stall, ms | p99, ms | worst, ms |
|---|---|---|---|
| `two_killed.toml` | 351, 360, 386 | 494, 524, 543 | 818 |
| `two_paused.toml` | 367, 351, 377 | 664, 644, 718 | 1,474 |

At peak on separate machines, `peak_two_down.toml` kills two leaders 20 s apart, and its longest stall was 429 ms.
The p99 of `peak.toml` was 365 ms, where it had been 352. Those are single runs on different hosts, and
admission also changed, so we cannot say that steady p99 is exactly as good.

**Not shown.** Two deaths at the same moment have not run at peak since these changes, and neither has the hunted
leader. The cause of the stall on waking is our reading of the records and of the simulation. Another cause of it
was [found later](short-absences.md).

## A slow disk among the last five

In run 417 of the [earlier runs](runs/earlier-runs.md#at-peak), with two down, ordering took ever longer for three
seconds. No term ended, and blocks came at 22 to 30 a second where 33 were proposed. A leader paced
itself by its own disk alone, so a slower one that the quorum needed built a queue. Now each report
says what a view costs its sender, and the leader keeps the pace of the quickest quorum. f guardians
can slow that only to the slowest honest disk. The slowest batch, simulated, in ms:

| one of five guardians' fsync takes | before | after |
|---|---:|---:|
| 7 ms | 260 | 260 |
| 11 ms | 1,198 | 406 |
| 21 ms | 1,773 | 848 |
| 31 ms | 2,133 | 1,362 |

That looks like run 417, but we have no record of its disks.

## Where the long waits come from

The request that took 10.6 s with two paused was sent during the stall on waking. Gateways turned away
17,000 tries then, and members backed off. In `all_slow.toml`, gateways refused nobody from 2 s after the
disturbance, and yet members went on returning for 20 s. A gateway's hint is four times as long as it has
been refusing, up to 10 s, and a wallet waits one to two hints.

We tried counting a stall at a quarter, in a model of the gateway's throttle with 15,000 requests a
second and a stall of 5 s. With room for 25,000, p99 fell from 20.9 s to 15.5. With room for 18,000 it
rose from 21.2 to 24.8. The 75,000 who were kept waiting need 7.5 s and 25 s of the spare room in any
case. So we left it.

## What an attacker found

A separate review attacked this, with two cheats that vote and lie only in their reports.
Each row is a test in `tests/stragglers.rs` that failed. None touched safety.

| attack | what happened | now |
|---|---|---|
| A leader censors a lane, and one honest guardian is missed every 600 ms | It kept its term: each miss left no quorum that held the lane, which reset the wait | Complaints count every report, as they used to |
| Cheats deny holding a crowded lane, and one honest guardian is 1.5 s away | The lane was not ordered in 12 s, and nobody complained | After 250 ms, those who lag count for the leader too |
| Cheats tell the leader that they are slow and the others that they are quick, and one honest disk is slow | The leader kept that disk's pace, and lost its term for it | Any peer's claim excuses up to 62 ms |
| Cheats vouch to the leader alone, and all are short of cores | Stand-ins waited up to 600 ms, and the leader lost its term | Nobody gives way for a batch that a vote waits for |
| No cheats, but each guardian is heard once in 2 s, in turn | Nothing was ordered in 50 s: no quorum was ever up at once, so timeouts never grew | A quorum that is heard by turns counts |

For the fourth we first checked a batch at once when a vote had waited 250 ms, and then when the batch
was that old. Both were too late, since a late vote makes the leader's next proposal seem late too.

## Still open

- A leader that is silent towards all for about 190 ms now loses its term, where it had about 260.
- A dawdling leader with an accomplice gains up to those 62 ms.
- While f cheats vote to end a term, 150 ms of silence from any one honest guardian towards most others may end it. One link is [no longer enough](bugs/bug-80-quitter-and-lost-packet.md).
- A leader that keeps reporting but stops proposing still costs a whole timeout.
