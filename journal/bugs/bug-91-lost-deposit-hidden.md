# Bug 91: the audit cleared a reserve that had lost a credited deposit

**Mended.**

## How it showed

A tester found it in a separate review of the fixes for bugs 12 and 81. The reserve was restored from a copy, and lacked a credited deposit of 64. A quiet mint was "NOT backed" in 80 of 80 audits.
With ten deposits a second it was "fully backed" in 25 of 40, and with one deposit that nobody claimed in 10 of 10. [audit.md](../../docs/audit.md) admitted as much, but it is a wrong answer all the same.

## The cause

As in [bug 12](bug-12-audit-believes-a-liar.md), a sum stood for a set. The audit took the journal's deposits less the books' for those that were not claimed yet, so each of those cancelled a lost one.

## The fix

The ledger lists the deposits that it credits, and guardians sign pages of that list. The audit believes a page that more than f have signed, and counts what the journal lacks of it as owed.
[audit.md](../fees-and-audit.md#why-no-lost-deposit-is-hidden) has the argument. The store holds the list in groups of 64, since a look-up for each deposit would fit only 1,000 a second into the time that a guardian gives its pages.

| what we did not build | why |
|---|---|
| sums in buckets | enough unclaimed deposits cover every bucket |
| a sketch of the set | a stranger who leaves more unclaimed than it can decode would deny every verdict |
| a hash of the list, and pages from one guardian | honest reports stand at different lengths, and one liar could serve slowly or without end |

## The tests

federation: `a_deposit_that_is_not_claimed_does_not_stand_in_for_one_that_the_reserve_lost` got "fully backed" before the fix. `a_liar_on_the_way_cannot_take_a_lost_deposit_off_the_list` alters the pages.

audit: `a_lost_deposit_is_found_to_the_unit_whatever_deposits_are_on_their_way` runs the decision in 40,000 seeded worlds, in which f liars claim any length and sign the same false pages.
The worlds of bug 12's two tests now have those liars, and unclaimed deposits, too.

## What it cost

Each deposit takes 40 more bytes on every guardian's disk for ever, and an audit fetches those from each guardian, in one call for each 1,024. With 8,200 deposits an audit took 0.5 s, and 22 to 24 s while 200 addresses asked for the same pages.
A guardian serves about 55 pages a second, so 2 million deposits would take 36 s, or over an hour in that flood. That was not run.
The books gained up to 2.5 KB, so checkpoints are of version 3, and an older data folder is refused. A report and a status gained `credits`.

## What is left

A deposit that the reserve loses before it is credited leaves no trace in the ledger. A loss that the fees cover is shown, and the mint is still backed.
The dashboard had the same fault: see [bug 81](bug-81-backed-while-busy.md).
