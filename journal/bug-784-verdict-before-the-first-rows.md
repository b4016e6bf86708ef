# Bug 784: an image that cannot call out gives verdicts just after its start (open)

**Found by** a separate test of the reserve. It is what the fix of [521](bug-521-image-answers-behind-the-pin.md) has left.

**How it shows.** An image of a reserve that cannot call out made a pinned debit of 700 again, though all guardians were up. 4 s after its start it refused.

**The cause.** A round of calls that are refused ends in 0.1 s, and the reserve then takes the mint for closed. Rows and questions bring the pins only within 3 s.

**What is left to try.** Hold such verdicts back for the first seconds after a start. That would delay every start at a closed mint, and has not been built.

**The way round.** Let the reserve call the guardians' pages.

**The test.** reserve-server: `an_image_that_cannot_call_out_gives_no_verdict_before_the_guardians_first_rows` is expected to fail. Its rows follow the verdict, so that it needs no clock. With a fix that waits, it must send them meanwhile.
