# Bug 1102: a refund that the owner has taken back stays `done`

**Mended.** A separate test of the shop found it. After `take-back` of a refund that nobody has claimed, the API still showed its dead token, and a new refund of that order got error 755.

**The cause.** The books wrote a transfer's ending once, and nothing held them against the wallet afterwards.

**The fix.** At each start, and before each new refund of an order, the shop looks its refunds by token up in the wallet. One that has come back reads `taken_back`, has an event, and counts only with what its customer had spent. A start also asks the ledger about those that a wallet has no word of, since it was restored from its words.

It is not `failed`, since a program makes a failed refund anew, and the owner may have paid that customer in another way. It needs no mark: a copy that has not heard of the return counts the refund in full, and so refunds too little.

**What it costs.** The API has one more status and one more event. The books' format is the same: such a row is `done`, with less `paid` than its amount. The first start after a restore from the words reads each refund by token, with three calls each. At first the shop opened only then, and a separate test's 1,000 refunds kept it closed for 142 s behind a gateway's default limit. It now reads them while it is open, so such a refund reads `done` until its turn has come: see [bug 1676](bug-1676-restored-order-reads-pending.md).

The test is `an_order_whose_refund_was_taken_back_can_be_refunded_again_and_only_once`.

Separate tests of that fix found four gaps.

- A refund that was taken back in part stayed `pending` after a restore, since the shop took that outcome for unfinished. That is mended: `a_refund_that_was_taken_back_in_part_ends_after_a_restore`.
- An image that had the refund as unclaimed never read its return tag, so it read `done`. The shop now reads the return tags of all its refunds by token when it notices an image, and those of an order before each new refund of it. That is one more read, which names no note. The test is `an_image_learns_that_a_refund_was_taken_back`.
- A `take-back` that was killed is finished by the shop, after its start has looked. It now looks again once it has finished what was pending: `a_take_back_that_the_shop_has_finished_ends_its_refund`.
- After a restore from the words, the ledger was asked only at that order's next refund: `a_start_after_a_restore_from_the_words_finds_a_refund_that_was_taken_back`.
