# Bug 648: With a fee, a small deposit cannot pay three prices offline

**Open. Found by** a separate test of the wallets, in both. No fix has been built.

**How it shows.** A fresh 600 at a fee of 1 cannot pay 99 offline: error 713.

**Cause.** Two promises conflict. Any three prices up to 100 take about 21 small notes, and a stock may cost at most 1% of the deposit, which buys 6.

**Test.** `web/test/known-bugs.test.ts`, which is expected to fail.
