# Bug 541: An overtaken device doubted every token

## How it showed

In a separate test of the wallets, a restore elsewhere made the old device say "ask the payee" of tokens that had long been claimed.

## The cause

The mint says that a note is spent, and not by whom.

## The fix

The old device finds the restore's tags at home, by the ids of its notices. Their records say how much it took, and what exceeds the old balance came from tokens.
Only the tokens that can make up that sum are doubted: see [`taken_back.rs`](../crates/wallet/src/taken_back.rs).

The sum misleads if the restore found another device's notes too. So a new flag says whether the wallet has met one since its last restore. `others_notice` could not: a restored wallet has it from the devices before it.

## The cost

Two look-ups, and up to 1,124 keys to derive, once.
An image that nobody has restored does not know what its original paid offline. If that is just as much as a token that the restore took back, the image calls that token `spent`.

## The test

[`notices.rs`](../crates/wallet/tests/wallet/notices.rs).
