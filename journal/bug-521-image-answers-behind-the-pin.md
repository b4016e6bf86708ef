# Bug 521: an image of the reserve gave verdicts although the pin showed it to be old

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

At first a round without answers let verdicts through. So an image paid twice while the guardians were down, and for up to 3 s after a cold start.
Now transfers and debits get 630 until the journal has the pins of t guardians, or the keeper's word. A reserve that cannot call out takes the pin from each guardian's first question after its row. That is not signed, so it makes no copy.
With several mints, one mint's pins are enough, or its guardians could stop the others' members.

**The cost.** If the reserve starts while its mints are closed, no account pays until one opens. If they have ended for good without a wind-down, the keeper runs `reserve confirm` once.

**What remains.**

- An image from between `confirm` and the next pins holds the keeper's word. "Confirm, image, pay, the image is put back" and "backup, pay, the backup is put back, confirm" leave every disk the same, and the second must go on.
- With several mints, an image passes if one mint has pinned nothing since. It also passes if it is from before any guardian had stored a row.
- An image from after a wind-down passes while the guardians are down. It sees the same as the original once they have gone for good, and members must then reach their money unaided.
- Reads do not wait.

**The tests.** federation: `an_image_that_lacks_a_pinned_movement_gives_no_verdict_and_has_no_approvals`, `an_image_that_lacks_a_pinned_movement_gives_no_verdict_while_the_guardians_are_down` and `the_keepers_word_opens_the_accounts_for_good_if_the_guardians_are_gone`.
reserve-server: `a_reserve_that_cannot_call_out_gives_verdicts_only_if_it_has_the_pins_that_it_is_asked_about`.

**Expected to fail.** federation: `an_image_from_just_after_the_keepers_word_gives_no_verdict_behind_the_pin`.
