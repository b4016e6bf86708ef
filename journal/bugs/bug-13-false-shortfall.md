# Bug 13: a bad link raised `ReserveShort` on a sound mint

**Mended.**

## How it showed

A guardian whose links took 3 s, or were cut just before a payout, said that the reserve held less than the notes were worth. While it was cut off the alarm stayed.

## The cause

It held the balance against its books two seconds later, and took those for current if it had lately heard its peers. What it had heard was as late as its books.

## The fix

A balance that seems too low starts a roll call: the guardian asks its peers for their positions, with a fresh nonce. Any t include an honest signer
of each receipt. So once its ledger is as far as t of the answers, it has every payout from before that balance, and only then is the balance judged.
Until then it says no more than was last confirmed. Our first version said "cannot tell" while a roll call was out, and a separate
review showed that behind slow links this hid a true shortfall from `status` for good.

The reserve's own journal would have been simpler to ask, but a thief who dates a receipt in the future could then silence the alarm.

## The test

`a_guardian_with_slow_links_calls_a_reserve_short_only_when_it_is`, which also sees a true shortfall through those links, and
`a_guardian_that_is_cut_off_does_not_keep_a_false_shortfall`. Both fail on the program from before.

## What it cost

No new alarm is raised while fewer than t guardians answer: the audit cannot run then either. The channel for receipts allows 24 messages a second, not 12.
