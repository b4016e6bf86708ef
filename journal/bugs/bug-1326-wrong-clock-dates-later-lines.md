# Bug 1326: one wrong clock dated all later lines of the reserve's statement

**Mended in part.** A separate review found it in the manual, and showed it on real processes.

**How it showed.** The reserve's clock was a year ahead for one entry. Every later line then carried that date until it had come, so today's statement lacked today's credits. Amounts and balances were right.

**The cause.** A line is never dated before the one above it, so that a span of dates is a span of the journal.

**The fix.** When the clock steps back by over a minute, the dates that lie ahead of it are set aside, and their lines count as made at the step. They are not deleted, since it may be the present clock that is wrong: one start in 1970 would erase every date.
Once the clock has passed them again, the side of the step that has dated more seconds keeps its dates. The steps are in a new table, `clock_steps`.

| option | why not |
|---|---|
| Each line keeps its clock's reading | A period is then no span of the journal, and has no opening balance. |
| Ignore dates that lie in the future | They come back when that day has come. |

**What it costs.** One more query for each commit that adds lines. Dates are put right by the first entry after the clock is, and not before.

**The tests.** `test_a_statement_has_true_dates_once_the_clock_is_right_again` in `lab/blackbox/test_reserve.py`, and reserve-server: `dates::tests`.

**A clock that was behind.** A separate test made two credits under a true clock, and three with the clock 30 days behind. The first two then got the wrong date for good, which release 0.5 did not do. The count of seconds was the only evidence that we used.

A clock that was ahead has leapt before the step, and one that was behind leaps after it, each by at least the step's size. So the earlier dates now stay if the running reserve has seen the second leap against its monotonic clock, or if it was off in between and the dates have a gap for that leap and none for the first. The count decides only the rest. That costs two queries when a step is settled, and no format changes.

`nor_does_one_that_was_behind_for_more_lines_than_came_before` and `a_leap_that_was_seen_decides_where_the_dates_fit_both_stories` show it.

**What is left.** Two cases leave the same rows as a clock that was ahead, and the count can then give true lines a date that is early by up to the step.

- The clock stays behind until it has passed the true dates. A clock that was ahead for longer than its error, and is right now, shows the same. `a_clock_that_stays_behind_until_it_has_passed_the_true_dates_changes_none` is expected to fail. To keep both sides until a later leap decides would need another key for `journal_times`.
- It is set right while the reserve is off, and the true lines followed a quiet spell as long as the step.

The rule for gaps has a price, which a separate review found. If a clock was ahead for longer than its error, and the reserve restarts in a quiet spell that follows the correction, the first true lines get the date of the next entry. A reserve that keeps running knows that there was no leap: `a_quiet_spell_of_a_running_reserve_does_not_pass_for_a_leap`.

To keep the earlier dates in every such case was the first bug. The guardians' clocks could decide, but their reports carry no time.
