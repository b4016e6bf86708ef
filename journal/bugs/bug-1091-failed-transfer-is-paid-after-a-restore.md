# Bug 1091: a restored shop pays a refund or payout that had failed

**Mended.** A separate test of the wallets and the shop found it.

A refund failed with 712, and was made under a new key. After a restore both calls were repeated, and the first key paid too. A payout that was `pending` in the backup needed no repeat: the shop paid it at its start.

## The cause

Only the books knew that a key had failed. To the wallet and the ledger it was free.

## The fix

The shop says `failed` only after it has *closed* the key: it files a mark under the tag that the payment would take (`crates/wallet/src/operations/marks.rs`). The ledger takes one of the two, so no copy can pay it afterwards, and each finds the error's code.

A failure now lasts, so the shop names the errors that are final, and waits out all others. It used to name those that pass. Too little money is final only if none that would cover it is on its way in.

A mark needs a note. A shop that holds nothing therefore [waits for one](bug-1109-refused-payout-is-paid-after-a-restore.md). Saying `failed` at once and filing the mark with the next sale was rejected: a shop that is lost in between would pay.

## What it costs

- A failure costs the fee of one change. An empty shop answers `pending`, where it used to say `failed`.
- A transfer that was accepted just before the shop ran empty stays `pending` until there is money.
- Release 0.5 left no mark, so its failures are known only to backups that came after them.

The tests are `a_transfer_that_has_failed_is_not_paid_after_a_restore`, `nothing_is_paid_twice_and_the_statement_adds_up_whenever_a_backup_is_put_back` and those in the wallet's `marks.rs`.
