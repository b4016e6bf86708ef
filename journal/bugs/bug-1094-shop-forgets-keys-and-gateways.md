# Bug 1094: a shop forgets new keys, and stays on a gateway that is gone

**Mended.** Separate tests of the wallets and of a changed roster found it.

A shop that was killed within 30 s of a rotation held notes of a keyset that it had not saved, and failed a payout with 712. With a pending order in that keyset it did not start. After an amendment of the gateways it called only the old one.

## The cause

Only the upkeep saved amendments, every 30 s. The routes were made once, at the start.

## The fix

The shop saves what it has learnt before and after each sweep, and before it ends a transfer. The same call makes the routes anew if the gateways have changed.
Money in a keyset that the wallet has not heard of makes a transfer wait, and a pending order waits for its keyset in the background.

The tests are `a_shop_saves_new_keys_before_it_says_paid` and `a_shop_moves_to_a_new_gateway_by_itself`.
