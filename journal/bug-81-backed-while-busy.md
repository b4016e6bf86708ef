# Bug 81: the dashboard called a robbed mint "fully backed" for as long as it was busy

**Partly mended.** A deposit that nobody has claimed still hides a loss from the dashboard, though not from the audit.

## How it showed

Thieves took 1 from a mint whose members redeemed 2 four times a second, and the guardians did not see their receipt. `harbormint status` said "holds 49: fully backed, with 36 owed",
and the like at each reading until the redemptions ended. A separate review looked for this because [dashboard.md](dashboard.md) admits that a small shortfall can hide.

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

## What is left

A guardian still raises no alarm for a loss that is smaller than 2 s of traffic, until the mint is quiet for a moment. To tell, it would have to read the reserve's journal, as `harbormint audit` does.
Nor does it know of deposits that are not claimed yet, so "fully backed" speaks of notes and payouts alone.
federation: `a_deposit_that_is_never_claimed_does_not_make_up_for_a_loss` is expected to fail.

No rule on totals can mend that: a reserve that has lost 64 and holds an unclaimed 64 shows the same books and balance as a sound one. Each guardian would have to follow the journal, and hold it against
[its list of credits](bug-91-lost-deposit-hidden.md). That has not been tried.
