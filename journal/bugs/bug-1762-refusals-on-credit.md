# Bug 1762: refusals of pipelined calls put a gateway's budget in debt

**Mended.** The probe's `crowds_at_the_gateways` found it. Amid pipelined calls it served 3 of 20 members in one run, and 1 of 20 in another. An old mint has no part in it.

**The cause.** A call in HTTP/1.1 that is turned away was charged afterwards, and only the connection's next read waited for that. But one read brings 400 calls.
So each of 4,000 connections could have 400 refusals on credit, and the debt fell on the budget that new members need as well.

**The fix.** Such a refusal waits for its price in the fair queue, as a call that is served does. A named proxy's refusals stay free.

**What it costs.** A client with no earnings hears `busy` up to one round of the fair queue later. That is only for the later calls of a connection.

**The tests.** transport: `refusals_of_pipelined_calls_do_not_keep_a_member_waiting`. `a_client_pays_for_the_calls_that_are_turned_away` had allowed 240,000 answers for a budget of 100,000, and now allows 100,000. Both fail without the fix.
