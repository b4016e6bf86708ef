# Bug 1098: a shop on an old disk image takes a removed key, and answers from its old state

**Partly mended:** see [what is open](#what-is-open). A separate test of the shop found it.

A removed API key paid 60.00 to its holder. The balance lacked all later sales for good, an order was refunded twice, and events got numbers that had been used.

## The cause

The shop knew old books by their anchor and their watermark, and an image has both.

## The fix

At each start the shop reads its wallet's next 8 tags. If one has a record, another device has gone on from these files. The shop then does what it does for a backup, which voids its keys and skips its numbers, and restores its wallet. Until it knows, it moves no money.

| Option | Why not |
|---|---|
| `look_for_copy` | It asks about one tag, and not at all for an empty wallet. |
| Refusing to start, as for a copy | Payers' deliveries would wait for the owner, and a node is to catch up by itself. |
| Filing each removal of a key as a mark | It would keep the other keys, and see a removal with no later sale. It needs a new table, and there was no time for it. |

## What it costs

- After any start, refunds, payouts, lists, sales and the balance get error 757 until the mint has answered once. If no gateway does, that question goes to the guardians.
- The guardians see the shop's next 8 tags.
- An image that is started beside the running shop takes its money, until that is restored in turn.

The test is `a_shop_on_an_old_image_voids_its_keys_and_catches_up_before_it_answers`.

## An image that lacks no payment

The removal of a key now files a mark, as [other revocations](bug-1101-cancelled-order-is-open-after-a-restore.md) do. That takes the wallet's next tag, so any older image is noticed. The test is `a_key_that_was_removed_at_a_running_shop_stays_removed_on_an_image`.

`key remove` waits for that mark. If the shop is stopped, the command opens the wallet, makes sure that the folder is no image, and files the mark itself (`crates/shop/src/owner.rs`). It then holds the wallet, so [a start waits](bug-1641-command-keeps-the-shop-from-starting.md) for that moment, or for 15 s if the mint is down. The test is `a_key_that_was_removed_at_a_stopped_shop_stays_removed_on_an_image`.

## What is open

A shop that its own payout has emptied files no mark, so an image from before a key's removal goes unnoticed. The shop files it with its next sale, and [no payout passes it](bug-1640-paid-order-is-open-after-a-restore.md).

Take two histories that pay everything out and then make an image. In one the shop is stopped. In the other a key is removed, and the machine goes back to the image. Their folders are the same. So is the ledger, since it accepts no request without a note or a deposit, and these words have neither. The first shop must keep its keys, or every restart of an emptied shop would lock its program out.

So the only cure is that no payout takes everything, as [a separate review](../review-of-the-tilt-and-the-limits.md) found. That is the greater harm. With [a patch](../patches/bug-1098-keep-a-note-back.patch) that refuses to pay the last note, the three tests that were run and await a payout of everything got `failed`, such as `a_sale_is_announced_until_it_is_heard_and_can_be_refunded_and_paid_out`. The other two options were not built.

| Option | Why not |
|---|---|
| Keeping the last note back | A shop could not refund its only sale in full, or pay out the sum of its sales. The sale in `docs/shop.md` does that, as may any program for release 0.5. At a mint with a fee, marks would also use that note up. |
| Showing one unit less as the balance | `ledger.csv` would not add up to it, and a program that sums its own sales would still empty the shop. |
| Marks that take no note | Strangers could fill the guardians' disks. |

An owner whose command says that the ledger does not have it yet can make a sale of one unit.
`a_key_that_was_removed_after_a_whole_payout_stays_removed_on_an_image` is expected to fail.

## The limit

A shop that has never held a note, or cannot reach its mint, can file nothing, and the command says so. If the machine goes back before the shop has caught up on that, its folder and the ledger are exactly those of a shop that was only stopped. That one must keep its keys, as each test that restarts a shop asserts.
