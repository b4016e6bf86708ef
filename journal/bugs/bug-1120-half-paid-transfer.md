# Bug 1120: a half-paid transfer says that it has paid nothing

**Mended.** A separate test of the wallets found it in the web library.

A transfer of 70.00 drew on two accounts, while a deposit took the money of the second. It returned `failed` after paying 50.00, and `paidOut` was 0. Its repeat, as the README allows it, paid 70.00 more.
Of twelve transfers at once, from twelve accounts that covered them all, eleven were refused.

## The cause

`paidOut` summed the mint's receipts, and a transfer has none. And a transfer's plan was written down without the check that a deposit's has for calls that came meanwhile.

## The fix

`paidOut` counts the moves of a transfer that has ended, and the message for people takes its sum from there. Transfers that 0.5 stored have those moves too.
A transfer is begun only if its accounts still cover it beside all that began since its plan, and is planned anew otherwise. That check now also counts the moves of an operation that has failed, for deposits too.

The Rust wallet first gathers the money in one of the member's accounts, and pays with one transfer, so it has neither fault.

Both tests in `web/test/transfers.test.ts` fail without the fix.
