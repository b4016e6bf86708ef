# Shops and payrolls

A separate review found that one wallet took 2 to 6 payments a second, that 1,000 locks took 644 s, and that nothing made a payment safe to repeat.
The aims were 500 payments a second, 1,000 wages in 10 s, and costs that do not grow with the past. [The figures](../docs/benchmarks.md#measured-only-on-earlier-versions) are in the manual.

## Exactly once

The shop's books and its wallet are two databases. One would allow a single transaction, but every new order would then wait for the wallet's journal and anchor, which take about seven syncs. We did not build that.
The wallet files each token under a key, and the shop repeats the call after a crash. The key covers the order as well as the token: with the token alone, a token that had paid one order would pay a second after a restart.

Many tokens share a request, and one spent note has it refused. The wallet drops that token whole and sends the rest again. So 1% of spent tokens puts the p99 at two rounds.
Asking about every token first would avoid that, and cost every payer two more round trips. That was not measured.

## A flat wallet

Every command read all spendable notes and all unclaimed payments. Triggers now keep a count for each keyset and denomination, and a payment reads at most 259 notes of each beyond those that it takes.
Unclaimed payments are found by serial.

The benchmark for this never got to 100,000 operations: making that past outlasted its three tries, of 4 to 7 minutes. On the wallet that one left behind, `address` took 800 ms of CPU.
One old operation was pending, and the command line read all history since the oldest pending one. Without pending operations it took 45 ms. It now reads only those operations.
That one had stayed pending while `pay_many` finished 47,000 later ones. We guessed that the first groups starved the others of polls.
In fact a row that needed no request could open a series. The locks after it shared one tag, and each loser tried the later tags in turn, for ever behind. `a38eb804` mends that.

## Wages

A lock has no change, so the wallet first makes the exact notes of all rows, in a tree of two or three rounds. A restore stops after 100 unused counters, which allows 90 requests under way in one series.

| change | result | how it was run |
|---|---|---|
| one series, groups of 10 | 9.75 s, and 8.27 s to accounts | release build, busy machine with IFMA, one run each |
| four series, groups of 30 | **failed five times of five:** the wallet went past its gateway | release build, a machine of its own without IFMA |
| the same, allowing the gateway 10 s in place of 2 | 7.7 to 7.9 s | debug build, very busy machine |

The rows differ in build and machine, so the gain of side series alone is not known. We expected about 5 s. Their price is 300 more tags in a restore.
We first thought that more requests under way could do no harm. But they wait for each other, and the wallet took that for a silent gateway.

A row's key is its payee. A hash of the file would pay everyone again after one correction, its name would after a rename, and an `id` column would when a spreadsheet turns 007 into 7.
A separate review found the other side of that: with an empty key, next month's rows all showed as paid. An empty key is now refused, and so is no key after 12 hours.

## Paying out

After 10,000 sales a payout took 12.2 s, merging 256 notes at a time. With all merges in one round, also during the shop's upkeep, it took 1.5 s after 15,000, on another machine.

## Later changes

The timings that led to these were lost before they were written down. The last column is what we measured again.

| commit | problem | change | gain by itself |
|---|---|---|---|
| `91260846` | Each request of `receive_many` took two to five commits, so a slow disk halved a shop's rate. | They share their writes. | not known |
| `9ba22c6e` | With slow syncs, 12 batches of 64 tokens were always full, and the shop fell behind. | 6 batches of up to 256 | not known |
| `dce655eb` | `words` read and printed the payee of each unclaimed lock. | [below](#an-employers-restore) | With 30,000 locks, from 2.9 to 3.3 s down to 0.07 to 0.19 s |
| `f1439e66` | A request's keys were derived and used on one thread, with the files locked. | on all cores | not known |
| `6066b5fc` | A long history locked the file for each look-up. | one transaction, decoded on all cores | `history --totals` of 100,000, from 4.1 to 8.2 s down to 2.1 to 3.0 s. Its CPU time fell only from 4.2 to 3.5 s. |

The two gains are from three runs in turn of `5652153d` and `6066b5fc`, on one wallet, at a load of 120. `5ae2cdfb` only mends two commands of the benchmark.
The same comparison for the shop and the payroll did not run: we had built only one of the two old programs.

[A patch](patches/shops-and-payrolls-settings.patch) to `5652153d` has the settings that were tried. Three were not kept: a thread for the command line's I/O, more threads for the shop's wallet, and sending each group before the next is drafted. Their numbers are lost too.

## Runs

All are release builds on 32 quiet cores. The shop was offered 500 sales a second for 30 s.

| commit | cores | 1,000 wages, s | the shop's p50, s | its p99, s |
|---|---|---|---|---|
| before `91260846` | no IFMA | | 0.7, 0.7 | 1.5, 2.0 |
| `4f607216` | Zen 3 | 8.77, and 5.60 to accounts | 1.08 | 1.70 |
| `ef84e8b6` | Zen 3 | 9.91, 9.48, 9.50 | 1.08, 1.06, 1.12 | 1.54, 1.70, 1.65 |
| `2ee675b5` | Xeon with IFMA | 6.16, 5.73, 5.71, and 4.82 to accounts | 0.97, 1.00, 0.97 | 1.38, 1.38, 1.41 |

A third run of the first row, on a host that withheld much of the CPU, served only 234 a second. Offered 1,000, that code served 583.
The last row's code kept up with 1,000 a second for 15 s, in one run, with a p99 of 1.44 s. But a sale now waits 0.3 to 0.4 s longer. Fewer and larger batches are the likely cause, but the rows are from different hosts. On Zen 3 the payroll has almost no margin.

## Every call at 100,000 operations

[Two runs](runs/shops-and-payrolls-calls.txt) reached the end, on a machine whose load was between 100 and 410. Making the past took 16 minutes.
Whatever concerns one payment stays flat. What grows has to read everything: a restore, `check --all`, the totals, and merging the notes of 10,000 receipts.

The worst was a restore from the words, at 706 s. We took the call that it made about each lock for half of that. Without those calls it still took 603 s, so that guess was wrong.
It collects the signatures of about 40,000 requests, 32 at a time. We have not profiled that. `check --all` took 27 s in every run, whatever the load, which suggests the guardians' budget for reads.

The benchmark then lacked 18 calls, and has them now. The 15 that need no other party took at most 0.4 ms at 100, and 0.3 ms on the wallet that the second run left.
`deliver` (462 ms), `accept_awaited` (11 ms) and `resume_change` (under 0.1 ms) were timed only at 100.

## An employer's restore

`dce655eb` leaves the payees of finished payments with keys out of what `words` prints. That loses no wage. Every lock gets its payee in its memo, the request's id covers the memo,
and the ledger stores it in one value with the record. Only `977a911` made locks with no memo, and it had no keys.
`the_words_alone_bring_back_every_unclaimed_wage_and_its_payee_can_take_it` checks this for 360 wages in three series, with a taken tag among them. It failed when we blanked one memo in 28.

Reading that code showed a cost that the benchmark hides, since its gateway has no limit. A restore asked about each past lock in a call of its own, claimed or not, and a gateway allows 10 calls a second.
By that sum a year of 1,000 wages a month would have taken 16 minutes. `4193079d` asks about 256 in a call, and does each lock's arithmetic on another thread.
With 4,000 unclaimed wages behind a default gateway, a restore from the words took 593 s before and 199 s after, in one run each. Both found all of them.

Each unclaimed lock still takes a call, to collect its signatures. The JavaScript wallet still asks about each lock by itself.

## Trying the guides

We followed `docs/shop.md` in a shell and `docs/members.md` in Chromium, at a mint in euros.

| stumble | now |
|---|---|
| With `--gateway 127.0.0.1:7421`, which lacks `http://`, a shop started and said nothing. Its payments would have gone straight to the guardians. | It does not start. |
| An existing shop ignored `--invite`, even another mint's. This was found by reading. | It does not start. |
| `key add` and `webhook-secret` with a wrong or missing `--data` made a second shop, and printed a useless secret. | They say so. |
| `--wallet-url` refused the link that a mint hands out. | It drops the invite. |
| `{"amount": 12.50}` and `{"id": 1042}` were refused by line and column. | The error names the field. |
| The web wallet refused `12,50 €` and `12,-`, which the till takes. | It takes them. |
| The `sqlite3` command for a backup lacked quotes, as a separate review found. Nothing said how to bring a shop back, or where its gateway gets the federation file. | The guide has the commands. |

These worked at once: tokens that were wrapped, quoted or capitalised in a mail, numbered words, a link followed by `).`, a settings file with a BOM and CRLF, and the `standardwebhooks` package on our signatures.
