# Bug 784: an image that cannot call out gave verdicts just after its start

**Since then** [the reserve waits for its guardians](../reserve-waits.md), which ends what remained here. The rest of this entry describes the earlier fix.

**Found by** a separate test of the reserve. It is what the fix of [521](bug-521-image-answers-behind-the-pin.md) has left.

**How it shows.** An image of a reserve that cannot call out made a pinned debit of 700 again, though all guardians were up. 4 s after its start it refused.

**The cause.** A round of calls that are refused ends in 0.1 s, and the reserve then takes the mint for closed. Rows and questions bring the pins only within 3 s.

**The fix.** For 5 s after the start, whatever waits for the guardians goes on waiting after a failed round. That covers transfers, debits, deposits and payouts.
The wait ends once t are heard, and a mint that had no row at the start has none. Pins are also compared at the end of each round, since one that hangs would miss those that came meanwhile.
The limit is new: that of a call is 3 s, just what a row and a question can take.

**The cost.** If the reserve starts while its mint is closed, its first such answers come up to 5 s later.

**What remains.** Guardians whose calls take longer than that to arrive count as down, which is [521](bug-521-image-answers-behind-the-pin.md).
A separate test showed how far that goes. With guardians that started 6 s after the image, it debited again just after all seven were ready, in four tries of seven, and in neither try 3 s later.
A pin comes up to a second after its guardian's row. To wait for the pins of guardians whose rows have come has not been built, and only 521's test covers it.

**The test.** reserve-server: `an_image_that_cannot_call_out_gives_no_verdict_before_the_guardians_first_rows`.
