//! The rules for rows, and their tables.

use borsh::BorshDeserialize;
use harbormint_protocol::{Deposit, Eras, Federation, FederationId, TransferId, decode, encode};
use harbormint_recovery::recording::is_successor;
use harbormint_reserve::{Pass, RecordedTip, RecordedTips, Rejection};
use rusqlite::{Connection, Result};

use crate::book::Book;

pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS guardian_rows (
        mint BLOB,
        guardian INTEGER,
        row BLOB NOT NULL,
        PRIMARY KEY (mint, guardian)
    ) STRICT;
    CREATE TABLE IF NOT EXISTS opened (mint BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS attesters (
        mint BLOB,
        guardian INTEGER,
        PRIMARY KEY (mint, guardian)
    ) STRICT, WITHOUT ROWID;
";

/// A row that has been verified.
pub(super) struct ValidTip(RecordedTip);

impl ValidTip {
    pub fn verify(federation: &Federation, row: RecordedTip) -> Result<Self, Rejection> {
        row.verify(federation).then_some(Self(row)).ok_or(Rejection::BadSignature)
    }
}

/// A row of an earlier release ends with its signature, or has one more. No vote and names are as long.
fn from_stored(bytes: &[u8]) -> Option<RecordedTip> {
    let mut rest = bytes;
    let (guardian, block, signature) = BorshDeserialize::deserialize(&mut rest).ok()?;
    match rest.len() {
        0 | 64 => Some(RecordedTip {
            guardian,
            block,
            signature,
            vote: None,
            replaces: Vec::new(),
            cursor: None,
        }),
        _ => decode(bytes).ok(),
    }
}

/// Migrates a database from before there were rows. Any mint that has had a deposit may have opened.
pub(crate) fn note_used_mints(connection: &Connection) -> Result<()> {
    let insert = "INSERT OR IGNORE INTO opened SELECT account FROM balances WHERE account = ?";
    for mint in crate::tables::mints(connection)? {
        connection.execute(insert, [mint.account().0])?;
    }
    Ok(())
}

impl Book {
    /// Once more than f guardians have seen a deposit, the mint may credit it. So it has opened, even
    /// if no row ever arrives. A deposit that merely waits for a new mint does not open it.
    pub fn show_deposit(
        &self,
        mint: FederationId,
        id: TransferId,
        pass: Option<Pass>,
    ) -> Result<Option<Deposit>> {
        let deposit = self.deposit(mint, id)?;
        self.note_attester(mint, deposit.and(pass)).map(|()| deposit)
    }

    /// Notes that the holder of `pass` has been shown a deposit.
    pub fn note_attester(&self, mint: FederationId, pass: Option<Pass>) -> Result<()> {
        let query = "SELECT count(*) FROM attesters WHERE mint = ?";
        let count = || self.tables.read(query, [mint.0], |row| row.get::<_, usize>(0));
        if let Some(pass) = pass.filter(|it| it.holder.0 == mint)
            && let Some(federation) = self.federations().find(|it| it.id() == mint)
            && count()? <= Some(federation.f())
            && pass.verify(federation)
        {
            let insert = "INSERT OR IGNORE INTO attesters VALUES (?, ?)";
            self.tables.write(insert, (mint.0, pass.holder.1.0))?;
            if count()? > Some(federation.f()) {
                self.note_opened(mint)?;
            }
        }
        Ok(())
    }

    pub fn note_opened(&self, mint: FederationId) -> Result<()> {
        self.tables.write("INSERT OR IGNORE INTO opened VALUES (?)", [mint.0])
    }

    /// The rows of the mint's era. One that has rotted beyond reading is left out.
    pub fn rows(&self, mint: FederationId) -> Result<RecordedTips> {
        let eras = self.eras(mint)?;
        let era = eras.current();
        let query = "SELECT row FROM guardian_rows WHERE mint = ? ORDER BY guardian";
        let mut rows = Vec::new();
        for bytes in self.tables.0.prepare_cached(query)?.query_map([mint.0], |it| it.get(0))? {
            let bytes: Vec<u8> = bytes?;
            rows.extend(from_stored(&bytes).filter(|row| row.block.era == era));
        }
        let opened = self.tables.read("SELECT 1 FROM opened WHERE mint = ?", [mint.0], |_| Ok(()));
        // A copy may be from before the mint opened.
        let has_opened = opened?.is_some()
            || !rows.is_empty()
            || eras != Eras::default()
            || self.tables.is_copy()?;
        let is_copy = self.tables.is_copy()? && !self.tables.was_restarted_here(mint, era)?;
        Ok(RecordedTips { era, is_frozen: eras.is_sealed(), has_opened, rows, is_copy })
    }

    /// Stores `row` if it names its guardian's earlier one, which gives way in any case if it has rotted.
    pub(super) fn record_tip(
        &mut self,
        mint: FederationId,
        ValidTip(row): ValidTip,
    ) -> Result<Result<(), Rejection>> {
        let RecordedTips { era, is_frozen, rows, .. } = self.rows(mint)?;
        if is_frozen || row.block.era != era {
            return Ok(Err(Rejection::ClosedEra));
        }
        let kept = rows.iter().find(|kept| kept.guardian == row.guardian);
        if kept.is_some_and(|kept| encode(kept) == encode(&row)) {
            return Ok(Ok(()));
        }
        let is_sound =
            |kept: &RecordedTip| self.federations().any(|it| it.id() == mint && kept.verify(it));
        if !is_successor(kept.map(RecordedTip::id), row.id(), &row.replaces)
            && kept.is_some_and(is_sound)
        {
            return Ok(Err(Rejection::OtherRow));
        }
        self.note_opened(mint)?;
        self.rows_written += 1;
        let insert = "INSERT OR REPLACE INTO guardian_rows VALUES (?, ?, ?)";
        self.tables.write(insert, (mint.0, row.guardian.0, encode(&row))).map(Ok)
    }
}
