# Bug 255: What the ledger cannot tell the command-line wallet

Separate tests and a review of the wallets found these. `known_bugs.rs` shows each row. The first three are [the web wallet's too](bug-281-what-the-ledger-cannot-tell-a-wallet.md).

| How it shows | Two histories that look the same | What would tell them apart |
|---|---|---|
| A request that was paid offline is paid again after a restore. | The lost device paid request A, or request B of the same amount, with the same notes. The ledger is the same, and one of them must be paid. | A mark that the payee files. That was [built, and lost](bug-540-paid-offline-and-again.md). |
| An overtaken device doubts a token that its payee had claimed. | Of two tokens for 8, the first was claimed and the second taken back, or the other way round. Only the inputs digests differ, and they are salted. | A ledger that keeps who spent each note, or one more request by each restore. Neither was built. To go by the restore's sum was [built, and lost](bug-541-claimed-tokens-doubted.md). |
| A disk image shows what its original has paid offline. So does a device that `977a911` has overtaken. | The original has paid, or has not. Only the notes' own serials differ. | Naming all notes at each `balance`, which links all of a member's payments. `check --all` does so on request. No spent note is handed out online. |
| `account` leaves out what another device has redeemed. | The other device has redeemed, or has not. Only the records under its tags differ. | Asking for those tags, which links that device's past and next requests, unasked. `restore` does so on request. |

In the last case the wallet no longer gives its sum as the whole. `account` reads the restore notices first, and then says "at least", with `is_partial` in JSON. While the mint is silent, that delays it by 5 s.

**Since then** [a request is paid once](../paying-once.md), an overtaken device tests which tokens were taken, and `account --all` finds the other payouts. What a copy counts is a limit of the design.
