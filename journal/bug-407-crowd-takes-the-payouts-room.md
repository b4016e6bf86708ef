# Bug 407: while the reserve is down, a stranger can take all room for payouts

**Open.** It is what [bug 47](bug-47-payouts.md) left. Nothing is lost: others' redemptions wait in their wallets until the reserve is back, and nobody could be paid before that.

## The cause

The ledger holds 11,428 unpaid payouts, and shares that room by address. Each new address may take half of what is left, so about ten take it all.
Members are anonymous, so nothing tells those addresses from ten members. No fix was tried.

## The test

guardian: `a_stranger_with_ten_addresses_leaves_room_while_nothing_is_paid` is expected to fail.

We first wrote it for a simulated mint of four, where 16 addresses shut a member out in 15 runs of 20 on one seed. So that run does not repeat by its seed. We did not trace why, and suspect the order in which a `HashMap` of watches expires.
