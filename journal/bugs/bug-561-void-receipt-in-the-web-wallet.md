# Bug 561: The web wallet waited for ever for a payout that was given up

**Found by** the work on [bug 350](bug-350-written-off-receipt-is-paid.md).

**How it showed.** After an accepted loss, the reserve pays no receipt that the ledger lacks. Such a redemption stayed "On its way".

**Cause.** The wallet dropped a redemption's notes once it had the receipt.

**Fix.** It keeps each request until the reserve has paid it. If a receipt is from before a loss, and the reserve signs that it is not paid, the wallet makes that very request again. If the mint refuses it, the redemption has failed, and a restore gets back what is not spent.

**Cost.** A waiting redemption stores its requests. One that `c2d3a44` left waiting has none, and waits: that is [bug 613](bug-613-lost-redemption-of-the-last-release.md).

**Test.** `web/test/losses.test.ts`.
