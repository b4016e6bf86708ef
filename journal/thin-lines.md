# Ordering on thin lines

## The problem

At a few requests a second, nearly all that guardians send each other is ordering's own traffic, and each guardian's share grew with the square of their number.
Sixteen on lines of 4 Mbit/s did not finish `sixteen_on_4_mbit`, and one of seven on 0.5 Mbit/s [never caught up](bugs/bug-842-ordering-fills-a-thin-line.md).

| what one of seven takes in, in simulation | kbit/s | why |
|---|---:|---|
| reports, milestones, proposals | 560 | 20 reports a second from each peer, each with every lane's tip |
| certificates | 390 | every peer sends both of each view, each with t signatures |
| votes | 110 | ten views a second, with or without work |
| batches | 17 | |

## Reports

| option | verdict |
|---|---|
| Fewer reports | They are the signs of life that replace a dead leader within half a second |
| A report with only the tips that have changed | Ordering's messages may be lost, so it needs whole reports now and then, and rules for a peer that has just started. Every test that forges a report would have to know |
| **LZ4 against the connection's last 4 KiB** | A connection loses nothing, so there are no such rules. It covers proposals and any field that a report gains, and ordering does not know of it |
| zstd, which is in the build already | Its decoder is C, and would face cheating peers |

Only the connection for votes is compressed. The ceremony's carries secrets, of which a length could tell.

## Certificates: a patch

A guardian hears every vote, so it makes nearly every certificate itself. With [`thin-lines-relay.patch`](patches/thin-lines-relay.patch) it sends one at once only to its successor in the roster, and to the others if their reports show that they lack it.

It passed ordering's 220 tests before batches were ordered while they are verified. It is **not applied,** because it changes what liveness rests on, and has run neither with that change nor under the simulator and the cheats. It also needs a new pin for reports.
With it, and with a simulated line that counts compressed bytes, the tests of bugs 842 and 843 pass. We did not keep that line: it counts no headers, and real packets contradict it.

- Leaving that to the leader would put all the bytes on one line, and trust the one guardian whom certificates are meant to bypass.
- Our first version sent a notarization to all after a fixed 125 ms without a finalization. On a full line that is always, which fills it further. It also failed a test of full links in simulation, with a slowest batch of 1.38 s where 1.2 are allowed.
  The wait is now the leader timeout in force, and that test passes. Another change to ordering came between the two runs, so we cannot say which of them mended it.

The price: where cheats show votes to only some, and a guardian's predecessor is among them, it gets a certificate up to two leader timeouts later.

## What it gains

Both changes together, with the first version of the patch, on real packets and a quiet machine. One run each.
We did not measure them apart. By the table above, the patch saves 325 of these 820 kbit/s, which leaves about 500 for compression.

| | before | after |
|---|---|---|
| seven at two requests a second: the busiest link, with headers | 1,470 kbit/s | 650 kbit/s |
| the same: p50 / p99 | 287 / 325 ms | 260 / 276 ms |
| `sixteen_on_4_mbit`, which allows a p99 of 1,000 ms | not over after 80 s, on a busy machine | all served, at 1,323 / 1,997 ms |
| all seven on 0.5 Mbit/s | not run | not over after 45 s |

## What is left

`sixteen_on_4_mbit` still fails, and bugs 842 and 843 are open. By our reckoning, headers are half of what is left.
Behind them are ten views and twenty reports a second, whatever the load. To slow those, all guardians must agree on longer timeouts, or the slow leader is replaced.
