# Bug 12: one false report hid a theft from the audit

**Partly mended.**

## How it showed

Thieves dated their receipt in the future. Once one guardian reported that position, the audit said "owed 0, held 0. The mint is fully backed."

## The cause

It took the greatest position that anyone claimed for the end of the ledger, and books from before a payout take that payout on trust.

## The fix

At most 2f guardians can be short of a true receipt: f that did not sign it, and f that deny it. So a payout counts as theft if more are short of it.
Otherwise only reports that are past every payout are used, and it takes t of them. The audit asks up to ten times, and then gives no verdict.

Believing a position that f+1 have reached would not do. The report that is believed could still be from before the theft.

A separate review then found that the audit had no verdict once the guardians had [halted](lost-history.md) on the thief's receipt, 30 s later. And until then,
redemptions that could not be paid were set off against the theft. So a halted guardian reports too and says so, and more than f such reports mean "not backed".

A second review showed that this was not enough. Guardians look only at the latest payouts, so on a busy mint nobody halts, and the audit said "fully backed" of an empty
account for good. So a report names its oldest unpaid redemption. Payouts go oldest first: either the queue empties, and the sums show the theft, or it stops at one
that the balance cannot cover. That review also had a halted guardian report in mid-replay, which it no longer does.

A third had the thieves take the id of a member's redemption, for a payout of 1. The reserve then acknowledged the true one as made. Now it, and the audit, compare the account and the
amount too. `a_theft_does_not_pass_for_a_payout_whose_name_the_thief_has_taken` shows that.

A fourth showed that a theft still passed for any payout that waited behind the oldest: with redemptions of 1 and 512 under way and 512 stolen, the audit said "fully backed".
Totals cannot say which payouts were made, but they are exact once all are. So the audit now keeps its reports, and clears the mint only when t of their guardians have said that no redemption
up to their report's position waits, and it has read the journal since. At least f+1 of those are honest and show the theft, and it passes over only f.
`a_theft_does_not_pass_for_a_payout_that_is_under_way` fails without that.

A fifth had the thieves take the id of the oldest redemption that waited, for a receipt dated in the future. That redemption then seemed to come after the reports, so nothing in them seemed to wait, and a mint that lacked 512 was "fully backed".
`a_payout_that_is_dated_in_the_future_does_not_vouch_for_those_behind_it` shows it. We first ignored dates beyond the ledger's end. With that, two of seven guardians killed and six members redeeming, the review got eight verdicts in eight audits, each within 3 s.
A sixth slipped the receipt in while the audit waited, and `nor_does_one_that_is_slipped_in_while_the_audit_waits` failed. So a report now gives the position of its oldest unpaid redemption itself, and no receipt's date ends the wait.

## The test

`one_false_report_does_not_hide_a_theft_that_is_dated_in_the_future`, which fails on the program from before, and `f_liars_move_the_end_of_the_ledger_neither_past_a_theft_nor_before_a_receipt`.
`a_mint_that_has_halted_on_a_theft_is_audited_and_is_not_backed` and `a_theft_does_not_pass_for_the_payout_that_it_has_made_impossible`
show the reviews' cases.

## What it cost

With f guardians silent or lying, and another more than ten seconds behind the last payout, there is no verdict. A report gained the fields `is_halted` and `oldest_unpaid`.
An audit of a busy mint takes a second or more longer. If payouts stay under way for its whole `--timeout`, a sound mint gets no verdict, where it was called backed.

## What is left

While payouts wait, a shortfall that is shown may be too low. A theft that is made while the audit runs may show only in the next.

**Thieves with t keys who act during an audit can also hide an earlier theft from it.** They make a waiting payout themselves, under a date after the reports. It then counts as paid for a later
redemption, and the theft as that payout. We saw "fully backed" with 512 missing: `nor_one_that_makes_a_waiting_payout_under_a_later_date`, which depends on real time and is marked as one that may fail.
Ignoring dates beyond the ledger's end would not do on a busy mint. Left to try: a report that carries a digest of its redemptions, which the journal's receipts must match.
