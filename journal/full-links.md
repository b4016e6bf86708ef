# A full link is overload

## The problem

When more was offered than the links carried, the mint served nothing for seconds at a time. On a short copy of `thin_links`
(links of 50 Mbit/s, 1,200 a second and then 5,000), it served none in most seconds of the burst's first ten, lost eight terms, and answered after up to 18 s.

## The cause

Nothing pushed back. Four things then fed each other:

1. A guardian admitted requests until 4 MiB of its lane were unapplied. At its share of 50 Mbit/s that is 4 s for each peer.
2. Votes and reports waited behind those bytes, for longer than any timeout.
3. A leader proposed a batch 100 ms after it had checked it, whether or not anybody else had it. Voters then fetched what was on its way, again after each timeout.
4. They blamed the leader. The next one inherited the same queues, with the copies on top.

We read this from the logs and the code, and confirmed it by the cure. We did not take the four apart on real packets.

## What we built

An author times its peers' acknowledgements, which ride in the reports that they send anyway. [Consensus](../docs/consensus.md#full-links) has the rules.

We tried the steps in ordering's own tests. Each connection carries 4 Mbit/s, give or take a *spread*, and three times that is offered.
A cell has the share of the link that was served, the slowest batch after the first 5 s, and the terms lost. Each is one seed.

| step | even, votes wait | even, votes pass | ±15%, votes wait | ±15%, votes pass | ±50%, votes pass |
|---|---|---|---|---|---|
| a window of what a quorum takes in a round trip and 120 ms, while there is a backlog | 61%, 5.4 s | 88%, 0.47 s | 55%, 7.3 s | 87%, 4.6 s, 1 | 74%, 8.9 s, 1 |
| it holds for a second more, its rate is a longer mean, and no batch is asked for twice | 78%, 0.73 s | 88%, 0.43 s | 73%, 2.7 s | 88%, 4.3 s, 1 | 74%, 5.2 s, 1 |
| the shortest round trip is forgotten in 2 to 4 s, and the window halved now and then | 81%, 0.92 s | 82%, 0.82 s | 76%, 5.9 s, 1 | 79%, 1.7 s, 1 | 71%, 6.2 s, 1 |
| **a second window, opened by commits** | 78%, 0.99 s | 83%, 0.69 s | 75%, 1.4 s | 65%, 1.3 s | 40%, 1.4 s |

The last step trades rate for time on uneven links. Each lane reaches *its* quickest quorum in time, but a block needs one quorum that holds all lanes.

On real packets, with the short `thin_links`, one run each on a machine shared with builds:

| | served in the burst | answer p99 | refusal p99 | terms lost |
|---|---:|---:|---:|---:|
| before | 1,006 a second, in fits | 18.5 s | 6.4 s | 8 |
| the first two steps, one TCP connection | 1,224 | 2.8 s | 1.0 s | 0 |
| all steps, votes apart, five signers, TCP | 1,424 | 3.9 s | 8 ms | 0 |

The slow answers of the last row are all from the burst's first 2 s, in which the gateways had no limit yet.

## What failed, and wrong guesses

- **Not pushing to a peer that is far behind,** and letting it fetch. We expected that to cure uneven links. With thresholds of 0.3 s, 1 s and none, the slowest batch at ±15% took 3.6, 2.1 and 1.7 s
  where votes pass, and 5.8 to 5.9 s where they wait. The bytes only move to another full connection. A peer whose path had merely grown longer was also cut off.
- **Timing the oldest push that is not acknowledged.** A lost push then looks like an endless queue, and timeouts grew to 4 s on links that were empty. Only a push that arrives counts now.
- **Timing a push to its acknowledgement.** After a cut of 2 s, the acknowledgements of its last pushes showed a queue of 2 s. A push is known to have waited only until the report before.
- **Lifting the window whenever the queue was short.** Each lifting let in the full load until the next reports came.
- **A window on commits alone** was not built. A cheat that leads could then have requests shed, and each change of leader would.
- **Counting only vouchers** before a leader proposes. A leader that fetches a withheld lane is always behind the reports, and so never has vouchers for it. Reports of later batches count too.

## What it cost

A report has 34 more bytes for seven guardians. While links are full the timeouts are up to 4 s, so a censor or a dead leader lasts that much longer.
A path that grows longer by over 120 ms is taken for a queue for up to 4 s. The first moment of an overload is not bounded: with eight times the links' rate, its batches took 1.8 s, or 4.5 s where votes wait.

## What is left

- Answers to fetches do not pass pushes. With queues of 120 ms that would gain little, and we did not measure it.
- Batches, segments and checkpoints still have a fetcher each. The first two now bound what is under way on the whole link.
- A cheat's heavy lane can still cost a leader on a slow link its term ([65](bugs/bug-65-hindered-repair.md)).

## The rules as built, in release 0.5

A lane may run one **window** ahead of what is final. The window is twice the bytes that about the last 16 blocks have ordered from that lane.
It is at least 8 MiB, and at most what the guardian's [memory](../docs/operator-reference.md#memory) allows.


A link that is too slow is overload. Each report acknowledges the last batch from each author, who times those acknowledgements
([`flow.rs`](../crates/ordering/src/replica/flow.rs)). What a batch waits beyond the shortest round trip, on its way to the quickest quorum, is the **backlog**.

A guardian has three answers to full links:

1. **It bounds what is unacknowledged.** This begins when its backlog exceeds 60 ms, and more is under way than a quorum has lately taken in a round trip and 500 ms.
   It then turns requests away while its lane has more under way than a quorum takes in a round trip and 120 ms. For a lane of over 4 MB/s, that ends as soon as the backlog has gone.
2. **It bounds what is unordered.** This begins when one peer's link is late, and its own batches are also committed late.
   The bound is what gets committed in three round trips and 600 ms.
3. **It waits longer.** This applies when it has lately had a backlog, or f+1 peers report one.
   It waits twice the backlog before it fetches a batch, asks for no batch twice, and raises its timeouts to six times the backlog, up to 4 s.

f cheats can raise no backlog above an honest guardian's. A fetch takes a lane's stretch whole only once. Further requests for that lane
begin at 128 KiB, and grow with each prompt answer ([`congestion.rs`](../crates/ordering/src/replica/congestion.rs)).

### A guardian that is behind

It fetches final blocks from all peers that report having them, with about 8 MiB asked of each at a time. A peer lets only two answers, and three chunks of a segment, wait for the link, so its pushes are not held up.
When a lane has no room for more pushes, the guardian says so in its reports, and the author leaves it out. So each batch crosses its link once.
