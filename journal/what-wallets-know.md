# What a wallet knows

**Problem.** A separate review restored a wallet on a new phone and paid from the old one, which still
showed its balance. The payee got error 201, and both wallets told the payer that the payee had claimed
the token. They had seen that its notes were spent, and said more than that. We then read every
sentence that either wallet shows, and asked how the wallet knows it.

## Noticing a restore

[Restore notices](wallet-defaults.md#noticing-a-restore) have since replaced this.

A wallet cannot learn of a restore without asking the mint something, and every question shows something.

| ask about | |
|---|---|
| all of the wallet's notes | Links every later payment to every other. |
| the first tag of each series | 1,023 look-ups each time, and they are the same for life. |
| a tag that every restore files a record under | Shows no note, but names the wallet until its next restore. |
| the device's next tag, which a restore would use up | Shows no note. But a restore would pay for one request for each other device, and use counters that are not its own. |
| **one note** | A restore spends them all, so one tells. If that note is paid away, the gateway knows the payer. |

The first four were weighed on paper. Any question that is repeated lets a gateway know the wallet again,
so none is free of that. Which note to ask about, we measured: of 300 payments from 1 to 4,096, each after
a question, so many held a note that had been asked about (three seeds, the Rust wallet).

| the note | payments | notices a restore |
|---|---|---|
| the largest | 22, 17, 16 | not if a larger one has come in since |
| the largest of the oldest request's | 9, 13, 9 | always |
| **the oldest** | 10, 11, 9 | always |

We had expected the largest to be the most private, and the oldest, which is often a note of 1, to be paid
at once. But the largest changes with every split, and each one that was asked about stays known. The oldest
is kept for last among its equals. We built the second rule first, and dropped it as no better than the third.
Our first workload had odd and even prices in turn, and showed no leak at all under any rule.

```sh
cargo test -p harbormint-wallet few_payments -- --nocapture
```

That count is not the whole price. A separate review logged five commands at a gateway: a deposit, a `receive`, a
`send`, a `lock` and a redemption. All asked about the same serial, and four then sent their request on the same connection. A mark
that only a restore makes would keep the sentinel out of payments, but would group requests just as well, and for longer. Only the
next tag changes with every request, so it is the one to build if a restore can afford a request for each series.

Since then the command line [asks only in `balance`, `check` and `send`](bugs/bug-30-linking.md), and after a refusal.

## Redeeming many notes

With a fee of 1 and 260 notes of 4, redeeming 1,040 paid 8 for a merge and then lacked those 8.

| option | |
|---|---|
| Refuse before merging. | Costs nothing, but the member can never get all of the money out. |
| Merge, and pay out less. | A payout is for exactly the amount asked. |
| Always redeem in parts. | One mechanism, but it gives up all-or-nothing where merging is free. |
| **In parts where merging costs a fee.** | Free. It can stop halfway only if another device spends a note between two parts. |

A closed keyset refuses every merge, so there too an amount that needs no change goes in parts. We had missed that, and
a till with many notes could not redeem its balance just when the mint's money was running out.

A lock cannot be split in that way, so it is refused at once unless the wallet can afford its merges at their
dearest. That bound turned away a few payments that would just have fitted, and [missed others](bugs/bug-27-redeeming-everything.md). It has been replaced.

## A token that comes twice

A shop that crashed wants the first outcome again, and we first meant to return it as a success. But the
wallet cannot tell that shop from one whose customer shows yesterday's token. So a repeat stays error 715,
and carries the first operation.

## What else was not known

| the wallet said | but |
|---|---|
| "Do not repeat it: the wallet carries on", when the change for a payment got no answer | It carried on with the change alone. The payment was never made. |
| that a token which it had taken back was "done" or "claimed" | It had not even asked the mint yet. |
| that a deposit's notes "were already spent" | A restore had claimed it, and nothing was lost. |
| "can spend only 100", to a lock of 100 | It lacked the fee. |
| "not yours until you receive it", of a token locked to another | It could never be received. |
| "Nobody has claimed it yet" | Some of its notes were spent. |
| "The mint has not answered", and the last balance at the reserve | It was the reserve that was silent. |
| "No money is lost", of any unfinished operation | A payer could still spend a token that was not yet reissued. |
| "The money is yours", on an old line of the history | It may long since be spent. |
