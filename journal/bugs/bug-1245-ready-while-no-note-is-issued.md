# Bug 1245: guardians say that they are ready while no note is issued

**Open.** A separate review found it.

**How it shows.** f cheats withhold their shares while one more guardian is down. Requests are ordered, no note is issued, and each guardian's `/ready` passes. A gateway's fails after 3 s, unless the cheats serve a few requests.

**The cause.** Shares go to clients, so no guardian sees another's. It takes f+1 faults, so no promise covers it.

**Why no rule for `/ready` can mend it.** Take two histories, with the same guardian down in both. In the first, f cheats send a gateway no shares. In the second they send them, and the gateway drops them and then behaves as in the first, with each retry and complaint.
Every honest guardian receives the same bytes at the same times in both. In the second the mint serves all other members, with one guardian faulty and one client lying, so `/ready` must pass, or any stranger could take all guardians out of their load balancers. It then passes in the first too.
So guardians say only that ordering works, which `while_withheld_shares_halt_the_mint_guardians_say_only_that_ordering_works` asserts. A separate review has yet to check this argument.

**What it does not cover.** It holds for today's messages. To have guardians ask each other for shares of their own requests is of no use, since a cheat serves just those.
But a guardian could collect shares *for* a client that complains. A cheat must then either serve that client through it, or be seen to withhold. That is a gateway inside each guardian, with a new message for clients and one for peers, and a new way for strangers to make all guardians sign.
It would buy a truer page in a state that the cheats can reach as well by not voting, and that a gateway's `/ready` shows already. It was not built.

**The test.** cheats: `no_honest_guardian_is_ready_while_withheld_shares_halt_the_mint` is expected to fail. A guardian that thaws far behind can also say that it is ready, which has no test.
