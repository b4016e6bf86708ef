# A gateway that vanishes

**The problem.** A gateway that is killed closes its connections, and its members move on at once. One whose machine vanishes closes nothing. Both wallets then waited 2 s for the next gateway, and the command line 2.5 s for its amendments.

| option | outcome |
|---|---|
| Ask the next gateway after 0.9 s | Whenever the mint is slow, every request is sent twice, and signed twice. |
| The gateway sends its headers at once | A browser cannot see an interim response, and it misses a gateway that vanishes later. |
| Probe the gateway, with a timeout | No timeout suits both a fibre and Tor. A probe over HTTP/1.1 also needs a new connection. |
| **Probe it, and a little later the next one** | Chosen. The member's link delays both alike, so only a gateway that is gone loses the race. |

Only the last was built. The first probe comes after 0.7 s, which a mint that is well seldom takes, and has 0.1 s of head start.

In `vanished_gateway.toml`, one of two gateways is stopped for 10 s at 500 requests a second. The p99 was 1,439 ms, against a median of 503, in one run on a busy machine. The benchmark's members remember nothing, so each of that gateway's pays the cost.

**What it costs.** A call that takes over 0.7 s makes a probe, and one over 1.4 s two. In two runs at 5,000 a second, with medians of 630 and 950 ms, gateways took 6 and 9% more CPU than without probes.
Members on HTTP/1.1 also open a connection for it, which the benchmark's do not. The next gateway sees the address of a member whose own is 0.1 s away or more, if a call takes over 0.8 s.

**What stays.** With one gateway, a payment still waits 2 s before it goes to the guardians. `pay-many` and a shop send many calls at once, so they probe nobody, and wait 10 s once. `balance` waits 2 s for every gateway's amendments.
