# Bug 223: a restarted reserve took deposits after a wind-down

**Found by** a separate check of clients' records. No money was lost.

**How it showed.** The reserve was down when the fifth operator was told "now in force". After its start it made deposits for up to 5 s.

**The cause.** It learnt amendments only when guardians brought them, and they tried every 5 s.

**The fix.** The first deposit to a mint after a start waits until the reserve has asked that mint's guardians. `amend` brings a wind-down to the reserve itself, and says so if it cannot. Guardians try again after half a second.

A reserve that reached no guardian still took deposits. If the guardians have stopped for good, such a deposit is lost.
So a new deposit to a mint that has opened is rejected with 630 until more than f guardians have caught up and shown their links since the start: see [625](bug-625-any-call-counted-as-heard.md).

**The cost.** The first deposit waits for a round trip, or for 3 s if guardians hang. A reserve that starts while a mint is down takes no deposit for it, where the member could not have claimed one anyway.

**What remains.** A reserve that is cut off after that takes deposits until a guardian reaches it, and `amend` says so. That is a choice: it could take deposits only while it has heard from guardians lately, which is not built.

**The tests.** federation: `a_reserve_that_was_down_for_a_wind_down_takes_no_deposit`. reserve-server: `a_mint_that_has_been_silent_since_the_reserves_start_gets_no_new_deposit`.

**Expected to fail.** federation: `a_running_reserve_that_was_cut_off_from_a_wind_down_takes_no_deposit`.
