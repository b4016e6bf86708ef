//! Where the device stands in each of its series.

use std::sync::atomic::Ordering::Relaxed;

use rusqlite::{Result, Row};

use super::Store;
use crate::operations::counters::{Counters, Series, series_of};

impl Store {
    /// Reads the counters of the main series, and writes what `change` leaves of them.
    pub fn count<T>(&self, change: impl FnOnce(&mut Counters) -> T) -> Result<T> {
        self.count_in(Series::Main, change)
    }

    pub fn count_in<T>(
        &self,
        series: Series,
        change: impl FnOnce(&mut Counters) -> T,
    ) -> Result<T> {
        let parse = |row: &Row| Ok(Counters { next: row.get(0)?, recorded: row.get(1)? });
        self.alone(|| {
            let query = "SELECT next_counter, recorded_counter FROM side_series WHERE number = ?";
            // The main series stands in for one that the device has just left.
            let side = match series {
                Series::Main => None,
                Series::Side(number) => self.read(query, [number], parse)?.pop(),
            };
            let query = "SELECT next_counter, recorded_counter FROM wallet";
            let main = || self.connection.lock().prepare_cached(query)?.query_row((), parse);
            let before = side.map_or_else(main, Ok)?;
            let mut counters = before;
            let result = change(&mut counters);
            if counters != before && side.is_some() {
                self.save_side_series(counters)?;
            } else if counters != before {
                let query = "UPDATE wallet SET next_counter = ?, recorded_counter = ?";
                self.write(query, (counters.next, counters.recorded))?;
                self.write_checksum()?;
            }
            Ok(result)
        })
    }

    /// [`Self::count_in`] for the side series that has this counter, or else for the main one.
    pub fn count_with<T>(
        &self,
        counter: u64,
        change: impl FnOnce(&mut Counters, u64) -> T,
    ) -> Result<T> {
        let side = self.side_series()?.into_iter().find(|it| *it == series_of(counter));
        self.count_in(side.map_or(Series::Main, Series::Side), |it| change(it, counter))
    }

    pub fn side_series(&self) -> Result<Vec<u64>> {
        self.read("SELECT number FROM side_series", (), |row| row.get(0))
    }

    pub fn save_side_series(&self, Counters { next, recorded }: Counters) -> Result<()> {
        self.write("REPLACE INTO side_series VALUES (?, ?, ?)", (series_of(next), next, recorded))?;
        self.write_checksum()
    }

    /// Leaves all series for a new main one.
    pub fn count_anew(&self, start: Counters) -> Result<()> {
        self.write("DELETE FROM side_series", ())?;
        self.count(|counters| *counters = start)?;
        self.write_checksum()
    }

    /// [`Self::count_anew`], in a random series that is none of the present ones.
    pub fn leave_series(&self) -> Result<()> {
        let main = self.count(|counters| series_of(counters.next))?;
        let taken = self.side_series()?.into_iter().chain([main]).collect();
        self.count_anew(Counters::draw(&self.host, &taken))
    }

    /// The stored checksum, and the one that is due. SQLite keeps none, and with other words or
    /// counters the wallet would work on, and make notes that its backup does not find.
    pub(super) fn checksums(&self) -> Result<(Vec<u8>, Vec<u8>)> {
        let query = "SELECT checksum, CAST(concat_ws(' ', words, next_counter, recorded_counter, (
                SELECT group_concat(concat_ws(' ', number, next_counter, recorded_counter) ORDER BY number)
                FROM side_series
            )) AS BLOB) FROM wallet";
        self.connection.lock().prepare_cached(query)?.query_row((), |row| {
            Ok((row.get(0)?, blake3::hash(row.get_ref(1)?.as_blob()?).as_bytes().into()))
        })
    }

    pub(super) fn write_checksum(&self) -> Result<()> {
        debug_assert!(self.is_in_transaction.load(Relaxed), "it changes with what it covers");
        self.write("UPDATE wallet SET checksum = ?", [self.checksums()?.1])
    }
}
