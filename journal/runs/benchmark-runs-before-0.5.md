# What the manual showed before 0.5

These stood in [the manual](../../docs/benchmarks.md) until it was drawn from reports. Its runs at peak, of floods, of scaling and on one machine are in
[the runs up to `977a911`](benchmark-runs.md).

## The highest rate

Seven guardians, four gateways and five generators each had a virtual machine of 8 AMD EPYC cores with AVX-512 IFMA. Round trips were 80 ms among guardians and to the gateways.
The network had BBR and packets of 60,000 bytes, and lost none. There was no TLS. The hosts had other tenants, who at times took a third of a guardian's time.

Each run is `ramp.toml` cut to 30 s, [across machines](../../docs/benchmarking.md#across-machines) with `--real-network`. The two versions ran in turn on the same machines.
These commits are from before each answer [waited for the reserve](../bugs/bug-201-paid-twice-in-the-window.md#what-it-costs). The rate is that of the last second before three in a row with a p99 over 1 s. No answer was wrong.

| reissues a second | `977a911` | `4b11bc9` | most served over 5 s: `977a911` | `4b11bc9` |
|---|---|---|---|---|
| all seven up | 22,800; 18,600; 9,900 | over 29,000; 25,800; 25,600; 26,200 | 23,000; 21,300; 20,500 | 28,500; 28,600; 28,600; 26,700 |
| two dead | 18,800; 17,200 | 14,800; over 23,000 | 18,200; 20,500 | 18,900; 21,900 |
| IFMA unused | 2,200 | 12,700 | 2,800 | 16,000 |

For each request served, the busiest guardian took 220 to 250 µs with IFMA and 480 with AVX2. The gateways together took 270 and 410.
[The journal](rate-on-seven-machines.md) has the ramps, and what stops the rate.

## With packet loss

These are single runs on one busy machine, with [real packets](../../docs/benchmarking.md#real-packets), CUBIC alone, TLS, and gateways 80 ms away. Both passed. No peak has been measured with loss. [The journal](../quic.md) compares the transports.

| workload | a second | loss | p50, ms | p99, ms | allowed |
|---|---:|---|---:|---:|---:|
| `lossy`, with one guardian dead and one lying at the end | 5,000 | 0.1%, and 0.5% for 25 s | 564 | 919 | 1,000 |
| `heavy_loss` | 1,000 | 2% | 624 | 829 | 1,500 |

## Curve work

µs for one retail request on one core, as the least of many jobs: `cargo run --release -p harbormint-crypto --example requests`.
Each cell is for jobs of 1, 20 and 100 requests. `HARBORMINT_CURVE=avx2` or `blst` rules out the faster fields, and a guardian logs the one that it uses.

| | IFMA, on Zen 5 | AVX2, on Zen 3 | blst's field, on Zen 3 |
|---|---:|---:|---:|
| 5 notes | 492 / 91 / 54 | 1,175 / 264 / 141 | 1,344 / 448 / 299 |
| the same with hints | 477 / 64 / 27 | 1,062 / 189 / 65 | 1,157 / 253 / 106 |
| 6 witnesses | 76 / 35 / 28 | 163 / 60 / 46 | 167 / 135 / 117 |
| checking and signing 8 outputs | 117 / 101 / 76 | 310 / 236 / 207 | 917 / 584 / 563 |
| a gateway, with divided shares | 561 / 84 / 40 | 1,517 / 271 / 119 | 2,066 / 470 / 311 |
| the same with plain shares | 556 / 138 / 90 | 1,500 / 385 / 228 | 2,036 / 866 / 704 |

Each is the median of three runs. The Zen 3 machine was quiet, and the Zen 5 one busy. ARM runs blst's field, and has not been timed.
