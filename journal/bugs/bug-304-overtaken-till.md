# A till that knew of a restore elsewhere called a spent token final

**Found by** a separate test of the web wallet's library.

**How it showed.** The other device had recovered the token. `accept` still returned `isFinal`.

**Cause.** Noticing a restore did not reach the requests in memory.

**Fix.** Each request remembers the purse's `operationsOvertaken`, and is waited for only while that stays the same. It is compared inside the write, so a notice that another tab has read counts too.

**Cost.** One read of the store for each request.

**Test.** `web/test/asking.test.ts`.
