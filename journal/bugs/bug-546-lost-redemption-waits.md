# Bug 546: A redemption that the mint had lost would wait for ever

## How it showed

It follows from the fix of [bug 350](bug-350-written-off-receipt-is-paid.md), and was seen as that was made. After an accepted loss the reserve pays no receipt that the ledger lacks.

## The cause

The wallet kept only the receipt, and showed it again and again.

## The fix

It keeps the request too, in a table of its own, since `in_flight` means that the outcome is unknown. If the reserve says that a receipt from before a loss is not paid, the request goes in flight again.

## The cost

A few kilobytes until the payout. A redemption that an earlier release began has no kept request, so it stays pending: that is [bug 613](bug-613-lost-redemption-of-the-last-release.md).

## The test

[`losses.rs`](../../crates/wallet/tests/wallet/losses.rs).
