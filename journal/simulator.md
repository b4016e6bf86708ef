# The deterministic simulator

## The problem

Tests against real processes reach a few interleavings, and never the same one twice. We wanted
thousands, each of which can be replayed.

```sh
cargo xtask simulate --seeds 0..10000          # all cores; ends with what was reached
cargo xtask simulate --replay 7 --log debug    # one seed, with every machine's log
```

A seed means something only for one version of the code. The seeds below are from when we saw each thing.

## What we chose

- **Simulate wires, disks and clocks, and nothing above them.** The network is TCP, so the real handshakes,
  pings and redialling run. Loss shows as delay, and messages vanish when a connection is reset.
- **The real cryptography in every seed.** We expected to need a stand-in for the curve. With keys dealt
  once and notes of two denominations, a seed takes 1.6 s of one core, so there is none, and no switch
  that could reach a guardian.
- **Log lines are the coverage marks.** Production code carries nothing else for the simulator.
- **Each seed draws some of the 22 kinds of fault,** and in four seeds of ten a cheat with up to three attacks.
  Cheats go on after healing, until every member has been served.
- Floods and replays make a seed many times dearer. For a while we drew them five times less often than
  other attacks. That hid a stall, and was undone.

A rollback that no peer had seen makes its guardian count as a cheat, as the design says. Any other
guardian that stops without a disk error, or takes an intact disk for an old one, fails the seed.

## Bugs that it found

None gave a wrong answer or lost data. Each stopped the mint, or a part of it.

| seed | what happened | fix |
|---|---|---|
| 5, 375 | A guardian with a lost disk jumped to an idle mint's last block, and stayed "recovering". | A jump counts as delivery. |
| 453 | A guardian ten notarized blocks behind asked the leader for each in turn. The leader had lost its disk, and each timeout was twice the last. Nothing was ordered for two minutes. | Ask others once the leader has failed us. |
| 210 | The rate limiter said "retry at" on the real clock, and the engine read that on its own. It retried in a loop that never yielded. | `Retimed`. The sweep had simply hung, so a task that spins now fails its seed. |
| 216, 8693 | With fsyncs of about 70 ms, a guardian's engine fell further behind with every heartbeat, and its ledger with it. Beside a cheat's bad shares, no note could be issued. | `lookout.rs`: blocks no longer wait for the engine. |

We misread 216 twice. First we blamed pruning, and kept checkpoints for longer, which made no difference
that we could measure. Then we called the slow disk a fault of its own, and kept it out of such runs. Seed 8693
showed the same thing with no flood at all, and both changes were undone.

**Still open.** In the scenario of seed 216 a replaying cheat ends 25 of our tiny epochs a second, which is more
than the slow disk can write. We ran it with six seeds. Without the lookout the guardian jumped 6 to 250 times
in each. With it, five needed at most 3 jumps, but one was still behind 70 s after healing. Real epochs last
thousands of times as many bytes. The slow engine's own backlog also still grows.

**Seed 5429 fails, and is not fixed.** It is the one failure in seeds 0 to 9,999 since floods and replays are
drawn at their full rate again. Of four guardians, one cheats with replays, bad shares and bad segments, and
ends about 22 tiny epochs a second. An honest guardian that fell behind never finishes a transfer: it starts
over for a newer checkpoint four times a second. Its shares are needed, so a reissue waits for ever. We think
that donors drop each checkpoint before it is fetched, and should keep one that is being asked for.

## That it has teeth

Each bug was planted alone, and seeds were run from 0 until one failed.

| planted | seed | caught as |
|---|---|---|
| no conflict check within a block | 0 | a note spent twice |
| signing before ordering | 0 | shares for a request that was never accepted |
| voting before the block's fsync | 104 | no progress after healing |
| no fsync of the ordering log | 0 | an intact disk taken for an old one |
| t = 4 of 7 | 5 | receipts and deposits without a quorum |
| an engine quorum of 4 of 7 | 1619 | a fork into four and three, and no progress |
| voting straight after a wiped disk | 49 | an honest guardian convicted by its peers |
| segments never checked | 147 | a false read |
| a guardian that answers before it has caught up | 3 | a read from before its own receipt |
| a client that believes one "unspent" | 1 | a read from before the client's receipt |

Two of these show where it is weak.

- Voting before the fsync first went unnoticed: every copy of a block must be lost, while the votes for it
  are not. So we added a fault that hangs one kind of file at all guardians and then cuts the power.
- The quorum of four needs seven guardians, a leader with two faces and the right partition. It was caught
  once, in an earlier version. In a later one, 13 minutes of one core did not catch it again.

A guardian that answered before *replaying* an intact disk was not caught in 15 minutes of one core.
We think that replay here is over before any client has connected.

## What 10,000 seeds reached

These sweeps had the rarer floods and replays.
The first sweep of seeds 0 to 9,999 failed once, at 8693. After that fix, all passed, in 17 minutes on 16 threads.
They simulated 171,171 s, in which 182,597 requests were accepted and 88,336 refused.

Each kind of fault struck in 1,591 to 2,413 seeds. The attackers did 42 kinds of deed, the rarest in 3 seeds.

| reached | seeds | times |
|---|--:|--:|
| a segment was sealed | 9,995 | 190,141 |
| a checkpoint was certified | 9,996 | 324,760 |
| the ordering log was pruned | 7,403 | 68,212 |
| a guardian jumped to a checkpoint | 3,726 | 5,255 |
| a crash dropped or tore unsynced writes | 8,278 | 31,138 |
| a torn log was cut | 756 | 927 |
| a guardian stopped on a disk error, or a cheat stopped | 3,158 | 5,280 |
| a guardian recovered and voted again | 2,922 | 3,148 |
| a rollback went unnoticed | 316 | 321 |
| a damaged segment was found | 772 | 974 |
| a donor gave wrong bytes | 37 | 38 |
| a leader was deposed | 6,654 | 39,374 |
| ordering held evidence | 2,259 | 24,670 |
| a client proved a lie | 1,850 | 4,825 |
