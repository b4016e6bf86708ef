# Bug 1108: an image from before a payout of the whole balance is not noticed

**Open.** A separate test of the shop found it by reading, beside [bug 1104](bug-1104-image-before-a-payout.md).

At a mint with a fee, a payout of the whole balance leaves nothing to pay for a pointer, so it takes no tag of the wallet's series. If no sale follows it, an older image shows its old balance, and an API key that was removed in that time works again.

Asking whether the held notes are spent would show them to the mint. A fix would give such a redemption a counter's tag as its second, which the restores of both wallets must then understand. None was tried.

`an_image_from_before_a_payout_of_the_whole_balance_is_noticed` is expected to fail.
