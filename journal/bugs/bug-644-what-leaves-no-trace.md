# Bug 644: Three losses that leave no trace under the member's words

**Found by** a separate review of the documents, which admit each. No fix has been built.

| What happens | Why the wallet cannot mend it |
|---|---|
| A device is lost with a token that it took offline, even a final one. The words do not restore that. | The device has sent nothing. The ledger is the same as if the token had never been handed over, and a lock's payee is hidden under the payer's words. With the payer's copy, `receive` or `recover` gets the money. |
| A shop takes a token and denies it. The payer has no proof. | The ledger is the same as if the payer had spent those notes elsewhere. A locked token would give a proof, but [lose the money whenever a shop is down](../payment-requests.md#which-token-a-shop-gets). |
| `977a911` restores the words. The old device shows its balance until a payment or `check --all`. | That release files no notice. Only a question about the wallet's own notes or tags would tell, and that [names the wallet](bug-30-linking.md) each time. |

**Since then** a shop gets [a cheque](../paying-once.md), which it cannot deny. An open token and a restore by `977a911` are limits of the design. Their tests are in `web/test/limits.test.ts`. A final token is [found in its request's slot](../slots.md).
