# Bug 1483: one address could hold every place at the door

**Mended, but on a starved host.** A separate test of the gateway found it. Release 0.5 does not have it.

**How it showed.** One address kept 1,500 connections busy and opened 200 more a second, while 100 others kept three busy each. A gateway then cut off 720 of 750 members, and the reserve and a guardian's pages failed in the same way.

**The cause.** A newcomer kept its place while it waited for the budget, behind all the other work of its own address. So all places ended up with the flood. [A review](../review-of-the-door-and-six-limits.md#2-the-door-and-the-right-of-way) had named this as a lead.

**The fix.** A place is kept during that wait only if anybody else would wait as long. An address that has other work in the queue, or has had more than its share, waits at a side door of its own. All 750 members were then served, with a median of 53 ms.
To give the place up with no side door would let a crowd from one address in without a bound, which is [bug 1300](bug-1300-crowd-stops-a-gateway.md).

A flood of calls from one address still had up to 389 of 1,800 members turned away, with and without that fix. The task that accepts connections also pays those who wait for the budget, and in a flood that loop did not yield for seconds. Now it does, after each 128. That was only a part: 0, 0 and 132 were then turned away.
The rest was the budget, which had been raised to all of a gateway's threads. The flood's work then queued at the threads for up to a second, and the door let in fewer than came. The budget is half of the threads again, as in 0.5, with the larger burst that visits under way need. Nobody was then turned away in three runs.

The same test read a third fault in the code. Forgetting all debts left those in the line with a refund to come, so that a flood could rank beside members. Their debts now stay.

**What it costs.** A look at the fair queue for each payment that cannot be made at once. A gateway has half as much time for visits that pay nobody, and for refusals.

**The tests.** transport: `one_address_cannot_hold_every_place_at_the_door`, `paying_a_long_queue_leaves_time_for_other_work` and `a_flood_gains_nothing_from_being_turned_away_after_debts_are_forgotten`.

**What is left.** At a load average of 330 on 32 cores, a second separate test still had 121 to 470 of 1,800 members turned away in that flood of calls, where release 0.5 only kept them waiting. We suppose that the budget, which goes by the clock, is then again more than the threads can do. It could count calls that are paid at once as running work. No test of ours shows it.
