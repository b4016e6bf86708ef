# Bug 540: A request that was paid offline was paid again after a restore

## How it showed

A separate test of the wallets ran `pay --offline`, had the payee claim the token, restored the payer, and paid the request a second time.

## The cause

An offline payer makes no request at the mint, so the ledger had nothing that a restore could find.

## The fix

A restore takes back a token that is not claimed. So only a claimed one matters, and its payee does make a request. The token now carries [a mark](../docs/payments.md#the-mark), which that request files as a restore notice.

| Option | |
|---|---|
| The payer files a memo when it is next online. | A fee for each payment. A device that is lost first files none. |
| The payee works the mark out from its request. | A plain `receive` does not know which request a token answers. |
| A new version of the token. | Payees of `c2d3a44` would refuse it. |
| **The mark follows the token's code.** | They ignore it. No guardian changes, and there is no further request or fee. |

The mark has 6 bytes for the request and 2 by which a restore picks out its own, so that it need not store the whole list.

## The cost

Each such payment adds 24 bytes to the list that all wallets read, and a restore of words that have spent anything reads all of it.
Guardians see that the payee's request is a restore or claims an offline payment. The wallet's files are at version 8.
[Bug 255](bug-255-what-the-ledger-cannot-tell.md) has what is left.

## The tests

[`marks.rs`](../crates/wallet/tests/wallet/marks.rs), and [`backups.rs`](../crates/harbormint/tests/wallet/backups.rs) on real processes.
