# Bug 470: a loop of calls on a `NodeStore` filled the memory

**Found by** a separate test of the wallets.

**How it showed.** 5,000 awaited calls of `history` grew the process by about 350 MiB. In `c2d3a44` it was 13.

**Cause.** Since [bug 282](bug-282-opening-undid-a-commit.md) each call opens and closes the database. Node frees a closed one only in its event loop, and a call never waited for that.

**Fix.** A call waits for `setImmediate` after it has given up the lock. It had nothing else to wait for, since all of its work is synchronous. The locking is unchanged.

**Cost.** One turn of the event loop for each call. Calls that are all begun at once still hold about 100 kB each until that turn.

**Test.** "Each call lets the event loop turn", in `web/test/sharing.test.ts`.
