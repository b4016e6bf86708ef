# Bug 741: A deposit that waited was counted twice

**Found by** a separate test of the wallets.

**How it showed.** An account had 10,000. While a deposit of 5,000 waited for the guardians, the web wallet refused one of 2,000 with error 602, beside "At the reserve 5,000".

**Cause.** The wallet took every `transferring` deposit off the reserve's balance, though that step lasts beyond the transfer. It did the same with a deposit that began while the balance was read.
It also left out the reserve's fee on both, and so could send a transfer that the account did not cover.

**Fix.** It asks the reserve which of the waiting transfers are made, before and after it reads the balances, until the two answers agree. Only the others are taken off, with their fees.
If another deposit began meanwhile and may have taken the money, it plans again. Writing the verdict down would not do, since that answer can be lost.

The command line takes nothing off, so it has no false 602.

**Cost.** While a deposit waits, another one reads the paying account's transfers once or more. The reserve's terms are read before the balance, which is one more round trip.

**Test.** The two tests with "counts once" in `web/test/accounts.test.ts`.
