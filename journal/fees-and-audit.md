# Fees, rate limits and the audit

These were settled by argument and by tests of behaviour. Nothing here was timed.

## Which note pays

The spent set and the records never shrink, and reissuing was free. The bytes of a request were
settled, so a fee had to be what a request leaves over.

| option | why it lost or won |
|---|---|
| for each request | One request can add 256 entries to the spent set. |
| for each note spent | The simplest for a wallet. But a note worth the fee or less is dust, and exact prices are made of such notes. Outputs, which cost the signing, stay free. |
| the same, capped at the note's value | No dust, but an attacker uses notes of 1, so the charter's number means nothing. |
| **for each note made** | Every entry in the spent set was paid for once, before it could exist. Any note redeems for its face value. |

Two things followed from the last.

- A deposit that goes straight out as a payout makes no note, and would have written two entries for
  nothing. So a deposit counts as a note.
- An exact fee cannot always be met. With a fee of 2, notes cost 3, 4, 6, 10 and so on, and 5 cannot be
  spent. Allowing any overpayment would let a wallet's bug burn money, and would have changed the rule
  for mints without a fee. So a request may leave at most one fee more, which is the most that can be
  left when no further note fits. At a fee of 0 this is the old rule.

Fees stay in the mint's account. Paying them out needs a rule for who may order that, and there is none.

## The rate limit's table

A map from addresses to allowances needs eviction, and an attacker with many addresses can then have
himself evicted and start afresh. We keep 2^20 numbers, 8 MiB, placed by a keyed hash, and never evict.
The price is that two networks may share an allowance. In a unit test, a million other addresses that
call once each have fewer than 100 calls refused, and do not free an offender.

At first a /64 paid for a call that its /48 then refused. So one site could empty 6% of the table, and
with it the allowances of strangers. Such a call is now refunded.

The burst of 2,400 is twice what we reckon a restore of 1,000 requests takes. The rate of 10 a second
is a guess. The limit does not protect the disks: guardians take requests directly, as they must if no
gateway is to be able to block a member. Only the fee does that.

## Why a checkpoint is not enough for an audit

Epochs end by blocks and bytes, not by the clock. So a young mint has no checkpoint, and a quiet one's
can be arbitrarily old. Against old books every later deposit counts as owed and as held, so a reserve
that lost one would pass. And whoever serves the checkpoint could choose an old one.

Ending an epoch on request would let strangers make every guardian fsync its tail. Instead each guardian
signs its totals over the auditor's nonce. Under load no two guardians are at one position, so we do not
wait for equal answers: each is held against the journal, and the middle result counts.

Comparing the notes outstanding with the balance is wrong both ways. A redemption paid after the books
looks like a shortfall, and an unclaimed deposit hides a theft. In
`a_busy_mint_is_fully_backed_until_it_is_robbed` the balance stays above the notes, and thefts of 70 and 5
are still found to the unit.

A thief with t keys can date a receipt in the future, where it passes for a redemption made after the
books. That is why the journal is read twice: what was paid before the guardians were asked must lie
within the ledger of at least one of them.

## What an attack on the audit found

Someone between the auditor and the reserve could replay the journal's signed pages from before a
theft, and the audit said "fully backed". A nonce in the pages would have changed the reserve's bytes.
But a signed balance names its account and the journal's length, so a random account is a nonce already.

The audit also took the middle of the *first* t reports. Liars can always be first, and with one honest
guardian whose books lag they were the majority. It now waits for the others too, and believes the
gravest report but f. With t reports of seven that is the middle one, as before.

## Carrying on from the last audit

Each audit read the whole journal, and one failed call ended it. Ten million movements would take two hours from 80 ms away.
Calls to the reserve are now repeated for 15 s, four pages are read ahead, and `--state` keeps what each movement means for the mint. None of this was timed.

| option | outcome |
|---|---|
| Save only the totals | The audit looks up single deposits and payouts, so it needs them all. |
| Save the pages | Verifying their signatures is most of the work. |
| A file in a cache folder, by default | Anyone can run an audit, and it would then trust a file that they do not know of. |
| **A file that the auditor names, with one entry for each movement** | Chosen. It only grows, so an audit that is killed keeps what it had. |

The file ends before the first payout that has no good receipt, since a later audit may know the roster that signed it. The audit's memory still grows with the journal.

## Why no theft is hidden

The steps are those of [the audit](../docs/audit.md#what-it-does). Suppose that thieves hold copies of t keys, and can at any time make a receipt with any id, position and payout. Up to f reports are false or missing, and the reserve is honest.
Then the audit does not say "fully backed" if any forged payout was made before it began. One that is made while it runs may show only in the next.

The ledger settles redemptions oldest first, as the reserve acknowledges them, and keeps a hash chain of those. So books are **settled** up to the position before their oldest unpaid
redemption, or up to their own if none waits. A report **matches** if the journal's payouts up to there, in the order of their positions, make the same chain, and no payout is known to have paid for no note.
To clear the mint it takes t reports that are settled past every payout of step 2. More than f of those are honest. If one of those payouts is forged, it is in the journal's chain and not in theirs,
and no later receipt can take it out. So more than f do not match.

In a sound mint every honest report matches: a redemption is settled only after it is paid, and the journal is read after the report.

## Why no lost deposit is hidden

Totals do not say *which* deposits are credited, so one that is not claimed yet could stand in for one that the reserve has lost. The ledger therefore lists each deposit that it credits.
The audit reads that list as far as more than f reports go, and believes a page once more than f guardians have signed it. It does not clear the mint without all of those pages.

It also reads on until it has the whole lists of t guardians, as they were at some time during the audit. An honest one of any t signed the receipt of each deposit from before that, so the list reaches it. And some honest guardian had credited all of that list
before the journal was read, so a sound mint's journal lacks none of it. Deposits that are never claimed are not on the list, and change nothing.

## Payouts that do not match

A payout that the ledger lacks, forged or of a history that a restart gave up, would pass in the sums for one that the reserve has lost and must make again.
So if the reports do not match, the reserve has gone back, or a shortfall shows while payouts wait, the audit asks where the ledger has accepted each payout's request, and believes more than f equal answers.
A payout counts at that position. One that the ledger lacks has paid for no note. Guardians answer for about 1,000 payouts a second, among all who ask.

If too few guardians agree, the audit says that more may be missing, and [`recover adopt`](../docs/recovering.md#a-reserve-that-went-back) signs nothing.
