# Bug 243: A copy restored itself unasked, and voided payments

## How it showed

A separate review found that a script's `check` on a backup took back a token of 500 that a payee held offline. A separate test moved a stall to another disk: `receive` restored it first, and then refused the payment of the request that it had just made.

## The cause

The wallet guessed from its path whether the original was gone. Every restore drew a new address and forgot all requests.

## The fix

Only `restore`, or a person's yes, begins a restore. A copy can take payments without one, and pads none with its notes. A restore keeps the address and requests that a known copy has drawn for itself.

We looked for a `check` that catches up and voids nothing. A copy cannot tell an unspent note that the original held from one that it put in a token offline, so it could call none of them spendable.

## The cost

A script gets error 727 on any copy until it runs `restore`. The test of upgrades does that now for the unpacked wallets of `977a911`.

## The test

[`backups.rs`](../../crates/harbormint/tests/wallet/backups.rs).
