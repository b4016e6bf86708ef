# Bug 802: The web wallet writes off a lost redemption's notes that came in the lost time

**Found by** a separate test of the wallets, in three runs of three.

**How it shows.** `c2d3a44` receives a token and redeems it with other money. An accepted loss gives up both requests. A restore ends the redemption with error 736 and 46,272 of 120,000 as `lost`, though nobody has spent that. The command line gets all of it back.

**Cause.** The web wallet of `c2d3a44` deleted the notes that it handed in. The fix of [bug 613](bug-613-lost-redemption-of-the-last-release.md) collects them again from the ledger, which has lost the record of these.

That fix stays, since without it the whole amount is pending for ever. Its message no longer says that the rest was spent.

**[An attempt](../patches/bug-802-recover-the-token.patch) made money.** Neither the wallet nor the ledger has those notes, so only the token can bring them back. The attempt let `recover` take it a second time after such a write-off.
That returned all 150 of a redemption of 150. After one of 120 the wallet had 152, since it had kept change that the token had paid for.

**[A second attempt](../patches/bug-802-recover-what-is-lost.patch) made money too.** It took of the token no more than was written off, and returned just 150 after either redemption.
But notes are also written off if a restore on another device has taken them. After a redemption of 64 and such a restore, the two devices had 202 of 150, since that restore finds [all that a loss revives](bug-252-wallet-after-a-loss.md). The attempt raised that to 252.
The wallet no longer knows which notes the redemption handed in, so the amount written off is no safe bound. Both attempts ran in the simulation, and would help only a member who still has the token.

**A restore alone cannot find these notes.** Their signatures were in the wallet and the request in the ledger, and both are gone. The token's secrets are its payer's.

**Test.** `web/test/known-bugs.test.ts`, which is expected to fail.

**Since then** this is a limit of the design: only the payer's token still holds that value. The wallet keeps the void receipt as a claim on the operators, and says that a wallet with new words can take the token. The test is in `web/test/limits.test.ts`.
