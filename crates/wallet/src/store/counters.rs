//! Where the device stands in each of its series.

use rusqlite::{Result, Row};

use super::Store;
use crate::counters::{Counters, Series, series_of};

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
        let connection = self.connection.lock();
        let before = match series {
            Series::Main => {
                let query = "SELECT next_counter, recorded_counter FROM wallet";
                connection.prepare_cached(query)?.query_row((), parse)?
            }
            Series::Side(number) => {
                let query =
                    "SELECT next_counter, recorded_counter FROM side_series WHERE number = ?";
                connection.prepare_cached(query)?.query_row([number], parse)?
            }
        };
        let mut counters = before;
        let result = change(&mut counters);
        match series {
            _ if counters == before => {}
            Series::Main => {
                let query = "UPDATE wallet SET next_counter = ?, recorded_counter = ?";
                self.write(query, (counters.next, counters.recorded))?;
            }
            Series::Side(_) => self.save_side_series(counters)?,
        }
        Ok(result)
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
        self.write("REPLACE INTO side_series VALUES (?, ?, ?)", (series_of(next), next, recorded))
    }

    /// Leaves all series for a new main one.
    pub fn count_anew(&self, start: Counters) -> Result<()> {
        self.write("DELETE FROM side_series", ())?;
        self.count(|counters| *counters = start)
    }
}
