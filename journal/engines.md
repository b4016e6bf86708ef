# Two engines: Simplex against AlephBFT

Simplex leans on a leader and on timeouts. In the [spikes](ordering.md), AlephBFT had the worse
steady latency and the better tail when guardians died. To let the real system decide, we put both
behind the ordering interface. At commit `b20881e`:

    harbormint bench workloads/engines/two_killed.toml --engine aleph

## The comparison

Each guardian had a machine of 8 cores, with 80 ms round trips and 15,000 requests a second, for the
30 s of [`workloads/engines`](../workloads/engines). The engines ran in turn on the same machines,
three times each (commit `ce5af4d` with `42cec30`, seeds 500 to 595). No answer was wrong in any of
the 60 runs. Times are in ms. p50, CPU and memory are medians, and the worst request is of all three runs.

| | engine | p50 | p99 | worst | longest stall | CPU, µs | memory, MB |
|---|---|--:|--:|--:|--:|--:|--:|
| steady | Simplex | 311 | 340 / 337 / 343 | 387 | 14 / 14 / 14 | 238 | 708 |
|  | AlephBFT | 378 | 527 / 511 / 495 | 713 | 217 / 80 / 65 | 241 | 736 |
| leader and next killed | Simplex | 318 | 664 / 678 / 916 | 1,996 | 449 / 473 / 696 | 257 | 731 |
|  | AlephBFT | 380 | 493 / 536 / 499 | 699 | 82 / 208 / 65 | 239 | 718 |
| leader and next paused | Simplex | 322 | 1,116 / 1,390 / 2,279 | 10,617 | 866 / 698 / 1,163 | 259 | 1,037 |
|  | AlephBFT | 398 | 951 / 1,199 / 1,101 | 2,433 | 283 / 490 / 548 | 289 | 1,090 |
| two 500 ms slow | Simplex | 330 | 854 / 807 / 773 | 1,014 | 456 / 466 / 444 | 273 | 742 |
|  | AlephBFT | 394 | 887 / 596 / 625 | 1,129 | 137 / 103 / 188 | 265 | 729 |
| whoever leads is delayed | Simplex | 549 | 1,461 / 1,427 / 1,542 | 2,187 | 710 / 587 / 793 | 263 | 809 |
|  | AlephBFT | 386 | 567 / 601 / 574 | 1,012 | 97 / 160 / 85 | 258 | 748 |
| all links delayed for 5 s | Simplex | 326 | 15,671 / 15,876 / 16,097 | 25,870 | 3,950 / 3,149 / 3,923 | 255 | 767 |
|  | AlephBFT | 406 | 20,726 / 26,608 / 16,458 | never | 1,581 / 646 / 1,589 | 253 | 781 |
| 1% packet loss | Simplex | 308 | 396 / 350 / 384 | 514 | 91 / 11 / 73 | 240 | 735 |
|  | AlephBFT | 384 | 513 / 496 / 530 | 676 | 128 / 131 / 166 | 256 | 747 |
| a rejoin | Simplex | 316 | 433 / 436 / 434 | 703 | 91 / 92 / 72 | 254 | 771 |
|  | AlephBFT | 387 | 522 / 531 / 522 | 698 | 129 / 186 / 140 | 253 | 804 |
| steady, 4 guardians | Simplex | 299 | 329 / 350 / 332 | 435 | 16 / 17 / 16 | 261 | 705 |
|  | AlephBFT | 364 | 480 / 486 / 477 | 587 | 153 / 156 / 162 | 251 | 733 |
| steady, 16 guardians | Simplex | 322 | 358 / 351 / 367 | 439 | 13 / 15 / 12 | 287 | 747 |
|  | AlephBFT | 426 | 562 / 545 / 554 | 671 | 198 / 140 / 136 | 298 | 811 |

- Five runs failed. In two of AlephBFT's with all links delayed, up to 0.5% of the requests were never
  completed. In three with two killed (Simplex's third, AlephBFT's first and third), the machines
  disagreed on whom the fault had hit, so those may not have lost just two guardians. That was a
  fault of the benchmark's, since mended.
- The loss was on all that guardians sent. The delay is added by proxies, so TCP repaired each loss
  sooner than it would over 80 ms.
- With all links delayed, p99 is 16 s or more for both. For Simplex, that is members who were
  [turned away and backed off](failover.md#where-the-long-waits-come-from).

**We kept Simplex, and removed AlephBFT.** The last commit that holds it is `b20881e`.

AlephBFT was clearly better when leaders failed or were hunted. Its stalls were far shorter, and its
p99 under a hunter was 570 ms against 1,460. But we could think of no operator who would choose it:

- Its steady p99 was 510 ms against 340, and peak allows 500.
- It cannot run in the simulator, where our promises are tested.
- It ordered a batch that only one sound guardian was sure to have fsynced. Simplex has f+1.
- Its inner queues have no bound.

What could be learnt from it is in [failover.md](failover.md). Simplex's rows above are from before
that. The rest of this file describes `b20881e`.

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

## What we saw before the comparison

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
