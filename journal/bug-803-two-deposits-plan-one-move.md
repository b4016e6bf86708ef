# Bug 803: Of two deposits at once from several accounts, one gets a false 602

**Open. Found by** a separate test of the wallets, in four runs of six. It is older than the fix of [bug 741](bug-741-waiting-deposit-counted-twice.md). No fix has been built.

**How it shows.** The web wallet begins two deposits at once, and each must gather from several accounts. One is refused, though the accounts cover both. No money is lost, and in turn both pass.

**Cause.** Both plan the same move. `prepareDeposit` throws the second one's refusal, and does not plan again. A new plan would have to leave alone what the other has gathered, which is written down nowhere.

**Test.** `web/test/known-bugs.test.ts`, which is expected to fail.
