# Bug 1241: a change of guardians stops all payments while the reserve is down

**Open.** The probe and a separate test showed it. No answer is wrong, and the mint opens when the reserve is back.

**How it shows.** Operators approve a removal while the reserve is down, or the reserve dies just as a newcomer is ready. No request is served. The change cannot be called off, since no block is applied. `/ready` blames the disk, and only the log names the reserve.

**The cause.** Once a change is ready, guardians [answer only while the reserve confirms their era](../pledges.md). Only a newcomer holds a change back until the reserve answers, and a removal has none.

**What to try.** Each guardian could hold back its vote for a resharing until the reserve answers. That would leave the short time after the last vote, which needs another way to end an era.

**The tests.** cheats: `the_mint_serves_while_a_removal_waits_for_the_reserve` and `members_pay_each_other_although_the_reserve_dies_just_as_a_newcomer_is_ready` are expected to fail.
