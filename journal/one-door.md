# One door

## The problem

A gateway let everybody in, and shared its time evenly. At three times its capacity it [served nobody](bugs/bug-1300-crowd-stops-a-gateway.md), and after a burst it [stayed collapsed](bugs/bug-1302-collapse-outlasts-a-burst.md).
Work waited in the fair queue, in the sockets and for the threads, and nothing looked at how long.

Its budget was also a cap. By its prices a visit takes about 0.7 ms, and 8 cores had 2.5 s a second, which is 3,500 visits. Its 256 MiB of buffers held 3,276 connections in HTTP/2, where 5,000 wallets a second keep about 3,500 open.

## The rule

New work waits in one line. Whoever leaves it takes a *place*, goes once to the back of the threads' own queue, and gives the place to the next.
That is a closed loop: work comes in as fast as the threads finish, with no estimate of what a machine can do. When the oldest has waited 200 ms, somebody is turned away.

- **What is let in is finished.** A connection's first eight calls do not wait at the door again.
- **The line is ordered by debt,** which is a source's visits in the last 10 s, less four for each that brought an accepted request. The highest debt is turned away first.
- **What a visit has paid by right of way goes back to the budget** once it has brought an accepted request, so the budget caps only visits that come to nothing.
- **A refusal gets no task and no handshake.** The accepting task closes the socket. In plain HTTP/1.1 it first writes a prepared 503, so members behind a proxy get error 301.
- **An address that keeps itself waiting** for the budget does so at [a side door](bugs/bug-1483-one-address-holds-every-place.md), and a named proxy's calls wait [under their callers' addresses](bugs/bug-1484-flood-behind-a-proxy.md).

All HTTP servers have the door. Only a gateway turns away by time, and only there do later calls join the line. The others turn away once an eighth of their connections wait.

## Options

| option | verdict |
|---|---|
| A deadline on each wait in the fair queue | Not built. A newcomer there waits a whole round of all sources that flood. With 200 of them and a deadline of 25 ms, no honest member would ever be served. |
| Refuse by the CPU's use, or by a timer's lateness | Not built. Both are open loops. At ten times the capacity, 20 ms of delay in the signal let in 200 ms of work. |
| Let the system's queue of connections overflow | It is the cheapest refusal, and remains the last resort. But a lost SYN looks like a gateway that is gone, and that queue knows no sources. |
| Close connections also while the guardians are full | Not built. The handshakes that it would save are paid from spare cores, and `/ready` and `/metrics` would fail in just those minutes. |
| **Places, and a line by debt** | Chosen. |

## Wrong guesses

| we thought | what happened | now |
|---|---|---|
| All calls from a socket that has not been empty for 200 ms can be refused. | Four gateways of a fifth of a core did nothing but refuse. They served **0** a second in the burst, and 463 of 1,800 from 70 to 90 s after it. A refusal in HTTP/2 takes about 38 µs, spread over the library, and the old wallets sent ten for each request. | One in eight goes on. With that and the new wallets they served 1,300 to 1,600 in the burst, and the backlog was gone 90 s after it. |
| Only sources with little debt need their calls let in with them. | On separate machines all members came from ten addresses, as behind a proxy. Their questions were turned away after the handshake, so no request was accepted, so their debt never fell. One gateway served **279** a second. | Every connection's first calls are let in. Debt decides only who may pass the fair queue. |
| A visit can pay for its first calls at the door, and get back what it has not used. | A separate review found that connections which send nothing then took 1.3 ms each. 300 a second, from many addresses, shut a member out of a guardian's pages: 2 of 24 calls were served, and all by 0.5. | A visit has *right of way* for that much. It pays as it goes, ahead of the fair queue, and only while the budget has time left. |
| Eight places for each thread are enough. | In that run the gateway's host took 35% of its time, so each wake-up was slow. It turned members away while 43% idle. | Places double while the way in takes under 30 ms, up to 32 times, and fall back when it takes longer. |
| Cores are what a gateway runs out of. | On those machines packets ran out first. A payment took 11 writes from the wallet and 8 from the gateway, since the HTTP/2 library flushes for each task. | Both ends wait one turn before they flush. That and the cipher below took the limit from about 3,400 to about 4,400 new connections a second, in one run each. |

Letting the first calls in and the number of places were changed together, so their gains are not known apart. Wallets also prefer AES-128 now, since SHA-384 took 2.3% of a gateway's machine. That gain was not measured by itself.

## Why the throttle and the toll stay

We wanted the door to replace both.

**The throttle** limits the requests that are at the guardians. [The patch](patches/one-door.patch) replaces it by the door's kind of rule: refuse while the guardians have been strained for some time, which was zero in the run.
Both ran once on separate Zen 3 machines, with `long_overload.toml` at 0.6 of its rates and shared connections. These are two gateways' own metrics, in the burst.

| | throttle | refusing while strained |
|---|---|---|
| served a second, at each | 2,600 to 5,100 | 2,100 to 4,900 |
| requests at the guardians, from each | 2,200 to 7,800 | 5,700 to 13,400 |
| so an answer takes about | 1 s | 3 s |
| the generators' results | within 70 s of the load's end | none after about 110 s, when we stopped them |

The threads' queue shows within a millisecond, but a full guardian only after its queue has built up and a round trip has passed. All that comes meanwhile is let in, so that loop needs a window, and the throttle is one.
[One window](one-window.md) is the earlier attempt at a simpler one.

**The toll** stops reading an HTTP/2 connection at each call until that is paid for. Ten bytes make a call, and the library gives each a task before any door can see it. A connection that is let in has its first tolls paid.

## What is left

- Calls on kept HTTP/1.1 connections at other servers wait in the fair queue, with no deadline. They all end, but slowly.
- [A separate review](review-of-the-door-and-six-limits.md#2-the-door-and-the-right-of-way) has five smaller points. Its first, that a refused call in HTTP/1.1 paid nothing, is mended, and so is [its second](bugs/bug-1483-one-address-holds-every-place.md).
- A crowd that fills the gateway's *link* is beyond the door. Packets are then lost before it, and what is served falls to under half.
- All wallets of one invite begin at its first gateway, and spread only when that turns them away.
