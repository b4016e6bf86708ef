# Bug 1320: a browser takes half a minute to restore thousands of notes

**Open.** It was noted with [the web wallet's steps](../web-wallet-steps.md). A restore of a wallet with thousands of notes takes half a minute or more, and then ends with the right balance.

**The cause** has not been measured. The restore works through the wallet's whole past, with the curve's arithmetic in the browser.

**No test** shows it, since only a clock could. No workload has a browser.
