# Bug 630: a request that was paid during a restore was paid again

**Found by** a separate test of the wallets, in two runs of two with each wallet.

**How it showed.** Device B restores. After its search, and before its reissue is ordered, device A pays a request. B then paid the same request.

**Cause.** A stops paying when it reads B's notice. But B learnt of A's locks only in its search, which comes before that notice.

**Fix.** One rule, which also covers [bug 616](bug-616-restore-that-finds-nothing.md) and the rest of [bug 610](bug-610-upgrade-forgot-the-other-device.md): a restored wallet locks for a request only once its notice is filed, and it has looked for locks after that.
It keeps how far it has come as `takeover`. The flag for having met another device could not do that, since only a restore clears it.

| Other options, weighed on paper | Why not |
|---|---|
| Set that flag when the reissue loses a note | It misses a payment with new money, or with change that the search's second look has found spent. And the member must restore again. |
| Lock under a tag that follows from the words and the request, so that the ledger refuses the second | It would also end [bug 547](bug-547-image-pays-a-request-again.md) and [bug 640](bug-640-lock-ordered-after-a-takeover.md). But no search finds such a tag, so a restore would lose the token. A pointer in the series takes a second request and its fee for every payment, and released wallets would not follow it. Earlier locks have no such tag. |
| Let the locked notes' serials follow from the request | The ledger sees them blinded, so it takes both locks, and the second one's money is lost. |

**Cost.** After its reissue a restore asks for the other series' tags a third time, and recalls all their memos. Until that has an answer from a gateway, a request's lock is error 721. A payment offline does not wait for it.
So a wallet that was restored before its upgrade cannot pay its first request past gateways that are down, as it could before, unless it is given `--direct`. A separate test showed that. The fix stays, since paying twice is worse, and the search would show the guardians the member's address and past.
The database's version is 9.

**Tests.** `takeovers.rs` and `web/test/takeovers.test.ts`.
