# Bug 274: A restore's offer held the balance, went stale, or was not made

## How it showed

A separate test of the TypeScript wallet restored with `feeMax: 0n`, and the balance was 0 until the fee was paid. In Chromium an offer of 1,743 gave 752, and a deposit that was under way cost a second fee unasked. Reading the code showed that notes which were only offered could not come as a payment.

## The cause

The offer kept the wallet's notes and those that it had found. `approve` compared only the fee. The reissue that follows a shared operation knew of no limit.

## The fix

An offer holds no money: own notes go back, and found ones are forgotten until the next search. `approve` also compares the sum. The purse keeps what is left of `feeMax`. Notes that would cost more join the balance, with an offer. Old offers are freed when they are read.

## The cost

Until the offer is taken, a copy may know the notes of the balance, as before the restore.

## The test

`web/test/offers.test.ts`.
