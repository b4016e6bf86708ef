# The benchmark on real packets

## The problem

The benchmark delayed bytes in TCP proxies on loopback. A proxy cannot lose a packet, and the kernel's
congestion control sees only the loopback hop. So every figure was of a perfect network, with gateways next
door and no TLS. A prototype in C and shell showed what that hid in `977a911`: at 0.1% loss 2,200 a second fell
to about 1,100, at 2% nothing was served, and a full link stopped the mint for 19 s.

## The options

| option | why not, or what it gave |
|---|---|
| netem | The test machine's kernel is built without it. |
| `wirefilter` | In the prototype it carried 702 Mbit/s for 3.8 cores, and 2% of segments were resent on a clean link. |
| Real packets for every workload | Old files would change their meaning, and need namespaces. |
| **A namespace and a TUN for each server, and a thread for each in the benchmark** | Below. It is `lab/wan`. |

The benchmark stays one process. A namespace belongs to a thread, so a short-lived thread enters it to start a
server or the racers' runtime. Unlike in the prototype, a packet meets the receiver's queue when it arrives, and not when it is sent.

CUBIC is set on the route and locked, so a socket that asks for BBR is refused, as an ordinary user's is. At first it was not locked.

## Calibration

Seven hosts, each sending to all others, with 80 ms round trips. Each row is one run of the example `calibrate`, on 32
Zen 5 cores that were shared with builds. The round trip is of UDP pings beside the load.

| conditions | load | Mbit/s in all | a connection | round trip p50, p99 (ms) | packets/s | lost | late | cores |
|---|---:|---:|---:|---|---:|---:|---:|---:|
| 1 Mbit/s offered each | 21 | 41 | 1.0 | 81, 89 | 4,372 | 0 | 0 | 0.38 |
| 90 offered each | 22 | 3,787 | 90.2 | 82, 121 | 398,589 | 0 | 0.5% | 3.11 |
| links of 50 | 25 | 306 | 7.3 | 132, 158 | 39,867 | 0 | 0 | 0.75 |
| links of 300 | 26 | 1,857 | 44.2 | 138, 163 | 193,996 | 0 | 0 | 1.96 |
| 0.1% loss | 27 | 241 | 5.7 | 81, 86 | 25,515 | 0.105% | 0 | 0.66 |
| 2% loss | 32 | 46 | 1.1 | 81, 86 | 5,358 | 1.93% | 0 | 0.43 |
| no limit | 38 | 7,702 | 183.4 | 141, 349 | 705,885 | 0 | 43% | 3.91 |

Mathis's formula gives 5.6 Mbit/s for a connection at 0.1%, and 1.25 at 2%. The prototype had 1,863 with links of 300.
By its 45 Mbit/s for a guardian at 2,000 requests a second, 15,000 need about 3.5 Gbit/s in all, which is the second row.
We have not run the mint at that rate here. In the last row the forwarder is the limit, and `late` says so.

## The mint on it

The first valid runs are in [quic.md](quic.md). Before those, we tried a baseline on a quiet 32-core machine, three runs of each program in turn.
It had no IFMA, which we had not foreseen, so its cores were the limit and **it says nothing of the network.** It does show that the two programs do not differ there.

| workload, shortened | program | share served | a guardian's µs for each served |
|---|---|---|---|
| `one_machine`, 7,500 a second | `977a911` | 0.21 to 0.26 | 2,980 to 3,890 |
| | `70e4569` | 0.24 to 0.26 | 3,080 to 3,340 |
| `slight_loss`, 2,200 a second | `977a911` | 0.93 | 3,190 to 3,340 |
| | `70e4569` | 0.93 to 0.94 | 3,070 to 3,300 |

Earlier there was one run each of `workloads/network/`, with a release build of `41aeb98` and the data in memory.
**None is a valid measurement:** the machine was several times overloaded, and the generator fell behind in all three.

| workload | load | control, seconds 5 to 14 | afterwards |
|---|---|---|---|
| `full_links`, seed 347282092774916 | 70 to 169 | about 100 a second, as offered, at a p99 of 1.2 s | no reissue for 12 s, and 11% served |
| `sudden_loss`, seed 1348977698708655 | 169 to 240 | not held | no reissue in the last 24 s |
| `slight_loss`, seed 1756245552723001 | 240 to 168 | not held | 917 a second of 2,200 |

They point the same way as the prototype's, and had no wrong answer. In all three, requests were still open when the time for
healing was over. The `[network]` table's loss and rate hold while a run heals: only faults end.
The prototype's full link had BBR, and its 2% spared the gateways.

## Smaller decisions

- **CPU limits are held against requests served.** The old figures divide by requests sent, so a mint that shed half of its load
  would look twice as cheap. They keep their meaning, and the new ones stand beside them.
- **Only the new faults must act.** Old files have cheats that may find nothing to do, such as `bad_segments` while nobody catches up.
- **`withhold_verdicts` reports the tips that are ordered already.** Our first idea was to report none, but the others take such a
  guardian out of the line of verifiers, which makes the attack harmless.
- **Our first run hung.** `Local` looks for servers on its own host, so the benchmark waited for the reserve in the wrong namespace.

## Two programs

Cargo builds only the program that it is asked for, so `harbormint-lab` could measure an old `harbormint`. Comparing file times fails for
copies on other machines, and calling cargo from a test would replace programs that other tests are running. So both print a hash of the
product's source in `--version`, and the lab compares them.
