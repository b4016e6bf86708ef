//! Bounds the refusals that the reserve has on record.
//!
//! An overdraft is refused for good only if that is recorded, since anybody could send it again once
//! the money is there. So each payer has room for a few, and an expired transfer frees its place.
//! Keys are free, so those that have never had money only share one room.

use harbormint_protocol::{Account, Amount};
use harbormint_reserve::{
    MovementId,
    limits::{REFUSALS_PER_PAYER_MAX, REFUSALS_SHARED_MAX},
};
use rusqlite::{Connection, Result};

use crate::{
    fingerprints::Kind,
    tables::{Tables, checksum},
};

/// Whose each refused transfer is, and the journal's length at which it expires.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS refusals_by_payer (
        payer BLOB,
        id BLOB,
        expiry INTEGER,
        checksum INTEGER,
        PRIMARY KEY (payer, id)
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS refusals_by_expiry ON refusals_by_payer (expiry);
";

/// Stands for the room that all payers share.
const SHARED: Account = Account([0; 32]);

/// Migrates a database from before expiries had checksums.
pub(crate) fn add_checksums(connection: &Connection) -> Result<()> {
    if connection.column_exists(None, "refusals_by_payer", "checksum")? {
        return Ok(());
    }
    connection.execute_batch("ALTER TABLE refusals_by_payer ADD checksum INTEGER")?;
    let mut query = connection.prepare("SELECT payer, id, expiry FROM refusals_by_payer")?;
    let rows: Vec<([u8; 32], MovementId, Option<u64>)> =
        query.query_map((), |row| row.try_into())?.collect::<Result<_>>()?;
    let update = "UPDATE refusals_by_payer SET checksum = ? WHERE payer = ? AND id = ?";
    rows.into_iter().try_for_each(|(payer, id, expiry)| {
        connection.execute(update, (checksum(id, &expiry), payer, id)).map(drop)
    })
}

/// Whether any expiry is not the one that was written. Its refusal could be dropped too soon.
pub(crate) fn has_rotted(connection: &Connection) -> Result<bool> {
    if !connection.column_exists(None, "refusals_by_payer", "checksum")? {
        return Ok(false);
    }
    let mut query = connection.prepare("SELECT id, expiry, checksum FROM refusals_by_payer")?;
    let rows: Vec<(MovementId, Option<u64>, u32)> =
        query.query_map((), |row| row.try_into())?.collect::<Result<_>>()?;
    Ok(rows.iter().any(|(id, expiry, sum)| checksum(*id, expiry) != *sum))
}

impl Tables {
    /// Against whom one more refusal of `payer` can be counted. `None` is the faucet.
    pub fn room_for_refusal(&self, payer: Option<Account>) -> Result<Option<Account>> {
        if let Some(payer) = payer
            && (self.balance(payer)? > Amount::ZERO || self.count_transfers(payer)? > 0)
            && self.count_refusals(payer)? < REFUSALS_PER_PAYER_MAX
        {
            return Ok(Some(payer));
        }
        Ok((self.count_refusals(SHARED)? < REFUSALS_SHARED_MAX).then_some(SHARED))
    }

    fn count_refusals(&self, payer: Account) -> Result<usize> {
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
        let expiry = expiry.filter(|length| i64::try_from(*length).is_ok());
        self.1.note(Kind::Expiry, id, expiry);
        let values = (payer.0, id, expiry, checksum(id, &expiry));
        self.write("INSERT INTO refusals_by_payer VALUES (?, ?, ?, ?)", values)
    }

    pub fn remove_expired_refusals(&self) -> Result<()> {
        let query = "DELETE FROM refusals_by_payer WHERE expiry <= ? RETURNING id, expiry";
        let (mut expired, length) = (self.0.prepare_cached(query)?, self.length());
        for row in expired.query_map([length], |row| Ok((row.get(0)?, row.get::<_, u64>(1)?)))? {
            let (id, expiry) = row?;
            // The index, which chose the row, may have rotted too.
            self.1.check(Kind::Expiry, id, Some(expiry.min(length)))?;
            self.write("DELETE FROM refusals WHERE id = ?", [id])?;
            self.1.note(Kind::Expiry, id, None::<()>);
            self.1.note(Kind::Refusal, id, None::<()>);
        }
        Ok(())
    }
}
