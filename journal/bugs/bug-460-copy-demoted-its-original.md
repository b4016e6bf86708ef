# Bug 460: A `receive` in a backup made the original a copy

## How it showed

A separate test of the wallets took a payment in a copy of a folder. The original then showed nothing spendable, paid nobody, and forgot its open requests.

## The cause

Since [243](bug-243-copy-restored-itself.md) a copy takes payments, and it did so in the original's series. Since [244](bug-244-disk-image-printed-spent-tokens.md) a wallet whose next tag is used takes itself for a copy.

## The fix

A wallet that finds itself a copy draws another series, before it takes any counter.

## The cost

Until the copy has a record in that series, it asks whether a token is spent before it reissues it. A disk image cannot know that it is a copy, so whichever of the two is used second still takes itself for one.

## The test

[`backups.rs`](../../crates/harbormint/tests/wallet/backups.rs).
