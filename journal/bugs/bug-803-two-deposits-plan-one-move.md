# Bug 803: Of two deposits at once from several accounts, one got a false 602

**Found by** a separate test of the wallets, in four runs of six. It is older than the fix of [bug 741](bug-741-waiting-deposit-counted-twice.md).

**How it showed.** The web wallet began two deposits at once, and each had to gather from several accounts. One was refused, though the accounts covered both. No money was lost.

**Cause.** Both planned the same move, and `prepareDeposit` threw the second one's refusal.

**Fix.** It reads the balances and plans again. It throws only if the same move is refused twice, so a reserve with stale balances cannot keep it going. The command line runs one command at a time. The fix of [bug 805](bug-805-deposits-at-once-waste-fees.md) has since replaced this one.

**Cost.** A refused move and a new reading for each collision. If the reserve charges for transfers, the new plan may need more of them than was quoted.

**Test.** "two deposits at once both gather from several accounts" in `web/test/accounts.test.ts`.
