# What a request costs the gateway and the load generator

**Problem.** Gateways took 630 µs a request, and the generator and proxies 400. `one_machine.toml` has
about 4,200 for everything. We wanted to halve both.

Figures are µs a request from `perf record -e cpu-clock`, with four guardians, on 12 cores of a Xeon
that others kept at a load of 24 to 43. Each is one run, and the same program varied by a quarter.
"After" includes the [faster pairings](pairings.md), which landed at the same time.

| two gateways, 2,000 a second | before | after |
|---|---:|---:|
| gateways: the curve | 433 | 351 |
| gateways: our bookkeeping | 86 | 23 |
| gateways: the kernel | 138 | 123 |
| **gateways in all** | **932** | **770** |
| generator: verifying | 359 | 300 |
| generator: sending and receiving | 281 | 155 |
| proxies | 61 | 67 |

At 1,000 a second for each gateway, what a batch and a wake-up cost weighs most, and "after" has twice
as many batches. With the later work on the curve, one gateway on one core served 3,300 a second with a
p99 of 387 ms: **about 300 µs a request**. We have no such figure from before, and none with seven
guardians at that rate. With seven at 1,500 a second, one gateway took 650 to 820.
**So a halving is not shown.**

## Kept

These were measured together, so only the profile tells them apart.

- **Sweeps skip what is not due.** Looking at every request each 25 ms cost 55 µs, and now about 3.
- **Frames to a guardian are 2 ms apart** under load. The first after a pause leaves at once.
- **Receipts are indexed when a read needs them.** It cost 7 to 15 µs to do so for each.
- **No task for each call**, unless its member hangs up, and at most four network threads.
- **The multiplexed client speaks HTTP/2 itself.** The layers above that took 25 µs, and now 2.
- **The generator wakes once a millisecond**, and its verifiers do not wake for each answer. The delay
  counts as latency. What is checked has not changed.
- **Batches are 10 ms apart instead of 20**, in gateway and generator. That costs pairings at low rates,
  and nothing once batches are full. A lone reissue waits for no batch, and took 30 ms at the median.
- **Each proxy runtime has one thread.** We expected fewer wake-ups, and saw no gain.

## Not built

| option | why not |
|---|---|
| No pairing when all n shares lie on one polynomial | It must wait for the slowest guardian, and is no help with one dead. |
| Wait a few ms for signers whose coefficients need no division | It adds latency, and only the honest case gains: a liar at place 3 or 4 would then cost over 10% more, by our estimate. |
| Statements that point into their bulletin, instead of owning a path | A liar could make each request pin a whole frame. |

## 10,000 connections

With `--connections 10000`, one gateway carried 2,500 a second for 20 s, each call on the next
connection in turn. All were answered. It took 487 µs a request and held 469 MB, and nothing had to be
changed. The report's `gateway_open_files` was added afterwards, to show how many are really open.

## Halving it again, with TLS

The target was 265 µs a request, half of the 530 that a gateway took. These are single runs at 4,000 a second over two gateways, with seven guardians, TLS and 80 ms round trips,
on a 32-core machine with IFMA. Others kept it at a load of 40 to 60 for the first table and over 200 for the second, so compare only within a table.

| | µs a request |
|---|---:|
| before | 510 |
| divided shares, and the faster [curve code](curves.md) | 420 |
| and [five signers](five-signers.md) | 390 |
| and batches 40 ms apart, of up to 1,200 outputs | 317 |

| | µs a request |
|---|---:|
| all of the above | 347 |
| and frames to a guardian 4 ms apart, not 2 | 334 |
| and a pause of 1 ms between the event loop's turns | 318 |
| not kept: two network threads, not four | 292 |
| not kept: one | 243 |

Larger batches add 12 ms to the median. The gap grows with the last batch, so a quiet gateway waits no longer than before.
Fewer threads would cap a gateway on a machine of its own, and their gain comes from wake-ups, which a busy gateway has fewer of. `--threads 4` gives two.

**Divided shares** are asked for once in a session, so no query grows. A guardian signs in the form of the request's watchers, and tells one that wants the other form to collect.
We rejected signing only divided shares and multiplying them for old clients: that puts curve work on the sessions' threads, where strangers could order it.

After the third row, the profile was flat: kernel 23%, curves 14%, allocator 11%, Tokio 9%, HTTP/2 6%, our client 6%, BLAKE3 4%, routing 4%, encryption 4%, copying 4%, admission 3%.
Most of the kernel's and the allocator's part is threads waking each other and freeing each other's memory. So the next step is one event loop and one set of connections for each thread, sharing nothing.

**The load generator** took 370 µs a request at that point: 130 to verify, 98 to send and receive, and 145 in the proxies that delay the guardians' links.
Its batches are now 20 ms apart, and of up to 160 answers. It still checks each signature's subgroup by itself, which is most of the rest. The gateway's cheaper test would miss a part of order 3.

**Without IFMA,** on a quiet 32-core machine, at 1,200 a second and three runs of each version in turn, gateways took 2,818 to 3,139 µs a request before, and 852 to 894 after.
The old guardians were overloaded at that rate. At 2,000 a second, in `withholders.toml`, gateways took 586: small batches are dear there. That run passed, with a p99 of 857 ms.

## A third try: the profile stays flat

These runs had seven guardians, two gateways with `--threads 6`, TLS, retail shape and 80 ms round trips, on 24 cores of a Xeon with IFMA. Compilers kept the machine at a load of 60 to 120.
A guardian took 430 to 500 µs a request there, where it takes 200 on a quiet host, and runs drifted by a tenth. So the gateways' CPU is given against the busiest guardian's in the same run.

By call graphs, a gateway's time was 30% curves, 20% the HTTP/2 connections, 14% the calls' tasks, 17% the sessions with guardians, 12% the event loop and 7% parking threads. No function outside the curves had more than 5%.

| at 5,000 a second | gateways against a guardian | outcome |
|---|---|---|
| before | 1.02, 1.02, 1.04 | |
| each connection stays on one of two threads, and the sessions have a third | 0.97, 0.97 | not kept |
| and `/submit` goes past the router and its CORS layer | 0.96, 0.92, 0.95 | not kept |
| and huge pages | 0.89, one run | not kept: they double what an idle connection holds |

We expected 15% of the threads alone. Their 5% also comes with a cap: one thread for the sessions would stop a gateway of six cores at about half its rate, and a flood has fewer threads to be refused on.
The way past the router gave 2% by itself at 3,000 a second (618, 597 and 631 µs, against 593, 596 and 625), which is within the noise. [The patch](patches/gateway-threads-and-shortcut.patch) has both.
**So a gateway is no cheaper.** What is left is spread over h2, rustls, the codec and cold memory, since a request's state is half a second old when its answers come.

**Batches of shares are 15 ms apart at most,** where they were 40. Three runs of each in turn, at 3,000 a second:

| | the gateway's job, ms | p50, ms | gateways, µs a request |
|---|---|---|---|
| 40 ms | 33.6, 32.8, 35.1 | 518, 527, 536 | 593, 596, 625 |
| **15 ms** | 18.0, 19.4, 17.9 | 509, 519, 506 | 641, 673, 683 |

The tenth more CPU falls on a gateway that has cores to spare. From 6,700 a second a batch is full within 15 ms, and nothing changes.

**The generator tests subgroups by sums.** The gateway's test leaves out parts of order 3, on which the weights' seven digits act only as 0, 1 and −1. Such parts vanish from one of its 23 sums 19 times in 49 at most.
So the generator draws the sums twice, and misses them one time in 2⁶², where its pairings miss one in 2⁶⁴. A batch that fails is searched as before.
Its verifiers took 256 and 242 µs a request before, and 178 and 175 after. The whole generator, with its proxies, went from 576 to 524, since its members now also [probe slow gateways](a-vanished-gateway.md).
