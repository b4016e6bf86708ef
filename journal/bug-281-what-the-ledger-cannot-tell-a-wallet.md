# Bug 281: What the ledger cannot tell a web wallet

**Open.** Separate tests and a review of the wallets found these. `web/test/known-bugs.test.ts` shows each.

| How it shows | The cause | What we considered |
|---|---|---|
| A request that was paid offline is paid again after a restore. | A token that is not locked makes no request, so the ledger has nothing of the payer's. | Filing a memo once the payer is online. It costs a request and its fee for each payment, and a phone that is lost first files none. |
| An overtaken device doubts a token that its payee had collected. | The mint says that a note is spent, and neither when nor by whom. | Comparing the restore's sum with the balance. It takes a whole search, and decides only when no token was taken back. |
| Data that is put back shows what its original has paid offline. | The original has used no tag. | Asking about every note at each opening, which ties all of a member's payments together. |

None was built. In the last case no spent note is handed out online, and the first refusal corrects the balance.
