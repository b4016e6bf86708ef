# Bug 276: Learning that a shop's token was spent lost the proof

## How it showed

A separate test of the TypeScript wallet lost a shop's answer, and called `checkClaimed`. A later one got the same by a take-back that came too late. A restore elsewhere and receiving the token did it too.

## The cause

Each ended the payment, and dropped the token that the shop must be shown.

## The fix

A check leaves the payment open until the shop answers. A take-back keeps the token, and if nothing comes back the shop is asked again.

## The cost

After a late take-back, a dead shop is asked for 30 days. No other limit could end that, since the member has no further step to take.

## The test

`web/test/paid-once.test.ts`.
