# What a request costs besides the curve

At 15,000 requests a second, eight cores leave about 300 µs a request. The IFMA back end makes the
curve cheap, and then square roots, Ed25519, small batches and the allocator all matter.

Figures are µs of processor time a retail request, from `perf record -e cpu-clock` over 15 s of
`one_machine.toml` with a million spent notes. The machine was a 32-thread Xeon on which other work
kept 6 to 22 threads busy. Each figure is one run, and the same program varied by a third with that
load. At 3,000 to 4,500 a second, what each batch and block costs weighs far more than at 15,000.
Some profiles are of runs that fell behind. They are divided by the requests sent, and so read low.

## Kept

**Uncompressed points.** A square root takes 17 µs in blst and 4.6 with IFMA. A guardian took 13 a
request, and a gateway over 60. Now there are none, and a request has 1,900 bytes instead of 1,300.
An epoch is 544 MiB instead of 384, so it still lasts 20 s. blst's reader would also take a compressed
point and ignore the other 48 bytes, so we refuse its flags first. Tokens stay compressed.

**Ed25519 batches by `commonware-cryptography-curve25519`.** The six signatures take 26 to 37 µs
instead of about 96. The library is alpha, so it is used only where the processor has IFMA, only for
batches, and `ed25519-zebra` settles every failure. Tests hold it to zebra's verdict on 1,296
combinations of edge points and scalars, on every flipped bit, and on keys and commitments with parts
of small order. It cannot check a bare message, so all our signatures now cover a fixed prefix too.

**Shared admission batches.** A batch pays about 4 ms for its pairings. At 50 batches a second for
each of four gateways, that would be 0.8 of a core. Sessions now share one stream, as far as their
trust reaches: 1,024 sound notes back each request in flight, and a rejection cancels 4,096 ([later](overload.md#wrong-guesses) 1,024). So a
forgery in a shared batch was paid for by 12 ms or more of honest work, and no session has more than
128 there at once. What finding one costs in a batch of this size we estimated, at 12 to 30 ms, and
did not measure. Of the requests
that four guardians admitted at 4,500 a second, 80 to 85% were in shared batches. A session's own batches
stay at 1,024 notes, since one sound request is enough to get them.

**Larger batches.** Signing jobs have 256 outputs. We first verified 4,096 notes at a time, and halved
that, because a batch runs on one core and all its time is latency. A gateway used to start a batch
whenever its workers were idle, which kept one of them busy with pairings at any load. It now leaves
20 ms between batches that are not full.

**A gateway works on many requests at once.** It interpolates and cross-checks all requests with the same
signers together, and prefers the roster's first t, whose coefficients need no division. It checked
three subgroups for each output, and now checks one: a quorum has vouched for the blinded message, and
the combined signature stays a point until it is verified. The generator no longer makes its decoys again.

**Refusing early.** A gateway refused nothing until it was a second behind, and then everything. To
refuse everything sooner would idle the workers, since shares come 250 ms after a call is let in. So
from 60 ms of backlog it lets in nine calls for each ten that finish. In a model at twice the load the
workers are never idle and the backlog stays under 500 ms. We never showed that on real processes, and
[have replaced it](overload.md#a-burst-far-above-the-limit).

**4 ms between bulletins** to one session, since each costs a signature and two checks. Not measured alone.

**mimalloc, without huge pages.** With them, freed memory was cleared again 2 MiB at a time.

| | glibc† | mimalloc | no huge pages |
|---|---|---|---|
| guardian: allocator | 50 | 11 | 16 |
| guardian: page faults | | 41 | 5 |
| gateway: allocator | 105 | 39 | 47 |
| gateway: page faults | | 69 | 13 |
| largest guardian, MB | | 1,033 | 618 |

† From other runs, the gateway's at 400 a second. A guardian then had 346 MB, so mimalloc costs memory.

**Fewer copies.** Hashes are fed without a buffer, frames are allocated once, and statements are moved
out of their bulletin. The gateway's allocator and `memmove` went from 76 to 54.

## What went wrong

The first run at 3,000 a second served 1,000, and never recovered. The gateway's profile showed it
verifying requests, which it does only for suspects. A hang-up counted as a forgery, and a wallet that
has waited 2 s asks a second gateway and hangs up on the slower. So one slow moment made every
member's address a suspect. A gateway now follows a request for 2 s after a hang-up, and counts only verdicts.

## Looked at and left

| | cost | why |
|---|---|---|
| the client's sweeps and its one task | 10 in a gateway that keeps up, 30 in one that does not | one task keeps up with that at any rate that its workers can |
| BLAKE3 | 5 in a guardian, 10 in a gateway | |
| ordered maps, Borsh, encryption | 1 to 5 each | |
| consensus, its log and its fsyncs | roughly 10 to 20 at 3,000 a second | it grows with blocks, not requests |
| a guardian at one request a second, while its status is polled | 0.09 of a core | 6 µs a request at the peak |
| the benchmark's proxies | 25 to 55, mostly system calls | |

## Where it stands

| guardians, gateways | rate | p99 | a guardian | the gateways |
|---|---|---|---|---|
| 7, 2, before IFMA and the gateway's changes | 400 | overloaded | 2,556 | 2,736 |
| 7, 2 | 4,000 | 1,365 ms | 561 | 694 |
| 4, 1 | 4,500 | 834 ms | 578 | 527 |
| 7, 1, with 17 threads to be had | 2,985 of 4,000 | overloaded | | |

The generator and the proxies take about 400. Of a guardian's 513 in one profile, IFMA had 215, blst
116 (mostly pairings, which do not grow with the rate), Ed25519 43 and all the rest 139.

`one_machine.toml` would need about 33 of these threads at 7,500 a second. We have not seen it pass.
When the machine had too few cores, requests were handed on and asked for twice, and a guardian spent
up to 40% of its signing on shares that it had made before.
