# Fast lanes on links with room

## The problem

Seven guardians with three workers each served 60,000 to 70,000 requests a second, with every machine half idle ([scaling-out](scaling-out.md)). They turned requests away for `links`.
[The lane's windows](full-links.md) and [its pacing](pacing.md) had been built on links of 50 Mbit/s, where a lane carries 0.5 MB a second. At 100,000 requests a second it carries 27, and gateways may give it twice that.

`bench-core` had never shown this. Its proxies delay the bytes, but TCP sees a round trip of microseconds. So we sent the peers' real packets through a TUN device, with 80 ms, BBR and packets of 60,000 bytes, as on the separate machines.
That was a temporary change, which is not in the repository.

## What TCP does by itself

One connection was offered a steady 28 to 42 MB a second for 24 s.

| | |
|---|---|
| the default send buffer of 4 MiB | carries 35 MB a second, and 23 at 1% loss |
| one lost packet | holds all later bytes for 85 ms |
| BBR's probe for the least round trip, every 10 s at most | holds them for 260 to 500 ms. CUBIC has none. |
| a step from nothing | leaves a queue of about 0.5 s. With loss, 6 of 17 connections had 2 to 6 s, and needed 6 to 15 s to clear it. |

All of these exceed the 60 ms at which we called a link full.

## Three causes

Each has one root: the window and the pace follow what the links *have* carried, which on links with room is only what they were given. We found them in a trace of each lane's state.

| seen | rule |
|---|---|
| A delay of 60 ms started a window that was already full. | A window starts only once more is under way than a pause of 500 ms explains. |
| After two such delays, a lane that was offered 27 MB a second sent 13 for 8 s, on empty links. Pacing was meant for guardians whose cores are under a quarter busy, but workers' cores count. With three workers that holds up to about 65,000 requests a second. | A lane over 4 MB a second is not paced. |
| After one true stall, short delays kept the window tight for good. It shed a fifth of the load, though the queue was gone twice a second. | Over 4 MB a second, the window ends as soon as the backlog does. |

Seven guardians of 8 cores had always stopped pacing near 4 MB a second, by the rule for cores. The lanes of `thin_links` and `lossy` stay below that, so only the first rule touches them.

## Each rule by itself

These are four guardians under `bench-core`, which never asks twice, for 20 or 25 s. Each row adds one rule to the row before.
The machine's load was 100 to 400 on 32 cores, with these runs at a higher priority. So the guardians stalled as they do on shared hosts, and only large differences count.

| rule | offered, and loss | | without | with |
|---|---|---|---|---|
| pauses | 30,000, none | turned away, of 750,000 | 1,215; 1,284 | 0; 0 |
| | 30,000, 2% | | 8,633; 4,520 | 0; 0 |
| | 57,000, 1% | served a second | 36,900; 35,000 | 40,900; 39,100; 26,800 |
| no pacing | 57,000, 1% | served a second | 40,900; 39,100; 26,800 | 44,800; 43,300 |
| | | p50, ms | 1,498; 1,595; 2,577 | 868; 865 |
| ending the window | 25,000, 1%, with a stall of 1.2 s and then pauses of 170 ms in each 420 | served a second | 18,300; 19,000 | 23,200; 23,300 |
| | 57,000, 1% | | 44,800; 43,300 | 43,800 |

Four lanes at 57,000 are as fast as seven at 100,000. In the one minute when the machine's load was under 100, all 57,000 were served: with a p99 of 676 ms by the first two rules, and of 543 by all three.
We have no run of the old code in such a minute.

## What it costs

- In ordering's simulation of thin links at two to eight times their rate, 14 of 15 runs gave the same figures as before, and none lost a term. In the other, the slowest batch took 1.78 s where it had taken 1.13.
- A *fast* link that is truly full now has a queue of up to 0.86 s in a model, where it had 0.54. On real packets, with send buffers of 1 MiB, the new code served 16,700 a second with a p99 of 1.3 s, and the old 17,500 with 4.3 s. That is one pair.
- A lane that is not paced tells gateways of no wait. So behind full links of 200 Mbit/s and more they learn only from refusals. No workload covers that.

## Wrong guesses, and what we left

- We suspected the 64 KiB that a socket may hold unsent, which is one large packet. With 256 KiB and 1 MiB nothing changed.
- We suspected the lane's window in bytes, since guardians also shed for `lane`. That was the queue in front of the pacer.
- A program can ask for a larger send buffer, but only up to `net.core.wmem_max`, which is often less than what it gets unasked. So this stays [a setting of the machine](../docs/operator-reference.md#beyond-one-machine).
