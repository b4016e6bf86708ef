# Bug 805: Deposits at once wasted transfer fees

**Found by** a separate test of the fix of [bug 803](bug-803-two-deposits-plan-one-move.md). It is older than that fix.

**How it showed.** With a transfer fee of 10 and six accounts of 1,000, the web wallet began five deposits of 1,170 at once. Four were made, for up to 170 in fees, and one got 602. In turn, all five cost 100.

**Cause.** A deposit made its moves before it was written down, so another could move on what it had gathered.

**Fix.** The moves are written down with the deposit, and are its first step, `gathering`. That write begins nothing if another deposit has begun since the plan, and a plan leaves out what waiting deposits will take. So the store's transactions put the plans in one order.

A lock around the moves was not built. Node's processes share none that outlasts a write, and a frozen tab would hold up all others.

**Cost.** Of n deposits at once that must gather, the last reads the balances up to n times. If the reserve falls silent during the moves, the deposit is pending, where the call threw 721.
A move that is refused, or that gets no verdict because another device has emptied its account, fails the deposit. The call then begins one more, so the history has both.

**Tests.** `web/test/accounts.test.ts`: deposits at once, a tab that dies while it gathers, and another device that takes a move's money.
