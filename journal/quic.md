# Links that lose packets

## The problem

Linux's default TCP, CUBIC, takes every lost packet for a full link. At 80 ms one connection carries 5.7 Mbit/s at 0.1% loss and 1.1 at 2%
([measured](real-packets.md)). At 5,000 requests a second a lane needs about 11. So `977a911` served 1,340 a second of 5,000 at 0.1% loss, and nothing at 2%.
The kernel's BBR helps, but most systems let only root load it.

## The options

A prototype compared these on one link of 80 ms. Times are the one-way p99 in ms, where 42 is perfect.

| | 60 Mbit/s, no loss | at 2% loss | votes on a full link | CPU, ms for each Mbit | |
|---|---:|---:|---:|---:|---|
| a pool of CUBIC connections | 47 | 984 | 691 | 1.6 | crushes its neighbours, and is the most code |
| the kernel's BBR | 228 | 399 | 2,864 | 1.4 | stops every 10 s to measure, and needs root |
| QUIC with BBRv3 (noq) | 51 | carries 22 of 60 | 187 | 3.7 | takes 2% for a full link, by design |
| QUIC (quinn) with a window of our own | 53 | 211 | 109 | 3.7 | a new parser faces the network |

No row wins everywhere: on a clean path plain CUBIC is both the quickest and the cheapest. So **a link begins on TCP, and moves only when it shows loss.**
It then asks for BBR and calls over QUIC, and BBR is what remains where UDP is blocked.

## The mint on each

Seven guardians, gateways 80 ms away, TLS, MTU 1500, on 32 shared Zen 5 cores with raised priority. One run each, so trust the p50 more than the p99.
CPU is the busiest guardian's, in µs for each request served.

| load | transport | p50 / p99, ms | CPU | gateways' CPU |
|---|---|---|---:|---:|
| 5,000 a second, no loss, 15 s | stays on TCP | 469 / 526 | 258 | 358 |
| the same at 0.1% | BBR (`--allow-bbr --block-udp`) | 535 / 783 | 274 | 373 |
| | **QUIC** | **513 / 655** | 303 | 400 |
| 1,000 a second at 2%, 20 s | BBR | 819 / 1,598, over the limit of 1,500 | 604 | 816 |
| | **QUIC** | **639 / 880** | 730 | 951 |

QUIC costs a guardian 45 µs a request over clean TCP, and 29 over BBR. Its second encryption is 0.5% of the profile, so we left it.
Most of the rest seems to be wake-ups: a packet passes through two of quinn's tasks before its reader.

Votes have a connection of their own in every row. We did not measure that by itself here. In the prototype at 2% loss, it took the mint from 698 / 1,532 to 578 / 773.

## The window, and our wrong guess

We took the prototype's window, which ignored loss up to 5% and was cut whenever a whole round trip saw 25 ms of queue. It passed every lossy workload.
Then a short `thin_links`, with 5,000 a second offered to links of 50 Mbit/s, showed this:

| | served each second during the burst, at 5 s intervals |
|---|---|
| TCP with CUBIC | 1,694, 1,504, 1,549 |
| QUIC, cut for a queue | 408, 418, 144 |
| **QUIC, cut only for a queue with a loss, to at least 0.7 of what is in flight** | 1,246, 1,538, 1,615 |
| the same, but undoing two cuts that do not shorten the queue | 1,722, 1,240, 1,393 |
| TCP with BBR | 1,715, 1,424, 1,154 |

The prototype had every flow on QUIC. Here the links that have lost no packet are still on TCP, and we think that those kept the queue full. The rate fitted windows at their floor of 1 Mbit/s.
The new rule is TCP Veno's. It is shorter than the old one, and gives up the empty queue: on a full link votes wait as they do with CUBIC, and 2 to 4% of the batches' packets are lost.
It should also end the prototype's starving beside a download, which we have not measured.

After any change to `window.rs`, run `thin_links`, `heavy_loss`, `lossy` and `workloads/network/`, each also with `--block-udp`.

## The workloads

With that window and only CUBIC, on the same shared cores, one run each. All pass, with no wrong answer and every request served.

| workload | p50 / p99, ms | limit on the p99 | |
|---|---|---:|---|
| `lossy` | 564 / 919 | 1,000 | a first run was cut off by our own time limit, 5 s before its end |
| `heavy_loss` | 624 / 829 | 1,500 | |
| four guardians at 100 a second, on 10 Mbit/s, 140 ms and 1% loss | 763 / 1,275 | 3,000 | a million spent notes. The killed leader was back in 8 s |
| 1,000 a second at 0.1%, while a guardian fetches 50 million notes | 414 / 528 | 1,000 | it was back in 17 s, and slowed the others by under a tenth |

## Smaller decisions

- **No message negotiates the move.** The caller's first QUIC packet names its TCP connection, by a hash of the first 96 bytes that it sent there. Each stream begins with the number of bytes that went over TCP.
  So sessions, commonware and the simulator see nothing new, and an older program on either side just stays on TCP.
  The prototype raced both at each dial, which cost 3 s where UDP is blocked, and let strangers reach quinn.
- **One connected socket for each link,** in place of a filter on a shared one. The kernel does the filtering, a flood cannot fill a link's buffer, and links use several cores.
  The door swallows the first packet, which costs three round trips once. Retry is needless, since TCP has proved the address.
- **One QUIC connection for each class,** not two streams of one. With a shared window votes would go first on a full link, but the two connections would have to move together.
- **A dead QUIC connection ends the link.** To go back to TCP in place would need acknowledgements of our own. A redial costs 3 s of silence, and users handle it already.
- **Loss is read over netlink.** `TCP_INFO` is one call, but only in `unsafe` code.
- **Paths with large packets stay on TCP.** QUIC's would be 1,452 bytes, at many times the cost.
- **Our first handshakes all failed,** because the caller offered only P-256 and rcgen's default key is P-384.

## What is left

- If the route of a full and lossy link grows by 25 ms, the window takes that for a queue for 4 to 8 s.
- Nothing ran on the internet: no reordering, policer, ECN, NAT or real network card. QUIC over IPv6 is untested.
- Clients race a name's addresses. Guardians still dial one at random, as commonware does, so a dead address can cost them 10 s at a time.

## A start that waits for the disk

commonware's runtime begins with `syncfs`, which also waits for other programs' files, and has no switch. It would be as safe to fsync only our own files and folders.
But the only way round the call is to show the runtime another folder while it starts, through a link that we then turn to the real one. Its lock would be on the wrong folder,
and a lost link would send writes elsewhere without an error. We left the call, and a guardian now says after 2 s what it waits for.

That was [mended later](start-without-syncfs.md).

## Later: the way back

A link now returns to TCP. Once both ends have seen 50,000 packets without a loss, each ends its QUIC stream and writes on to the TCP connection, which has stayed open.
QUIC is alive then, so this needs no acknowledgements of our own. The connection is closed once both have read all.

- **Not while the link is busy.** TCP keeps the low threshold that its losses left, and by CUBIC's formula takes 8 s from there to the 30 Mbit/s of a lane at peak. So a link returns only when its rate fits that threshold, which may be at night.
- **Dialling again** would give a fresh TCP at any rate, but loses what is under way. We did not build it.
- Our first version began to count at the listener only once the caller had asked, and took twice the packets.

## Later: what loss costs at the peak

We expected QUIC's CPU to be what keeps `far_peak` from its p99 of a second. So we profiled four guardians at 1,500 requests a second and 0.1% loss, on a crowded machine. Symbols were sorted by their names.

| share of the samples | QUIC and its cipher | the kernel's network | tokio and waking | curves |
|---|---:|---:|---:|---:|
| a guardian | 3.7% | 3.0% | 5.0% | 63% |
| a gateway | 4.8% | 4.7% | 8.8% | 29% |

So a transport that cost nothing would save a guardian an eighth at most, and we left it.

On separate Zen 4 machines, `ef84e8b6` then served all of a `far_peak` that was cut to 60 s, with a p50 of 723 ms and a **p99 of 1,346.**

| seconds | p50, ms | p99, ms |
|---|---|---|
| all up, before the leader's death | 650 to 740 | 860 to 1,080 |
| the four around its death | 810 to 1,250 | 1,070 to 1,700 |
| one dead and one banned | 620 to 880 | 770 to 1,190 |

Work queued for under 65 ms in the gateways' samples, and they set no limit but at the start and at that death. So we put the rest down to waiting for lost packets. That is reckoned, not traced:

- A link between two guardians carries about 3,000 packets a second, and so loses three. Each loss holds up all that follows for a round trip, so the link stands still a quarter of the time.
- A block needs 20 such links at least, so nearly every block waits for one. The same happens on the way from the gateway, and again for the five shares.
- Gateways asked the spares for about a seventh of all requests. Their least wait for a share is 50 ms, which is shorter than a lost packet takes.

With a median of 700 ms, a change of leader alone makes about 1% of the whole workload late.
A parity packet after each few would end most of those waits. We did not build it: it needs a new format, and hides loss from the window and from the way back to TCP.

The whole workload on `2ee675b5` **failed** in the same way: all were served, with a p50 of 788 ms and a p99 of 1,466.
