# Bug 279: A deposit that the reserve lost stayed pending, or failed for good

## How it showed

A separate test showed it in the command-line wallet. In the library, a deposit that was being claimed stayed pending for ever. One step earlier it failed, and if the reserve's true folder came back, not even a restore on that device claimed it.

## The cause

The first dropped the reserve's refusal. The second took it for final, though a backup had signed it.

## The fix

A refusal fails the deposit, unless the mint has accepted its claim. `resume` takes it up again if the reserve lists its transfer.

## The cost

`resume` asks the reserve about a refused deposit for 30 days. After that a restore finds it.

## The test

`web/test/losses.test.ts`.
