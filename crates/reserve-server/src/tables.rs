//! How the book is kept in SQLite. No rule lives here.

use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{
    Account, Amount, Federation, FederationId, Nonce, Position, Receipt, decode, encode, hash,
};
use harbormint_reserve::{
    Movement, MovementId, Refusal, Transfer,
    limits::{LATEST_PAYOUTS_MAX, PAGE_MOVEMENTS_MAX, UNDELIVERED_PAYOUTS_MAX},
};
use rusqlite::{
    Connection,
    Error::SqliteFailure,
    OptionalExtension, Params, Result, Row, ffi,
    types::{FromSql, FromSqlError as Damaged},
};

use crate::{
    fingerprints::{Fingerprints, Kind, rot},
    row_sums::{self, KnownRows},
    schema,
};

/// The database, and what it must hold.
pub(crate) struct Tables(pub Connection, pub Fingerprints, pub KnownRows);

/// An open transaction, with the number of rows that had been changed before it.
pub(crate) struct Begun(u64);

/// Each payer's transfers are numbered, so that a page costs the same however many come before it.
const TRANSFERS: &str = "
    SELECT movement, id, checksum, number FROM transfers_by_payer JOIN journal USING (number)
    WHERE payer = ? AND ordinal > ? ORDER BY ordinal LIMIT ?
";

/// How many transactions have changed anything. Version 0 did not count, and a first start may have
/// died before it made the tables.
pub(crate) fn commits(connection: &Connection) -> Result<u64> {
    if !connection.column_exists(None, "reserve", "commits")? {
        return Ok(0);
    }
    let mut query = connection.prepare_cached("SELECT commits FROM reserve")?;
    Ok(query.query_row((), |row| row.get(0)).optional()?.unwrap_or_default())
}

/// The key that the tables were made for, if there are any.
pub(crate) fn identity(connection: &Connection) -> Result<Option<PublicKey>> {
    if !connection.table_exists(None, "reserve")? {
        return Ok(None);
    }
    connection.query_row("SELECT identity FROM reserve", (), decoded).optional()
}

/// The federation files of the registered mints, oldest first.
pub(crate) fn mints(connection: &Connection) -> Result<Vec<Federation>> {
    let parse =
        |row: &Row| Ok(serde_json::from_str(row.get_ref(0)?.as_str()?).map_err(Damaged::other)?);
    connection.prepare("SELECT file FROM mints ORDER BY rowid")?.query_map((), parse)?.collect()
}

impl Tables {
    /// Makes the tables if they are new, and migrates them if they are old.
    pub fn new(connection: Connection, identity: &PublicKey) -> Result<Self> {
        // One commit runs more statements than the 16 that are kept by default.
        connection.set_prepared_statement_cache_capacity(512);
        let mut tables = Self(connection, Fingerprints::default(), KnownRows::default());
        schema::migrate(&tables, identity)?;
        tables.2 = row_sums::watch(&tables.0)?;
        tables.1 = Fingerprints::of(&tables.0)?;
        tables.sync()?;
        Ok(tables)
    }

    /// Syncs what a killed run has written. SQLite reads that from the page cache as if it had been
    /// committed, and an answer that writes nothing syncs nothing.
    fn sync(&self) -> Result<()> {
        let is_busy = self.0.query_row("PRAGMA wal_checkpoint(FULL)", (), |row| row.get(0))?;
        let why = || "another program has a transaction open in the reserve's database".into();
        let busy = || SqliteFailure(ffi::Error::new(ffi::SQLITE_BUSY), Some(why()));
        if is_busy { Err(busy()) } else { Ok(()) }
    }

    pub fn begin(&self) -> Result<Begun> {
        self.write("BEGIN IMMEDIATE", ()).map(|()| Begun(self.0.total_changes()))
    }

    pub fn commit(&self, Begun(changes): Begun) -> Result<()> {
        if self.0.total_changes() > changes {
            self.write("UPDATE reserve SET commits = commits + 1", ())?;
        }
        self.write("COMMIT", ())
    }

    pub fn commits(&self) -> Result<u64> {
        commits(&self.0)
    }

    /// All the money in the accounts.
    pub fn supply(&self) -> Result<Amount> {
        let read = self.read("SELECT supply FROM reserve", (), |row| row.get(0))?;
        Ok(Amount(self.1.check(Kind::Supply, [0; 32], read)?.unwrap_or_default()))
    }

    pub fn set_supply(&self, supply: Amount) -> Result<()> {
        self.1.note(Kind::Supply, [0; 32], Some(supply.0));
        self.write("UPDATE reserve SET supply = ?", [supply.0])
    }

    pub fn mints(&self) -> Result<Vec<Federation>> {
        mints(&self.0)
    }

    pub fn put_mint(&self, federation: &Federation) -> Result<()> {
        let file = serde_json::to_string(federation).map_err(Damaged::other)?;
        let update = "UPDATE mints SET file = ?1
                      WHERE file != ?1 AND rowid = (SELECT rowid FROM mints LIMIT 1 OFFSET ?2)";
        match self.mints()?.iter().position(|it| it.id() == federation.id()) {
            Some(place) => self.write(update, (file, place)),
            None => self.write("INSERT INTO mints VALUES (?)", [file]),
        }
    }

    pub fn balance(&self, account: Account) -> Result<Amount> {
        let query = "SELECT amount FROM balances WHERE account = ?";
        Ok(Amount(self.look_up(Kind::Balance, query, account.0)?.unwrap_or_default()))
    }

    pub fn set_balance(&self, account: Account, amount: Amount) -> Result<()> {
        self.1.note(Kind::Balance, account.0, Some(amount.0).filter(|it| *it > 0));
        match amount {
            Amount::ZERO => self.write("DELETE FROM balances WHERE account = ?", [account.0]),
            _ => self.write(
                "INSERT INTO balances VALUES (?1, ?2) ON CONFLICT DO UPDATE SET amount = ?2",
                (account.0, amount.0),
            ),
        }
    }

    pub fn movement(&self, id: MovementId) -> Result<Option<Movement>> {
        let query = "SELECT movement, ?, checksum FROM journal WHERE number = ?";
        let read = |number| self.read(query, (id, number), sound)?.flatten().ok_or_else(rot);
        self.number(id)?.map(read).transpose()
    }

    /// The adjustments that were made with this reference.
    pub fn adjustments_with(&self, reference: Nonce) -> Result<Vec<Movement>> {
        // An adjustment's bytes are its case of `Movement`, and 41 more before its reference.
        let query = "SELECT movement, id, checksum FROM journal INDEXED BY adjustments_by_reference
                     WHERE substr(movement, 1, 1) = x'02' AND substr(movement, 43) = ?";
        let parse = |row: &Row| sound(row)?.ok_or_else(rot);
        self.0.prepare_cached(query)?.query_map([reference.0], parse)?.collect()
    }

    /// Where a movement is in the journal, counting from 1.
    pub fn number(&self, id: MovementId) -> Result<Option<u64>> {
        self.look_up(Kind::Number, "SELECT number FROM journal WHERE id = ?", id)
    }

    pub fn add_movement(&self, id: MovementId, movement: &Movement) -> Result<()> {
        let (query, number) = ("INSERT INTO journal VALUES (?, ?, ?, ?)", self.length() + 1);
        self.write(query, (number, id, encode(movement), checksum(id, movement)))?;
        self.1.note(Kind::Number, id, Some(number));
        if let Movement::Transfer(signed) = movement
            && let Some(payer) = signed.transfer.from
        {
            let ordinal = self.count_transfers(payer)? + 1;
            self.write(
                "INSERT INTO transfers_by_payer VALUES (?, ?, ?)",
                (payer.0, ordinal, number),
            )?;
            self.1.note(Kind::Transfers, payer.0, Some(ordinal));
        }
        self.extend_chain(movement)
    }

    pub fn count_transfers(&self, payer: Account) -> Result<u64> {
        let query =
            "SELECT ordinal FROM transfers_by_payer WHERE payer = ? ORDER BY ordinal DESC LIMIT 1";
        Ok(self.look_up(Kind::Transfers, query, payer.0)?.unwrap_or_default())
    }

    /// Where the last transfer from `payer` is in the journal.
    pub fn last_transfer(&self, payer: Account) -> Result<Option<u64>> {
        let query =
            "SELECT number FROM transfers_by_payer WHERE payer = ? ORDER BY ordinal DESC LIMIT 1";
        self.read(query, [payer.0], |row| row.get(0))
    }

    /// Fails on rot that has come since the start: an audit would take it for theft.
    pub fn movements(&self, after: u64) -> Result<Vec<Movement>> {
        let query = "SELECT movement, id, checksum, number FROM journal
                     WHERE number > ? ORDER BY number LIMIT ?";
        let after = after.min(self.length());
        self.page(query, (after, PAGE_MOVEMENTS_MAX), self.length() - after)
    }

    /// The first page of `left` movements. `query` gives each with its id, checksum and number.
    fn page(&self, query: &str, values: impl Params, left: u64) -> Result<Vec<Movement>> {
        let parse =
            |row: &Row| Ok((sound::<Movement>(row)?.ok_or_else(rot)?, row.get::<_, u64>(3)?));
        let (page, numbers): (Vec<_>, Vec<_>) =
            self.0.prepare_cached(query)?.query_map(values, parse)?.collect::<Result<_>>()?;
        let is_whole = page.len() as u64 == left.min(PAGE_MOVEMENTS_MAX as u64);
        (is_whole && numbers.is_sorted_by(|a, b| a < b)).then_some(page).ok_or_else(rot)
    }

    /// Shows `visit` every movement.
    pub fn replay(&self, mut visit: impl FnMut(Movement)) -> Result<()> {
        let mut query = self.0.prepare("SELECT movement FROM journal")?;
        query.query_map((), decoded)?.try_for_each(|movement| movement.map(&mut visit))
    }

    /// The transfers from `payer` that follow its first `after`.
    pub fn transfers(&self, payer: Account, after: u64) -> Result<Vec<Transfer>> {
        let count = self.count_transfers(payer)?;
        let after = after.min(count);
        let page = self.page(TRANSFERS, (payer.0, after, PAGE_MOVEMENTS_MAX), count - after)?;
        let own = |movement| match movement {
            Movement::Transfer(it) if it.transfer.from == Some(payer) => Ok(it.transfer),
            _ => Err(rot()),
        };
        page.into_iter().map(own).collect()
    }

    /// The receipts of `mint`'s last payouts, newest first, and of two kinds that those may bury.
    ///
    /// Guardians deliver all the payouts of their ledger, in order, and only once they have seen this
    /// list. So if their ledger lacks any, it lacks the furthest that was delivered, or one that
    /// stays undelivered.
    pub fn latest_payouts(&self, mint: FederationId) -> Result<Vec<Receipt>> {
        // A payout's bytes are its case of `Movement`, its mint and its receipt.
        let query = "
            SELECT substr(movement, 34) FROM journal WHERE number IN (
                SELECT * FROM (
                    SELECT number FROM journal INDEXED BY payouts_by_mint
                    WHERE substr(movement, 1, 1) = x'01' AND substr(movement, 2, 32) = ?1
                    ORDER BY number DESC LIMIT ?2
                )
                UNION ALL SELECT * FROM (
                    SELECT number FROM undelivered WHERE mint = ?1 ORDER BY number LIMIT ?3
                )
                UNION ALL SELECT number FROM furthest_delivered JOIN journal USING (id)
                    WHERE mint = ?1
            ) ORDER BY number DESC";
        let values = (mint.0, LATEST_PAYOUTS_MAX, UNDELIVERED_PAYOUTS_MAX);
        self.0.prepare_cached(query)?.query_map(values, decoded)?.collect()
    }

    /// Notes that movement `number` is a payout which no guardian has delivered.
    pub fn add_undelivered(&self, mint: FederationId, number: u64) -> Result<()> {
        self.write("INSERT INTO undelivered VALUES (?, ?)", (mint.0, number))
    }

    /// Notes that a guardian has delivered the payout `id`, which was made without it.
    pub fn remove_undelivered(&self, mint: FederationId, id: MovementId) -> Result<()> {
        let query = "DELETE FROM undelivered
                     WHERE mint = ? AND number = (SELECT number FROM journal WHERE id = ?)";
        self.write(query, (mint.0, id))
    }

    pub fn has_undelivered(&self, mint: FederationId) -> Result<bool> {
        self.0.prepare_cached("SELECT 1 FROM undelivered WHERE mint = ?")?.exists([mint.0])
    }

    /// Notes that the payout `id` is made, and that a guardian has delivered it at `position`.
    pub fn add_delivered(&self, mint: FederationId, id: MovementId, at: Position) -> Result<()> {
        let query = "INSERT INTO furthest_delivered VALUES (?1, ?2, ?3)
                     ON CONFLICT DO UPDATE SET position = ?2, id = ?3 WHERE position < ?2";
        self.write(query, (mint.0, at.0.to_be_bytes(), id))
    }

    /// How many movements there are. They are numbered from 1 and never removed.
    pub fn length(&self) -> u64 {
        self.1.length()
    }

    pub fn refusal(&self, id: MovementId) -> Result<Option<Refusal>> {
        self.look_up_encoded(Kind::Refusal, "SELECT refusal FROM refusals WHERE id = ?", id)
    }

    pub fn add_refusal(&self, id: MovementId, refusal: Refusal) -> Result<()> {
        self.1.note(Kind::Refusal, id, Some(encode(&refusal)));
        self.write(
            "INSERT INTO refusals VALUES (?, ?, ?)",
            (id, encode(&refusal), checksum(id, &refusal)),
        )
    }

    /// The one value that `query` finds for `key`. Fails if that is not what was written.
    fn look_up<T: FromSql + Hash>(
        &self,
        kind: Kind,
        query: &str,
        key: [u8; 32],
    ) -> Result<Option<T>> {
        self.1.check(kind, key, self.read(query, [key], |row| row.get(0))?)
    }

    pub fn look_up_encoded<T: BorshDeserialize>(
        &self,
        kind: Kind,
        query: &str,
        key: [u8; 32],
    ) -> Result<Option<T>> {
        let bytes = self.look_up::<Vec<u8>>(kind, query, key)?;
        Ok(bytes.map(|it| decode(&it)).transpose().map_err(Damaged::other)?)
    }

    pub fn read<T>(
        &self,
        query: &str,
        values: impl Params,
        parse: fn(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        self.0.prepare_cached(query)?.query_row(values, parse).optional()
    }

    pub fn write(&self, query: &str, values: impl Params) -> Result<()> {
        self.0.prepare_cached(query)?.execute(values).map(drop)
    }
}

/// The value in a row of value, id and checksum, unless one of them has rotted.
pub(crate) fn sound<T: BorshDeserialize + BorshSerialize>(row: &Row) -> Result<Option<T>> {
    let value = decoded(row)?;
    Ok((checksum(row.get(1)?, &value) == row.get::<_, u32>(2)?).then_some(value))
}

/// Nothing else would show rot in a refusal, or in what a movement's id leaves out, such as signatures.
pub(crate) fn checksum(id: MovementId, value: &impl BorshSerialize) -> u32 {
    let [a, b, c, d, ..] = hash("harbormint/1/reserve/row", &(id, value)).0;
    u32::from_le_bytes([a, b, c, d])
}

pub(crate) fn decoded<T: BorshDeserialize>(row: &Row) -> Result<T> {
    Ok(decode(row.get_ref(0)?.as_blob()?).map_err(Damaged::other)?)
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::SigningKey;
    use rusqlite::StatementStatus::VmStep;

    use super::*;

    #[test]
    fn the_last_of_many_transfers_is_found_without_passing_the_others() {
        let key = SigningKey::from_seed([1; 32]);
        let (owner, payer) = (key.public(), Account(key.public().0));
        let tables = Tables::new(Connection::open_in_memory().unwrap(), &owner).unwrap();
        let transfer = Transfer::deposit(owner, Account([2; 32]), Amount(1), owner);
        let movement = Movement::Transfer(transfer.sign(&owner, &key));
        (0..1_000).for_each(|it| tables.add_movement(hash("id", &it).0, &movement).unwrap());

        assert_eq!(tables.transfers(payer, 999).unwrap(), [transfer]);
        let steps = tables.0.prepare_cached(TRANSFERS).unwrap().get_status(VmStep);
        assert!((1..100).contains(&steps), "{steps}");
    }
}
