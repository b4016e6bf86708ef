# Gathering shares, and naming the liar

A gateway gets seven shares of each output, and must give the member a valid signature whatever two
guardians send. It must also name a liar within a second, and a liar must not cost it much.

## How shares are checked

| option | cost for each output | why not, or why |
|---|---|---|
| A pairing for each share | about 0.8 ms a share | Five shares take 4 ms, and a request has eight outputs. |
| Combine, then verify the results in a batch | 123 or 209 µs to combine, and less than a note's 133 to verify, since nothing is hashed | Chosen. But it never sees a late share, or two whose errors cancel. |
| Also verify the late shares in a batch | not built | It needs pairings for each guardian's keys, and still misses the cancelling pair. |
| Also check that all shares lie on one polynomial | decompressing two more shares, and two short sums | Chosen. It takes no pairing, and with t right shares it sees any wrong one. |
| Skip the pairing when all seven agree | not built | It is no help with two guardians dead, which is the case to plan for. |

The costs are from `cargo run --release -p harbormint-crypto --example costs`. Combining takes 123 µs
when the Lagrange coefficients are whole numbers, and 209 when a denominator is left.

The polynomial check needs no randomness. Its coefficients are small integers, so each output gets
an exact check of its own, and a failure points straight at the output.

When a batch fails, we do not look for every bad signature: with all of them bad that costs 973 µs
each. We halve down to one, verify its shares singly, and leave out that guardian's other shares
unchecked. Then its shares are used last for 30 s. In a test of 300 requests with a constant and a rare
liar, at most 2 batches fail. With the ban taken out, 82 did.

## What it costs

`cargo run --release -p harbormint-client --example gathering -- 1000 8`: 1,000 requests a second of
5 notes in and 8 out, for 4 s, with plain blst. Scripted guardians answer after about 240 ms, and
their sockets and Ed25519 signatures are counted too. Two runs, on a 32-core Xeon that others kept at
a load of 32 to 42.

| | CPU µs a request | p99 ms | named after, ms |
|---|---|---|---|
| honest (first and last in each run) | 4,454 and 4,392; 4,593 and 4,097 | 329 to 457 | |
| guardian 0 always lies | 4,014; 4,261 | 336; 345 | 28; 63 |
| guardian 3 always lies | 4,491; 4,534 | 345; 455 | 66; 61 |
| two always lie | 4,593; 4,050 | 389; 728 | 49; 64 |
| one lie in 1,000 | 4,506; 4,036 | 395; 416 | 151; 149 |
| two dead | 4,278; 3,763 | 331; 424 | |

A constant liar costs at most 4% more than the mean of the honest runs, which differ by 12% among
themselves. Guardian 3 is the dearest one to leave out: without it, a denominator is always left.
Not checking a convicted guardian's shares pays back part of that.

At 20 requests a second, each has a batch to itself and costs 9.3 ms, and the median wait is 250 ms.
At 3,000 a second with 20 workers, the honest run cost 4,325 µs with a p99 of 394 ms. The runs after
it were short of cores (the load reached 77): their p99 was 0.8 to 2.2 s, and the fifth stopped at
a request that got no signatures. The program did not print why. We take it for "try later", which it
now counts: with 2 workers for 1,000 a second, 4% to 53% were turned away, none failed otherwise, and
the rest waited up to 2.6 s at p99.

**This is far too dear for 15,000 a second**, which would take 65 cores. Each signature is still
compressed, decompressed and checked for its subgroup a second time between combining and verifying
(58 µs of about 540 an output). Blinded messages get a subgroup check that the receipt makes needless.
The rest is curve arithmetic that is already called in batches, ready for a faster back end.

### With IFMA

The same program at 3,750 a second with 4 workers, twice, on 12 cores of a busy Xeon. It was built in
the test profile with `client` and `protocol` fully optimised, and it counts the scripted guardians too.
So the figures are high, and the differences are diluted. All shares arrive together, so the honest case
never divides.

| | CPU µs a request | named after, ms |
|---|---|---|
| honest (first and last in each run) | 760 and 786; 811 and 819 | |
| guardian 0 always lies | 735; 786 | 34; 40 |
| guardian 3 always lies | 795; 795 | 40; 32 |
| two always lie | 758; 756 | 32; 33 |
| one lie in 1,000 | 747; 797 | 40; 42 |
| two dead | 681; 691 | |

**A constant liar costs at most 3% more** than the mean of its run's honest cases. A real gateway in front
of seven real guardians, at 1,500 a second, took 823 and 652 µs with no liar, 719 and 743 with guardian 3
lying, and 726 with guardian 0. It named them in 0.02 to 0.10 s. Those guardians were short of cores, and
all five runs missed their p99.

Across machines, the gateways spent 401 µs a request in `peak_liar.toml` and 339 to 409 without a liar.
At 25,000 a second it was 330 with one and 360 without.

## When to hand a request on

A guardian gets 1.5 times the median of the guardians' recent latencies. But silence may also mean that
the whole mint has stalled. In a simulated stall of 3 s with 400 requests:

| rule | submits |
|---|---|
| hand on whenever the time is up | 1,821 |
| hand on once a younger request has been accepted, and otherwise 20 a second | 461 |

We first capped the wait at 15 s, which seemed plenty. With 5 s for every message a request takes 30 s,
and each went to three guardians for as long as the delay lasted. The cap is now 60 s, and one prompt
answer brings a guardian's estimate down again.

A request that has timed out once goes to a guardian that has just been prompt. With two silent
guardians, it could otherwise go from one to the other.

## What is not caught

- A lie waits for a worker like any share. In the overloaded runs above, naming once took 1.2 s.
- A wrong share that comes more than 3 s after the member's answer is not looked at, nor used. That
  time falls to 200 ms while more than 16,384 answered requests wait for a silent guardian.
- The polynomial check needs more than t shares, and can miss an error of small order in a late share.
- A guardian that reads from old state and says so has signed nothing false. It is outnumbered, not named.
