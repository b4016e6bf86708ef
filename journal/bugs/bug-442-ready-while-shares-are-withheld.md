# Bug 442: the mint was called open while withheld shares halted it

**Mended at gateways. For guardians it is [a limit of the design](../../docs/security.md#what-cannot-be-told).** Known since [bug 10](bug-10-status-says-open.md).

**How it showed.** One of seven guardians was down, and two voted but withheld their shares, which makes more than f faults. No note was issued, and every guardian and gateway said that the mint was open.

**The cause.** Shares go to clients, so no guardian sees another's. A gateway sees them, but only counted the guardians' word.

**The fix.** `client/src/readiness.rs`. If an accepted request lacks sound shares for 3 s, and no other gets them meanwhile, a gateway stops counting those that owe them.
It goes on asking for that one request's shares after its member has left, so it notices the end of the outage with no traffic. It forgets the request once more than f sessions have ended, since a signed restart may have voided it.

**The cost.** A few comparisons for each request whose spares are asked, and two questions a second in such an outage.

**What no guardian can tell.** In both of these histories one guardian is down, and a gateway complains that two others give it no shares.

1. The two are cheats. They give shares to any guardian that asks, and none to gateways.
2. The two are honest, and the mint serves. The gateway is a stranger's, and lies.

An honest guardian hears the same in both. To believe the gateway would let anybody raise a false alarm.

**What was not built.** That pair covers only cheats that give shares to guardians. A guardian that collected its peers' shares would notice those that withhold from everybody, as in the open test.
It could also heed listed gateways, which prove their keys. And at a gateway any served request ends the doubt, so cheats that serve a few of their own hide that they withhold from the rest.

**The safe default.** A guardian now claims only what it can see, that ordering works. Its JSON, metrics and exit codes are as before, since operators' programs read them.

**The tests.** client: `missing_or_bad_shares_close_the_mint_until_they_come_though_nobody_asks_any_more`. cheats: `a_gateway_notices_that_withheld_shares_halt_the_mint_and_that_it_is_back`.
`while_withheld_shares_halt_the_mint_guardians_say_only_that_ordering_works` asserts the default.
