# Bug 231: one unit could fill the reserve's disk

**Mended.** It showed under the default `--transfer-fee 0`, and is what [bug 82](bug-82-free-transfers.md) left.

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

**The fix** joins two of the options above, each of which covers the other's fault. A credit or a payout brings 16 free transfers, and a transfer hands half of the rest to its payee, so new keys gain nothing. The reserve need not follow money through a mint: a payout has cost its member a note, at the mint's fee.
Beyond those, all members share 262,144 lines, which grow back by one every 10 s. Whoever uses them up takes nobody's own, and a whole balance can always go to a mint or a bank. Nobody is charged anything, and a transfer that must wait is `busy`, which settles nothing.

Recorded refusals take from the shared lines too, since each new key that has had money had room for 64. Cash that a member takes back from the counter brings no new ration.

**What it costs.** One member can still add 8,640 transfers a day, about 2.3 MB, or three times the lines by way of the counter. They get 262,144 more at each start of the reserve. Meanwhile a member who has made 16 transfers since their last credit or payout must wait, or move their whole balance.
A reserve with no fee whose members honestly make more than that must charge one. Memory has about 20 bytes for each account with a ration. No format changes: a start works the rations out from the journal.

**What it does not cover.** A mint with `--note-fee 0` lets a member redeem without end, and the reserve must pay. That is [bug 120](bug-120-full-disks.md), and the fee has no default.

**The tests.** reserve-server: `one_member_does_not_grow_the_journal_without_end`, which tries six ways, and `other_members_pay_on_once_one_has_used_up_what_all_share`. They run with 40 shared lines.
On real processes, a holder of 0.01 made 262,175 transfers in 151 s and was then told `busy`. Another member deposited afterwards.
