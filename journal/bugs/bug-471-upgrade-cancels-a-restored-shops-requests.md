# Bug 471: the upgrade cancels the open requests of a shop that was ever restored

**Kept on purpose,** with an upgrade step in the changelog. A separate test of the wallets found it.

**How it shows.** A shop of `c2d3a44` is restored, makes a request, and is upgraded. It answers `late`, and the payer loses the fee of taking the token back.

**Cause.** The fix of [bug 303](bug-303-restored-shop.md) takes a request of an earlier release only in a wallet that still counts in its first series. A restore or an accepted loss ends that.

**Why it stays.** Such a request has a random salt and no time of making, and the shop stored nothing about it. So one from after the restore looks just like one that a lost store has been paid for. To take both would bring back the second payment of bug 303, which costs the whole price.

**Test.** "A restored shop refuses a request of an earlier release", in `web/test/asking.test.ts`, shows that the token stays good and pays a new request.
