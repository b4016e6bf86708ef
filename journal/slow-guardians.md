# A slow disk that is needed, and a slow leader

## The problem

With two guardians dead, fsyncs of 50 ms at a third stalled the mint for 2.8 s. We saw 1.8 s on real processes at 500 a second, with a p99 of 3.5 s.
In simulation, at 80 ms round trips, the slowest batch took 2.2 to 2.5 s and one or two terms were lost.

A leader whose fsyncs took 20 ms met every timeout, and so set the pace for good although six others were well.

## The cause

The engine does one thing at a time, and a view costs it five fsyncs in a row: the first vote, the notarization, the second vote, the finalization, and the deletion of an old file.
That is 250 ms, and six views are open when the disk turns slow. The slow guardian saw its own lag and raised its timeouts. The others did not, and ended the term after 750 ms.
The next term could begin only when the slow one had worked through the old views, and deleted their files.

## What was changed

- **Timeouts fit the quorum's disks,** and not only our own. Reports already say what a view costs. f cheats can raise that only to what it costs an honest guardian.
- **Old files of the vote journal are deleted beside the votes.** At most 32 wait. A crash leaves what a crash just before the deletion would have left.
- **A leader is replaced once its slowness has cost as much as a new term would.** It is slow by what its own reports give for a view, beyond twice a quorum's cost and one block's gap.
  That figure is timed inside the guardian, so it should show a starved processor too. The quickest honest guardian is never slow by this measure, so terms do not go round for ever.

| not built | why |
|---|---|
| No fsync for a notarization, which holds no vote of ours | It saves one of four. But a page keeps two checksums, and a second write without an fsync would give up the one that covers the first vote. |
| Let the engine run on, and hold its messages back until they are on disk | One fsync could then cover many views. Files would become durable out of order, which the library's replay does not expect. It needs a journal of our own. |

## What it gains

Single runs on real processes at 80 ms, on a busy machine. The later program also [orders while it verifies](ordering-while-verifying.md).

| | before | after |
|---|---|---|
| two dead, and a third's fsyncs take 50 ms for 7 s: the longest stall | 1,761 ms | 1,060 ms |
| the same: p99, and seconds with a p99 over 1 s | 3,523 ms, 7 | 2,413 ms, 3 |
| the leader's fsyncs take 20 ms: the median of each second, before the fault and at its end | 553 to 590, then 668 to 700 | 516 to 680, then 483 to 586 |

Replacing that leader cost a stall of 190 ms. We have not tried a leader that is short of cores.

## What is left

A needed guardian still sets the pace: five blocks a second with fsyncs of 50 ms. The views that were open when it turned slow take over a second to drain.
