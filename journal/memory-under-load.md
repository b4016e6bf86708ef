# Memory under load

## The problem

`--memory-mb 512` had been seen to reach 563 MB. `tight_memory`, with 4,000 requests a second, a seal and a paused guardian, took it to **825**.

We blamed the lanes and the queues to peers. A heap profile at 3,000 a second said otherwise: 59 MB were in use, of which the tail had 27, while the process held 300.
The allocator kept freed memory for 30 s, as we had asked, and multiplied that by four, as we had not known.

## What changed

| change | before | after |
|---|---|---|
| Within 400 MB of the setting, freed memory goes back at once. Measured with the allocator's own switch, over 15 s at 3,000 a second | 317 MB | 181 MB |
| A seal sorts 12 bytes for each entry, and lays the file out twice, a chunk at a time: once for its name, once for the disk. Counted, not measured | about 65 bytes an entry beside the tail | 12 |
| The queues of batches to and from a peer follow the lane's window. At 512 MB | 59 MiB each | 10 MiB |

Turning requests away when the process nears its setting would be a harder bound. We did not build it: if the tail is what takes the memory, only more blocks can seal it, and all guardians would close together.

## A ledger that fits

[The index on disk](larger-than-memory.md) had made a batch slower than in `977a911`. The filter's loop did much work after each load, so few cache misses overlapped. A loop that only loads now comes first.
The p50 of a batch with 100 million notes, in µs, on a crowded machine, each row run in turn:

| `977a911` | before | after |
|---|---|---|
| 755, 816 | 1,080, 1,060 | |
| | 943, 979 | 750, 755 |
| 658, 635, 743 | | 663, 607, 797 |

So the medians are now 663 against 658, which is within the noise. That was not repeated on a quiet machine.
The same trick for the tail's map gave 736, 632 and 650 beside the last row. That is no clear gain, so we left it out.

## The allocator's pages

`tight_memory` still failed after that. On a machine with AVX2 alone, which another workload shared, it reached 673 MB and served 98.6%.

| change | what it saved by itself |
|---|---|
| A guardian uses no more cores than its setting has room for: four at 512 MB. The allocator gives each thread pages of its own. | 200 MB, against 16 cores |
| Within 200 MB of the setting no freed memory is kept, where it was for 5 ms. A page that is used again stays resident as a whole. | 50 MB, for a fifth more CPU |
| Blocks that wait to be applied are bounded in bytes. Two queues of 16 blocks had been outside the bound. | not measured |

We then ran the whole workload on six shared cores, which can serve only half of it, and took that for the worst case. The largest guardian reached 391 MB.
It was not. On 32 cores with AVX2 alone, `2ee675b5` reached **498 MB** of its 512. That run **failed,** with 99.5% served.
A guardian took 829 µs a request there, which is 3.3 of the four cores that it now allows itself, and other tenants took 13% of the time. So the bound on cores probably cost the rate. A try with IFMA on a crowded machine met our own time limit.

## What is left

The tail's size is the charter's, and a lane's least window is the protocol's. So a small setting cannot hold against cheats or the largest possible epoch.
