# Bug 441: a cheat that claimed room kept gateways ready

**Mended from the first request that it drops.** Found while fixing [bug 440](bug-440-gateway-unready-while-served.md).

**How it showed.** Every honest guardian's disk was short. A cheat said that it admits requests, and dropped them. Nobody was served, and each gateway's `/ready` was 200.
A short guardian of `c2d3a44` had the same effect.

**The cause.** One guardian with room serves the whole mint, so a gateway took one guardian's word for it. To ask for f+1 would bring bug 440 back.

**The fix.** `client/src/readiness.rs`. If a request is turned away or waits for 3 s, and the gateway has seen nothing accepted for as long, it stops believing the guardians that claimed room for that request.
A damaged or refused request does not count, nor one that waits for the reserve. More than f claims include a true one, and are always believed.

The doubt ends with a new acceptance, or after 30 s, the length of a ban. A load balancer sends nothing to a gateway that is not ready, so without that time one busy spell could close it for good.
To keep sending the failed request would be exact, but its member has been told that it was not taken.

**The cost.** A lock is read each time that a request is handed to a guardian.

**What no gateway can tell.** While nobody sends a request, an honest guardian with room and a cheat that would drop everything send the same bytes. The gateway has no money to try them with.
So it is ready before the first request, and again 30 s after the last. The honest guardians' own `/ready` and alerts show the short disks throughout.

**The tests.** client: `a_claim_of_room_counts_no_more_once_a_request_has_come_to_nothing`. gateway: `a_cheat_that_claims_room_and_drops_a_request_does_not_keep_a_gateway_ready`.
`a_cheat_that_claims_room_does_not_keep_a_gateway_ready` sends no request, and is expected to fail.
