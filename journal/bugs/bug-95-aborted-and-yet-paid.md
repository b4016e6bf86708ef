# Bug 95: the browser called a write aborted, and the payment was made after a reload

**Mended.**

**Who found it.** A tester, in a separate review of the wallets.

**How it showed.** In Chromium 156, one sync failed while a redemption of 300 was written down. The form said that the wallet could not be saved, and the history had no payment. The member reloaded and paid again, and the shop held 600. A deposit was made twice likewise.

**The cause.** The fix for [bug 19](bug-19-failed-but-paid.md) trusted IndexedDB that an aborted transaction changes nothing. Chromium reports a commit whose sync fails as aborted, and finds it in its log at the next open.

**The fix.** In [`browser-store.ts`](../../web/core/wallet/store/browser-store.ts), each write adds a random name to a short list beside the purse. After an abort the store connects anew and writes again whatever it finds. A read would not do: only a later commit keeps the aborted one from coming back.
The list then says whether the write counts, and the call goes on, or fails with 704. If that cannot be settled, the error is 722: "may have been written down… Do not repeat it unless the history lacks it after a reload". The store answers no read until it has written again, and the first screen shows no history meanwhile.
All writes go this way, those of `accept` too. The command line has had the like since bug 19.

**The tests.** In `web/browser-test/full-storage.test.ts`, `a redemption whose commit is called aborted…` and two of `…whose commit cannot be settled…` failed before the fix. A fourth has a commit that really is lost. They imitate the browser's report.
The first case, with real failed syncs in Chromium and a member who does as the screen says, pays once in 8 of 8 runs: the commit's sync or the one before, failing once or for a while.

**What it cost.** A second key in the database. A call can now throw 722 and yet pay, which a caller of the library must heed. While the disk stays bad, the first payment that meets it is told "may have", even if it was not written.
