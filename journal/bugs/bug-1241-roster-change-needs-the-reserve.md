# Bug 1241: a change of guardians stops all payments while the reserve is down

**Mended if the reserve is down beforehand. Open if it dies in the last moments.** The probe and a separate test showed it. No answer is wrong, and the mint opens when the reserve is back.

**How it showed.** Operators approved a removal while the reserve was down. Within seconds no request was served. The change could not be called off, since no block was applied, and `/ready` blamed the disk.

**The cause.** Once a change is ready, guardians [answer only while the reserve confirms their era](../pledges.md). Only a newcomer held a change back until the reserve answered, and a removal has none.

**The fix.** A guardian casts its vote for a resharing only once the reserve has answered it, and is no copy. All that stay must vote, so the change waits while the mint serves, and can be called off. `/ready` names the reserve among the reasons why no block is applied.

**The cost.** One call to the reserve for each guardian and keyset.

**The test.** cheats: `the_mint_serves_while_a_removal_waits_for_the_reserve`.

## What is left

If the reserve dies after the last vote, or after a newcomer's last word, and before the handover, payments wait for it and nothing can call the change off. That needs another way to end an era, which has not been tried.
We argued that no such way can help while a guardian that stays is silent too. A guardian that has pledged then sees the same as if the silent one, the leaver and a cheat had ended the era with a reserve that it cannot reach, and to answer would be [the fork that pledges prevent](../pledges.md).

[A separate review](../review-of-the-door-and-six-limits.md) found that too wide:

- Of seven, one silent guardian, the leaver and two cheats are four, and a handover takes five. So an honest guardian who is heard would know of it.
- Of four, it leaves out the newcomer. If a handover also took t of the next roster, then two who stay and the newcomer could bind themselves not to approve it, and so show that the era will not end.

It stands only while the reserve cannot be reached and fewer than t of the next roster are heard, counting the newcomer.
cheats' `payments_wait_for_the_reserve_while_a_ready_newcomer_and_one_guardian_are_silent` asserts the safe default for that case.

The rest stays open. Its cure changes who signs a handover, which every reader of eras checks, and adds a way to call a change off. It has not been tried.
`members_pay_each_other_although_the_reserve_dies_just_as_a_newcomer_is_ready`, in which all four guardians run, is expected to fail.
