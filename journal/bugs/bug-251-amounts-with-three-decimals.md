# Bug 251: Amounts could not be typed as printed, or were read a million times too large

## How it showed

A separate test of the command-line wallet could not redeem `87.453 KWD`, which `balance` had printed. Comparing the two wallets showed that `1.250 000` was read as 1,250,000 whole units.

## The cause

A point before three digits was always doubtful. A point and a space could both part thousands in one number.

## The fix

With three decimals, one point is the decimal point. A number that mixes a point or comma with another mark between thousands is refused. Digits of other scripts, such as Adlam, were always refused here.

## The cost

Nothing.

## The test

Those in [`unit.rs`](../../crates/protocol/src/unit.rs).
