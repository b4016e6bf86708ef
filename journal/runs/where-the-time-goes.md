# Where the time goes

## The questions

1. At full size, do guardians compute, send, use their disks or wait? What are the slowest requests waiting for? Seven guardians of 8 cores need 56, so one machine cannot say. It takes 18 machines.
2. Is it the small packets that make `far_peak.toml` fail? That takes 15 machines, with packets of 1,500 bytes.
3. On the final code: how far is it from `1de76c81` and from the first version, does the peak hold through faults and upkeep, and what stops a mint with workers? The last takes about 60 machines.

## Before choosing what to speed up

`d84de7a4` on virtual machines of 8 cores, one run each. We drew Zen 3 and Zen 4 without IFMA, so this is the AVX2 field. Guardians were 80 ms from each other, the gateways and the reserve, and members used TLS. No answer was wrong.
The ramp is `far_ramp.toml` from 2,000 to 27,200 a second, with packets of 60,000 bytes, BBR and no loss. The peak is `far_peak.toml` cut to 70 s, 8,000 a second and 3 million spent notes, with packets of 1,500 bytes, CUBIC and 0.1% loss.

| | ramp, under its ceiling | ramp, past it | peak, all up | peak, one dead and one lying |
|---|---:|---:|---:|---:|
| served a second | 12,100 | 15,100 | 8,000 | 8,000 |
| the limit of the cores | 24,900 | 24,900 | 24,900 | 17,800 |
| the typical request, ms | 514 | 2,064 | 602 | 1,217 |
| the slowest 1%, ms | 655 | 13,959 | 776 | 1,815 |
| the limit of the network, ms | 320 | 320 | 320 | 320 |
| the median guardian: computing | 65% | 80% | 54% | 63% |
| in the kernel, which is mostly sending | 14% | 13% | 15% | 12% |
| waiting for its disk | 0% | 0% | 0% | 0% |
| stolen by its host | 0% | 3% | 6% | 0% |
| idle | 18% | 1% | 23% | 20% |
| the slowest guardian: stolen, and idle | 0%, 14% | 3%, 0% | 32%, 16% | 23%, 2% |

Latencies are the medians over the seconds of each spell, with any tries that were turned away. The machines' shares are from `/proc/stat`. Their tunnel took 5 or 6% of each, mostly in the kernel.

**The limits.** A request is verified and signed by five guardians. That job took [450 µs on Zen 3](../guardian-cpu.md#the-field-on-avx2) with all threads busy, so seven machines of 8 have room for 7 × 8 / (5 × 450 µs), and five for 8 / 450 µs.
The network's limit is eight ways of 40 ms.

**What it says.**

- The machines are busy, so each must be given less to do. Past the ceiling the curves take about 65% of a guardian's machine, and no other function takes 2%.
- Small packets are not the cause. No function of QUIC or of parity takes 0.3%.
- At half of its highest rate a guardian is already three quarters busy, since its jobs are small: 675 µs for each request served, against 487 over the ramp.
- With one dead and one lying, the other five are all needed. The last requests were last because one of those lost a quarter of its time to its host, and had no idle core left.
