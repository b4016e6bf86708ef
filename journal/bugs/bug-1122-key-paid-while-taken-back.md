# Bug 1122: a key reads as paid while its token is taken back

**Mended.** A separate test of the wallets found it.

`take-back` was pending for a token with a key. A repeat of the `send` exited with 0 and printed no token. The take-back then ended, and nobody was ever paid.

## The cause

A token that is being taken back still stands under its key, and every status that was no failure counted as done. That also went for a token of which a part was spent and the rest came back.

## The fix

`pay_once` first carries the take-back to its end, and is pending if it cannot. It then pays anew if all came back. If only a part did, the result is error 723 with status 3.

`a_key_is_not_called_paid_while_its_token_is_taken_back_nor_if_a_part_came_back` shows both.
