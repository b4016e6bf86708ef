# Bug 1105: an image from before a restore is never noticed

**Mended.** A separate test of the shop found it.

A shop was moved with its words, sold on, and was then started from an image from before the move. Its balance was 0 of 200.00, a refund failed for good, and a void API key paid 40.00 out of the next sale.

## The cause

A restore draws a new series, so the image's next tags stay free for ever.

## The fix

At each start the shop also reads the restore notices that are new to its wallet. One of these words that this wallet has not filed makes it an image: it voids its API keys and restores its wallet. The reading changes nothing, so a crash cannot lose the sign. All wallets read the same pages, and no note is named.

The wallet's memory of another device was rejected as the sign. A shop that had read a notice long ago, and sold on since, would lose its keys at its next start.

## What it costs

- A start takes one more call. A new shop reads all pages of notices once.
- The ledger does not show whether the other device is a shop. A stopped shop whose words were restored elsewhere therefore voids its keys and takes its money back, also from a shop that runs there.

## A wallet command that runs first

That reads the notice, and so ended the sign. The books now remember the last such notice that the running shop has heard of, and a start at which the wallet knows a later one counts as an image's.

The tests are `an_image_from_before_a_restore_is_noticed`, and the same `…_although_a_wallet_command_has_run_on_it`.
