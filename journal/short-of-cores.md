# The last fifth of the cores

**Problem.** Two targets failed where the cores were 80 to 90% busy: `peak_races` at 25,000 a second, and
`one_machine` at 7,500. Throughput was there in both. The slowest 1% were not, above all at each epoch's end.

## Across machines

Each guardian's stage timers, read every second of `peak_races --rate 25000`, showed three things.

- **Applying a block took as long as making one:** 20 to 35 ms, of which 4 were work. Each of its batches
  waited twice for the state's lock, and some for the disk. One guardian was 3.4 s behind, and needed 13 s
  to get back. Now a block's batches are applied together, which takes 7 to 13 ms.
- **Standing in fed itself.** A seal made vouchers late, so stand-ins verified too, so vouchers were later
  still. `validate` doubled for seven seconds. Now a stand-in whose own cores are busy waits twice as long.
- **The first seal was the worst.** It is the one that finds the index full, and clears a new table of 450 MB.
  That now goes 4 MiB at a time, with rests.

| version | seed | p50, ms | p99, ms | worst second's p99 |
|---|---:|---:|---:|---:|
| `b20881e` | 602 | 376 | 784 | 1,065 |
| blocks applied at once, and huge pages | 601 | 379 | 788 | 1,122 |
| the same without huge pages | 603 | 373 | 729 | 1,294 |
| and patient stand-ins, and a slowly growing index (`75ea3a3`) | 604 | 349 | **453** | 582 |

The last two changes were measured together, and on other machines than the first three rows, where more
time was stolen by other tenants. So the table does not prove the size of the gain. What does show is that
`validate` no longer rose after a seal. The run of `b20881e` that was to follow on those machines (605) is
void: a generator was not ready. The [final code](runs/benchmark-runs.md) failed at 25,000 again, on hosts that lost
up to 9% of their time. So these changes removed two ways of falling behind, and 25,000 still has no slack.

## On one machine

`one_machine.toml` cut to 15 s and nothing preloaded, on 32 quiet cores. Each row is one run, and rows with
one letter ran in turn. The same program varies by a tenth in CPU, and twofold in p99.

| | | guardian's CPU, µs | p50, ms | p99, ms |
|---|---|---:|---:|---:|
| a | `b20881e` | 396 | 505 | 849 |
| a | blocks applied at once | 405 | 634 | 1,358 |
| a | and 8 threads a guardian, not 32 | 405 | 401 | 501 |
| a | and freed memory kept | 399 | 384 | 484 |
| a | and huge pages | 373 | 335 | 519 |
| a | 8 threads, and stand-ins 300 ms apart | 413 | 702 | 1,034 |
| b | `75ea3a3`: admission every 10 ms | 398, 400 | 397, 431 | 498, 627 |
| b | every 20 ms | 376 | 355 | 436 |
| b | every 25 ms, and validation every 20 | 368, 360 | 366, 364 | 453, 432 |
| b | every 40 ms | 344 | 352 | 428 |

With all of a, the whole file still passed only one run in two (p99 1,092 and 923 ms). Part b is what gave it room.

**Admission sets the size of everything after it.** What is admitted together is one batch in the lane, one
signature, one job to validate and one to sign, at every guardian. Each has a fixed cost. But a wider gap is
pure delay where cores are idle. So the gap is twice as long as the last batch took, from 10 to 40 ms.

**Huge pages lost again.** [They had been dear](wire-and-batches.md) only because the allocator returned them
at once, so commit `4f401cc` turned them on and kept freed memory for 30 s. The 7% in the table did not
recur, there was no gain across machines, and 10,000 idle sessions took 1,608 MB instead of 783. They are off.
Freed memory is still kept, since a seal needs the same few hundred megabytes in every epoch. That too is
within the noise.

## Wrong guesses

- That stand-ins made `validate` dear on one machine. Twice the patience changed nothing. The busiest
  guardian simply checks the two busiest lanes.
- That applying blocks at once would cure the bump. It only stopped guardians from falling behind.

## Left

A lane needs *all* f of its first checkers to be prompt. One guardian that is short of cores so delays two
lanes by 150 ms or more, which is the p99. A third checker would hide that, for an eighth more CPU by our reckoning.
