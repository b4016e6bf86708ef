//! The table of payments whose result may never have reached the member.

use rusqlite::Result;

use super::{Store, decoded};
use crate::Operation;

/// The first files of version 11 lack it.
pub(super) const SCHEMA: &str =
    "CREATE TABLE IF NOT EXISTS unshown (operation INTEGER PRIMARY KEY) STRICT";

impl Store {
    pub fn add_unshown(&self, operation: u64) -> Result<()> {
        self.write("INSERT INTO unshown VALUES (?)", [operation])
    }

    pub fn remove_unshown(&self, operation: u64) -> Result<()> {
        self.write("DELETE FROM unshown WHERE operation = ?", [operation])
    }

    pub fn unshown(&self) -> Result<Vec<Operation>> {
        let query =
            "SELECT operation FROM operations WHERE number IN (SELECT operation FROM unshown)";
        self.read(query, (), |row| decoded(row, 0))
    }
}
