# Bug 11: the audit called an empty account fully backed

**Mended.**

## How it showed

With the mint's balance set to 0 and the journal untouched, the reserve paid nothing and signed that it held nothing. The audit said "fully backed".

## The cause

It added up the journal, and never asked for the balance.

## The fix

It ends by having the balance signed afresh, reads the journal up to exactly the length in that statement, and counts the smaller of the two. So a
busy mint raises no false alarm. What is missing has a row of its own.

## The test

`money_that_left_the_account_without_a_movement_is_found`, which fails on the program from before. `a_busy_mint_is_fully_backed_until_it_is_robbed` holds the other side.

## What it cost

One more call to the reserve.
