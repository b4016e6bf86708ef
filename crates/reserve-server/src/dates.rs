//! When each line of the journal was made. Only the keeper's statements use this.
//!
//! A span of dates must be a span of the journal, so dates never fall. When the clock steps back,
//! either it was wrong before or it is wrong now. The dates that lie ahead of it are then set aside, and
//! their lines count as made at the step. Once the clock has passed those dates again, one side of the
//! step keeps its dates: see [`Tables::settle_step`].

use harbormint_protocol::Amount;
use rusqlite::{Result, params_from_iter};
use tokio::time::Instant;

use crate::tables::Tables;

/// `journal_times` has how the journal stood at the end of each second in which it grew.
///
/// A row of `clock_steps` sets aside those up to its `length` that are later than its `time`. The
/// latest of them was at `until`.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS journal_times (
        time INTEGER PRIMARY KEY,
        length INTEGER NOT NULL,
        supply INTEGER NOT NULL
    ) STRICT;
    CREATE INDEX IF NOT EXISTS journal_times_by_length ON journal_times (length);
    CREATE TABLE IF NOT EXISTS clock_steps (
        length INTEGER PRIMARY KEY,
        time INTEGER NOT NULL,
        until INTEGER NOT NULL
    ) STRICT;
";

/// Puts the lines of earlier releases before every date.
pub(crate) const UNDATED: &str = "
    INSERT OR IGNORE INTO journal_times
    SELECT 0, (SELECT coalesce(max(number), 0) FROM journal), supply FROM reserve
";

/// The rows that no step has set aside. Their times rise with their lengths.
const BELIEVED: &str = "journal_times AS it WHERE NOT EXISTS (
    SELECT 1 FROM clock_steps WHERE it.length <= length AND it.time > time
)";

/// A smaller step is a clock's correction. Lines keep the last date until it has been made up.
const STEP_S_MIN: i64 = 60;

/// What both clocks have shown when this run last dated lines. The first of them never steps.
pub(crate) type LastDating = Option<(Instant, i64)>;

impl Tables {
    /// Dates the lines that have no time yet.
    pub fn date_new_lines(&self, last: &mut LastDating) -> Result<()> {
        let now_s = self.read("SELECT unixepoch()", (), |row| row.get(0))?.unwrap_or(1);
        let leap_s = last
            .replace((Instant::now(), now_s))
            .map(|(then, then_s)| now_s - then_s - then.elapsed().as_secs().cast_signed());
        self.date_new_lines_at(now_s, leap_s)
    }

    /// The journal's length and the supply before the Unix time `time_s`.
    pub fn standing_before(&self, time_s: i64) -> Result<(u64, Amount)> {
        let query = format!(
            "SELECT length, supply FROM {BELIEVED} AND time < max(?, 1) ORDER BY time DESC LIMIT 1"
        );
        let (length, supply) =
            self.read(&query, [time_s], |row| row.try_into())?.unwrap_or_default();
        Ok((length, Amount(supply)))
    }

    /// The Unix time of the line with this number, unless an earlier release has made it.
    pub fn time_of(&self, number: u64) -> Result<Option<u64>> {
        let query = format!("SELECT time FROM {BELIEVED} AND length >= ? ORDER BY length LIMIT 1");
        Ok(self.read(&query, [number], |row| row.get(0))?.filter(|it| *it > 0))
    }

    /// The clock has leapt ahead by `leap_s` since the last lines, if this run has made those.
    fn date_new_lines_at(&self, now_s: i64, leap_s: Option<i64>) -> Result<()> {
        let now_s = now_s.max(1);
        let query = "SELECT * FROM clock_steps WHERE until <= ? ORDER BY length DESC LIMIT 1";
        while let Some(step) = self.read(query, [now_s], |row| row.try_into())? {
            self.settle_step(step, now_s, leap_s)?;
        }
        let query = "SELECT length, time FROM journal_times ORDER BY length DESC LIMIT 1";
        let (length, last_s): (u64, i64) =
            self.read(query, (), |row| row.try_into())?.unwrap_or_default();
        let is_step = last_s - now_s > STEP_S_MIN;
        if is_step {
            self.write("REPLACE INTO clock_steps VALUES (?, ?, ?)", (length, now_s, last_s))?;
        }
        let time_s = if is_step { now_s } else { now_s.max(last_s) };
        let row = (time_s, self.length(), self.supply()?.0);
        self.write("REPLACE INTO journal_times VALUES (?, ?, ?)", row)
    }

    /// A clock that was ahead has leapt before the step, and one that was behind leaps after it, each by
    /// at least the step's size. The earlier dates stay if the second has been seen, or if the reserve was off
    /// and the dates have room only for the second. Otherwise the side that has dated more seconds wins.
    fn settle_step(&self, step: (u64, i64, i64), now_s: i64, leap_s: Option<i64>) -> Result<()> {
        let (length, time_s, until_s) = step;
        let time = |query: &str, values: &[i64]| {
            let time = self.read(query, params_from_iter(values), |row| row.get(0));
            time.map(Option::<Option<i64>>::flatten)
        };
        let gap_before_s = time(
            "SELECT (SELECT min(time) FROM journal_times WHERE length <= ?1 AND time > ?2) - time
             FROM journal_times WHERE length <= ?1 AND time BETWEEN 1 AND ?2 ORDER BY time DESC LIMIT 1",
            &[length.cast_signed(), time_s],
        )?;
        let gap_after_s =
            time("SELECT ? - time FROM journal_times ORDER BY length DESC LIMIT 1", &[now_s])?;
        // Each reading is rounded to a second.
        let is_long = |span_s: Option<i64>| span_s >= Some(until_s - time_s - 2);
        let was_behind = match leap_s {
            Some(_) => is_long(leap_s),
            None => is_long(gap_after_s) && !is_long(gap_before_s),
        };
        let before = ("FROM journal_times WHERE length <= ? AND time > ?", time_s);
        let since = ("FROM journal_times WHERE length > ? AND time <= ?", until_s);
        let count = |(rows, time_s)| {
            let query = format!("SELECT count(*) {rows}");
            self.read(&query, (length, time_s), |row| row.get::<_, u64>(0))
        };
        let (rows, time_s) =
            if was_behind || count(before)? > count(since)? { since } else { before };
        self.write(&format!("DELETE {rows}"), (length, time_s))?;
        self.write("DELETE FROM clock_steps WHERE length = ?", [length])
    }
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::SigningKey;
    use harbormint_reserve::Terms;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;
    use rusqlite::Connection;

    use crate::book::Book;

    const DAY_S: i64 = 86_400;

    /// The day of each line, if the clock has shown these days when they were made.
    fn dated(days: &[i64]) -> Vec<i64> {
        dated_with_a_last_leap(days, None)
    }

    /// The same, if the reserve has seen its clock leap by so many days before the last line.
    fn dated_with_a_last_leap(days: &[i64], leap: Option<i64>) -> Vec<i64> {
        let (database, key) = (Connection::open_in_memory(), SigningKey::from_seed([1; 32]));
        let mut book = Book::open(database.unwrap(), key, Terms::PLAY, 0).unwrap();
        for (line, day) in (1..).zip(days) {
            let leap_s = leap.filter(|_| line == days.len()).map(|it| it * DAY_S);
            book.mark().and_then(|()| book.tables.date_new_lines_at(day * DAY_S, leap_s)).unwrap();
        }
        let time_of = |line| book.tables.time_of(line).unwrap().unwrap().cast_signed();
        let times = Vec::from_iter((1..=days.len() as u64).map(time_of));
        for time_s in times.iter().copied().chain([i64::MAX]) {
            let earlier = times.iter().filter(|it| **it < time_s).count() as u64;
            assert_eq!(book.tables.standing_before(time_s).unwrap().0, earlier, "{days:?}");
        }
        times.iter().map(|it| it / DAY_S).collect()
    }

    #[test]
    fn a_clock_that_was_ahead_misdates_no_later_line_even_once_that_day_has_come() {
        assert_eq!(dated(&[10, 400, 11, 12]), [10, 11, 11, 12]);
        assert_eq!(dated(&[10, 400, 11, 12, 401]), [10, 11, 11, 12, 401]);
    }

    #[test]
    fn a_clock_that_was_behind_misdates_no_earlier_line() {
        assert_eq!(dated(&[10, 11, 12, 1, 13]), [10, 11, 12, 13, 13]);
    }

    #[test]
    fn nor_does_one_that_was_behind_for_more_lines_than_came_before() {
        assert_eq!(dated(&[10, 11, 1, 2, 3, 13]), [10, 11, 13, 13, 13, 13]);
        assert_eq!(dated(&[38, 42, 50, 40, 41, 43, 54]), [38, 42, 50, 54, 54, 54, 54]);
    }

    #[test]
    fn a_leap_that_was_seen_decides_where_the_dates_fit_both_stories() {
        let days = [10, 50, 51, 21, 22, 23, 55];
        assert_eq!(dated_with_a_last_leap(&days, None), [10, 21, 21, 21, 22, 23, 55]);
        assert_eq!(dated_with_a_last_leap(&days, Some(31)), [10, 50, 51, 55, 55, 55, 55]);
    }

    #[test]
    fn a_quiet_spell_of_a_running_reserve_does_not_pass_for_a_leap() {
        let found = dated_with_a_last_leap(&[110, 120, 130, 150, 125, 135, 145, 200], Some(0));
        assert_eq!(found, [110, 120, 125, 125, 125, 135, 145, 200]);
    }

    #[test]
    fn a_clock_that_was_ahead_from_the_first_line_misdates_no_later_one() {
        assert_eq!(dated(&[400, 11, 200, 399, 401]), [11, 11, 200, 399, 401]);
    }

    #[test]
    fn a_clock_that_stays_behind_until_it_has_passed_the_true_dates_changes_none() {
        harbormint_known_bug::fails(1326, "true dates have changed", || {
            let found = dated(&[5, 11, 12, 9, 10, 11, 12, 13, 17]);
            assert_eq!(found[..3], [5, 11, 12], "true dates have changed");
        });
    }

    #[test]
    fn dates_never_fall_and_the_last_is_the_clocks_whatever_that_has_shown() {
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        for _ in 0..300 {
            let days = Vec::from_iter((0..10).map(|_| rng.random_range(1..12)));
            let found = dated(&days);
            assert!(found.is_sorted() && found.last() == days.last(), "{days:?}: {found:?}");
        }
    }
}
