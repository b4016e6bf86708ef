# Bug 441: a cheat that claims room keeps gateways ready

**Open.** Found while fixing [bug 440](bug-440-gateway-unready-while-served.md).

**How it shows.** Every honest guardian's disk is short. A cheat says that it admits requests, and drops them. Nobody is served, and each gateway's `/ready` is 200.
A short guardian of `c2d3a44` has the same effect. The honest guardians' own `/ready` and alerts do show the short disks.

**The cause.** One guardian with room serves the whole mint, so a gateway takes one guardian's word for it. To ask for f + 1 would bring bug 440 back.

**What could mend it.** A gateway could stop believing a guardian whose submissions come to nothing. It was not built, for lack of time.

**The test.** gateway: `a_cheat_that_claims_room_does_not_keep_a_gateway_ready`, which is expected to fail.
