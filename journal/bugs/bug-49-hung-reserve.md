# Bug 49: a hung reserve, or made-up transfers, stops deposits and collecting

**Mended.**

**How it showed.** With the reserve frozen and 64 deposits waiting, a saved request got no answer in 30 s. A stranger's questions about made-up transfers did the same, and stopped deposits too.

**The cause.** At a guardian, deposits and shares had one queue, and turns at the reserve went to the first comer.

**The fix.** [Fair shares](../fair-shares.md) gave deposits their own queue and budget at a guardian. At a gateway they still shared a budget, a waiting room and the client's slots with `/check` and `/find`,
so deposits that waited kept reads from their turn. They now have their own. A guardian also drops a question about a deposit that has waited 10 s, so that an outage leaves no long queue behind, and says so.

**The tests.** gateway: `deposits_that_wait_for_the_reserve_keep_no_read_from_its_turn`; client: `deposits_that_wait_for_the_reserve_leave_room_for_reads`. Both fail if deposits share with reads.
federation: `a_hung_reserve_holds_up_neither_collecting_nor_reads_nor_reissues`. The first cases were run again: the saved request took 24 ms, and under 4,500 sessions' made-up transfers a deposit was attested in 105 ms.

**What it cost.** A gateway may have 3,072 more calls waiting of each kind, and ask 500 ms a second more of the guardians.

**What is left.** No test waits out the 10 s.
