# Bug 1015: images opened beside a running newcomer, if the reserve's machine had been silent

**Mended.** A separate test of the fixes for changed rosters found it. Release 0.5 has it too.

## The cause

A machine that is off sends no reset. The newcomer's one call to the reserve's board hung until TCP's next try, or for 15 s, and the founders wait only 2 s for it to be heard.

## The fix

While a call for the board hangs, a guardian begins another each second, and takes the first answer. It needs no new timer. A silent reserve costs each guardian up to 15 open calls.
`a_reserve_that_was_silent_is_heard_within_an_interval_of_its_return` shows it.
