//! The tables that a search fills.

use harbormint_protocol::{RequestId, decode, encode, hash};
use rusqlite::Result;

use super::Store;
use crate::network::findings::Page;

impl Store {
    /// Those that no accepted loss has voided. One that is damaged is left out, and so is asked for again.
    pub fn findings(&self) -> Result<Vec<Page>> {
        let query = "SELECT page, hash FROM findings WHERE leaps = (SELECT leaps FROM wallet)";
        let pages = self.read(query, (), |row| {
            let (page, stored): (Vec<u8>, Vec<u8>) = (row.get(0)?, row.get(1)?);
            Ok(decode(&page).ok().filter(|_| stored == hash_of(&page)))
        });
        Ok(pages?.into_iter().flatten().collect())
    }

    pub fn add_findings(&self, accepted_losses: u64, page: &Page) -> Result<()> {
        let page = encode(page);
        self.write(
            "INSERT INTO findings VALUES (?, ?, ?)",
            (accepted_losses, &page, hash_of(&page)),
        )
    }

    pub fn drop_findings(&self) -> Result<()> {
        self.write("DELETE FROM findings", ())
    }

    pub fn uncollected_locks(&self) -> Result<Vec<RequestId>> {
        self.read("SELECT id FROM uncollected_locks", (), |row| row.get(0).map(RequestId))
    }

    pub fn add_uncollected_lock(&self, id: RequestId, operation: u64) -> Result<()> {
        self.write("REPLACE INTO uncollected_locks VALUES (?, ?)", (id.0, operation))
    }

    /// Returns the number of the operation that was waiting for this request's token, if one was.
    pub fn take_uncollected_lock(&self, id: RequestId) -> Result<Option<u64>> {
        let query = "DELETE FROM uncollected_locks WHERE id = ? RETURNING operation";
        Ok(self.read(query, [id.0], |row| row.get(0))?.pop())
    }
}

fn hash_of(page: &[u8]) -> [u8; 32] {
    hash("harbormint/1/wallet/findings", &page).0
}
