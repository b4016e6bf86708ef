# Measuring without fooling ourselves

We want to claim 15,000 retail reissues a second for five minutes, with every answer checked. That
is 4.65 million requests, 23 million notes handed in and 37 million signatures to verify. The load
generator must do this without becoming the thing that is measured.

All figures here are from a 32-core Xeon that other builds and tests kept busy, with a load average
between 30 and 200. They are CPU times unless said otherwise, and an idle machine will do better.

## Timing from the schedule

Requests arrive as a Poisson process and are sent whatever became of the others. Latency runs from
when a request was due until its receipt and signatures are verified. So a stalled mint cannot slow
its own load, and the generator's own delays count against the mint. A request with no answer is
infinitely slow. If more than 1% of requests leave over 100 ms late, the run fails.

Members retry with the wallet's own code (`Routes`), so the benchmark cannot be more patient or
more clever than the product.

## Preparing requests

| outputs | to prepare a retail request |
|---|---|
| all real: a key, a hash to the curve and a multiplication each | 2.5 ms |
| decoys: the sum of eight points from secret tables of 256 | 1.07 ms |

What is left is the five input notes, which must be real.
About 200 requests of each generator have real outputs, which are unblinded and spent after the run.

We thought of the cheaper walk `B, B+D, B+2D, …` and did not try it: a guardian could sign those
with one addition each. Drawing table entries at random would allow repeats, so the bytes of a
scrambled counter pick them.

Prepared requests take 1.3 KB each, 6 GB for the headline run, so they are streamed from a file.

Preloading 300 million spent notes and 60 million records took 35 s of wall time and 11 GB. All but
8,192 of the notes are random bytes, since the ledger keeps only a hash of each serial.

## One code path for one machine and for many

A guardian's opening books must count the notes that generators on other machines will bring. So a
request's kind and denominations follow from the seed and its number, without any cryptography, and
every machine adds them up for itself. Each machine also follows every fault by the clock, and finds
the leader by asking the guardians. The merge fails if two machines picked different ones.

A record takes about 4 KB a request, too much to collect. Each generator checks its own. What one
record cannot show is the totals, so each generator also waits until every guardian's notes
outstanding equal the mint's balance at the reserve.

## What went wrong

At first every request had 60 s after healing to get its outcome. Then we overloaded a mint on the
busy machine, with 18,000 requests of which 41% were answered in time. It was still working off the
backlog when the 60 s ended, and 1,823 requests had no outcome in the record. The checker, seeing
positions that it could not account for, reported a forked history and a theft. Both were false,
and a search for the highest rate would have stopped there. Members now give up only when the mint
has answered nobody for 60 s. The late answers still count as lost in every figure.

Stage metrics were at first lost when a guardian was killed: a run that killed all seven showed
6,420 µs a request, of which the stages explained 569. They are now read just before the kill.

A separate review found two holes. A guardian that did not give its status within a second counted as
away. So with f dead and one more overloaded, every "try later" was excused and left out of the
latency, just when the mint was at its worst. Silence now counts only if faults come from outside.
And the checker ignored all that was signed by cheats alone, which dropped real certificates once
more than f guardians had taken turns to cheat: a sound run in which all four did so was charged
with 454 wrong answers.

## Not known yet

Verifying cost the generator about 0.9 ms a retail request at 400 a second, in small batches. At
that cost 15,000 a second takes 14 cores, so the headline run needs several generators. We have not
yet seen one generator hold a high rate on a quiet machine. At 15,000 a second on the busy one it
fell 6.5 s behind, and failed the run as it should.

## A trace of a request's steps: not built

A prototype had about 25 probes in `client`, `guardian`, `ordering`, `worker` and `protocol`. It sampled one request in 16 by its id, so that processes agree without talking. From reading it, a lasting tool would take this:

- Each probe is a `tracing` event with one target, which is off by default. Request ids beside times link a member's steps, so it must stay off in a real mint.
- The benchmark turns it on, and each machine puts its events in its results. Across machines, the clocks' skew goes into every step that crosses a link.
- The report joins request, batch and block, and follows the leader and the t-th reply, so that the means add up. The floor is the same path with no work.
