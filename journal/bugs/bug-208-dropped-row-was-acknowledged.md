# Bug 208: the reserve acknowledged a row that it had dropped

**Who found it.** A separate review of [bug 201](bug-201-paid-twice-in-the-window.md)'s fix, by reading.

**How it showed.** A reserve from before a signed restart, or one whose era is sealed, answered a row with success and stored nothing. The guardian took the block for secured, so it answered without a new anchor, and its gauge said 0.

**The cause.** Nothing used to rest on that answer.

**The fix.** Such a row is rejected with `closed_era`, and the guardian goes on as it does while the reserve is down. It costs nothing otherwise. A reserve of `c2d3a44` still acknowledges it, and [is not believed](bug-433-unsigned-success-of-a-row.md).

**The test.** reserve-server: `a_seal_freezes_the_rows_and_one_successor_that_reaches_them_voids_them`.
