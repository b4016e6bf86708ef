# The first seconds: after idleness, a power cut or a change of guardians

**The problem.** A step from idle cost seconds. After a power cut at 12,000 a second the first answers took 27 s, and nobody knew why. A change of guardians paused the mint for up to 2.5 s, and its backlog took 20 s more.

Most runs here had seven guardians on one machine with IFMA, 80 ms from each other, from the gateways and from the reserve. Other work kept its load above 100 on 32 cores, so most of ours ran at a higher priority and at low rates.
The benchmark checked every answer, and none was wrong. The gateways still had their old throttle. Nothing here was run on separate machines.

## Loans

A request reserves 1.75 ms until it is accepted. A session that is new or has been idle has no earnings, so it reserved from the free time, in jobs of ten, one at a time.
That allows about 36 requests under way for each core. After a handover or a power cut every session is new, and a backlog waits at the gateways.

| option | why not |
|---|---|
| Let the free time be saved up for longer | Any flood keeps it empty. |
| Grant earnings with the first accepted request | That is a whole round of ordering late, and honest gateways would use the grants up. |
| Let sound requests build up a right to borrow | A gateway could save that up, and then have 1,024 forgeries pooled with others' work. |
| **Each sound request lets its session borrow for two more, from a fund of its own** | Chosen. What no request waits for lapses with the next job. |

A loan comes back when its request is accepted. The fund holds 8 s of free time, which is half a second of all cores, and refills at an eighth of the free time.
So a flood that has notes gets that once, and then an eighth more than before. A flood without notes gets none of it. The benchmark's floods were not run again.

Guardians were given one thread each, so that 2,000 a second is to their free time as 16,000 is to that of eight cores.

| three runs each, in turn | before | with loans |
|---|---|---|
| 2,000 a second from a standing start: p99 of the first second, ms | 905, 844, 868 | 471, 498, 477 |
| of the second | 856, 659, 676 | 494, 516, 485 |
| of the third | 500, 489, 541 | 496, 524, 492 |

At 830 a second for each thread there was nothing to gain: the first second's p99 was 672 ms before and 676 after. Our old guess, that the leader's estimate of an idle mint was at fault, was not tested.

| one run each, at 1,200 a second | before | with loans and the new replay |
|---|---|---|
| all killed for 1 s: seconds from the first answers to the full rate | 2 | 2 |
| calls turned away after that first second | 1,853 | 1 |
| a guardian is replaced: p99 of the worst second, ms | 6,750 | 4,358 |
| calls turned away | 6,562 | 1,227 |

**The long drain is the throttle's.** A few refusals by guardians, just after a pause, made it set a limit from a mint that had served nothing. In one run it then turned calls away for 8 s at only 600 a second, while the guardians idled.

## After a power cut

A guardian replays every block since its last certified checkpoint. An epoch is 544 MiB, or 24 s at 12,000 a second, and that cut came at 24 s. So all seven probably replayed 290,000 requests, the most that an epoch holds.
We could not repeat the 27 s. These are the parts, for one guardian alone with 3 million spent notes and a log of 104,000 requests:

| step | s | grows with |
|---|---|---|
| reading and checking the log, and making the index's small runs again | 0.5 to 0.7 | the log, of up to three epochs, and up to 8 million entries |
| the replay, at a load of 29 | 1.2 to 1.3 | the requests since the checkpoint |
| from there to answering, with all seven | 0.9 | round trips |

By that, the cut should have cost about 6 s. But the replay computes for only 8 µs a request. The rest was waiting: each block was read, decoded, looked up and applied before the next was decoded, with a change of thread at each step.
With all seven on the crowded machine that came to 64 µs a request, which would be 19 s for 290,000. Those hosts lost up to 70% of their time, and their caches were cold. So this fits, but is not shown.
The collapsed gateways then added to it: in our run the mint accepted about 1,400 requests a second for ten seconds, while under a third of that reached members.

Up to 16 blocks are now read ahead, and up to 16 decoded and looked up ahead. A batch that needs a keyset from a block before it is decoded again in its turn. No test is known to reach that case, since a keyset is announced long before its use.

| the replay of 104,000 requests, in turn, s | before | after |
|---|---|---|
| at a load of 125 | 1.92, 2.38, 2.40 | 1.36, 1.41, 1.60 |
| the same, at a higher priority | 1.61, 1.89, 1.83, 1.56 | 1.04, 1.14, 1.29, 1.16 |
| most memory, MB | 236, 251 | 297, 284 |

That is a third less time, for about 45 MB while it lasts, since each read under way has a thread. One read for all of a block's batches should save both, and was not tried.
A shorter epoch would cut the replay in proportion, but it is the charter's.

## A change of guardians

One guardian was replaced at 100 requests a second. The floor counts only the hops of this design, on proxies that open a connection at once. Real TCP adds a round trip to each of the two dials.

| step, ms | floor | before | now |
|---|---:|---:|---:|
| certifying the last checkpoint | 80 | not timed | |
| approving the handover, and reading the new era | 160 | 180 to 230 | unchanged |
| starting again, dialling the peers, and the probe | 200 | 600 to 680 | 340 to 430 |
| the first block, and its row at the reserve | 280 | 350, or 680 with a lost term | 350 |
| the gateway's dial, and a first request | 390 | about 500 | unchanged |
| **no request is completed for** | **1,110** | **1,761, 2,090, 1,785** | **1,334, 1,459, 1,376** |

The last row is three runs in turn of one unoptimized build, with the changes switched off and on. Its parts are from those runs and from one of the released program, which paused for 2,000 ms.

- [Keeping early votes](bugs/bug-1440-first-votes-are-dropped.md) ends a lost first term, which cost 0.3 to 0.4 s when it came. With that and the loans the pauses were 1,623, 1,671 and 1,621 ms. One of those runs still changed its leader, at no cost.
- [Dialling sooner](bugs/bug-1441-slow-first-dials.md) gave the remaining 250 ms.
- A guardian now looks whether it may go on as soon as its probe ends or its first block is applied, and not up to 50 ms later. That is in all the runs, and was not measured by itself.

**What stands in the way.** The pause is within 1.3 times of its floor, and each step of that keeps something safe: the reserve allows one successor, the probe finds an old disk, and the first block shows that answers are current.
A large ledger adds the time to load its index, which is up to 0.7 s for 3 million notes by the table above. Only a handover that keeps the runtime, the store and the connections would spare that and the two dials. We did not build it.
