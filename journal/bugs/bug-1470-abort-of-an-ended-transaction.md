# Bug 1470: the web wallet aborted a transaction that the browser had ended

**Mended.**

**Who found it.** CI, in one run of `a tab that outlives the clearing of the site's data turns to the new wallet`. That test nearly always passed.

**How it showed.** Ten seconds after the site's data was cleared, the open tab threw `Failed to execute 'abort' on 'IDBTransaction': The transaction has finished`, twice, and nothing caught it. No money was at risk.

**The cause.** A transaction that does not get its turn is aborted after 10 s, and only its first answer or its `abort` event stopped that timer. When Chromium closes a connection, a transaction that has just begun [may get no event](bug-96-closed-storage.md). The timer then ran out, and `abort` throws for a transaction that has ended.

[The store](../../web/core/wallet/store/browser-store.ts) took a transaction to be alive in four more places, and one screen took a write to succeed:

| when | what happened |
|---|---|
| A transaction ended with no event, and its connection stayed open. | The member was told to close another tab. |
| It ended before a write's first record. | The same uncaught error. |
| It ended between two reads. | The caller got the browser's own exception, with no code, in place of error 704. |
| It ended before the table was made. | An uncaught `TransactionInactiveError`. |
| The write behind "Forget them", on the backup's screen, failed. | An uncaught error, and the screen said nothing. |

**The fix.** One function aborts, and tells whether the transaction was still alive. Only then is another tab blamed. Each of the store's other failures is error 704. "Forget them" is a form, which shows its error.

**The tests.** The eight tests in `web/browser-test/browser-store.test.ts` end a transaction at each of those moments, in Chromium with a stopped clock. All failed before the fix, four with CI's message from the timer. So did `former words that cannot be forgotten stay, and the screen says why`, in `full-storage.test.ts`.

**What it cost.** Nothing in speed or formats.

**What was not done.** Stopping the timer when the connection closes would have mended only the case that CI met.
The file of tests in which it showed took 277 s, and is now three: `mishaps`, `full-storage` and `closed-storage`. That shortens a run of these alone, but hardly CI: the old file ended as the 864th of 2,656 tests, and the pool is full until its end.
A page's error also failed every later test of its file, since the list of errors was never emptied. It now fails only its own.
