//! The hash chain through the journal, by which a mint can tell that the reserve has gone back.

use harbormint_protocol::{Digest, JournalHead};
use harbormint_reserve::Movement;
use rusqlite::{Connection, Result};

use crate::tables::{Tables, decoded};

/// The hash after each movement.
pub(crate) const SCHEMA: &str =
    "CREATE TABLE IF NOT EXISTS chain (number INTEGER PRIMARY KEY, hash BLOB NOT NULL) STRICT";

const INSERT: &str = "INSERT INTO chain VALUES (?, ?)";

/// Chains a journal that an earlier release has written.
pub(crate) fn fill(connection: &Connection) -> Result<()> {
    let mut journal = connection.prepare("SELECT movement FROM journal ORDER BY number")?;
    let (mut insert, mut head) = (connection.prepare(INSERT)?, JournalHead::EMPTY);
    for movement in journal.query_map((), decoded::<Movement>)? {
        head = head.then(&movement?);
        insert.execute((head.length, head.hash.0))?;
    }
    Ok(())
}

/// Whether the journal ends at `head`, or goes on from it.
pub(crate) fn passes(connection: &Connection, head: JournalHead) -> Result<bool> {
    let mut query =
        connection.prepare_cached("SELECT 1 FROM chain WHERE number = ? AND hash = ?")?;
    Ok(head == JournalHead::EMPTY
        || i64::try_from(head.length).is_ok() && query.exists((head.length, head.hash.0))?)
}

/// The heads after each of the journal's last `count` lines, newest first.
pub(crate) fn last_heads(connection: &Connection, count: u32) -> Result<Vec<JournalHead>> {
    let mut query =
        connection.prepare("SELECT number, hash FROM chain ORDER BY number DESC LIMIT ?")?;
    query
        .query_map([count], |row| {
            Ok(JournalHead { length: row.get(0)?, hash: Digest(row.get(1)?) })
        })?
        .collect()
}

impl Tables {
    /// The end of the journal.
    pub fn head(&self) -> Result<JournalHead> {
        self.head_at(self.length())
    }

    /// [`passes`], but rot is no "no".
    pub fn extends(&self, head: JournalHead) -> Result<bool> {
        Ok(self.head_at(head.length.min(self.length()))? == head)
    }

    pub fn head_at(&self, length: u64) -> Result<JournalHead> {
        let Some(before) = length.checked_sub(1) else { return Ok(JournalHead::EMPTY) };
        Ok(JournalHead { length, hash: self.hashes_after(before, 1)?[0] })
    }

    /// Up to `count` hashes that follow the first `length`.
    pub fn hashes_after(&self, length: u64, count: u32) -> Result<Vec<Digest>> {
        // A bare parameter as the limit would have SQLite plan the query anew each time.
        let query = "SELECT hash FROM chain WHERE number > ? ORDER BY number LIMIT ? + 0";
        let mut query = self.0.prepare_cached(query)?;
        let hashes: Vec<_> =
            query.query_map((length, count), |row| row.get(0))?.collect::<Result<_>>()?;
        self.1.check_chain(length, count, &hashes)?;
        Ok(hashes.into_iter().map(Digest).collect())
    }

    /// Chains the movement that is being added to the journal.
    pub fn extend_chain(&self, movement: &Movement) -> Result<()> {
        let head = self.head()?.then(movement);
        self.1.extend_chain(head.hash.0);
        self.write(INSERT, (head.length, head.hash.0))
    }
}
