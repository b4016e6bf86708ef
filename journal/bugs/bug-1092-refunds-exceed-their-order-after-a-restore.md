# Bug 1092: after a restore, refunds exceed their order

**Mended.** A separate test of the wallets and the shop found it.

An order of 25.00 was refunded with 2.50 and then with `all`. After a restore the second call was repeated first. The shop took `all` for 25.00, found 22.50 under that key, and called the refund `failed`, so its program paid it anew.
Any new refund before the repeats could exceed the order too.

## The cause

Only the books knew an order's refunds. A payment's record follows from its key, and a key that the books have lost cannot be guessed.

## The fix

Before a refund is paid, the shop lists it in the ledger, as a mark under the next tag of a key that follows from the order (`crates/shop/src/refunds.rs`). Each copy counts the marks before its own, so two cannot both take what is left.
A call that is new to the books first reads that list and its own key's tag. `all` then means what it meant the first time. A key that the ledger has for another payment is error 753, and never `failed`.

## What it costs

- A refund takes one more request, with its fee, and a few reads.
- While the mint is down, a refund of `all` is error 757. One with an `amount` is `pending` after 10 s, and fails with 755 if it does not fit.
- A refund that a lost shop has listed and not paid holds its amount until its call is repeated.

The test is `refunds_that_the_books_have_lost_still_count_against_their_order`.
