# Bug 521: an image of the reserve gave verdicts although the pin showed it to be old

**Found by** a separate review, as a lead: the folder that a move leaves behind still counts as the original.

**How it showed.** A member paid 40, and guardians pinned that. The reserve started from an earlier image. The mint paused, but the reserve paid the same 40 to somebody else, and had a withdrawn seal on its board.

**The cause.** An image has its anchor, as has a folder that was left behind. Only the guardians acted on the pin.

| option | verdict |
|---|---|
| believe a question about a pin that the journal lacks | Anybody can ask one, and would stop the reserve. |
| `confirm` marks the old folder | It does not know where that is, and it misses images. |
| ask the guardians for their signed pins after a start | Chosen. Auditors use that page already. |

**The fix.** Verdicts and approvals wait for one round of that question. If the journal lacks the pins of more than f guardians, the reserve [is a copy](bug-221-reserve-loses-a-credit.md). It asks again every 3 s until it has the pins of t. If the first t answers do not agree, it hears all.
The first deposit asks too. At first it ignored the pins that it got, so the reserve went on calling, which a test of the wallet's routes took for the wallet.
A new table, `excused`, holds the keeper's or the operators' word until then. The copy's flag could not: it is clear both before anybody has noticed and after `confirm`.

**The cost.** The first verdicts after a start wait for a round trip, or for 3 s if more than f guardians hang.

**What remains.** While f or fewer guardians answer, an image gives verdicts. To wait for them would lock members' accounts whenever a mint is down, and for good once it has wound down.
Reads do not wait. Those are choices, and so is this: a reserve with several mints does not act on pins, or one mint's guardians could stop the others' members.
An image from between `confirm` and the next start holds the keeper's word, and passes.

**The test.** federation: `an_image_that_lacks_a_pinned_movement_gives_no_verdict_and_has_no_approvals`.

**Expected to fail.** federation: `an_image_that_lacks_a_pinned_movement_gives_no_verdict_while_the_guardians_are_down`.
