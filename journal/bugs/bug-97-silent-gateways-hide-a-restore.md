# Bug 97: behind silent gateways, a wallet showed money that was gone, and paid with it

**Mended.**

**Who found it.** A tester, in a separate review of the wallets.

**How it showed.** A phone's words were restored on a laptop, and three of four gateways were frozen. `balance` on the phone showed the old 1,000, and `send` printed a worthless token, both with status 0 and no warning. One silent gateway did the same to the web wallet's `send`.

**The cause.** The question about the [sentinel](../../docs/wallet.md#overtaken) had 5 s, and each route 2 s before the next joined in, so the fourth gateway and the guardians were never asked. The catch-up before a command had the same limit. The web wallet waited 2 s, which was one gateway's turn.

**The fix.** The turns, and the pauses after "busy", are cut so that the last route is asked 2 s before the time is up, or halfway if that is later ([`retries.rs`](../../crates/wallet/src/network/retries/mod.rs)). The web wallet's `send` does the same, and waits 5 s.
If still no answer comes, `balance` and `send` say so, on standard error or as `warning` in JSON. The web wallet pays as if offline then, with a warning since [bug 102](bug-102-unchecked-token-in-the-browser.md), and marks the token as spent if the answer comes later.

**The tests.** `stalling_gateways_leave_time…` in `retries.rs`, `a_wallet_that_could_not_learn…` in the command line's `reports.rs`, and two of `… gateways do not have a wallet pay with spent notes` in `web/test/restores.test.ts`. All failed without the fix.
In the first case, with three or four gateways frozen, the balance is now 0 and `send` fails with 712.

**What it cost.** Privacy on a slow network. With several gateways, the guardians are asked a short question, and so see the wallet's address, after 3 s, where it was 4 s or never. In the browser, the gateway that carries the requests sees the sentinel of a `send` after 1.5 s, where it was 2 s or more ([bug 30](bug-30-linking.md)).
A browser that is online and gets no answer shows its token after 5 s, not 2 s.
