# The network among the guardians

## The problem

Guardians need authenticated, encrypted connections that come back by themselves after a restart
or a partition, also when every packet takes 5 s. We use commonware's `lookup` network, which runs
in the simulator too. Its recommended settings wait 60 s between attempts and ban for four hours.
We set 0.2 s and 10 s. Reading its source showed two problems that those settings do not solve.

## Two peers that dial each other refuse each other

A peer's call is refused while our own call to that peer is under way. With quick retries, both
sides are calling nearly all the time.

| who dials | of the 8 peer tests, in simulated time |
|---|---|
| both | 5 fail: the one with 5 s of delay, and all four with an 80 ms round trip |
| **only the lower key** | all pass |

So each pair has one caller. A restarted guardian is back within a second, and 31 guardians hear
each other within two. The price is that commonware's "primary" peer set is not the roster.

## A silent connection is never noticed

Pings are sent but never missed, and a new connection is refused while the old one stands. Only the
runtime's read timeout ends it, after 60 s by default, and that setting also governs clients. We
wrap the connection instead, and end it after 10 s without a ping. Less would not leave room for a
sudden delay of 5 s. Without the wrapper, the test of a silent connection fails.

## Clocks

The handshake can refuse a timestamp that is far from ours. We accept any: a replayed handshake
cannot finish anyway, and a member with a wrong clock must still be able to pay.

## Strangers

A separate review delayed a rejoin by 14 s with idle connections. commonware allowed 768 open handshakes,
and 32 new ones a second from an address or subnet, and refused whoever came next. We had to let each last 20 s.

| option | what defeats it |
|---|---|
| Higher limits, or shorter timeouts | More strangers. And a slow network needs the 20 s. |
| Only the roster's addresses | Peers move, and strangers can use their proxy. |
| Push out the oldest handshake | It must survive a round trip of 10 s. With 1,024 places, 100 calls a second prevent that. |
| A challenge, or a cookie | It is a round trip too. |
| **A signed knock that comes with the call** | chosen |

We reasoned the first four through, and built only the last. The caller signs the listener's key and a nonce,
and sends that without waiting. However slow the network is, it arrives just behind the packet that opens the
connection. Until then a call has one of 1,024 places, and the oldest is pushed out. A knock has no time in it,
since clocks may be wrong, so the listener remembers nonces instead. Only a call that has knocked reaches
commonware, under a made-up address for each peer. Its limits for an address thus bind one cheat, and nobody else.

Four real guardians, one of them dead. Another restarts, while 1,500 strangers call its port and 1,500 that of the
peer whom it must dial, each again after 0.3 s. Seconds from its start until it is live, in single runs on a busy machine
(`cargo test -p harbormint --test federation strangers -- --nocapture`):

| strangers | before | after |
|---|---|---|
| none | 0.7 | 0.6 |
| idle, from 1,500 subnets | 19.3 | 0.8 |
| idle, from the peers' address | 2.3 | 0.9 |
| a byte a second, from four addresses | 4.0 | 1.0 |
| calling again at once with a false knock, from the peers' address | 64.1 | 2.9 |
| the same from 1,500 subnets | 0.7 | 2.1 |

The last row got worse, since a false knock now costs a signature check. The machine had five times more work than
cores, and we take the last two rows for calls that the kernel dropped meanwhile. In a still busier run they were 2.3 and 4.5,
against 2.5 with no strangers. Three restarts under 3,800 false knocks a second, in the benchmark, took at most 0.65 s.

The strangers held at most 1,070 descriptors and about 110 MB. The test's first form showed no delay on the old code: its
strangers called in step, which left gaps, and took calls that the kernel had dropped for accepted ones.

What is left:

- One task screens all calls, so strangers get one core at most. A false knock cost about 80 µs in all, in a debug
  build at 3,800 a second, which makes about 12,000 a second. Beyond that the kernel drops calls, peers' too, and each drop
  costs a second. So does a burst that overflows its queue of 128, which commonware gives us no way to enlarge.
  A MAC in place of the signature would save the check, but needs a second use of the identity keys.
- If a knock is lost, or a proxy holds it back after calling, 1,024 newer calls push its connection out. The peer dials again.
- Whoever has recorded knocks can use each once more after the listener restarts, or has forgotten it. That takes
  a place on the path, from which packets can be dropped anyway.

## Throughput

Seven guardians on loopback, in one process, each sent 1 MiB to all the others 30 times a second
for 5 s. Each received all 900 messages within those 5 s. That was one run, and we did not look
for the limit.

## A trap in the simulator

The test of a paused peer first failed with nothing delivered, though all 930 messages had been
written. The fault was in the test's proxy. A simulated socket deadlocks when a read of more than
64 KiB is fed by several smaller writes: the writer waits for room, and the reader for the rest.
Anything that forwards simulated traffic must keep each write in one piece.
