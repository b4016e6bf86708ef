# Bug 1326: one wrong clock dated all later lines of the reserve's statement

**Mended for a clock that was ahead.** A separate review found it in the manual, and showed it on real processes.

**How it showed.** The reserve's clock was a year ahead for one entry. Every later line then carried that date until it had come, so today's statement lacked today's credits. Amounts and balances were right.

**The cause.** A line is never dated before the one above it, so that a span of dates is a span of the journal.

**The fix.** When the clock steps back by over a minute, the dates that lie ahead of it are set aside, and their lines count as made at the step. They are not deleted, since it may be the present clock that is wrong: one start in 1970 would erase every date.
Once the clock has passed them again, the side of the step that has dated more seconds keeps its dates. The steps are in a new table, `clock_steps`.

| option | why not |
|---|---|
| Each line keeps its clock's reading | A period is then no span of the journal, and has no opening balance. |
| Ignore dates that lie in the future | They come back when that day has come. |

**What it costs.** One more query for each commit that adds lines. Dates are put right by the first entry after the clock is, and not before. A clock that has dated more entries while it was wrong than the true one has in the span in question wins.

**The tests.** `test_a_statement_has_true_dates_once_the_clock_is_right_again` in `lab/blackbox/test_reserve.py`, and reserve-server: `dates::tests`.

**What is left.** A separate test made two credits under a true clock, and three with the clock 30 days behind. The first two then got the wrong date for good, which release 0.5 did not do. The time since the start, which never steps, could tell a forward jump from a quiet spell. `nor_does_one_that_was_behind_for_more_lines_than_came_before` is expected to fail.
