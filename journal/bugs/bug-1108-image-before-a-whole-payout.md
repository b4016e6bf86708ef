# Bug 1108: an image from before a payout of the whole balance is not noticed

**Mended.** A separate test of the shop found it by reading, beside [bug 1104](bug-1104-image-before-a-payout.md).

At a mint with a fee, a payout of the whole balance leaves nothing to pay for a pointer, so it takes no tag of the wallet's series. If no sale follows it, an older image shows its old balance, and an API key that was removed in that time works again.

**The fix.** At a mint with a fee, each start asks whether the wallet's largest note is spent. Giving such a redemption a counter's tag as its second would have changed the restores of both wallets.

**What it costs.** One more call at a start. The guardians see that note's serial before it is spent, beside the shop's next tags, which they saw already.

The test is `an_image_from_before_a_payout_of_the_whole_balance_is_noticed`.
