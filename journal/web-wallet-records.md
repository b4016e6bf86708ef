# Flat costs in the JavaScript wallet

**The problem.** A store held one value, which each step read and wrote whole. At its thousandth payment a till wrote 14 MB for one, and `receive` took 714 ms of CPU, against 189 at its hundredth.
All figures below are from one machine that others kept at a load of 40 to 130. So they are CPU times where that is possible, and good to about a quarter.

## Records

| Option | Outcome |
|---|---|
| Drop old history | Not built. The wallet must remember every serial, and an unclaimed token stays unclaimed for ever, since the wallet does not ask. |
| Make every step asynchronous, over tables | Not built. The rules would no longer be plain functions, and an IndexedDB transaction ends at the first foreign `await`. |
| Have each call name the records that it will need | Not built. A forgotten serial would read as "never seen", and a token would be taken twice. |
| **A head, and records that a step fetches when it asks** | Chosen. LMDB answers at once. IndexedDB cannot, so its store stops the step at an unfetched key, and runs it again in the same transaction. |

A store of one value is split and united round each transaction. So it stays supported, and all earlier tests run the new code, with their auditor seeing the whole purse.
Node 20 has no SQLite, so its store is LMDB, whose package brings its own binaries.

`npm run time:calls -- 100 100000` gives the median CPU time in ms of seven calls for 740, at a mint of four with no fee. The past is a short real one, repeated with new serials.

| | 100 past operations | 100,000 | 100,000, in plain JavaScript |
|---|---:|---:|---:|
| `open` | 24 | 16 | 14 |
| `accept` | 27 | 25 | 63 |
| `finish` | 50 | 48 | 125 |
| `send` | 195 | 208 | 573 |
| `lock` | 88 | 85 | 160 |
| `takeBack` | 64 | 67 | 121 |
| `checkClaimed` | 24 | 19 | 19 |
| `redeem` | 125 | 114 | 340 |
| `deposit` | 114 | 98 | 157 |
| `resume`, with its tidying | 97 | 129 | 183 |
| `overview`, `history`, `quote`, `backup` | 1 to 5 | 1 to 4 | 0 to 3 |
| the migration, once | 44 | 16,000 | 14,000 |

In Chromium, with 20,000 past operations, opening, receiving and sending took at most 0.2 s longer than with 100, and the migration 15 s. The real pages of `977a911` and `70e4569` were upgraded with a token pending, and lost nothing.
Not timed: `restore`, which reads all of the past, and a wallet with many payout accounts, which stay in the head.

## The pile

We had thought of the history only. But a mint with a fee never merges notes, so a till gains some five with each sale, and they were all in the head.

| notes in the balance | `receive`, before | now |
|---:|---|---|
| 10 | 65 ms, 51 KB written | the same |
| 5,000 | 164 ms, 6.3 MB | 52 ms, 141 KB |
| 50,000 | 1,850 ms, 62 MB | 66 ms, 151 KB |

The head now keeps eight of each denomination. Paying still gathers all, so that it chooses as the command line does, and never says "not enough" falsely.

## The curve

With the store flat, 85% of a `receive` was BLS12-381 in big integers.

| ms of CPU in Node | `@noble/curves` | `mcl-wasm` |
|---|---:|---:|
| hash to the curve | 3.3 | 1.0 |
| a product | 3.1 | 0.4 |
| `receive`, in runs of 15 | 150 to 220 | 57 to 92 |

In Chromium with four workers, the first `send` after opening went from 0.8–1.2 s of wall time to 0.3–0.4 s.
The workers' script grew from 117 to 736 KB, and the wallet trusts a second library. Plain JavaScript stays, since some browsers forbid WebAssembly. The rules are written once, over five operations, and a test holds both to the same answers.
A third of what is left is pairings. Many tokens in one request would share those, and is not built.

## What the tests found

- Since `send` now makes change, a random history met an old fault. A copy with that change in flight received its original's token, and its history then counted the money twice. The balance was right.
- Three processes shared one store, were killed 24 times, and were given two tokens for each of 30 orders. Each order was paid once, and the other 30 tokens came back whole. That run is not among the tests.
