# Bug 1326: one wrong clock dates all later lines of the reserve's statement

**Open.** A separate review found it in the manual, and showed it on real processes.

**How it shows.** The reserve's clock is a year ahead for one entry. Every later line then carries that date until it has come, so today's statement lacks today's credits. Amounts and balances are right.

**The cause.** A line is never dated before the one above it, so that a span of dates is a span of the journal.

**The test.** `test_a_statement_has_true_dates_once_the_clock_is_right_again` in `lab/blackbox/test_open_bugs.py` is expected to fail.
