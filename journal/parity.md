# Parity packets under QUIC, and the step from idle

## The problems

- A lost packet holds up its link for a round trip, and a request waits for about twenty links. At 0.3% loss that was [over 100 ms of the mean wait](tracing-steps.md#what-it-shows).
- A step from idle to 4,000 a second at that loss left members without an answer for 10 to 20 s.

## Why the step collapsed

The same step without loss had one slower second, with a p99 of 889 ms, so the cores were not the cause. By the code and the cure, this is what happened:

1. Idle links were on TCP. One moved only at its second loss within 10 s, which a quiet link never sees.
2. The first loss ends CUBIC's slow start, at a fraction of what a lane needs.
3. The move took four round trips, since the door swallowed the caller's first packet. QUIC then began again from 32 packets.
4. Meanwhile gateways turned away 5,000 tries, whose members paused for up to 20 s. Late batches had spares verify too, which used up the cores.

An earlier prototype that began on QUIC collapsed as well. Our guess was that the door, having swallowed a call's last packet, waited 6 s for it to come again, so that the links never left TCP.
We did not run that prototype. With the packet handed over, links that begin on QUIC do not collapse.

## When to move

One run each, on 24 shared cores with IFMA. All but the first have parity and the door's mend.

| a link moves | p50 / p99, ms | tries turned away |
|---|---|---:|
| at two losses within 10 s | 895 / 17,727 | 6,500 |
| at its first loss, if that comes within 20,000 packets | 888 / 1,858 | 366 |
| at once, with a window of 128 packets | 833 / 1,106 | 0 |

To begin on QUIC is best under loss. But every clean link would pay QUIC's CPU and then TCP's slow start under load, and every wallet that calls a guardian would take one of its 32 places.
So **a link moves at its first loss, and the host's other untried links follow it.** A guardian's dozen links find a loss a dozen times sooner than one, and a clean network stays on TCP.
A retransmission counts only with a reported gap, or once it has not been reported as needless, since a paused host causes them too.

## Parity

Both ends add up the datagrams since the last parity by XOR. If the receiver has had one fewer than the parity counts, the difference is the missing one.

| option | verdict |
|---|---|
| Name each datagram in the parity, and keep the last 32 (the prototype, and our first design) | It survives reordering, but copies every packet and searches. The parity is longer than its datagrams, so MTU probes would need padding |
| **Two running sums and a count** | One pass over each packet, and nothing stored. A lost or overtaken parity spoils one more group, for which QUIC retransmits as before |
| **The header in place of the connection id** | A parity is no longer than its longest datagram, so it fits every path that they fit |
| A timer for the end of a burst | Needless: a datagram that is shorter than the MTU ends one |

Groups end only between system calls, so segmentation offload stays, and they have 12 to 21 datagrams. A lone vote is simply sent twice.
Parity stops after three rounds with 25 ms of queue, or at a cut of the window. It comes back after a pause that doubles, and only for a loss without a queue.
Rebuilt packets count as lost for the way back to TCP.

## What each change gains

Seven guardians on real packets, 80 ms apart and from the gateways, on one quiet 32-core EPYC with AVX2. Old and new ran in turn. No answer was wrong.
The new program also had [the smaller messages](thin-lines.md).

2,000 a second at 0.3% loss, with one guardian dead and one lying:

| | p50 / p99, ms | mean of the t-th reply, ms | a guardian's µs a request | its link's bytes a request |
|---|---|---:|---|---:|
| before | 608 / 778, 614 / 781, 592 / 757 | 85 | 1,253, 1,183, 1,016 | 4,010 |
| all but parity | 607 / 753 | 88 | 1,175 | 3,870 |
| **with parity** | **535 / 639, 511 / 598, 504 / 592** | 51 | 1,340, 1,206, 1,091 | 4,240 |
| and a window of six times what is in use, not three | 501 / 570 | 48 | 1,043 | 4,240 |

So parity gains about 100 ms at the median and 170 at p99, for a tenth more bytes, 2 to 7% more CPU at guardians and 7 to 13% at gateways.
The larger window shortens quinn's pacing of a batch. We left it, since we had not run it on full links.
At 2% loss and 1,000 a second, one run with parity had 479 / 622 ms.

The step to 4,000 a second, which is at this machine's limit without IFMA:

| | p50 / p99, ms | unanswered at the end | verifications a request |
|---|---|---|---|
| before | 1,748, 1,492, 1,190, each with no p99 | 4.4%, 3.6%, 3.4% | 8.8, 8.2, 7.8 |
| all but following | 1,395, no p99 | 1.7% | 8.2 |
| all but parity | 885 / 1,328 | none | 6.8 |
| **all** | **1,609 / 3,414, 1,504 / 12,476, 697 / 1,058** | none, 0.5%, none | 8.0, 7.7, 6.3 |

The machine grew quicker from one round to the next. "All but following" belongs with the first, and "all but parity" with the third.
In the two bad runs the time went to jobs that waited for cores, and the hop to the verifiers took 52 ms. So the links no longer cause the collapse, but a mint at its limit still can.

## What is left

- Nothing ran on a path that reorders, or that loses packets in bursts. One parity mends one loss.
- A link that overflows in short bursts, with an empty queue between them, passes for one with random loss.
- A session that is not listed may use QUIC only after its first accepted request. Its caller asks again 0.24, 0.72 and 1.68 s after its first call.
- `thin_links` has not been run to its end with these changes: our one try was cut off at 170 s, and we do not know why it took so long. Before links followed each other, a burst of 10 s met its three limits,
  and the 1,200 a second that came 8 s later did not, among the burst's retries. Without a burst, 1,200 a second on 50 Mbit/s at 0.3% loss had 532 / 680 ms.
  `far_reserve`, `lossy`, `heavy_loss` and `workloads/network/` have not been run as they are written.
- The test of the way back to TCP lost its connection once in seven runs at idle priority on an overloaded machine. We suppose that it got no core for the 3 s that end a link. At normal priority it passed 20 of 20.
