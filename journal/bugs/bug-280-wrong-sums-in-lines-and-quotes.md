# Bug 280: Lines and quotes had wrong sums

## How it showed

In Chromium, a redemption that a restore had overtaken read "Failed −10.00", and the restore's line lacked that sum. At a mint with a fee, a spent token was offered before it was refused. A separate test found that a quote for money that comes in left out most of a till's balance.

## The cause

Spent notes were charged to the operation that met them. A token's quote knew nothing of its past. Quotes counted only the notes in the head.

## The fix

Spent notes of the balance always go to an `overtaken` line, which grows if it is the newest. `checkToken` refuses what `accept` would, and asks the mint about a token that is not locked. Quotes count the pile.

## The cost

`checkToken` waits up to 2 s, since the 5 s before a payment are too long at a till.

## The test

`web/test/offers.test.ts`, `paid-once.test.ts` and `records.test.ts`.
