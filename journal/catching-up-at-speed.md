# Catching up at 50,000 a second

## The problem

On separate machines, a guardian with an empty disk fetched 2 GB in 35 s, and then never went live while the load lasted. It jumped to a checkpoint, applied under 14,000 requests a second, and jumped again.
One epoch's segment of 55 MB took 1.5 s at first, and later 6 s.

Its link brought about 90 MB a second beside 95 MB of pushes. It had room for only a second of those, dropped the rest, and had to fetch them again. So it needed twice the mint's bytes merely to keep its distance.
It also asked each peer for up to 48 answers, which all went into that peer's queue at once. Pushes and chunks waited behind answers that a jump had made useless.

## What changed

- A guardian that is far behind reports which lanes are full, and is not pushed those.
- It asks each peer for about 8 MiB at most, by the size of its last answers.
- A peer reads the next answer or chunk only when earlier ones have left for the link. One `SendWindow` does that for batches, segments and the policer.
- A jump takes 128 blocks as well as 200,000 changes. At 100,000 a second, every jump would have ended further behind than the changes alone allow.
- A peer that is catching up does not count as a late link, for which others would shed requests.

We found these by reading the log and the code, and did not measure them one by one.

The send window broke a test: a leader on a slow link gave up on a stretch whose answers were coming, and the copies that it asked for now came in between them. So a stretch is not asked for again while it arrives at 50 Mbit/s.

## The results

Each is one run, over 50 million missed notes.

| run | back after | the others' p99 | result |
|---|---:|---|---|
| `lossy_rejoin` without IFMA, beside another workload | 23 s | 1,797 ms, 5% higher meanwhile | **failed** |
| `lossy_rejoin` of `82cada3e` with IFMA, on 16 cores at raised priority | 17.7 s | 595 ms, 3% higher meanwhile | passed |
| an empty guardian at 50,000 a second, on separate machines | 24 s | 1,148 ms | **failed** |

We blamed catching up for both failures, and were wrong. The first run was as slow without it.
In the last, the ten measured seconds *before* the wipe had a p99 of 1.1 to 11 s, since the mint was still working off its cold start.
The seconds of catching up had 602 to 930 ms, and one had 1,098. Those after it had 557 to 1,212.

Later `lossy_rejoin` of `2ee675b5` **failed** without IFMA, on a host that lost 27% of its time to others. The guardian was back in 31 s, and slowed the rest 1.9 times, to a p99 of 2,431 ms. We did not trace it.

## Why there are three fetchers

| | batches and blocks | segments | a checkpoint |
|---|---|---|---|
| what is wanted | changes with each block, and each answer names the next hash | a fixed list of chunks | one value |
| a deadline | 250 ms, since a term may hang on it | seconds | seconds |
| checked | by the chain of hashes | chunk by chunk | only as a whole, since its released hash is flat |
| asked of | whoever should have it | all peers, each for other chunks | all peers, each for all of it |
| runs as | a state machine in the task that votes | tasks that write to the disk | 50 lines in the certifier |

The last two are the nearest. But a checkpoint's parts cannot be spread over donors, since a wrong part could not be told from a right one. That would take a new hash in the certified heading, which is stored.
What the first two share is written once: the `SendWindow` on the answering side.

## What we did not build

- **Answers before pushes.** A push that waits is soon missed and fetched too. So pushes wait for two answers at most, and answers take the rest of the link.
