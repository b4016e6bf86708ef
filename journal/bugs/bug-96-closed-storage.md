# Bug 96: after a full disk, an open web wallet never worked again, and did not say so

**Mended.**

**Who found it.** A tester, in a separate review of the wallets.

**How it showed.** A till took a token offline. Its disk was full for a few seconds, and Chromium closed the connection to IndexedDB. With room and a network again, the first screen looked normal and the wallet sent nothing. The payer took the token back.
A page that was opened while the disk was full said for good that the browser stores nothing, with no warning against clearing the site's data.

**The cause.** The store connected once. What a closed connection throws was no error 704, the only one that the first screen showed, and a failed `overview` left the last one in view.

**The fix.** Every failure of [the store](../../web/core/wallet/store/browser-store.ts) is error 704 and ends the connection, and the next call connects anew. That may bring back [an aborted commit](bug-95-aborted-and-yet-paid.md), so a new connection first writes again what it finds.
The screens read the wallet every 3 s. While that fails, or the wallet cannot be opened, the warning takes the first screen's place. The first screen also shows every error of `resume` but silence.

**The tests.** `a till whose storage was closed on it…` and `a page whose storage cannot be opened…` in `web/browser-test/closed-storage.test.ts` failed before the fix.
In the first cases, on a really full file system, the till reissues the token by itself and the payer's `take-back` is refused, in 4 of 4 runs.

**What it cost.** One more read of the purse every 3 s. The backup cannot be shown while the database cannot be opened, in a page that has not yet read it.

## The fix hid the backup from a full browser

**Mended.**

**Who found it.** A tester, in a separate review of that fix.

**How it showed.** In Chromium, a page was opened with its site over the quota. "Show the backup" did nothing, at 3 of 3 presses, where it had worked before the fix. The screen said that "this may have been written down all the same" (722), though the member had done nothing. With room again, the warning stayed until "Try again".

**The cause.** Only the first connection is spared the writing again. But `overview` writes at once, a full storage aborts that, and from then on no read was answered. The test of this case made `put` throw, which keeps the connection. Chromium aborts the transaction.

**The fix.** While the store cannot be read, [`backup` and `words`](../../web/core/wallet/wallet.ts) answer from the purse that was read last. The warning offers the backup also when the storage fails later. `Runner.sync` changes nothing, so its error is 704 and never 722. The screens also try every 3 s before the first `overview` has worked.

**The tests.** `a page that is opened while every commit is aborted…` and `a page whose commits are aborted from some time on…` in `web/browser-test/full-storage.test.ts` abort the transaction, and failed before the fix.
In the first case the words show at 3 of 3 presses, and the first screen comes back by itself.

**What it cost.** A copy of the purse stays in memory. Such a backup may lack the payee of a locked payment that was made since the last read.

## The fix left a till waiting for events that never come

**Mended.**

**Who found it.** A tester, in a separate review of that fix.

**How it showed.** A till took 12 tokens offline, and went online while its disk was full now and then. With a sound disk, some tokens stayed "not final" until a reload. More rarely, every read and write of a tab hung.

**The cause.** When Chromium closes a connection, a transaction that has just begun may get neither `complete` nor `abort`. Its operation then counted as running for ever. An `indexedDB.open` just after that may get no event either, and every later call waited for it.

**The fix.** In [the store](../../web/core/wallet/store/browser-store.ts), the end of a connection fails all that waits on it, and a write is then settled as after an abort. A transaction that gets its turn after that changes nothing. Opening is given up after 10 s, and tried again by the next call.

**The tests.** Two of `a till carries on though its storage closes and one … is never answered` failed before the fix. They imitate the browser's silence. `a redemption that has failed with its connection…` fails if a late transaction may write.
In the first case, Chromium left a transaction unanswered in 4 of 4 runs, and each time the till reissued all 12 tokens by itself.

**What it cost.** One failure also fails the other calls on its connection. A database that takes over 10 s to open shows the warning meanwhile.

**A last review** found no hang and no lost write in 31 rounds. But with 2 s for each sync, the screen's retries queued up writes, and the wallet took 61 s to open where it had taken 18. They now share one, which gave 45 s.
`those who wait for a slow disk at the start share one write` failed before.
