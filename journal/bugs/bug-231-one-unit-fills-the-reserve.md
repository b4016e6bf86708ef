# Bug 231: one unit can fill the reserve's disk

**Open** under the default `--transfer-fee 0`. It is what [bug 82](bug-82-free-transfers.md) left.

**How it shows.** A holder of one unit transfers it again and again, at about 270 bytes each. On a full disk the reserve stops, and loses nothing.

**The cause.** A transfer is free, and the journal is kept for ever.

| option | why not |
|---|---|
| a default fee of 1 | Nobody could deposit all that was credited, in every mint that is upgraded. |
| a few free transfers for each account | The unit moves on to a new key. |
| a few for each of the keeper's credits | The reserve cannot follow a credit through a mint, so honest members would run out. |
| a pace for free transfers, or a margin on the disk | The disk fills later, or nearly, and the same holder then keeps honest transfers out. |

These were reasoned, and not built.

**The attempt that lost** is [a patch](../patches/bug-231-least-fee.patch): 262,144 free transfers, as many again for every 8,192 credits, and then a fee of 1. On real processes it stopped one unit after 262,143 transfers.
A separate review found it worse than the bug. That holder makes every member pay a fee that the keeper never set, an old reserve may begin to charge at its upgrade, and a transfer that was quoted as free is charged unasked.

**The test.** reserve-server: `one_unit_does_not_grow_the_journal_without_end`, which is expected to fail.
