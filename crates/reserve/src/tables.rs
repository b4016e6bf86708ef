//! How the book is kept in SQLite. No rule lives here.

use borsh::BorshDeserialize;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Account, Amount, Federation, decode, encode};
use rusqlite::{
    Connection, OptionalExtension, Params, Result, Row, types::FromSqlError as Damaged,
};

use crate::{Movement, Refusal, SignedTransfer, Transfer, limits::PAGE_MOVEMENTS_MAX};

/// The database.
pub(crate) struct Tables(Connection);

/// Names a movement, so that it is made once: a transfer's id, or a hash of mint and request id.
pub(crate) type MovementId = [u8; 32];

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    CREATE TABLE IF NOT EXISTS reserve (
        one INTEGER PRIMARY KEY CHECK (one = 1),
        identity BLOB NOT NULL,
        supply INTEGER NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS mints (file TEXT NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS balances (
        account BLOB PRIMARY KEY,
        amount INTEGER NOT NULL CHECK (amount >= 0)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS journal (
        number INTEGER PRIMARY KEY,
        id BLOB NOT NULL UNIQUE,
        movement BLOB NOT NULL
    ) STRICT;
    CREATE INDEX IF NOT EXISTS journal_by_payer ON journal (substr(movement, 1, 34));
    CREATE TABLE IF NOT EXISTS refusals (
        id BLOB PRIMARY KEY,
        refusal BLOB NOT NULL
    ) STRICT, WITHOUT ROWID;
";

impl Tables {
    /// Makes the tables if they are new.
    pub fn new(connection: Connection, identity: &PublicKey) -> Result<Self> {
        connection.execute_batch(SCHEMA)?;
        connection.execute("INSERT OR IGNORE INTO reserve VALUES (1, ?, 0)", [identity.0])?;
        Ok(Self(connection))
    }

    pub fn begin(&self) -> Result<()> {
        self.write("BEGIN IMMEDIATE", ())
    }

    pub fn commit(&self) -> Result<()> {
        self.write("COMMIT", ())
    }

    /// The key that these tables were made for.
    pub fn identity(&self) -> Result<PublicKey> {
        self.0.query_row("SELECT identity FROM reserve", (), decoded)
    }

    /// All that the faucet has given.
    pub fn supply(&self) -> Result<Amount> {
        Ok(self.read("SELECT supply FROM reserve", (), amount)?.unwrap_or_default())
    }

    pub fn set_supply(&self, supply: Amount) -> Result<()> {
        self.write("UPDATE reserve SET supply = ?", [supply.0])
    }

    pub fn mints(&self) -> Result<Vec<Federation>> {
        let parse = |row: &Row| {
            Ok(serde_json::from_str(row.get_ref(0)?.as_str()?).map_err(Damaged::other)?)
        };
        self.0.prepare("SELECT file FROM mints")?.query_map((), parse)?.collect()
    }

    pub fn add_mint(&self, federation: &Federation) -> Result<()> {
        let file = serde_json::to_string(federation).map_err(Damaged::other)?;
        self.write("INSERT INTO mints VALUES (?)", [file])
    }

    pub fn balance(&self, account: Account) -> Result<Amount> {
        let query = "SELECT amount FROM balances WHERE account = ?";
        Ok(self.read(query, [account.0], amount)?.unwrap_or_default())
    }

    pub fn set_balance(&self, account: Account, amount: Amount) -> Result<()> {
        self.write("REPLACE INTO balances VALUES (?, ?)", (account.0, amount.0))
    }

    pub fn movement(&self, id: MovementId) -> Result<Option<Movement>> {
        self.read("SELECT movement FROM journal WHERE id = ?", [id], decoded)
    }

    pub fn add_movement(&self, id: MovementId, movement: &Movement) -> Result<()> {
        self.write("INSERT INTO journal (id, movement) VALUES (?, ?)", (id, encode(movement)))
    }

    pub fn movements(&self, after: u64) -> Result<Vec<Movement>> {
        let query = "SELECT movement FROM journal WHERE number > ? ORDER BY number LIMIT ?";
        let after = i64::try_from(after).unwrap_or(i64::MAX);
        self.0.prepare_cached(query)?.query_map((after, PAGE_MOVEMENTS_MAX), decoded)?.collect()
    }

    /// The transfers from `payer` that follow its first `after`.
    pub fn transfers(&self, payer: Account, after: u64) -> Result<Vec<Transfer>> {
        // A transfer's bytes begin with its case of `Movement`, and then its payer.
        let query = "SELECT substr(movement, 2) FROM journal WHERE substr(movement, 1, 34) = ?
                     ORDER BY number LIMIT ? OFFSET ?";
        let after = i64::try_from(after).unwrap_or(i64::MAX);
        let values = (encode(&(0u8, Some(payer))), PAGE_MOVEMENTS_MAX, after);
        let parse = |row: &Row| Ok(decoded::<SignedTransfer>(row)?.transfer);
        self.0.prepare_cached(query)?.query_map(values, parse)?.collect()
    }

    /// How many movements there are. They are numbered from 1 and never removed.
    pub fn length(&self) -> Result<u64> {
        let query = "SELECT number FROM journal ORDER BY number DESC LIMIT 1";
        Ok(self.read(query, (), |row| row.get(0))?.unwrap_or_default())
    }

    pub fn refusal(&self, id: MovementId) -> Result<Option<Refusal>> {
        self.read("SELECT refusal FROM refusals WHERE id = ?", [id], decoded)
    }

    pub fn add_refusal(&self, id: MovementId, refusal: Refusal) -> Result<()> {
        self.write("INSERT INTO refusals VALUES (?, ?)", (id, encode(&refusal)))
    }

    fn read<T>(
        &self,
        query: &str,
        values: impl Params,
        parse: fn(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        self.0.prepare_cached(query)?.query_row(values, parse).optional()
    }

    fn write(&self, query: &str, values: impl Params) -> Result<()> {
        self.0.prepare_cached(query)?.execute(values).map(drop)
    }
}

fn amount(row: &Row) -> Result<Amount> {
    row.get(0).map(Amount)
}

fn decoded<T: BorshDeserialize>(row: &Row) -> Result<T> {
    Ok(decode(row.get_ref(0)?.as_blob()?).map_err(Damaged::other)?)
}
