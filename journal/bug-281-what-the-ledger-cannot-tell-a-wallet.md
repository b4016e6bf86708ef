# Bug 281: What the ledger cannot tell a web wallet

Separate tests and a review of the wallets found three things. The web wallet mends the first two as the command line does.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A request that was paid offline was paid again after a restore. | That payment makes no request at the mint. | The token has a [mark](bug-540-paid-offline-and-again.md), which its payee lists. | `marks.test.ts` |
| An overtaken device doubted a token that its payee had collected. | The mint does not say who spent a note. | The [restore's sum](bug-541-claimed-tokens-doubted.md) tells, unless a copy has used the wallet's next tag. | `notices.test.ts` |
| Data that is put back shows what its original has paid offline. | The original has used no tag. | None. | |

A piece of a QR code has no hyphen, and a page of `c2d3a44` would refuse one. So there an `I` stands before the mark.

**Open,** each with a test in `web/test/known-bugs.test.ts`: the third, and the first if the payee lists no mark.
[Bug 255](bug-255-what-the-ledger-cannot-tell.md) has the histories that look the same. A copy hands out [no spent note online](bug-560-old-notes-unasked.md), and the first refusal corrects its balance.
