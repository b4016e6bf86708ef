# Bug 255: What the ledger cannot tell the command-line wallet

**Open.** Separate tests and a review of the wallets found these. [`known_bugs.rs`](../crates/wallet/tests/wallet/known_bugs.rs) shows each. The first three are [the web wallet's too](bug-281-what-the-ledger-cannot-tell-a-wallet.md), where the options are weighed.

| How it shows | The cause |
|---|---|
| A request that was paid offline is paid again after a restore. | That payment makes no request at the mint. |
| An overtaken device doubts a token that its payee had claimed. | The mint does not say who spent a note. |
| A disk image shows what its original has paid offline. So does a device that `977a911` has overtaken. | Neither uses the next tag, or files a notice. No spent note is handed out online. |
| `account` leaves out what another device has redeemed. | Only a search finds those accounts. It would show the guardians the other device's past and next tags, unasked. The wallet says what the sum leaves out, and `restore` finds it. |
