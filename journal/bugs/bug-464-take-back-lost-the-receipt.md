# Bug 464: A first `take-back` gave up the shop's receipt

## How it showed

A separate test of the wallets lost a shop's answer, and ran `check NUMBER` and one `take-back`. That failed with 716, and `proof` failed from then on.

## The cause

`take_back` took a token that was seen spent for one that it had tried before.

## The fix

A take-back that comes too late marks the token's notes, in their `exposure`, so no format changes. Only the next gives the receipt up. It says so, and quotes no fee.

## The cost

The first take-back asks the mint about a token that is known to be spent.

## The test

[`shops.rs`](../../crates/harbormint/tests/wallet/shops.rs).
