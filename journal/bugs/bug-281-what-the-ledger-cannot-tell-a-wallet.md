# Bug 281: What the ledger cannot tell a web wallet

Separate tests and a review of the wallets found these. `web/test/known-bugs.test.ts` shows each. [Bug 255](bug-255-what-the-ledger-cannot-tell.md) is the command line's.

| How it shows | The cause | What we tried |
|---|---|---|
| A request that was paid offline is paid again after a restore. | A token that is not locked makes no request, so the ledger has nothing of the payer's. | [A mark](../patches/bug-281-mark.patch) behind the token, which its payee lists among the restore notices. |
| An overtaken device doubts a token that its payee had collected. | The mint says that a note is spent, and neither when nor by whom. | [Comparing the restore's sum](../patches/bug-281-restores-sum.patch) with the balance and the tokens. |
| Data that is put back shows what its original has paid offline. | The original has used no tag. | Nothing. Only the notes' serials differ, and asking about them at each opening ties all of a member's payments together. |

Both attempts passed their tests, and a review then showed that each was worse than its bug.

- The list of notices would grow with every offline payment, and each restore would read all of it. The mark also shows guardians which requests are offline sales. One that is looked up by its key might work, but needs a new kind of read.
- A copy that has received or paid anything changes the sum. A token that was taken back can then be called collected, which is false, where the doubt is true.

In the last case [no spent note is handed out online](bug-560-old-notes-unasked.md), and the first refusal corrects the balance.

**Since then** [a request is paid once](../paying-once.md), and an overtaken device tests which tokens were taken. What a copy counts is a limit of the design, whose default is in `web/test/limits.test.ts`.
