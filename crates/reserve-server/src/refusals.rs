//! Bounds the refusals that the reserve has on record.
//!
//! An overdraft is refused for good only if that is recorded, since anybody could send it again once
//! the money is there. So each payer has room for a few, and an expired transfer frees its place.

use harbormint_protocol::Account;
use harbormint_reserve::MovementId;
use rusqlite::Result;

use crate::tables::Tables;

/// Whose each refused transfer is, and the journal's length at which it expires.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS refusals_by_payer (
        payer BLOB,
        id BLOB,
        expiry INTEGER,
        PRIMARY KEY (payer, id)
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS refusals_by_expiry ON refusals_by_payer (expiry);
";

impl Tables {
    pub fn has_paid(&self, payer: Account) -> Result<bool> {
        self.0.prepare_cached("SELECT 1 FROM transfers_by_payer WHERE payer = ?")?.exists([payer.0])
    }

    pub fn count_refusals(&self, payer: Account) -> Result<usize> {
        let query = "SELECT count(*) FROM refusals_by_payer WHERE payer = ?";
        Ok(self.read(query, [payer.0], |row| row.get(0))?.unwrap_or_default())
    }

    /// Counts a refusal against its payer until `expiry`.
    pub fn charge_refusal(
        &self,
        payer: Account,
        id: MovementId,
        expiry: Option<u64>,
    ) -> Result<()> {
        let expiry = expiry.and_then(|length| i64::try_from(length).ok());
        self.write("INSERT INTO refusals_by_payer VALUES (?, ?, ?)", (payer.0, id, expiry))
    }

    pub fn remove_expired_refusals(&self) -> Result<()> {
        let query = "DELETE FROM refusals
                     WHERE id IN (SELECT id FROM refusals_by_payer WHERE expiry <= ?)";
        let length = self.length()?;
        self.write(query, [length])?;
        self.write("DELETE FROM refusals_by_payer WHERE expiry <= ?", [length])
    }
}
