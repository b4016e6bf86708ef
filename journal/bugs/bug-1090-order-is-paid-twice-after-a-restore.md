# Bug 1090: a restored shop takes a second payment for one order

**Mended.** Two separate tests found it: one of an operator's year, and one that followed other projects' bug reports.

An order was made and paid after the backup. The shop was brought back, and its program repeated the call that made the order. It was `open`, with another request, and the customer paid again. A refund of it got 752.

## The cause

A request's salt, and so its tag, came from a random page. Nothing in the ledger belonged to the order's `id`.

## The fix

The salt follows from the words and the `id`. An order with no `id` gets one from its `Idempotency-Key`. Before the shop makes or denies an order that its books lack, it reads that tag (`crates/shop/src/recall.rs`).

Pages existed so that a restore can find a token between its cashing and its sweep, and a restore cannot enumerate ids. So a page's tags now go to the *claims*: a token is reissued under the next tag of a page, and takes the order's tag as its second.
Both wallets' restores find that as they are. The record under a second tag has no outputs, which a first try overlooked, so the shop follows its memo to the first tag. Two copies that share a page now only cost each other a try, so a page no longer ends after 10 s. That timer is gone, with the map of covered pages.

The fee hides a token's amount from whoever has only its record, so the claim's salt carries it. A repeat with another amount is then error 753, and not a paid order.

| Option | Why not |
|---|---|
| A counter's tag as each claim's second | At most 100 can be under way, and spent tokens use them up. |
| The order's tag first, and the page's second | Both wallets' restores would need a second hop. |
| Asking only when the books are known to be a backup | A disk's image does not know. |

## What it costs

- An order with an `id` or a key takes one more call to the mint, which those that come together share. By the count of calls, a gateway's default limit now serves about 3 payments a second, and not 5. That was not measured.
- While the mint is down, such an order cannot be made (757). The till's orders have neither, and still can.
- A token's cashing uses two tags. Guardians see when an order is made.
- No stored format changes. A request of release 0.5 keeps its tag, so an order that 0.5 has made must be in the backup to be known.

The tests are `an_order_that_came_after_the_backup_is_paid_once` and `an_orders_id_is_enough_to_find_its_token_with_the_amount_and_the_notes`.
