# The core: all that is not curves

**Problem.** With workers, one process still decodes, hashes, logs, applies and answers every request. On machines of 8 cores that took 60 µs a request,
and 25 more in the machines' tunnel. Seven guardians with four workers each stopped at 65,000 a second, with 40% of their cores idle ([scaling-out](scaling-out.md)).
For 100,000 we wanted 35 µs in all, and at most 7 on any one task.

## The benchmark

| option | why not |
|---|---|
| one guardian, and six peers that replay a recording | Votes, vouchers and flow control answer to timing, so the peers would be a second implementation. |
| a switch in the guardian that skips the curves | It must never be in the installed program. |
| **real guardians, and workers that say yes to everything** | Chosen: `harbormint-lab bench-core`. A guardian takes its own workers' word, so requests can be random bytes. |

Its first run cost 62 µs a request, where the separate machines had 60. It checks that t guardians give each request one position and the right number of shares, and no signature.
Its workers answer at once, its data was in memory, and every request is a reissue. So it says nothing of disks, payouts or catching up.
Seven guardians at 100,000 a second do not fit in 32 cores, so we ran four. Each then signs 3/4 of the requests and receives 3/4 of the lanes, against 5/7 and 6/7.

## Two limits that were not work

**The lane's window** of 8 MiB was also the most of a lane that one block may order, which is a voting rule. They are now apart. The rule stays, and the window is each guardian's own.
Reports had the same bound, so a lane more than 8 MiB ahead got no vouchers.

Our first window followed memory alone. A test of floods failed at once: a cheat's junk took 38 MiB where 17 are allowed. A window now grows only with what gets ordered.
At first it equalled that, and grew too slowly: 9% more than the old window in the first second of a load. It is now twice as much, over half as many blocks.

**One task applied blocks,** for 12 µs a request. Only deciding must go in order. Look-ups in the segments now run beside it, on pieces of this block and the next.
The tails are asked last, under the lock. If a segment was sealed in between, that piece is looked up again. Another task tells the watchers and frees the batches.

That alone still served only 80,000 of 100,000, at 12.8 µs by the clock for under 5 of work. The task waited for its turn on a thread, for readers that probed filters
while they held the state's lock, and for the watches' lock. With a thread of its own and shorter holds it takes 3.8 µs, and was 6.3 by the clock before it looked ahead to the next block.

Peers' batches were also decoded and hashed on the one task that votes. Each now has a task.

## Each change

Four guardians at 50,000 a second, three runs of 6 s of each build in turn. The machine had 32 cores of Zen 5 and a load of over 130, with these runs at a higher priority.
A build took five to eight minutes, so changes were timed in groups, and each build also has others' commits. We have no run on a quiet machine.

| build | adds | µs a request | p50, ms |
|---|---|---|---|
| the start, with wide windows | | 57.4, 55.1, 57.7 | 302 to 312 |
| first | applying in three stages; each id hashed once, and many at a time; AES-GCM between guardians; a task for each batch; twice the threads | 46.7, 47.3, 53.9 | 276 to 293 |
| second | a thread for deciding; shorter holds of locks; a search without branches | 44.8, 46.1, 51.7 | 266 to 277 |
| third | huge pages; fewer allocations; pushes that are not copied; looking ahead | 42.1, 45.9, 43.5 | 263 to 270 |

About half a core goes to votes, reports and waking threads at any such rate, so a request is cheaper at 100,000. There the start served 59,000 at 57 µs each.
The later builds served all, at 33 to 38 µs in single runs. Looking ahead changed nothing that two pairs of runs could show.

| short hashes, ns each | 54 bytes | 85 | 870 | 1,700 |
|---|---:|---:|---:|---:|
| the library, one at a time | 128 | 241 | 1,453 | 2,860 |
| 16 at once: AVX-512 | 52 | 51 | 258 | 921 |
| AVX2 | 67 | 78 | 469 | 1,303 |
| SSE2 | 93 | 132 | 863 | 2,045 |

The library has a call for many inputs, but it is hidden, and takes only whole blocks. Ours is the plain compression function in a loop that the compiler vectorizes. Gateways open bulletins with it too.

By shares of two profiles, one at 30,000 a second and one at 100,000, hashing fell from 8.9 to 2.1 µs, and encryption from 3.3 to 1.8. Huge pages alone took 67.2 to 62.4, in one pair of runs, and page faults from 0.28 a request to none.
They had [lost twice](short-of-cores.md) in mints whose time went to curves. They cost a fifth more memory, so only a guardian with 8 GB has them.

## The roofline

One request at one of seven guardians. Bytes and blocks are counted from the encodings.

| | before | now | least for this design |
|---|---:|---:|---:|
| bytes: lanes in and out; workers; gateways | 3,700; 2,100; 900 | the same | the same, less 580 of hints |
| bytes written to the log | 2,150 | the same | 1,900 |
| BLAKE3 blocks of short messages | about 68 | about 48, of which 5 go one at a time | 42 |
| system calls; sleeps of a thread (four guardians, 50,000 a second) | 0.67; 0.15 | 0.69; 0.17 | |

We did not count allocations by a tool. By reading there were about 20, and are 12.

| µs at 100,000 a second | now | our estimate of the least |
|---|---:|---:|
| the kernel: sockets, the log and waking threads | 7.7 | 4 |
| the allocator, decoding, encoding and copies | 6.8 | 1.5 |
| the index, the tails, sorting and sealing | 4.4 | 3 |
| hashes, ciphers and signatures | 4.5 | 3 |
| the ledger | 1.7 | 0.7 |
| watches, admission, ordering and tasks | 7.7 | 3 |
| all | 33 | 15 |

So we are at twice the roofline. No function is over 4%, and the largest ones wait for memory: a request is decoded into six allocations, which are cold when they are applied and freed 300 ms later.
With 100 million spent notes a request costs 35 µs. That run held 100,000 a second for 30 s with a p99 of 396 ms, and its checkpoints kept pace.

Not built, with what the profile promises:

- Keep requests as slices of their batch, and give the ledger only their effects: about 5 µs. It touches every rule of the ledger.
- AES-GCM to workers: about 0.8 µs. They share the clients' handshake, whose cipher is released.

## Whole requests stay

At 100,000 a second a core moves 5.4 Gbit/s, logs 215 MB a second and uses 3.5 cores. What had stopped it was one constant and one task, and not the bytes of whole requests.
That is on one machine. [scaling-out](scaling-out.md) has the runs on many, where the tunnel adds 2.5 cores. It also says what stops us next, and what a million a second would take.

## What failed besides

- The room for payouts counted a redemption twice while it waited to be announced. It is now given back under the state's lock.
- A changed schedule showed that a guardian whose disk hung could take a second longer to say so, if the mint fell quiet meanwhile. That is mended.
- `a_client_brings_ten_thousand_and_is_then_told_that_payouts_wait` began to fail too. It had held by luck: `c2d3a44` fails it on 2 of 6 other seeds. A client fills three lanes long before the fourth.
  Trying that lane before giving up was not enough (2 of 4 seeds failed), since that guardian is then slow. Redemptions now go to the lanes in turn.
