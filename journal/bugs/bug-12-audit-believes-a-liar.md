# Bug 12: one false report hid a theft from the audit

**Mended.**

## How it showed

Thieves dated their receipt in the future. Once one guardian reported that position, the audit said "owed 0, held 0. The mint is fully backed."

## The cause

It took the greatest position that anyone claimed for the end of the ledger, and books from before a payout take that payout on trust.

## Six fixes that were not enough

At most 2f guardians can be short of a true receipt: f that did not sign it, and f that deny it. So a payout counts as theft if more are short of it.
Otherwise only reports that are past every payout are used, and it takes t of them. The audit asks up to ten times, and then gives no verdict.

Believing a position that f+1 have reached would not do. The report that is believed could still be from before the theft.

A separate review then found that the audit had no verdict once the guardians had [halted](../lost-history.md) on the thief's receipt, 30 s later. And until then,
redemptions that could not be paid were set off against the theft. So a halted guardian reports too and says so, and more than f such reports mean "not backed".

A second review showed that this was not enough. Guardians look only at the latest payouts, so on a busy mint nobody halts, and the audit said "fully backed" of an empty
account for good. So a report names its oldest unpaid redemption. Payouts go oldest first: either the queue empties, and the sums show the theft, or it stops at one
that the balance cannot cover. That review also had a halted guardian report in mid-replay, which it no longer does.

A third had the thieves take the id of a member's redemption, for a payout of 1. The reserve then acknowledged the true one as made. Now it, and the audit, compare the account and the
amount too. `a_theft_does_not_pass_for_a_payout_whose_name_the_thief_has_taken` shows that.

A fourth showed that a theft still passed for any payout that waited behind the oldest: with redemptions of 1 and 512 under way and 512 stolen, the audit said "fully backed".
Totals cannot say which payouts were made, but they are exact once all are. So the audit kept its reports, and cleared the mint only when t of their guardians had said that no redemption
up to their report's position waited, and it had read the journal since. At least f+1 of those are honest and show the theft, and it passes over only f.
`a_theft_does_not_pass_for_a_payout_that_is_under_way` fails without that.

A fifth had the thieves take the id of the oldest redemption that waited, for a receipt dated in the future. That redemption then seemed to come after the reports, so nothing in them seemed to wait, and a mint that lacked 512 was "fully backed".
`a_payout_that_is_dated_in_the_future_does_not_vouch_for_those_behind_it` shows it. We first ignored dates beyond the ledger's end. With that, two of seven guardians killed and six members redeeming, the review got eight verdicts in eight audits, each within 3 s.
A sixth slipped the receipt in while the audit waited, and `nor_does_one_that_is_slipped_in_while_the_audit_waits` failed. So a report now gives the position of its oldest unpaid redemption itself, and no receipt's date ends the wait.

Thieves could still make a waiting payout themselves during the audit, under a date after the reports. It then counted as paid for a later redemption, and the theft as that payout.
Or they forged a payout to the mint's own account, which lowered what was owed and not the balance. Either way we saw "fully backed" with 512 missing.

## The fix

All of these let a sum stand for a set. So the ledger now keeps a hash chain of the redemptions that it has settled, and a report carries it. The audit makes the same chain of the journal's payouts,
and clears the mint only on t reports that are settled past every payout which it first read, and only if no more than f fail to match.
[audit.md](../fees-and-audit.md#why-no-theft-is-hidden) has the threat model and the argument, in a paragraph each.

The kept reports and the later ones that vouched for them are gone: each round stands alone. The other fixes stay, but "fully backed" no longer rests on any sum of payouts.
They give a verdict where the audit would only wait, and the size of the loss. A report also has the sum of its unpaid redemptions, so that a theft among the settled shows in full while others wait.

We first meant to have the reserve acknowledge only a payout with the very same position, which changes no format. But its acknowledgement names only ids.
One cheating guardian could order the one that the thieves were given, and the ledger would call the true redemption paid.

## The tests

audit: `no_theft_from_before_the_audit_is_hidden_by_what_thieves_do_during_it` and `a_sound_mint_is_cleared_whatever_f_guardians_say` run the audit's own decision in 40,000 seeded worlds each, of four guardians and of seven.
Thieves, members and liars act between any two answers. We broke the decision in six ways, and one of the two failed each time: no chain, a disowned payout that still matches, no wait for settled books,
f+1 of those and not t, a mismatch on the word of f, and a ledger's end that f+1 can set.

federation: `nor_one_that_makes_a_waiting_payout_under_a_later_date`, `nor_if_that_payout_is_acknowledged_before_the_audit_has_a_report` and `a_forged_payout_to_the_mints_own_account_does_not_make_up_for_a_theft`
all got "fully backed" before the chain. The last two hold the reports back while the thieves act, so they depend on no timing. The tests of the earlier fixes pass unchanged, and so does the first case,
`one_false_report_does_not_hide_a_theft_that_is_dated_in_the_future`. The probe now makes the chain from its own record, and holds every guardian's last report against it.

Its scenes `audits`, `audit_of_a_theft`, `audit_of_an_empty_account` and `false_alarm` kept their promises. So did one run of a sound mint with a fee, in which the reserve and up to all seven guardians were killed, paused or wiped
during 7,976 payouts. Of 208 audits, 117 said "fully backed", 91 could not reach the reserve or t guardians, and none said "not backed". With two guardians down and members busy, eight of eight said "fully backed" within 6 s, on four shared cores.

## What it cost

With f guardians silent or lying, and another more than ten seconds behind the last payout, there is no verdict. Nor is there if a payout that was made before the audit stays unacknowledged for its whole `--timeout`.
An audit of a busy mint takes a second or more longer. A forged payout means "not backed" even if the fees cover it, and so does a reserve that has lost a payout which it had acknowledged.

A report gained the fields `is_halted`, `settled`, `unpaid` and `oldest_unpaid`, and a status `settled`. The books gained 32 bytes, so checkpoints are of version 2, and an older data folder is refused.
Each redemption costs a guardian one more hash.

## What is left

The verdict is about the moment at which the audit began: a theft that is made while it runs may show only in the next. While payouts are stuck, or thieves go on forging, the shortfall that is shown may be too low, or missing from a "not backed".

Thieves with t keys can also sign notes, or attest a deposit that was never made. The audit [takes that on trust](../../docs/audit.md#what-it-takes-on-trust), and says so each time: nobody can count blind notes, and a false deposit shows only once it exceeds the unclaimed ones.
