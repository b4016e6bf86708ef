# Bug 1104: an image is not noticed if only a payout of notes at hand came after it

**Mended,** but for a payout that leaves too little for a fee ([bug 1108](bug-1108-image-before-a-whole-payout.md)). A separate test of the shop found it.

At a mint with a fee, a shop paid 163.84 out and was then started from an older image. Its balance read 299.48 for 135.64, and a removed API key paid 60.00 to its holder.

## The cause

The shop knows an image by the next tags of its series. To save a fee, a redemption to a named account filed no pointer if its notes were at hand, so it took only the tag of its key.

## The fix

The shop pays with `pay_at_most_once`, which files the pointer whenever the wallet can afford it. Such a payout now costs the fee of one change, as any other does.

Asking at each start whether the held notes are spent was rejected. It would show the mint those notes, and so tie them to each other and to the shop.

The test is `an_image_from_before_a_payout_of_notes_at_hand_is_noticed`.
