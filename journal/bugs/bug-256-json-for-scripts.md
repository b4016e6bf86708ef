# Bug 256: JavaScript rounded a large balance

## How it showed

A separate review found it. A payment is at most 2^45, but a sum may pass 2^53, which `JSON.parse` rounds without a word.

## The cause

`--json` printed every sum as a number.

## The fix

A number above 2^53 is printed as a string of digits. All others stay numbers.

## The cost

A program in another language that reads such sums must convert the string.

## The test

In [`output.rs`](../../crates/harbormint/src/wallet/output.rs).

## No bug

The review also noted that a `send` or `lock` which is run twice pays twice. Those are two payments. After a kill, `history` says whether one was made, and `pay` of a request is safe to repeat.
