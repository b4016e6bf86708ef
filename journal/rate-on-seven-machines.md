# The rate on seven machines

## The question

What is the highest rate of seven guardians of 8 cores, against `977a911` on the same hosts, and what stops it?
One machine of 32 cores cannot say: the guardians alone need 56, and share it with the gateways and the load.
The smallest set that can is 16 machines of 8 cores: 7 guardians, 4 gateways, and 5 for the load.

## The first runs

Round trips were 80 ms among guardians and to the gateways, with BBR, packets of 60,000 bytes, no loss and no TLS. All hosts had IFMA.
The ramps are shorter copies of `ramp.toml`, but for the first. The rate is that of the last second before three with a p99 over 1 s. No answer was wrong.

| commit | ramp | rate | most served over 5 s | guardian, µs a request served | gateway | time stolen from the worst guardian |
|---|---|---:|---:|---:|---:|---|
| `3a7b604` | 12,000 to 46,000 in 60 s | not known | about 23,000, falling to 19,000 | | | half |
| `3a7b604` | 18,000 to 42,000 in 30 s | 22,400 | 25,500 | 258 | 343 | 82 s |
| `977a911` | 10,000 to 24,000 in 24 s | 22,000 | 20,900 | 353 | 487 | 90 s |

The first run has no report, since we stopped two generators too early. Its figures are from one generator's log.

**New curves, pooling, hints and five signers had bought almost nothing.** A request cost a quarter less, but the guardians were 15 to 23% idle while the gateways shed load.

- Guardians turned away a fifth of what was submitted to them. A lane may hold 4 MiB that is not applied, which is 2,000 requests, or under half a second at this rate. One machine never reaches that.
- Three of the seven lost a sixth of their time to other tenants. `977a911` shrugs that off, since any five of seven answer. With five signers, a slow one is waited for.
- Signing cost 125 µs where a quiet core takes 76. We suppose that these cores are halves of real ones.
