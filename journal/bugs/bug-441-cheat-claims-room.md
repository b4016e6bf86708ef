# Bug 441: a cheat that claims room keeps gateways ready

**Mended.** Found while fixing [bug 440](bug-440-gateway-unready-while-served.md).

**How it shows.** Every honest guardian's disk is short. A cheat says that it admits requests, and drops them. Nobody is served, and each gateway's `/ready` is 200.
A short guardian of `c2d3a44` has the same effect. The honest guardians' own `/ready` and alerts do show the short disks.

**The cause.** One guardian with room serves the whole mint, so a gateway takes one guardian's word for it. To ask for f + 1 would bring bug 440 back.

**The attempt.** [This patch](../patches/bug-441-doubt-claims.patch) stops believing a guardian's claim for 30 s once a request has come to nothing there, if the gateway has seen nothing newly accepted for 3 s.
Its tests passed. A separate review found two faults by reading, and it was taken out.

- A cheat can switch it off. It hangs up, which makes the gateway forget the highest position, and has an old request collected, which then counts as new. To forget only after f+1 sessions have ended
  is not enough: a gateway that has just started knows no position, and the cheat can show it old requests in rising order.
- It closed gateways that could serve. One busy answer from the only honest guardian with room was enough, and so were a stranger's damaged requests. A load balancer then sends nothing that could end the doubt.

**What no gateway can tell.** Until somebody sends a request, an honest guardian with room and a cheat that would drop everything send the same bytes. After a request has been dropped, a fix is possible.

**The fix** changes what is true, where the attempt changed what is believed. Guardians report whether they are short of disk, and admit only while f+1 have room. A gateway needs f+1 claims, of which one is honest.
Bug 440 stays away, since a mint with fewer claims really is closed. A guardian stops only if it also hears more than f say that they are short, so neither cheats nor a partition can close it this way.

**The cost.** With five or six of seven disks short, the mint used to serve, and now does not. It had little time left: a short guardian must store what its peers admit, and stops at a quarter of its margin.

**The tests.** gateway: `a_cheat_that_claims_room_does_not_keep_a_gateway_ready`. guardian: `a_guardian_admits_only_while_three_of_seven_have_room`.
federation: `the_mint_serves_and_its_gateway_is_ready_only_while_more_than_f_disks_have_room`, which replaces the test of bug 440.
