# Bug 223: a restarted reserve took deposits after a wind-down

**Found by** a separate check of clients' records. No money was lost.

**How it showed.** The reserve was down when the fifth operator was told "now in force". After its start it made deposits for up to 5 s.

**The cause.** It learnt amendments only when guardians brought them, and they tried every 5 s.

**The fix.** The first deposit to a mint after a start waits until the reserve has asked that mint's guardians. `amend` brings a wind-down to the reserve itself, and says so if it cannot. Guardians try again after half a second.

**The cost.** That deposit waits for a round trip, or for 3 s if guardians hang. The reserve now calls the guardians' pages.

**What remains.** A reserve that reaches no guardian, and is reached by none, takes deposits. To refuse them would stop all deposits whenever a mint is closed.

**The test.** federation: `a_reserve_that_was_down_for_a_wind_down_takes_no_deposit`.
