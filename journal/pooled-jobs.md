# Large jobs, hints, and spares that breed no work

**Problem.** At its limit a guardian spent 360 µs on a request, where the curve work needs about 115. Admitting,
validating and signing each had a batcher of their own, so a job held 6 to 24 requests, and each job pays about a
millisecond for pairings. Under load the two spares verified too, so lateness bred work.

Unless a row says otherwise, the figures are from `one_machine.toml` cut to 6 to 10 s, with IFMA, on 32 cores **that other work
kept busy**. Each is one run, and only rows with one letter ran in turn. µs are the busiest guardian's, for each request served.

| | version | rate | µs | verifying | signing | p50, ms | p99, ms |
|---|---|---:|---:|---:|---:|---:|---:|
| a | three batchers, old curve code, seven sign (`5e5c26f`) | 5,000 | 382 | 122 | 133 | 343 | 407 |
| a | one queue | 5,000 | 297 | 77 | 115 | 389 | 444 |
| b | and new curve code, five signers and hints (`3a7b604`) | 15,000 | 170 | 49 | 82 | 582 | 1,099 |
| b | the same without hints | 15,000 | 232 | 67 | 90 | 1,571 | 16,572 |
| b | the same with hints, and jobs of 1,024 notes | 15,000 | 208 | 58 | 92 | 1,269 | 10,822 |
| b | `3a7b604` with AVX2 alone | 5,000 | 515 | 162 | 274 | 748 | 990 |

The second and third runs of b were overloaded, and the machine's other load rose meanwhile. So they show the direction,
and overstate the gain. On one quiet core, hints take a request's notes from 55 to 22 µs, and with AVX2 from 176 to 59.

## Decisions

**One queue for all lanes and established sessions.** A job of 2,048 notes starts as soon as a core is free. A smaller one waits for a gap since
the last: four times what jobs have lately taken, from 10 to 40 ms. It costs 45 ms at the median under load, and a lone request nothing.

- *Start whenever a core is free* was not built. Jobs would grow only once every core is full, so a guardian would burn all its cores on
  pairings at a fifth of its rate. On a shared machine it would never see a queue at all.
- *At most one small job under way*, as in Nagle's rule, needs no timer. But it keeps one core busy at any rate above a few hundred a second.
- *Jobs of 500 requests* would save another 8% by the curve code's own figures. Without IFMA one would take a quarter of a second, twice on each request's way.

**Verifying and signing are one job**, since checking an output is most of signing it. The verdict comes later by the time of the signing.

**The author's hints go into its lane**, as entry 8. They are 240 bytes a request, an eighth more on every link and in the log.
So a lane leaves them out for 10 s after its links were full, unless its cores are short too. That rule is reasoned, and was not measured.

**A spare's work goes last, and is dropped when the vouchers come.** After 100 ms it joins the line, or a saturated guardian would never
stand in for one that withholds. A spare also waits longer by what its own verdicts take beyond 40 ms. This was not measured by itself.
We first let that longer wait hold even while a vote waits for the batch. Cheats who vouch to the leader alone could then have had it blamed.

**Under load, verifying follows the gateways' choice of signers.** On seven machines, one had lost half its cores to its host. Gateways asked it
for 23% of the shares, yet it verified its full four lanes, and its stand-in signed without verifying. Now a guardian verifies a lane at
once if it is asked to sign over a quarter of it. With one core a guardian, one of them shared with two busy loops, at 3,000 a second:

| | the others' verifying, s | the slow one's, s | µs | p50, ms | p99, ms |
|---|---:|---:|---:|---:|---:|
| the roster decides (two runs) | 2.5, 2.4 | 1.3, 1.4 | 286, 277 | 486, 461 | 753, 677 |
| the gateways decide (one run) | 2.1 | 1.0 | 267 | 425 | 783 |

So it saves an eighth of the verifying, and **did not shorten the tail**: that gateway took the slow guardian back again and again. A ramp showed no
higher limit either. A further run is void, since its busy loops had ended. The price: whoever fills three quarters of a lane
with requests that nobody watches delays that lane by 150 ms. A flag in the peers' reports, "I am short of cores", was not built, because gateways and guardians would then choose apart.

**A lane's backlog is bounded in time.** It was 4 MiB, which is half a second of a lane at 25,000 a second. Guardians that were a fifth
idle turned a fifth of their requests away. Now the oldest batch must be 1 s old, with 2 MiB waiting.

## What is left

In the first run of b, 28% of the time was outside the workers, about 46 µs. The profile is flat. Of the whole process,
BLAKE3 takes 4%, copying 3%, switching threads 3%, the allocator 3%, page faults 2%, the cipher 1.3% and the store's tail 1.5%. We fixed none of them.
A request's id is hashed twice where it is verified, which is about 1 µs. Decoding and hashing a lane run in ordering's one task,
at about 4 µs a request, so that task fills near 150,000 a second.

## Wrong guesses

- That the queue's longest wait shows a guardian's load. A lane's quota keeps its backlog outside the queue, so the wait stays near one job's time.
- That an extra verifier in a test came from our change. It came from the quiet mint: its first batch found every peer's report too old, so spares thought that they were first.

## A crash that the simulator cannot see

One run of the tests on real processes lost a guardian to a panic in `Queue::next`. It had seen that an order waited. That order's caller then left, on another thread, and a second look dropped it, so the job was empty.
`next` now gives no job then. The simulator has one thread, and never has a caller leave between two lines. A unit test now forces that moment, by a waker that runs while the queue drops another order. It panics without the mend.
