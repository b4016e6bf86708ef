# Bug 802: The web wallet writes off a lost redemption's notes that came in the lost time

**Open. Found by** a separate test of the wallets, in three runs of three. No fix has been built.

**How it shows.** `c2d3a44` receives a token and redeems it with other money. An accepted loss gives up both requests. A restore ends the redemption with error 736 and 46,272 of 120,000 as `lost`, though nobody has spent that. The command line gets all of it back.

**Cause.** The web wallet of `c2d3a44` deleted the notes that it handed in. The fix of [bug 613](bug-613-lost-redemption-of-the-last-release.md) collects them again from the ledger, which has lost the record of these.

That fix stays, since without it the whole amount is pending for ever. Its message no longer says that the rest was spent.

**Test.** `web/test/known-bugs.test.ts`, which is expected to fail.
