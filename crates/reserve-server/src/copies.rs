//! Notices that the folder is a copy, or that a backup has been copied over it.
//!
//! The pin shows whether a copy lacks a verdict, but not whether it lacks rows, nor whether the
//! original still runs. Only the keeper knows whether there is a newer folder.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use harbormint_anchor::Anchor;
use harbormint_protocol::{Era, FederationId, decode, encode};
use rusqlite::{Connection, Params, Result};

use crate::{
    book::Book,
    fingerprints::Kind,
    tables::{Tables, checksum},
};

/// `folder` has no row in a database from before there were anchors.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS folder (
        one INTEGER PRIMARY KEY CHECK (one = 1),
        anchor BLOB NOT NULL,
        is_copy INTEGER NOT NULL,
        checksum INTEGER
    ) STRICT;
    CREATE TABLE IF NOT EXISTS restarted_here (mint BLOB PRIMARY KEY, era BLOB NOT NULL) STRICT;
";

pub(crate) const COPY_ADVICE: &str = "Transfers, deposits and redemptions wait. If there is no newer \
    folder, stop the reserve and run `harbormint reserve confirm`: see \"Restoring a backup\" in docs/reserve.md";

/// Migrates a database from before the flag had a checksum.
pub(crate) fn add_checksum(connection: &Connection) -> Result<()> {
    if connection.column_exists(None, "folder", "checksum")? {
        return Ok(());
    }
    connection.execute_batch("ALTER TABLE folder ADD checksum INTEGER")?;
    let update = "UPDATE folder SET checksum = iif(is_copy, ?, ?)";
    connection.execute(update, [true, false].map(flag_checksum)).map(drop)
}

/// Has the next start take the database for a copy, even one from before there were anchors.
pub(crate) fn forget_anchor(connection: &Connection) -> Result<()> {
    connection.execute_batch(SCHEMA)?;
    add_checksum(connection)?;
    connection
        .execute("REPLACE INTO folder VALUES (1, x'', 0, ?)", [flag_checksum(false)])
        .map(drop)
}

/// Whether the flag is not the one that was written. One bit would make an original of a copy.
pub(crate) fn has_rotted(connection: &Connection) -> Result<bool> {
    let query = "SELECT 1 FROM folder WHERE checksum IS NOT iif(is_copy, ?, ?)";
    Ok(connection.column_exists(None, "folder", "checksum")?
        && connection.prepare(query)?.exists([true, false].map(flag_checksum))?)
}

fn flag_checksum(is_copy: bool) -> u32 {
    checksum([0; 32], &is_copy)
}

/// The subfolder that holds the anchor.
pub(crate) struct Anchorage(PathBuf);

impl Anchorage {
    /// Marks `book` as a copy unless its anchor is in `folder`.
    pub fn open(folder: &Path, book: &mut Book) -> io::Result<Self> {
        let anchorage = Self(folder.join("anchor"));
        fs::create_dir_all(&anchorage.0)?;
        File::open(folder)?.sync_all()?;
        let recorded = book.tables.read("SELECT anchor FROM folder", (), |row| row.get(0));
        let is_there =
            |it: Vec<u8>| decode::<Anchor>(&it).map_or(Ok(false), |it| it.is_in(&anchorage.0));
        let is_original = recorded.map_err(io::Error::other)?.map_or(Ok(true), is_there)?;
        anchorage.transact(book, |book| {
            // This is always a change, since a run that was killed may have left an earlier anchor.
            let query =
                "INSERT INTO folder VALUES (1, x'', 0, ?) ON CONFLICT DO UPDATE SET anchor = x''
                         RETURNING is_copy";
            book.tables.write_flag(query, [flag_checksum(false)])?;
            if is_original { Ok(()) } else { book.become_copy() }
        })?;
        Ok(anchorage)
    }

    /// [`Book::transact`]. After any change, the anchor that an earlier backup names is gone.
    pub fn transact<T>(
        &self,
        book: &mut Book,
        calls: impl FnOnce(&mut Book) -> Result<T>,
    ) -> io::Result<T> {
        let done = book.transact(|book| {
            let changes = book.tables.0.total_changes();
            let answers = calls(book)?;
            let renew = || Anchor::create(&self.0, "../lock");
            let anchor = (book.tables.0.total_changes() > changes).then(renew).transpose();
            if let Ok(Some(anchor)) = &anchor {
                book.tables.write("UPDATE folder SET anchor = ?", [encode(anchor)])?;
            }
            Ok((answers, anchor))
        });
        let (answers, anchor) = done.map_err(io::Error::other)?;
        anchor?.map_or(Ok(()), |it| it.remove_others(&self.0))?;
        Ok(answers)
    }
}

impl Book {
    /// Stops relying on what the original may have changed since.
    pub fn become_copy(&self) -> Result<()> {
        self.tables.set_copy(true)?;
        self.tables.write("DELETE FROM restarted_here", ())
    }

    /// Takes this folder for the original from now on.
    pub fn vouch(&self) -> Result<()> {
        self.tables.set_copy(false)
    }
}

impl Tables {
    /// Whether this is a copy that nobody has vouched for.
    pub fn is_copy(&self) -> Result<bool> {
        let flag = self.read("SELECT is_copy FROM folder", (), |row| row.get::<_, u64>(0))?;
        Ok(self.1.check(Kind::IsCopy, [0; 32], flag)?.is_some_and(|it| it != 0))
    }

    /// Whether `era` began in this very folder, so that the one it was copied from has no row of it.
    pub fn was_restarted_here(&self, mint: FederationId, era: Era) -> Result<bool> {
        let query = "SELECT 1 FROM restarted_here WHERE mint = ? AND era = ?";
        Ok(self.read(query, [mint.0, era.0], |_| Ok(()))?.is_some())
    }

    pub fn note_restart(&self, mint: FederationId, era: Era) -> Result<()> {
        self.write("REPLACE INTO restarted_here VALUES (?, ?)", [mint.0, era.0])
    }

    fn set_copy(&self, is_copy: bool) -> Result<()> {
        let query = "UPDATE folder SET is_copy = ?, checksum = ? RETURNING is_copy";
        self.write_flag(query, (is_copy, flag_checksum(is_copy)))
    }

    fn write_flag(&self, query: &str, values: impl Params) -> Result<()> {
        self.1.note(Kind::IsCopy, [0; 32], self.read(query, values, |row| row.get::<_, u64>(0))?);
        Ok(())
    }
}
