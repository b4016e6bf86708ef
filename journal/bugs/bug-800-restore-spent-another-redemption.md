# Bug 800: A restore spent the notes of another lost redemption

**Found by** a separate test of the wallets. The fix of [bug 613](bug-613-lost-redemption-of-the-last-release.md) caused it, and no release has it.

**How it showed.** An accepted loss gave up one redemption of `c2d3a44` and a later one of this release. After a restore in the web wallet, the later one failed unpaid. Of 100,000 the wallet lacked up to 32,530.

**Cause.** The restore counted every unspent note that the wallet had dropped as revived. Those included the inputs of the request that the later redemption was about to make again.

**Fix.** It leaves out the inputs of every request that is kept as `unpaid`. The command line knows each redemption's own notes, and was right.

**Test.** "that restore leaves the notes of a later lost redemption" in `web/test/losses.test.ts`.
