# Bug 223: a restarted reserve took deposits after a wind-down

**Found by** a separate check of clients' records. No money was lost.

**How it showed.** The reserve was down when the fifth operator was told "now in force". After its start it made deposits for up to 5 s.

**The cause.** It learnt amendments only when guardians brought them, and they tried every 5 s.

**The fix.** The first deposit to a mint after a start waits until the reserve has asked that mint's guardians. `amend` brings a wind-down to the reserve itself, and says so if it cannot. Guardians try again after half a second.

A reserve that reached no guardian still took deposits. If the guardians have stopped for good, such a deposit is lost.
So a new deposit to a mint that has opened is rejected with 630 unless t guardians have caught up and shown their links: see [625](bug-625-any-call-counted-as-heard.md).

At first once in a run was enough, so a running reserve that was cut off went on. Now their word lasts for 10 s, and `amend` waits that long if it cannot tell the reserve.
Rows renew it every 2 s, so plain use needs no call. No existing timer could do this: the reserve had none that ran once it had heard the mint. A round of calls for each deposit would need no clock, but costs each a round trip, and a reserve that cannot call out would take none.

**The money** of a deposit that comes too late is not lost while the mint runs: the ledger credits any deposit that the reserve has made. If the mint ends first, it is stuck as its notes are.

**The cost.** No deposit is taken from 10 s after a mint has closed, where the member could not have claimed one anyway. `amend` takes 10 s longer while the reserve is away.

**The tests.** federation: `a_reserve_that_was_down_for_a_wind_down_takes_no_deposit`, `a_running_reserve_that_was_cut_off_from_a_wind_down_takes_no_deposit`. reserve-server: `a_mint_that_has_been_silent_since_the_reserves_start_gets_no_new_deposit`.
