# Fair shares

## The problem

A few Mbit/s of reads or collects from one stranger [took the mint to zero](floods.md). The guardian had four
defences, each made for one attack: credit for sessions, trust, a list of suspect addresses, and the
gateway's screen. All four looked for *forgeries*. A read of 256 old serials is no forgery, and costs 256 reads of the disk.

So the fault was one of class. Nothing made the asker pay for what a message costs.

## The options

| | what a flood gets | why not |
|---|---|---|
| A fifth reputation, for reads | whatever the next unpriced message costs | It mends a case. |
| Fair queueing of all the time, by address | k/(k+g) of it, with k addresses and g gateways | A gateway is one address that speaks for thousands, and addresses are cheap. |
| The same, with weights for listed gateways | a fixed part | Gateways would need a guardian's permission, and a listed one could flood. |
| Debts, charged after the work | one job of each new connection | Connections are free, so debts are never paid. |
| **Prices paid beforehand, from earnings or from a fixed free time** | the free time | chosen |

Only the last was built. The others fail on an attack that takes one line to state, so there was no trade-off to measure.

## What was chosen

**Earnings** are what tells a gateway from a stranger, without a list. Nobody can bring 15,000 accepted requests a second without doing
the work of 15,000 members. Earnings fade in 5 s, so they cannot be saved up for a flood.

**The free time is not work-conserving.** An idle guardian could give strangers all its cores. But then it is full when
the members come, and the prices are only estimates. With a sixteenth, they can be wrong several times over.

**A request is a stake, not a price.** It comes back on acceptance. So a gateway that has just started is held only by how many requests it has
under way, until it has earned. A forgery or a lost race forfeits it.

**A session has four purses,** for frames, requests, answers and deposits. With one, a flood of reads through a gateway would spend what its
requests need.

**A gateway charges its members the guardians' prices.** Otherwise it would be the way round them. That replaced its screen,
[until an attack brought back half of it](siege.md#the-two-that-stopped-a-gateway).

**Memory makes way by weight.** The oldest holder used to go, so a flood could turn everybody out. Now it is the oldest of the source that holds most.

## What it does

Ten reissues, each in a new session, while forgers flood (`cargo test -p harbormint --test federation forgers`). One run each, and the
old figures are [from their own day](hostile-clients.md).

| | four reputations | fair shares |
|---|---:|---:|
| 200 forgers at a guardian | 1.1 s | 0.37 s |
| 32, from the member's own address | 17 s | 0.31 s |
| 1,000 at a gateway | 1.9 s | 0.4 to 0.6 s |

The benchmark's floods are in [the benchmarks](runs/benchmark-runs.md#floods).

## What we got wrong

- **Letting a dear job overdraw the budget.** Cheap frames then each waited out one dear job. A member needs many in a row,
  and one waited 8.3 s. Now the budget saves up for a dear job, and items are ranked by where they would *finish*, so cheap ones pass meanwhile.
- **Doing that only among addresses.** The same test still failed, at 3.5 s, because its member shares an address with the
  flood. We suspected the simulated disk. A trace of the waits showed one source, and a whole round of 40 connections.
- **A generous burst at the gateway.** 8 s of it let 22,000 forgeries through at once, and ten reissues took 5 to 8 s. It is 2 s.
- **Pricing frames by their bytes alone.** A query of one byte is a hundred once decoded, so a frame of 1 MiB could take 100.
  The count is now read, limited and paid for before decoding.
- **Believing one machine.** `floods.toml` passed there at 2,000 a second. On separate machines at 15,000 it collapsed at the
  first `flood_reads`, and served 94.5% (seed 1501). The cores were three quarters busy before any flood, and two things then mattered that had not:
  - A gateway's session took the ledger's lock once for each frame, in one line with 2,000 strangers, and waited 10 to 50 ms each time.
    It now answers all the frames that have come together, and readers cannot hold up applying.
  - That alone made it worse (seed 1503). The strangers now filled the runtime that all sessions shared. The gateway fell behind, missed
    the decisions that would have paid it, and so became a stranger itself, for good. Prices do not cover the kernel's and the scheduler's
    part of a flood, which was about as much again. So strangers have threads of their own, and a sixteenth of the cores where they had an eighth.

## At peak, on separate machines

[`floods.toml` still fails there](runs/benchmark-runs.md#floods), narrowly. Those hosts needed 360 µs a request where earlier ones needed 250, so six of a guardian's eight cores were busy before any flood.

**Mended: a muted leader was not missed.** The second run stalled for 2.7 s as two cheats began to send false certificates. A muted guardian goes on reporting, so each muted leader
cost a whole timeout. With the two cheats leading in turn, one machine stalled for 690 ms, and timeouts grow up to fourfold on a slow one. That fits, but we do not know who led in that run.
A term now ends as soon as its leader is muted. In the simulator that stall is 200 to 230 ms, and the next run had none there.

**Not mended:**

- **All four floods at once take about 0.9 of a core more,** which leaves most guardians at 6.8 of 8, with one cheat's votes lost. The free time is 0.5 of a core, and the redeeming cheat adds a quarter to the requests.
  A lower priority for the strangers' threads is the next thing to try. Its risk is that they share locks with applying.
- **Two seconds after `flood_redemptions` ends, there is a pause.** It came all three times that we could see, with p99s of 1.5 to 2.2 s for a second. The cheat then goes back from its side lane
  to its own. One machine at 2,000 a second does not show it.

## What is open

See [the attack on these prices](siege.md), and [security](../docs/security.md#still-open). The prices are estimates for a machine with IFMA. Without it, work on curves costs several times its price.
