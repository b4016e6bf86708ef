//! The tables of the database, and the migration from each released version.

use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::hash;
use rusqlite::{Connection, Result};

use crate::{
    arrears, bank, board, chain, copies, dates, hints, mirror, recorded_tips, refusals,
    tables::{Tables, decoded},
};

/// The version of the tables, and of the encodings in them. SQLite keeps it as `user_version`.
pub(crate) const VERSION: u32 = 10;

/// The earlier versions that were released.
const RELEASED: [u32; 6] = [0, 5, 6, 7, 8, 9];

/// Each part makes its tables if they are missing, so a table that starts empty needs no migration.
const PARTS: &[&str] = &[
    BOOK,
    chain::SCHEMA,
    refusals::SCHEMA,
    recorded_tips::SCHEMA,
    board::SCHEMA,
    copies::SCHEMA,
    arrears::SCHEMA,
    hints::SCHEMA,
    bank::SCHEMA,
    bank::members::SCHEMA,
    bank::statement::SCHEMA,
    dates::SCHEMA,
    bank::teller::SCHEMA,
    harbormint_mirror::Log::SCHEMA,
    mirror::alone::SCHEMA,
    mirror::spare::SCHEMA,
];

/// A full delivery of payouts changes about 50 MiB of pages. The cache and the write-ahead log take
/// 128 MiB each, so that no page is written twice for one commit. Triggers give each statement a journal
/// of its own, which need not go to a file.
const PRAGMAS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA cache_size = -131072;
    PRAGMA wal_autocheckpoint = 32768;
    PRAGMA temp_store = MEMORY;
";

const BOOK: &str = "
    CREATE TABLE IF NOT EXISTS reserve (
        one INTEGER PRIMARY KEY CHECK (one = 1),
        identity BLOB NOT NULL,
        supply INTEGER NOT NULL,
        commits INTEGER NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS mints (file TEXT NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS balances (
        account BLOB PRIMARY KEY,
        amount INTEGER NOT NULL CHECK (amount >= 0)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS journal (
        number INTEGER PRIMARY KEY,
        id BLOB NOT NULL UNIQUE,
        movement BLOB NOT NULL,
        checksum INTEGER NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS transfers_by_payer (
        payer BLOB,
        ordinal INTEGER,
        number INTEGER NOT NULL,
        PRIMARY KEY (payer, ordinal)
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS payouts_by_mint ON journal (substr(movement, 2, 32))
        WHERE substr(movement, 1, 1) = x'01';
    CREATE INDEX IF NOT EXISTS adjustments_by_reference ON journal (substr(movement, 43))
        WHERE substr(movement, 1, 1) = x'02';
    CREATE TABLE IF NOT EXISTS undelivered (
        mint BLOB,
        number INTEGER,
        PRIMARY KEY (mint, number)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS furthest_delivered (
        mint BLOB PRIMARY KEY,
        position BLOB NOT NULL,
        id BLOB NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS refusals (
        id BLOB PRIMARY KEY,
        refusal BLOB NOT NULL,
        checksum INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
";

/// These tables of version 0 lack columns, so they are made anew.
const SET_ASIDE_0: &str = "
    ALTER TABLE reserve RENAME TO reserve_0;
    ALTER TABLE journal RENAME TO journal_0;
    ALTER TABLE refusals RENAME TO refusals_0;
";

/// Approvals and the keeper's word last for one run, and no refusal is dropped when it expires.
const DROP_BEFORE_9: &str = "
    DROP TABLE IF EXISTS approvals;
    DROP TABLE IF EXISTS board;
    DROP TABLE IF EXISTS excused;
    DROP TABLE IF EXISTS refusals_by_payer;
";

/// These indexes lack the day.
const DROP_BEFORE_10: &str = "
    DROP INDEX IF EXISTS bank_sightings_by_member;
    DROP INDEX IF EXISTS bank_sightings_by_payer;
";

/// The version of a database that this program cannot open. It writes nothing.
pub(crate) fn foreign_version(connection: &Connection) -> Result<Option<u32>> {
    Ok(version(connection)?.filter(|it| *it != VERSION && !RELEASED.contains(it)))
}

/// `None` for a database that has no tables yet.
pub(crate) fn version(connection: &Connection) -> Result<Option<u32>> {
    let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    Ok((version != 0 || connection.table_exists(None, "reserve")?).then_some(version))
}

/// Whether the version or a table's definition is not the one that was written. Earlier releases kept no checksum.
pub(crate) fn has_rotted(connection: &Connection) -> Result<bool> {
    let written = connection.pragma_query_value(None, "application_id", |row| row.get(0))?;
    Ok(![0, checksum(connection)?].contains(&written))
}

/// The two tables that it leaves out are made after a migration.
fn checksum(connection: &Connection) -> Result<i32> {
    let query = "SELECT CAST(concat(user_version, group_concat(sql ORDER BY name)) AS BLOB)
                 FROM sqlite_schema, pragma_user_version WHERE name NOT IN ('row_sums', 'backup_key')";
    let definitions: Vec<u8> = connection.query_row(query, (), |row| row.get(0))?;
    let digest = hash("harbormint/1/reserve/tables", &definitions);
    Ok(i32::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")))
}

/// Brings a new or released database to [`VERSION`]. It is one transaction, so a crash undoes it.
pub(crate) fn migrate(tables: &Tables, identity: &PublicKey) -> Result<()> {
    let Tables(connection, ..) = tables;
    connection.execute_batch(PRAGMAS)?;
    let transaction = connection.unchecked_transaction()?;
    let found = version(connection)?;
    if found == Some(0) {
        connection.execute_batch(SET_ASIDE_0)?;
    }
    PARTS.iter().try_for_each(|part| connection.execute_batch(part))?;
    connection.execute("INSERT OR IGNORE INTO reserve VALUES (1, ?, 0, 0)", [identity.0])?;
    if found < Some(6) {
        match found {
            Some(0) => copy_from_0(tables)?,
            _ => chain::fill(connection)?,
        }
        recorded_tips::note_used_mints(connection)?;
    }
    if found != Some(VERSION) {
        connection.execute_batch(DROP_BEFORE_9)?;
        connection.execute_batch(DROP_BEFORE_10)?;
        copies::add_checksum(connection)?;
        connection.pragma_update(None, "user_version", VERSION)?;
    }
    connection.pragma_update(None, "application_id", checksum(connection)?)?;
    connection.execute_batch(dates::UNDATED)?;
    transaction.commit()
}

fn copy_from_0(tables @ Tables(connection, ..): &Tables) -> Result<()> {
    let mut journal = connection.prepare("SELECT movement, id FROM journal_0 ORDER BY number")?;
    journal
        .query_map((), |row| tables.add_movement(row.get(1)?, &decoded(row)?))?
        .collect::<Result<()>>()?;
    let mut refusals = connection.prepare("SELECT refusal, id FROM refusals_0")?;
    refusals
        .query_map((), |row| tables.add_refusal(row.get(1)?, decoded(row)?))?
        .collect::<Result<()>>()?;
    connection.execute_batch(
        "REPLACE INTO reserve SELECT one, identity, supply, 1 FROM reserve_0;
         DROP TABLE reserve_0;
         DROP TABLE journal_0;
         DROP TABLE refusals_0;",
    )
}
