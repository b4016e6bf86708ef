//! The records as a table of SQLite, which is the same at the reserve and at a guardian.

use harbormint_protocol::{decode, encode};
use rusqlite::{Connection, Error, OptionalExtension, Result, Row, ffi};

use crate::{Head, PAGE_BYTES, Record};

/// Consecutive records. The caller opens a transaction around whatever must happen together.
#[derive(Clone, Copy)]
pub struct Log<'a>(pub &'a Connection);

impl Log<'_> {
    /// `offset` is the size of all earlier records, so that no size takes a scan.
    pub const SCHEMA: &'static str = "
        CREATE TABLE IF NOT EXISTS mirror (
            number INTEGER PRIMARY KEY,
            offset INTEGER NOT NULL,
            bytes INTEGER NOT NULL,
            journal_length INTEGER NOT NULL,
            hash BLOB NOT NULL,
            record BLOB NOT NULL
        ) STRICT;
    ";

    /// The number of the oldest record, or 0 if there is none.
    pub fn first(self) -> Result<u64> {
        self.value("SELECT min(number) FROM mirror")
    }

    /// The head of the newest record.
    pub fn head(self) -> Result<Head> {
        self.head_at(self.value("SELECT max(number) FROM mirror")?)
    }

    /// The head of the record with this number, or that of an empty log.
    pub fn head_at(self, number: u64) -> Result<Head> {
        let mut query = self.0.prepare_cached("SELECT hash FROM mirror WHERE number = ?")?;
        let hash = query.query_row([integer(number)], |row| row.get(0)).optional()?;
        Ok(hash.map(|hash| Head { number, hash }).unwrap_or_default())
    }

    /// The [journal's length](crate::Header::journal_length) at `head`, if that is a record of this log.
    pub fn find(self, head: Head) -> Result<Option<u64>> {
        let query = "SELECT journal_length FROM mirror WHERE number = ? AND hash = ?";
        let key = (integer(head.number), head.hash);
        self.0.prepare_cached(query)?.query_row(key, |row| row.get(0)).optional()
    }

    /// The newest record.
    pub fn last(self) -> Result<Option<Record>> {
        let query = "SELECT record, hash FROM mirror ORDER BY number DESC LIMIT 1";
        self.0.prepare_cached(query)?.query_row((), sound).optional()
    }

    /// The next records after this number: all of them, or at least [`PAGE_BYTES`].
    pub fn page(self, after: u64) -> Result<Vec<Record>> {
        let query = "SELECT record, hash FROM mirror WHERE number > ? ORDER BY number";
        let (mut query, mut page, mut bytes) = (self.0.prepare_cached(query)?, Vec::new(), 0);
        for record in query.query_map([integer(after)], sound)? {
            let record = record?;
            bytes += record.bytes();
            page.push(record);
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        Ok(page)
    }

    /// Whether each record is as it was written, and follows the one before. It reads them all.
    pub fn is_sound(self) -> Result<bool> {
        let query = "SELECT record, hash, number, journal_length FROM mirror ORDER BY number";
        let mut query = self.0.prepare(query)?;
        let (mut rows, mut before) = (query.query(())?, None);
        while let Some(row) = rows.next()? {
            let Ok(Record { header, .. }) = sound(row) else { return Ok(false) };
            let head = Head { number: row.get(2)?, hash: row.get(1)? };
            if before.replace(head).is_some_and(|it| it != header.previous)
                || (head.number, row.get(3)?) != (header.previous.number + 1, header.journal_length)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The size of all its records.
    pub fn bytes(self) -> Result<u64> {
        let start = self.value("SELECT offset FROM mirror ORDER BY number LIMIT 1")?;
        Ok(self.end()?.saturating_sub(start))
    }

    /// Makes `record` part of the log, in place of any other branch. Returns its head.
    pub fn put(self, record: &Record) -> Result<Head> {
        let (head, previous) = (record.head(), record.header.previous);
        if self.find(head)?.is_none() {
            self.drop_after(self.find(previous)?.map_or(0, |_| previous.number))?;
            let (length, bytes) = (record.header.journal_length, record.bytes());
            let row = (head.number, self.end()?, bytes, length, head.hash, encode(record));
            self.0.prepare_cached("INSERT INTO mirror VALUES (?, ?, ?, ?, ?, ?)")?.execute(row)?;
        }
        Ok(head)
    }

    /// Drops the records after this number.
    pub fn drop_after(self, number: u64) -> Result<()> {
        let delete = "DELETE FROM mirror WHERE number > ?";
        self.0.prepare_cached(delete)?.execute([integer(number)]).map(drop)
    }

    /// Drops the records before this number.
    pub fn drop_before(self, number: u64) -> Result<()> {
        let delete = "DELETE FROM mirror WHERE number < ?";
        self.0.prepare_cached(delete)?.execute([integer(number)]).map(drop)
    }

    /// Drops the oldest records, none of them after `covered`, until the rest begin within `bytes` of the end.
    pub fn shrink(self, bytes: u64, covered: u64) -> Result<()> {
        let query = "SELECT number FROM mirror WHERE number > ? OR offset + bytes > ?
                     ORDER BY number LIMIT 1";
        let bounds = (integer(covered), self.end()?.saturating_sub(bytes.max(1)));
        let first = self.0.prepare_cached(query)?.query_row(bounds, |row| row.get(0)).optional()?;
        self.drop_before(first.unwrap_or_default())
    }

    fn end(self) -> Result<u64> {
        self.value("SELECT offset + bytes FROM mirror ORDER BY number DESC LIMIT 1")
    }

    fn value(self, query: &str) -> Result<u64> {
        let found = self.0.prepare_cached(query)?.query_row((), |row| row.get(0)).optional()?;
        Ok(Option::flatten(found).unwrap_or_default())
    }
}

/// A caller may name any number, and no record has one beyond SQLite's integers.
fn integer(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}

/// SQLite has no checksums, so this reports rot as SQLite does the damage that it can see.
fn sound(row: &Row) -> Result<Record> {
    let hash: [u8; 32] = row.get(1)?;
    let record = decode::<Record>(row.get_ref(0)?.as_blob()?).ok();
    record.filter(|it| it.head().hash == hash).ok_or_else(|| {
        let why = "a record of the mirror has rotted".into();
        Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(why))
    })
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::SigningKey;

    use super::*;
    use crate::Header;

    fn after(previous: Head) -> Record {
        Record::seal(&SigningKey::from_seed([1; 32]), Header { previous, ..Header::default() }, &[])
    }

    /// A log of five records, and its heads from the empty one on.
    fn five() -> (Connection, Vec<Head>) {
        let (database, mut heads) = (Connection::open_in_memory().unwrap(), vec![Head::default()]);
        database.execute_batch(Log::SCHEMA).unwrap();
        (0..5).for_each(|at| heads.push(Log(&database).put(&after(heads[at])).unwrap()));
        (database, heads)
    }

    #[test]
    fn only_a_record_of_another_branch_takes_later_ones_away() {
        let (database, heads) = five();
        let log = Log(&database);
        log.put(&log.page(1).unwrap()[0]).unwrap();
        assert_eq!(log.head(), Ok(heads[5]));
        let fork = log.put(&after(heads[2])).unwrap();
        assert_eq!((log.first(), log.head(), log.find(heads[3])), (Ok(1), Ok(fork), Ok(None)));
        let apart = log.put(&after(Head { number: 8, hash: [8; 32] })).unwrap();
        assert_eq!((log.first(), log.head()), (Ok(9), Ok(apart)));
    }

    #[test]
    fn it_shrinks_only_as_far_as_it_must_and_a_backup_covers() {
        let (database, heads) = five();
        let (log, one) = (Log(&database), after(heads[0]).bytes() as u64);
        for (bytes, covered, first) in [(0, 0, 1), (4 * one, 5, 2), (0, 2, 3), (0, 9, 5)] {
            log.shrink(bytes, covered).unwrap();
            assert_eq!((log.first(), log.bytes()), (Ok(first), Ok((6 - first) * one)));
        }
    }

    #[test]
    fn a_record_that_has_rotted_is_not_shown() {
        let (database, _) = five();
        assert_eq!(Log(&database).is_sound(), Ok(true));
        database.execute("UPDATE mirror SET hash = zeroblob(32) WHERE number = 2", ()).unwrap();
        assert!(Log(&database).page(1).is_err() && Log(&database).page(2).is_ok());
        assert_eq!(Log(&database).is_sound(), Ok(false));
    }
}
