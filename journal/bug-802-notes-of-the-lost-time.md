# Bug 802: The web wallet writes off a lost redemption's notes that came in the lost time

**Open. Found by** a separate test of the wallets, in three runs of three.

**How it shows.** `c2d3a44` receives a token and redeems it with other money. An accepted loss gives up both requests. A restore ends the redemption with error 736 and 46,272 of 120,000 as `lost`, though nobody has spent that. The command line gets all of it back.

**Cause.** The web wallet of `c2d3a44` deleted the notes that it handed in. The fix of [bug 613](bug-613-lost-redemption-of-the-last-release.md) collects them again from the ledger, which has lost the record of these.

That fix stays, since without it the whole amount is pending for ever. Its message no longer says that the rest was spent.

**[An attempt](bug-802-recover-the-token.patch) made money.** Neither the wallet nor the ledger has those notes, so only the token can bring them back. The attempt let `recover` take it a second time after such a write-off.
That returned all 150 of a redemption of 150. After one of 120 the wallet had 152, since it had kept change that the token had paid for. A fix must also drop notes worth just that excess, and helps only a member who still has the token.

**Test.** `web/test/known-bugs.test.ts`, which is expected to fail.
