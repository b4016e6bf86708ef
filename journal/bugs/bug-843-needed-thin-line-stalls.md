# Bug 843: a mint that comes to need a guardian on 0.5 Mbit/s stalls (open)

**Found by** a separate test of the core.

**How it shows.** One of seven had that line, and two others were killed. No payment was served in the 72 and 81 s of two runs. Nothing was lost or wrong. At 2 Mbit/s each took 0.1 s.
In one shorter run each, `c2d3a44` served again after 25 s, and this release served one payment of five. That is too few to tell them apart.

**The cause,** in simulation. The line [was overfull](bug-842-ordering-fills-a-thin-line.md), so new votes wait behind old messages. Control messages go on at 375 kbit/s during the stall, and certificates at 50, so the queue drains slowly. Ordering resumed after 40 to 50 s. It was not traced on real processes.

**Tried:** [rarer reports while the timeouts are long](../patches/bug-843-rarer-reports-in-a-stall.patch). With a half, a quarter and an eighth as many, ordering resumed after 38, 40 and 39 s, against 47 s, in one simulated run each. The test allows 20.
By our reckoning the line's queue holds over 20 s when the stall begins, so nothing that is saved afterwards is enough.

**What is left to try** is the same as for bug 842, or to drop a peer's oldest queued messages. That queue is commonware's, which drops the newest.

**The test** is expected to fail, after its control at 2 Mbit/s. ordering: `five_of_seven_order_although_one_has_a_line_of_half_a_mbit_per_s`.
