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

## Throughput

Seven guardians on loopback, in one process, each sent 1 MiB to all the others 30 times a second
for 5 s. Each received all 900 messages within those 5 s. That was one run, and we did not look
for the limit.

## A trap in the simulator

The test of a paused peer first failed with nothing delivered, though all 930 messages had been
written. The fault was in the test's proxy. A simulated socket deadlocks when a read of more than
64 KiB is fed by several smaller writes: the writer waits for room, and the reader for the rest.
Anything that forwards simulated traffic must keep each write in one piece.
