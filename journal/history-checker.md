# Checking a record

## The problem

A load test that counts the answers marked "ok" measures nothing that a member cares about. We wanted
every run to end with a judgement made from bytes and public keys, at 5 million requests a run.

## What we chose

The checker takes what honest guardians signed as the truth about each request, and then holds that
truth against itself, the clients' clocks and the reserve's journal. It shares encodings and signature
checks with the mint. It has its own sums, limits and quorums, and uses none of the ledger.

A record is a list of independent 4 MiB chunks. Each is boiled down to fingerprints side by side, so
the record never has to be in memory.

| record | size | time on 12 threads of a busy machine | memory beyond the record |
|---|---|---|---|
| 500,000 retail requests | 1.8 GB | 3.1 s | 0.5 GB |
| 5,000,000 | 17.8 GB | 65 s | 5.0 GB |

Both were made up for the purpose, held in memory, and checked with no sample of curve arithmetic.
We did not find out why the larger took twice as long for each request.

## What is sampled, and what cannot be seen

- Every guardian's signature is verified, and all logic is checked for every request. Notes, witnesses
  and shares take curve arithmetic, so they are checked for a sample, and for every request that its
  sender made in order to be rejected. The report says how many. `verify-history --full` does all.
- Clients never see a `Paid` change. Payouts are settled oldest first, so a whole record tells which one each
  names. One part of a run chains only the stretches that have none.
- One part of a run cannot show the totals, or a change that nobody asked for.
- Times of different parts are never compared.
- That a blinded message hides its serial is mathematics. A record shows only that no serial or final
  signature was out in the open.

## That it can fail

`lab/testkit/tests/history/doctored.rs` adds one wrong at a time to a sound record, and asserts
exactly which promises break. The bugs planted in `simulator.md` do the same with real guardians.

At first the checker took f and t from the federation's own code. Planning to plant a quorum of four
showed that it would have agreed with the mistake.
