# Verifying less, and signing sooner

**Problem.** At 15,000 a second the guardians were 85 to 94% busy. On fast hosts p99 was 421 ms, and on
slow ones 1.5 s. Each guardian verified every request and signed every output, and both waits were on
the request's path.

All figures are from seven 8-core machines at 15,000 a second, in runs of 20 to 30 s with 30 million
spent notes. Each row is one run. The hosts' speed drifts, so compare only rows with the same letter,
which ran one after another on the same machines.

| | version | busy | µs a request | p50, ms | p99, ms |
|---|---|---:|---:|---:|---:|
| a | all verify everything, and sign after finality (`835c53b`) | 83 to 88% | 392 | 732 | 1,561 |
| a | f others verify each lane; shares are drafted | 66 to 84% | 362 | 469 | 1,311 |
| b | and faster pairings, and threads of their own | 68 to 75% | 340 | 428 | 547 |
| b | the same, blocks 40 ms apart and not 20 | 64 to 72% | 314 | 436 | 522 |
| b | the same as the first b, curve threads at idle priority | 69 to 78% | 341 | 432 | 580 |
| b | the same, at nice 10 | 64 to 76% | 338 | 425 | 535 |
| b | the same, with time slices of 20 ms | 64 to 78% | 325 | 425 | 503 |
| c | and only vouched batches are proposed; smaller batches (`1236f33`) | 64 to 74% | 331 | 355 | 423 |
| c | **the same, blocks 30 ms apart** | 64 to 68% | 314 | 348 | 392 |
| c | the same, at nice 5 | 61 to 69% | 326 | 354 | 409 |

In the second row two honest leaders lost their terms in the first seconds, which made its p99. We did not
find out why, and did not see it again.

## Decisions

**A lane is verified by its author and the f guardians after it.** Among f+1 one is honest, and the
author's signature is a voucher too. Guardians that are silent or behind are skipped in that line.
The next f stand in after 150 ms, and the rest after 300. `validate` fell from 150 to about 65 µs, and
`sign` rose by 20, since a guardian still checks each point that it multiplies.

The price is a fifth network delay, for the vouchers to reach the leader. And f+1 cheats can now
reissue forged notes without forking the ledger. [late-vouchers.md](late-vouchers.md) has what f can do.
That price was too high, and [it now takes t](bugs/bug-15-three-vouchers.md).

**Shares are drafted while the block is being finalized.** A draft is sealed in `sign.rs`, and opens only
for an `Accepted` with its id. 99% of requests are drafted. A signing job used to take 54 to 216 ms
after finality, queue included. Now it takes 4 to 7, before it. After a stall, the backlog is signed already.

**Blocks are 30 ms apart.** The engine fsyncs about four times a view, one after another, and that
costs CPU. The 5 ms of extra waiting did not show.

**No priorities for threads.** None of three kinds gave a gain that we could tell from the noise, and a
guardian with nice threads would starve beside any other busy program.

## Considered, and not built

- *Signing by t only.* With two guardians down all five sign anyway, and that is the rate to hold. It
  would also hide two liars whose errors cancel, since that takes a sixth share.
- *A leader that verifies everything.* It saves the fifth delay. But we reckon that it costs the leader
  100 µs a request, and with two down the leader's shares are needed too.
- *Proposing batches before they are verified.* It would save about 60 ms. But one forged batch would end
  an honest leader's term, and a batch in our log would no longer be known valid.
- *Square-root hints.* Three sevenths of 9 µs a note is 20 µs a request, for a quarter more bytes.

## Wrong guesses

- That the fifth delay would hide behind the proposal's. A leader proposed its own batches at once, so
  four guardians sat on every block until its vouchers came: 55 ms at the median. Timing each step of each
  view showed it. We had blamed the scheduler, which is why three rows above try priorities. Now a leader
  proposes only what f+1 have vouched for, or what is valid and 100 ms old.
- That the bumps in p99 every 20 s were the disk, at an epoch's end. No fsync took over 30 ms. The trace
  showed the same waits for vouchers, only longer. A bump of about 80 ms remains.
- That this last bump was the log's writer deleting an epoch's 17 files between two writes. It now
  deletes beside them, and the bump is still there. [Its causes](short-of-cores.md) were found later.
