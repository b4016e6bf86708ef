# Cash that waited at the counter was shown nowhere

**Mended.** A separate test of the screens found it.

## How it showed

A member redeemed 60.00 in cash and collected 25.00. No screen had the 35.00, and nothing brought it back. The first screen was also silent about a teller's credit, a second transfer and a cancelled payout, which read "Done".

## The cause

The wallet never read the balances of its cash-out addresses for the screens, and no key owns those. It looked for arrivals only at a reserve with a bank, and only until the first deposit.

## The fix

The screens show what waits. A member's signed `cash-recall` has the reserve move it back, in one commit, so it goes either to her or to the teller. The first screen looks for arrivals for two weeks after any visit to **Deposit** or any cash-out, and a bank payout reads "Ordered". **To my bank** is offered only if there is a bank.

## The tests

In `web/browser-test`: `reach.test.ts`, "at a counter and a bank".

## What it costs

The reserve has one more route. It sees more often when such a member's wallet is open. To learn whether there is a bank, all wallets enrol one shared account, which nobody is shown.
