# The deterministic simulator

## The problem

Tests against real processes reach a few interleavings, and never the same one twice. We wanted
thousands, each of which can be replayed.

```sh
cargo xtask simulate --seeds 0..10000          # all cores; ends with what was reached
cargo xtask simulate --replay 7 --log debug    # one seed, with every machine's log
cargo xtask simulate --ordeal slow-disk        # one family of scenarios; --help lists them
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
  Cheats go on after healing, until every member has been served and every honest guardian is live.
- Floods and replays make a seed many times dearer. For a while we drew them five times less often than
  other attacks. That hid a stall, and was undone.
- **Ordeals** are families of scenarios that chance draws too seldom. They run beside the mixed seeds and take
  no share of them. A few seeds of each are tests.
- **A run must end one more epoch after healing.** We used to ask only that the last epoch be certified, which
  also holds if epochs stop ending. With that bug planted, 9 seeds of 10 now fail.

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
| 5429 | A replaying cheat ended 22 tiny epochs a second. A guardian that was behind started its fetch over four times a second, for ever. Its shares were needed. | See below. |

We misread 216 twice. First we blamed pruning, and kept checkpoints for longer, which made no difference
that we could measure. Then we called the slow disk a fault of its own, and kept it out of such runs. Seed 8693
showed the same thing with no flood at all, and both changes were undone.

### A cheat that hurries epochs

We guessed that in seed 5429 donors dropped each checkpoint before it was fetched. That was wrong: its checkpoints
had no tail, and segments are never dropped. The *fetcher* gave up, as soon as a checkpoint was two epochs old.
Each new try asked the cheat first, and ended long before the 2 s after which another donor is asked. The log
has 481 tries, 181 wrong answers and no file.

The mistake was to measure patience in epochs, whose pace a cheat sets. Ordeals showed that we had made it in several places.

| ordeal | what happened | now |
|---|---|---|
| `bad-donor` | As in seed 5429. | A fetch gets 1 s once a newer checkpoint is known, and twice as long at each try. |
| `fleeting-tail` | Our guess, after all: while requests keep coming, donors drop each tail within a round trip. | They hold all that lies ahead of a peer that is running ([`offers.rs`](../crates/guardian/src/checkpoint/offers.rs)). |
| `slow-disk` | Each epoch cost several fsyncs. Four epochs of lag called for a jump, which itself took more than four. | An unchanged tail is not written. Shelving skips checkpoints and holds nothing up. The blocks get 2 s, doubling, to close such a gap. |
| `slow-disk` | With fsyncs of up to half a second, the guardian kept pace 25 blocks behind and never answered. This failed 4 seeds of 18 after the fixes above. | One that is past all it signed, and comes no closer, answers. |

| ordeal | failed before | failed after |
|---|--:|--:|
| `bad-donor` | 3 of 24 | 0 of 300 |
| `fleeting-tail` | 3 of 3, with only the holding taken out | 0 of 100 |
| `slow-disk` | 5 of 6 | 0 of 150 |

At first `fleeting-tail` passed without the holding, because the tail stood still once the storm's requests were in.
It now makes a deposit every 60 ms.

A cheat can claim to be behind for ever. So a donor lets go of everything whenever its blocks and older tails pass
2 GiB, and then begins to hold again. A catch-up therefore ends if a tail can be fetched, and the blocks after it, before
the mint has written that much. How many epochs that is does not matter.

We rejected two other ways, without measuring them. If replayed bytes did not count towards an epoch, they would fill the
log instead, and a cheat could still hurry epochs by their number of blocks. Keeping each checkpoint for a fixed time
fails on any link that is slower than that time allows.

**Still open.** A slow engine's own backlog still grew, until [bug 34](bugs/bug-34-slow-engine-backlog.md). None of this was tried with epochs of the real size.

### A cheat that signs no checkpoint

Without the cheats' signatures, a checkpoint needs that of every honest guardian. No attacker withheld its own, and a run asked
for a certified checkpoint only after the attacks had ended. Now one does, and a run asks while they go on. That found the first
of these. The second was found by reading, and then shown in [a test](../lab/testkit/tests/cheats/checkpoints.rs).

| what happened | now |
|---|---|
| `unsigned` 6 and 15, of 18 seeds: guardians signed only their last four checkpoints, and the slowest was further behind. After 5,165 epochs just the first was certified, so nothing had been pruned. | The more factors of two an epoch's number has, the longer it is signed. That takes at most 32 signatures at once. |
| While a guardian is away, only the cheat can complete an endorsement. It can keep one until honest donors have dropped that checkpoint, which takes 64 MiB of later ones. The guardian came back, was shown it, and waited for ever: no later one could be certified without it. | If no peer sends a checkpoint in 3 s, the blocks get as long. Both times double. |

The slowest guardian cannot jump while such cheats go on, since nothing ahead of it is certified. In seed 6 it lost
about one block in eleven, and the others had to keep all that it lacked. Now [a window](checkpoint-window.md) holds them back, and has
replaced the rule about factors of two.

## That it has teeth

Each bug was planted alone, in commit `5d422f1`. The ordeal `wiped` came just after it. The seeds are mixed ones, unless an
ordeal is named, and were counted from 0.

| planted | first seed | seeds that fail | caught as |
|---|---|--:|---|
| no conflict check between the batches of a block | 0 | 18 of 20 | a tag used twice |
| signing before ordering | 0 | 20 of 20 | more can be minted than was handed in |
| voting before the block's fsync | `unsynced` 5 | 8 of 40 | no progress after healing |
| an engine quorum of 4 of 7 | `split-brain` 0 | 7 of 8 | a fork, and a note spent twice |
| t = 4 of 7 | `split-brain` 0 | 4 of 4 | deposits without a quorum |
| voting straight after a wiped disk | `wiped` 4 | 13 of 24 | an honest guardian convicted by its peers |
| segments never checked | 28 | 2 of 100 | a state that differs from the certified one |
| a client that believes one "unspent" | 0 | 14 of 40 | a read from before the client's receipt |
| a guardian that answers while it recovers a lost disk | 34 | 1 of 40 | an answer from before it had caught up |
| a guardian that answers before it has replayed an intact disk | `slow-replay` 0 | 10 of 12 | a read from before a receipt |
| f vouchers instead of f+1 | 15 | 3 of 100 | books that do not balance |
| | `forgers` 2 | 5 of 8 | the same, or a change that no member sent |
| the author's word alone | `forgers` 0 | 4 of 4 | books that do not balance |

Five of these needed an ordeal.

- Voting before the fsync first went unnoticed: every copy of a block must be lost, while the votes for it
  are not. So we added a fault that hangs one kind of file at all guardians and then cuts the power.
  `unsynced` has no other.
- The quorum of four was caught once in thousands of mixed seeds. It needs seven guardians, keys with two faces and the
  right partition. `split-brain` runs two keys twice, and splits the nine machines into five and four.
- Answering before the replay was never caught: replay was over before any client had connected. `slow-replay` has
  longer epochs, and 60 ms for each read of a disk.
- Voting after a wiped disk once failed 7 mixed seeds of 150, but now none of the first 60. `wiped` empties a disk
  again and again, while links break.
- With seven guardians, a missing voucher matters only if two forgers back each other, as they do in `forgers`.

We also ran some named tests with a bug planted. Two passed that we had trusted to fail: `two_forgers_who_vouch_for_each_other_make_no_money`
with f vouchers, and `a_bad_donor_while_another_guardian_refills_its_disk` with segments unchecked. Nor did 24 seeds of `bad-donor` notice
the latter. The store's `bad_donors_cost_only_time` does. [Security](../docs/security.md) now names that, and `forgers`.

## What 10,000 seeds reached

At `2ee675b5`, the mixed seeds 5,000,000 to 5,009,999 all passed. So did a million inputs for each of 64 fuzz targets in Rust, with seed 5001. That is a tenth of the default.

At commit `d745db5`, mixed seeds 0 to 10,015 all passed, and so did seeds 0 to 63 of each of the ten ordeals.
The mixed ones simulated 171,150 s. Each of 22 kinds of fault struck in 1,699 to 2,450 of them, and the attackers
did 46 kinds of deed, the rarest in 6. A guardian jumped to a checkpoint in 2,990, recovered from a lost disk in
3,617, and cut a torn log in 845. A leader was deposed in 4,526, a client proved a lie in 1,692, no peer sent
a checkpoint in 41, and a donor gave wrong bytes in 20. As many seeds had passed at `e3c5308`.

The sweeps below are older, and had the rarer floods and replays.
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
