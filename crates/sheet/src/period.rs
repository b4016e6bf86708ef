//! Days as people name them, and the Unix times that they span.

use std::ops::Range;

use jiff::{Timestamp, civil::Date, tz::TimeZone};

/// Reads a day, and nothing that could be two different days.
pub fn date(text: &str) -> Result<Date, &'static str> {
    let date = Date::strptime("%Y-%m-%d", text.trim()).ok().filter(|it| it.year() >= 1970);
    date.ok_or("write a date as year, month and day, such as 2027-01-31")
}

/// From the start of the day `from` to the end of the day `to`. `None` if that comes first.
pub fn period(from: Option<Date>, to: Option<Date>, zone: &TimeZone) -> Option<Range<i64>> {
    let start = |day: Date| Some(day.to_zoned(zone.clone()).ok()?.timestamp().as_second());
    let end = to.and_then(|day| start(day.tomorrow().ok()?)).unwrap_or(i64::MAX);
    let range = from.map_or(Some(0), start).unwrap_or(i64::MAX)..end;
    to.is_none_or(|to| Some(to) >= from).then_some(range)
}

/// A Unix time, as spreadsheets read it.
pub fn time_cell(time_s: u64, zone: &TimeZone) -> String {
    let time = Timestamp::from_second(time_s.cast_signed()).unwrap_or_default();
    zone.to_datetime(time).strftime("%F %T").to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_as_long_as_the_clocks_make_it() {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let [spring, later] = ["2027-03-28", "2027-03-29"].map(|it| date(it).ok());
        let day = period(spring, spring, &zone).unwrap();
        assert_eq!(day.end - day.start, 23 * 3600);
        assert_eq!(time_cell(day.start.cast_unsigned(), &zone), "2027-03-28 00:00:00");
        assert_eq!(period(later, spring, &zone), None);
    }
}
