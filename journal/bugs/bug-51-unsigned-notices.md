# Bug 51: one cheat stalls every gateway with unsigned notices

**Mended.**

**How it showed.** A cheat had 2,000 calls wait at a gateway for one request, and sent notices about it. Reissues went from 258 to 1.

**The cause.** Each notice, statement or new caller cost a look at all of that request's callers. [Prices for replies](../siege.md) slowed the notices to 25,000 a second, but that is still 50 million looks.

**The fix.** A request or a read with more than 8 callers moves on only in the sweep, every 25 ms. Until then it keeps each guardian's latest notice of each kind. The callers are not limited, so nobody can lock a request's owner out.

**The tests.** client: `notices_about_a_request_do_not_each_cost_a_look_at_all_its_callers` and `nor_do_notices_about_a_deposit` count the looks, and fail without the fix.
The first case now has 277 reissues under attack, and 181 in its control.

Reading that code showed another way in. A cheat that read slowly could make a gateway keep 33,000 queries of 25 KB for it. That queue is now bounded at 128 MiB
(client: `what_waits_for_a_guardian_that_does_not_read_is_bounded_in_bytes`).

**What it cost.** Each step of such a crowded request may wait 25 ms. There is a new metric, `callers_seen`.
