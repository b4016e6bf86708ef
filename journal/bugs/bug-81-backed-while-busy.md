# Bug 81: the dashboard called a robbed mint "fully backed" for as long as it was busy

**Mended.**

## How it showed

Thieves took 1 from a mint whose members redeemed 2 four times a second, and the guardians did not see their receipt. `harbormint status` said "holds 49: fully backed, with 36 owed",
and the like at each reading until the redemptions ended. A separate review looked for this because [dashboard.md](../dashboard.md) admits that a small shortfall can hide.

## The cause

A balance is held against the least that the mint can have owed, so that money on its way raises no false alarm. A balance that passed was called enough, though it was only not known to be too low.

## The fix

"Fully backed" now takes a balance that covers the most that the books can have owed: the deposits from 2 s after it was read, less the fees and acknowledged payouts from before.
Between the two bounds the verdict is "backed to within" the difference. That leaves the gauge behind `ReserveShort` as it is, so traffic no longer ends an alarm.

## The test

federation: `steady_payouts_do_not_make_a_robbed_mint_fully_backed`. Before the fix its condition was broken at 18 of 32 looks, which were all that showed a balance from after the theft.

## Two more ways

A tester found these in a separate review of that fix.

**A guardian that heard its peers 2.5 s late** called a reserve that lacked 64 "fully backed" at 20 of 20 looks, and ended its alarm. Its books lacked the last deposits, so those counted as a surplus.
It is [bug 13](bug-13-false-shortfall.md) mirrored: "short" waited for a roll call, and "backed" did not. Now every verdict does, and one that comes too late for the newest balance can end an alarm but is not shown.
federation: `deposits_that_a_guardian_has_yet_to_hear_of_do_not_make_up_for_a_loss`.

**After an overdraft** all seven showed "holds 0: fully backed, with 0 owed", with a true note of 1,024 unpaid. A closed keyset proves that the books do not know what is owed, so a balance can then be too low, but never enough.
guardian: `after_an_overdraft_a_balance_can_be_too_low_but_never_enough`.

**That fix caused a bug,** which another tester found. The roll was called four times a second, and the questions piled up in a link that was cut. When it healed they passed their channel's quota, which holds up the whole connection.
So after a cut of 8 s the mint stayed closed for 2.8 s, and not 0.4. A question is now repeated only every 2 s. guardian: `the_questions_and_answers_of_a_cut_of_eight_seconds_fit_the_channels_burst`.

## What it cost

A sound mint that is busy shows "backed to within", unless its fees cover what is on its way. An alarm for a shortfall that has been made good lasts until a reading says "fully backed".
The overview's `verdict` has the new form `{"within": N}`.

A guardian now calls the roll all the time: a small question to each peer every 2 s. It says "cannot tell yet" of a sound mint while fewer than t answer, or if that and catching up take it over 2 s.

## Deposits that nobody has claimed

The reserve lost a credited deposit of 64, and somebody paid in 64 and never claimed it. The dashboard said "fully backed", and ended its alarm.
This is [bug 91](bug-91-lost-deposit-hidden.md) at the guardian, which a tester found in a separate review of the fixes for bugs 12 and 81. No rule on totals can mend it: that reserve shows the same books and balance as a sound one.

The mint owes each deposit that either the reserve or the ledger has. So with the balance the reserve now signs [the sums of the mint's deposits and payouts](../../docs/reserve-api.md#holdings), and what it has of up to 256 transfers that the guardian names.
The guardian goes through its list of credits with that call. One that it has not yet asked about counts as lost towards "fully backed", and as there towards "short".
A reserve forgets only by starting from an older folder, so the answer names its run, and a new run has the guardian start over. A payout that the reserve has forgotten is owed again, so it hides no loss either.

The answer is signed over a nonce, and a deposit is on the reserve's disk before it is credited. So the network can only withhold a verdict. It all runs in the dashboard's task, which ordering never waits for.

We did not build a guardian that follows the journal. It would read every payout's receipt, and [every transfer that a stranger makes for free](bug-82-free-transfers.md), and remember each unclaimed deposit.
As it is, a guardian holds 256 credits and those that the reserve has lost, and unclaimed deposits cost it nothing.

federation: `a_deposit_that_is_never_claimed_does_not_make_up_for_a_loss`, `a_deposit_that_is_never_claimed_is_owed_and_does_not_make_up_for_a_theft` and
`a_list_of_credits_that_takes_several_calls_is_checked_again_when_the_reserve_restarts` each got "fully backed" before.
guardian: `no_verdict_is_false_and_a_quiet_mint_gets_an_exact_one` runs the rule in 2,000 seeded worlds, and fails if the run or forgotten payouts are ignored.
reserve: `holdings_are_fresh_and_after_a_restart_differ_only_in_their_run`.

The first case was run again with seven guardians and 3,000 credited deposits. These are looks at all seven dashboards:

| | before | after |
|---|---|---|
| sound, while some 400 unclaimed deposits a second come in | fully backed at 273 of 273 | the same |
| 64 lost, and 64 more that nobody claims | fully backed at 347 of 441, and no alarm | fully backed at 0 of 434. All say "short by 64" after 4.4 s, as the audit does |

**That fix had a bug,** which a tester found in a separate review of it. Lost credits stayed in the call, so once 256 were lost no later one was asked about. A larger loss then raised no alarm, and one that fees had made good never ended its own.
They now take turns in half of a call. One that is not in an answer counts as lost only beyond what has been deposited since it was. guardian: `more_lost_deposits_than_fill_a_call_hide_no_later_ones` failed before.

### What that cost

After a start of the guardian or the reserve, a sound mint is "backed to within" what has not been asked about. With 3,000 credits that ended 5 s after the reserve's start.
A guardian asks about 2,500 a second at most, so 2 million would take over 13 minutes, and seven guardians a fifth of the reserve's budget meanwhile. That was not run.
The reserve reads its journal once more at each start, for the sums.

No format has changed, but the reserve has a new call, and must be upgraded first. The figure that is "owed" now includes unclaimed deposits, so an operator cannot end an alarm with one.

## What is left

A guardian raises no alarm for a theft that is smaller than 2 s of payouts, until the mint is quiet for a moment. It says "backed to within" that amount meanwhile, and `harbormint audit` can tell.

As in the audit, a loss takes from the fees first, and a deposit that the reserve loses before it is credited leaves no trace.
A reserve that is resumed from a snapshot of its memory keeps its run. A guardian starts over then only if it sees the sum of the deposits fall.

In a last review, the three cases with more than 256 lost deposits agreed with the audit at every look. In 38 faults under traffic before that mend, none of 7,600 looks at a sound mint said "short".
