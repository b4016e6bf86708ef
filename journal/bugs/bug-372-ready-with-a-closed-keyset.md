# Bug 372: `/ready` is 200 after an overdraft

**Found by.** The probe.

**How it showed.** The mint issued no note, and `status` exited with 1, but `/ready` said "live".

**Cause.** Only the headline knew of closed keysets.

**Fix.** It is an outage, `keyset_closed`, which gateways hear of too. `dev` still starts such a mint.

**Cost.** Redemptions go on, so a load balancer must then stop going by `/ready`.

**Test.** `backups::a_token_that_is_received_twice_closes_the_keyset_and_stops_no_guardian`.
