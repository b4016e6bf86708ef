# Two engines: Simplex against AlephBFT

Simplex leans on a leader and on timeouts. In the [spikes](ordering.md), AlephBFT had the worse
steady latency and the better tail when guardians died. To let the real system decide, we put both
behind the ordering interface:

    harbormint bench workloads/engines/two_killed.toml --engine aleph

## How AlephBFT is fitted

It is the `aleph-bft` crate, 0.45.4, unchanged, in `crates/ordering/src/aleph`. Lanes, log, fetching
and delivery are the same `replica` that Simplex drives.

**Units claim batches.** A unit names by hash the batches that its creator has newly found valid and
fsynced. A batch is ordered once the claims of f+1 guardians on it are. Each ordered round gives at
most one block, from the units alone. So a cheat's unit orders nothing, and nothing waits for it.
This is weaker than Simplex, which has a quorum fsync a block first: here one holder is sure to be
sound, and there f+1. We did not hold back units until their batches arrive, since that would put
validation into each of the five rounds that ordering takes.

**Sessions overlap.** The library forgets nothing, so a session ends after 256 rounds, about 12 s at
80 ms round trips. The next starts 16 rounds earlier, and is at speed when it takes over. At most
three run at once.

**No wait at a session's start.** The library first asks every peer for our newest unit, and waits
5 s if one is down. The feature that turns this off does not compile in 0.45.4. So we answer that
question locally, and ask it ourselves once at boot.

**One fsync in a round.** The library flushes each unit in turn. We fsync only for our own, before
it is sent, which covers its ancestors too.

**Catching up.** By its source, the library fetches missing units one round for each round trip,
while the others make two. So a guardian that trails asks for units in bulk. One that has missed a
session's end takes the next start from f+1 peers, and fetches the blocks by hash.

**An old or empty disk** follows without signing until a session that it cannot have begun. That
takes up to a session, where Simplex needs 12 views. `aleph/standing.rs` has the argument.

## Tuning

The library's defaults are 500 ms between units, and 15 s before one is sent again. We use 15 ms and
300 to 600 ms. The gap hardly matters while it is not much above the one-way delay.

These ran side by side, once: `steady.toml` with nothing preloaded, 300 requests a second, a memory
disk, and 32 cores at a load average of about 80. Only the differences mean anything.

| | p50, ms | p99, ms | longest stall, ms |
|---|---:|---:|---:|
| AlephBFT, units 2 ms apart | 384 | 656 | 218 |
| 15 ms | 380 | 661 | 176 |
| 30 ms | 379 | 670 | 244 |
| 46 ms | 376 | 677 | 203 |
| Simplex, blocks 20 ms apart | 284 | 552 | 66 |

A second such run, at a load of 160, was twice as slow throughout and told the gaps apart no better.

## What we have seen it do

All on one shared machine, at 300 requests a second. The history checker found no breach in any run.

- Steady, in a development build at a load of 25: p50 348 ms, p99 471, worst 526, longest stall 179.
- `two_killed`, `two_paused`, `two_slow`, `hunted_leader` and `rejoin` have each passed. A killed
  guardian was live again 2.2 to 2.4 s after its restart.
- An empty disk and an old one were both found out, and were needed for the quorum afterwards. The
  slower took 14 s to be live.
- The mint came back after all seven were killed at once, and a guardian that had missed two million
  notes caught up. An equivocator and a forger of batches were both convicted.
- At loads of 140 to 320, most runs failed because the generator fell behind, and many left requests
  unanswered. `all_slow`, the killing of all seven and the catching up ran only when the generator
  fell behind, so none of them has a pass. The two cheats failed at such a load and passed at 80.
  Side by side at a load of 200, steady had a p99 of 21 s, against 4.8 s with Simplex.

## Known limits

- It cannot run in the simulator, and only the rule that makes blocks has tests of its own.
- No attacker forks units. The library's alerts deal with that, and we make no proof of it.
- The library's inner queues have no bound but the channel's quota. We check the indices in its
  requests for units, and have not searched its alerts for inputs that make it panic.
- We read the bytes of its private types, which ties us to this version.
- It makes rounds, and an fsync for each, even when the mint is idle.
- Nothing checks that all guardians were given the same engine.
