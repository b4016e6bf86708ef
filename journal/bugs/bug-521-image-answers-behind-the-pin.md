# Bug 521: an image of the reserve gave verdicts although the pin showed it to be old

**Since then** [the reserve waits for its guardians](../reserve-waits.md), which ends what remained here. The rest of this entry describes the earlier fix.

**Found by** a separate review, as a lead: the folder that a move leaves behind still counts as the original.

**How it showed.** A member paid 40, and guardians pinned that. The reserve started from an earlier image. The mint paused, but the reserve paid the same 40 to somebody else, and had a withdrawn seal on its board.

**The cause.** An image has its anchor, as has a folder that was left behind. Only the guardians acted on the pin.

| option | verdict |
|---|---|
| believe a question about a pin that the journal lacks | Anybody can ask one, and would stop the reserve. |
| `confirm` marks the old folder | It does not know where that is, and it misses images. |
| ask the guardians for their signed pins after a start | Chosen. Auditors use that page already. |

**The fix.** Verdicts and approvals wait for one round of that question. If the journal lacks the pins of more than f guardians, the reserve [is a copy](bug-221-reserve-loses-a-credit.md).
A new table, `excused`, holds the keeper's or the operators' word until it has the pins of t. The copy's flag could not: it is clear both before anybody has noticed and after `confirm`.

At first the question was repeated only every 3 s, so after a cold start an image paid twice although the guardians were up.
Now each transfer and debit waits for a new round, until the journal has the pins of t guardians of some mint, or the keeper's word.
A reserve that cannot call out takes the pin from each guardian's first question after its row. That is not signed, so it makes no copy, and nor do the pins of one mint among several. But a reserve that lacks those of more than f in every mint answers 630.

**The cost.** If the reserve starts while its mints are closed, each transfer, debit and receipt waits for a round until one opens. That is 0.1 s, or up to 6 s if guardians hang.

**The attempt that lost** is [a patch](../patches/bug-521-wait-for-guardians.patch): no transfer, debit or payout after a start until t guardians are heard. It stopped the image on real processes.
A separate review found it worse than the bug. A true folder locked members' accounts whenever it started while the mint was closed, and a receipt that the keeper then paid by hand could be paid again.

**What remains.**

- While f or fewer guardians answer, an image gives verdicts. "Image, pay, the guardians stop, the image is put back" and "the guardians stop, the reserve restarts" look the same to the reserve, and the second must go on.
- An image from between `confirm` and the next pins holds the keeper's word. "Confirm, image, pay, the image is put back" and "backup, pay, the backup is put back, confirm" leave every disk the same, and the second must go on.
- With several mints, an image passes unless each shows it to be old, or one mint's guardians could stop the others' members.
- Reads do not wait.

**The tests.** federation: `an_image_that_lacks_a_pinned_movement_gives_no_verdict_and_has_no_approvals`, `after_a_cold_start_an_image_gives_no_verdict_once_the_guardians_are_up`
and `a_true_folder_that_starts_while_the_mint_is_closed_pays_receipts_transfers_and_debits`. reserve-server: `a_reserve_that_cannot_call_out_gives_verdicts_only_if_it_has_the_pins_that_it_is_asked_about`.

**Expected to fail.** federation: `an_image_that_lacks_a_pinned_movement_gives_no_verdict_while_the_guardians_are_down`, `an_image_from_just_after_the_keepers_word_gives_no_verdict_behind_the_pin`.
