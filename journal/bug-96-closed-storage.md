# Bug 96: after a full disk, an open web wallet never worked again, and did not say so

**Mended.**

**Who found it.** A tester, in a separate review of the wallets.

**How it showed.** A till took a token offline. Its disk was full for a few seconds, and Chromium closed the connection to IndexedDB. With room and a network again, the first screen looked normal and the wallet sent nothing. The payer took the token back.
A page that was opened while the disk was full said for good that the browser stores nothing, with no warning against clearing the site's data.

**The cause.** The store connected once. What a closed connection throws was no error 704, the only one that the first screen showed, and a failed `overview` left the last one in view.

**The fix.** Every failure of [the store](../web/core/wallet/browser-store.ts) is error 704 and ends the connection, and the next call connects anew. That may bring back [an aborted commit](bug-95-aborted-and-yet-paid.md), so a new connection first writes again what it finds.
The screens read the wallet every 3 s. While that fails, or the wallet cannot be opened, the warning takes the first screen's place. The first screen also shows every error of `resume` but silence.

**The tests.** `a till whose storage was closed on it…` and `a page whose storage cannot be opened…` in `web/browser-test/mishaps.test.ts` failed before the fix.
In the first cases, on a really full file system, the till reissues the token by itself and the payer's `take-back` is refused, in 4 of 4 runs.

**What it cost.** One more read of the purse every 3 s. The backup cannot be shown while the database cannot be opened, or opened again and written.
