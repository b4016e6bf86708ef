# Bug 1323: while the mint is slow, a copy of a wallet hands out spent notes

**Mended.** [A separate review](../wallet-review.md) found it. The manual said that no copy does so while it is online.

**How it shows.** A wallet runs from a disk image, or from a browser's data that was put back. It makes a token while the mint takes over 5 s to answer. The token has notes that the original has spent. It comes with a warning that the mint has not confirmed it, and its payee is refused on reaching the mint.

**The cause.** A payment waited 5 s for the mint, and was then made as if offline.

**The fix.** In both wallets, a payment that could be made offline waits for the mint as long as any other, which is 30 s by default. After 5 s it probes the gateways, and gives up at once if none can be reached. It uses the existing two durations.

**What it costs.** If the mint is down behind a live gateway, or the network swallows every packet, a token takes 30 s in the web wallet, and 35 s on the command line, where it took 5 s. `--offline` and a browser that is offline wait for nothing.

At first the web wallet waited only 5 s again once its upkeep had waited the mint out, so that a market could go on through an outage. [A separate review](../review-of-the-tilt-and-the-limits.md) found that this was the same bug for a mint that comes back slowly. Now each payment waits, so a member who wants no wait in an outage must take the phone offline.

**The limit.** A mint that answers after the timeout and one that never does have sent the wallet the same bits: none. The token is then made as if offline, with its warning, and its payee is refused on reaching the mint.

**The tests** are in `web/test/slow-mint.test.ts` and `crates/harbormint/tests/wallet/slow_mint.rs`. "a mint that comes back slowly does not hide from a payer that its token is worthless" has the limit.
