# Back after a few seconds

**Problem.** In [`cheats.toml`](../workloads/promises/cheats.toml) at 15,000 a second, seed 912, service stopped
twice with at most two guardians at fault: for 3 s when two were cut off, and for 2 s when one gave bad shares.

**Cause.** Both times a guardian from the fault *before* had not caught up, so three were missing.

| away | back at second | useful at | the next fault |
|---|---:|---|---|
| guardian 1, paused for 4 s | 19 | 25.9, by its log | 3 and 4 cut off at 23 |
| 3 and 4, cut off for 5 s | 28 | about 34, when service resumed | bad shares from 1 at 32 |

Guardian 0, which had been *killed* for 4 s, applied 96,000 changes in 0.8 s. So it was not the ledger. In the
simulator, a guardian that had been cut off for 5 s came back in steps of eleven blocks, half a second apart.

commonware allows two pings a second, and reads nothing from a peer while it waits for that allowance. A ping is
sent every second. So whatever had piled up in a connection came out at twice the speed at which it was sent, at any
load, and catching up took as long as the absence had. A killed guardian has new connections, and never showed it.

## What was changed

- **A ping that follows data never reaches commonware.** [`watchdog.rs`](../crates/transport/src/peer/watchdog.rs) drops
  it. A second in a row is passed on, so a flood is still slowed. In the simulator, after 5 s apart, level took 2.6 s. After
  8 s apart it now takes under 1.
- **No shares unasked for a block that is 32 below what is final.** Watchers are told `Known`, and collect the shares
  if they still lack them. A guardian that far behind drafts nothing, and verifies a wave later. By our arithmetic, 5 s at
  peak are 7 core-seconds of signing, all in line before the first share that anyone needs. See
  [`lag.rs`](../crates/guardian/src/lag.rs).
- **A checkpoint is fetched when it is 200,000 changes ahead,** not 50,000. Guardian 1 closed its sessions for 3.2 s to
  jump 50,600, while blocks went at 100,000 a second or more in the same run.

| other options, none built | why not |
|---|---|
| No pings, or rare ones | An idle connection would be taken for dead. |
| Drop a connection after a second of silence | Connections must last through a sudden delay of 5 s. |
| Sign the newest first | It starves the oldest under overload, and the old work still takes the cores. |

## Figures

Seven guardians on loopback, 80 ms round trips, 700 requests a second, on 32 cores that others kept at a load of about 60.
Guardian 3 is paused from second 3 to 8, 4 and 5 are cut off from 10 to 15, and 1 gives bad shares from 17 to 22.
One run each. The later binary also has other changes of that hour.

| | reissues in seconds 10, 11, 12 | in 17 | longest stall, ms | p99, ms |
|---|---|---:|---:|---:|
| before | 75, 17, 0 | 26 | 2,036 | 3,715 |
| after | 424, 636, 591 | 575 | 410 | 898 |

At 4,000 a second, with a load of about 40, the machine was at its limit. These are all those runs, in order:

| | reissues in seconds 10, 11, 12 | longest stall, ms | p99, ms | |
|---|---|---:|---:|---|
| after | 643, 2,050, 6,478 | 1,381 | 2,228 | We do not know the cause of this stall. |
| before | 547, 0, 424 | 2,301 | 18,153 | The generator fell behind. |
| after | 3,040, 3,594, 3,362 | 565 | 1,152 | 16 s long, without the bad shares. |

In the last, guardian 3 was 163 blocks behind on waking, and level 0.9 s later. It signed for 1.0 core-seconds meanwhile,
where that many requests usually took it 4. At peak, [both stalls are gone](runs/promise-checks.md#what-cost-time).

In the simulator, a guardian that was cut off for 8 s leaves only 12 of 200 requests unsigned. Its cores take no time,
so it hardly learns that it is behind. One whose disk stalled for 16 s leaves 237 of 400, and that test asks for half.

## Why those who were turned away waited 12 s

A gateway's hint is four times as long as it has been turning calls away, up to 10 s, and a wallet waits once to twice
the hint. That suits [overload](overload.md). But a stall of 3 s reached the cap too. A period in which nothing is served now
counts a quarter, so a stall's hint is no longer than the stall has been. Periods in which anything is served count as before.

## The rest of that run

Three other moments had at most two at fault and a p99 over a second. We did not look into their causes.

| second | what happened | reissues, of 12,750 | p99, ms |
|---|---|---:|---:|
| 15 | the leader was paused | 11,137 | 1,163 |
| 37 | the leader equivocated, while the last stall's backlog was being served | 3,538 | 1,507 |
| 96 | two equivocated | 12,890 | 1,311 |

The first of those equivocations lasted until 41. Its next leader lost its term too, and seconds 39 and 40 served under 11,000.

## Wrong guesses

- That gateways kept feeding the guardians that were cut off, and then took their silence for overload. Only four
  guardians were giving shares.
- That the returning guardian was short of cores. We built the second change on that guess, and its test found the pings:
  simulated cores take no time, and the guardian was slow all the same.
