# Catching up

## The problem

A guardian may come back an hour behind, with an old disk, with a rotten one or with none. It must be a full guardian
again within minutes, with no operator, and without signing twice for one view or answering from an old ledger.

## The design

Every so many blocks or bytes an *epoch* ends, and each guardian signs a *checkpoint* that names its whole state by hash.
A guardian that is behind fetches the files that it lacks, checks them against a checkpoint with t signatures, and applies the
blocks after it. A start, a repair and an empty disk all take that one path.

The first design had a new consensus engine for each epoch, and let a guardian that had lost its votes sign again from the next
epoch. We departed from it. **One engine runs for ever, and epochs are the ledger's alone.** An epoch's end freezes the tail, and the
writing and signing go on beside the next blocks. No engine starts, no leader changes, and no request waits for a signature
unless [three epochs](checkpoint-window.md) go by without one.
The price is that a lost disk cannot wait for "the next epoch". It waits until a batch that it made after this boot is final, and twelve
views more. The argument is in [`standing.rs`](../crates/ordering/src/simplex/recovery/standing.rs).

## What was wrong

A separate review read the code, and then added the tests in
[`tests/recovery`](../crates/harbormint/tests/recovery), which run real processes: `cargo test -p harbormint --test recovery`.
Six of the first fourteen failed.

| what happened | why | now |
|---|---|---|
| After three of an idle mint's four disks had been replaced in turn, the fourth never came back. | Guardians served only checkpoints that they had made, not those they had fetched. | They serve what is on their shelf. |
| A guardian with rot in its ordering log lost blocks that it had vouched for, and went on voting. | Rot in the last section looked like a torn write. | A watermark says how far the last fsync reached. A log that ends below it is damaged. |
| A damaged header in the vote journal stopped every start with "is it full?". | Damage and failure were one error. | A damaged log, journal or mark is deleted, and the guardian recovers as from a lost disk. |
| A quiet mint never pruned its log. | Only whole sections of 32 MB were deleted. | A section also ends once it is partly pruned. |
| A limit on file sizes killed the guardian without a word. | SIGXFSZ. | The write fails, and it says so. |
| A resumed transfer reported less than it had. | The short last chunk was counted as whole. | It is counted as it is. |
| A full disk ended in a panic inside the engine. Seen on a 3 MB tmpfs. | Simplex panics when it cannot write a vote. | Its write hangs, and ordering stops with the cause. |
| A damaged old tail would have been asked for, and kept, for ever. Found by reading. | Its repair kept it from being removed. | What no checkpoint names is not repaired. |

The watermark is written after each fsync and is never fsynced itself, since an old one is still true. We thought of looking
past a bad frame for good ones instead. But a torn write can leave good frames too, and a payload can imitate one.

What remains:

- Rot in the log's very last write still passes for a torn write.
- The vote journal cuts off rot by itself. That is noticed only if a peer still holds one of the lost votes.
  Either guardian counts towards f.
- If more than f logs are damaged at once, the mint halts, as it does for lost disks.
- A recovered guardian may vote once its fresh block is delivered, which is safe. It may then still have blocks to apply, and
  answers only after those.

## Figures

All are from one shared machine of 32 cores, with seven guardians, 300 million spent notes and 80 ms round trips. Other work kept it
**four to nine times overloaded**, so the times say little about a guardian with eight cores of its own. The sizes hold.

```sh
cargo run --release -- bench workloads/peak_rejoin.toml --rate 100
```

For the empty disk, replace that file's faults by `kind = "wipe_disk"` on guardian 6.

| | found | goal | load average |
|---|---|---|---|
| 50 million missed, from start to service | 43 s: 23 to open its own state, 11 to fetch, 4 to index, 5 for the blocks | 60 s | 200 to 220 |
| bytes fetched for that | 1.91 GB of 11.49 | the gap | |
| the others' p99 meanwhile | 1.06 times | 1.1 | 200 to 220 |
| p99 of that whole run | 1,102 ms, **so it failed** | 1,000 ms | 135 to 220 |
| all 300 million from an empty disk, before the change below | 249 s: 101 to fetch, 141 to index | 300 s | 140 to 280 |
| a restart, two guardians at once | 14.2 and 14.8 s | 15 s | 135 to 150 |
| a start, six at once | 49 s | | 195 to 225 |
| memory | 2.1 GiB, and 2.5 after catching up | 4 GiB | |
| disk | 11.5 GB | 14 GB | |
| journals after 16,000 requests | 28 MB | 3 GB | |

One epoch ended in that run, with two guardians down. The slowest request of each second took 319 to 549 ms around it, and 352 to 807 ms in
the 30 seconds before. So we saw no cost, but the noise is above the goal of 250 ms, and the tail was small.

Two runs at 500 a second fell behind before the guardian came back, and were cut short: one by a full disk, one by us.

### On separate machines

[The benchmarks](runs/benchmark-runs.md) have these runs.

| | found | goal |
|---|---|---|
| 50 million missed, at 15,000 a second | 18 and 24 s. A like run fetched 1.97 GB. | 60 s |
| the others' p99 meanwhile | 1.08 times; **1.47** before verifying could be [put off](overload.md); 1.00 at 11,250 a second | 1.1 |
| 270 million missed, at 1,500 a second | 62 s | 300 s |
| a restart with 300 million | 3 to 7 s when idle, and 7.6 to 14.7 s under load | 15 s |
| journals at 15,000 a second | at most 1.1 GB | 3 GB |
| all seven lose power, three times | nothing lost, and back unaided | |

The run at 11,250 was meant for 15,000, but one of its four generators missed the start.

### Opening the store

At first the same run took 99 s from start to service, and 65 of them went to opening the store. A file was checked in reads of 256 KiB.
Each read goes to another thread and back, and on a busy machine it waits for a core both ways. With reads of 8 MiB, at about the same load, opening took
23 s, and six starts at once went from 75 s to 49 s. It costs 0.3 GiB of memory. These are single runs.

We also tried sorting each segment's keys by their place in the index before inserting them. For 360 million keys that cut the CPU from
30 s to 27 s, which is not worth the memory and the code.
