# Bug 640: A device that has not read a restore's notice can still pay the same request

**Found by** the work on [bug 630](bug-630-paid-during-a-restore.md), whose fix leaves it. A separate test of the wallets found two older cases, which are mended.

**How it shows.** The old device pays with money that came after the restore's search, and the new one pays the same request. It takes one of these:

- The old device wrote its lock down before the notice, and the mint orders it after the new one has looked.
- The old device has never read a notice, and is empty when it first does. It then skips the pages between the first and the last.

**Cause.** The ledger cannot tell that two locks answer one request. Bug 630 has what that would cost. To skip no page would have every new wallet read the whole list.

**Mended.** A command line whose gateways were down read no notices, and locked through the guardians. And two devices that were restored empty paid at once, since neither read the notices after filing its own.
The command line now reads them right before a request's lock, by any route that the lock may take. The web wallet, which has only gateways, reads them again before it looks for locks. The device whose notice is later always sees the other's.

**Cost.** One more round trip for each such lock of the command line. Guardians that get the lock directly also see at which page of the list the wallet stood. Two devices that pay at once may both get error 727, after the fee of their change, until one is restored.

**Tests.** `takeovers.rs` and `web/test/takeovers.test.ts` have what is mended. The Rust test of two devices that pay at once passed without the fix too, so a further one holds the first lock back. The rest is in `known_bugs.rs` and `web/test/known-bugs.test.ts`, which are expected to fail.

**Since then** [a request fixes its payment's tag](../paying-once.md), which mends this.
