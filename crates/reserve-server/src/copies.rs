//! Notices that the folder is a copy, or that a backup has been copied over it.
//!
//! The reserve cursor shows whether a copy lacks a verdict, but not whether it lacks rows, nor whether the
//! original still runs. Only the keeper knows whether there is a newer folder.

use std::{
    cell::Cell,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use harbormint_anchor::DirectoryId;
use harbormint_protocol::{Era, FederationId, decode, encode};
use rusqlite::{Connection, Error, Params, Result};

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
///
/// Every answer of a mint waits for its rows, and a new anchor takes three syncs. So a commit of rows
/// alone only renames an empty *tally*, with no sync, to the number of commits. A backup that is
/// written over the folder leaves that name in place, and a power cut can only make it lower.
pub(crate) struct Anchorage {
    folder: PathBuf,
    anchored_commits: Cell<u64>,
    tallied_commits: Cell<Option<u64>>,
}

const TALLY_PREFIX: &str = "commits-";

impl Anchorage {
    /// Marks `book` as a copy unless its anchor is in `folder`.
    pub fn open(folder: &Path, book: &mut Book) -> io::Result<Self> {
        let anchorage = Self {
            folder: folder.join("anchor"),
            anchored_commits: Cell::default(),
            tallied_commits: Cell::default(),
        };
        fs::create_dir_all(&anchorage.folder)?;
        File::open(folder)?.sync_all()?;
        let recorded = book.tables.read("SELECT anchor FROM folder", (), |row| row.get(0));
        let is_there = |it: Vec<u8>| {
            decode::<DirectoryId>(&it).map_or(Ok(false), |it| it.is_in(&anchorage.folder))
        };
        let is_original = recorded.map_err(io::Error::other)?.map_or(Ok(true), is_there)?;
        let (tallies, commits) = (anchorage.tallies()?, book.commits().map_err(io::Error::other)?);
        let is_original = is_original && tallies.iter().all(|tally| *tally <= commits);
        anchorage.transact(book, |book| {
            // This is always a change, since a run that was killed may have left an earlier anchor.
            let query =
                "INSERT INTO folder VALUES (1, x'', 0, ?) ON CONFLICT DO UPDATE SET anchor = x''
                         RETURNING is_copy";
            book.tables.write_flag(query, [flag_checksum(false)])?;
            if is_original { Ok(()) } else { book.become_copy() }
        })?;
        tallies.into_iter().try_for_each(|tally| fs::remove_file(anchorage.tally(tally)))?;
        Ok(anchorage)
    }

    /// How many commits there were after the last that changed more than rows.
    pub fn anchored_commits(&self) -> u64 {
        self.anchored_commits.get()
    }

    fn tally(&self, commits: u64) -> PathBuf {
        self.folder.join(format!("{TALLY_PREFIX}{commits}"))
    }

    fn tallies(&self) -> io::Result<Vec<u64>> {
        let names = fs::read_dir(&self.folder)?.map(|entry| Ok(entry?.file_name()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        Ok(names
            .iter()
            .filter_map(|it| it.to_str()?.strip_prefix(TALLY_PREFIX)?.parse().ok())
            .collect())
    }

    fn raise_tally(&self, commits: u64) -> io::Result<()> {
        match self.tallied_commits.replace(Some(commits)) {
            Some(last) => fs::rename(self.tally(last), self.tally(commits)),
            None => File::create(self.tally(commits)).map(drop),
        }
    }

    /// [`Book::transact`]. After any change, no earlier backup passes for this folder.
    pub fn transact<T>(
        &self,
        book: &mut Book,
        calls: impl FnOnce(&mut Book) -> Result<T>,
    ) -> io::Result<T> {
        let changes_beside_rows = |book: &Book| book.tables.0.total_changes() - book.rows_written;
        let rows_before = book.rows_written;
        let done = book.transact(|book| {
            let changes = changes_beside_rows(book);
            let answers = calls(book)?;
            book.record_changes()?;
            let renew = || DirectoryId::create(&self.folder, "../lock");
            let anchor = (changes_beside_rows(book) > changes).then(renew).transpose();
            // Nothing is committed without its anchor: a start has just struck out the last one.
            let anchor = anchor.map_err(|error| Error::ToSqlConversionFailure(error.into()))?;
            if let Some(anchor) = &anchor {
                book.tables.write("UPDATE folder SET anchor = ?", [encode(anchor)])?;
            }
            Ok((answers, anchor))
        });
        let (answers, anchor) = done.map_err(io::Error::other)?;
        let commits = || book.commits().map_err(io::Error::other);
        if let Some(anchor) = anchor {
            anchor.remove_others(&self.folder)?;
            self.anchored_commits.set(commits()?);
        } else if book.rows_written > rows_before {
            self.raise_tally(commits()?)?;
        }
        Ok(answers)
    }
}

impl Book {
    /// Stops relying on what the original may have changed since.
    pub fn become_copy(&self) -> Result<()> {
        self.tables.set_copy(true)?;
        self.suspend_exports()?;
        self.suspend_tellers()?;
        self.tables.write("DELETE FROM restarted_here", ())
    }

    /// Takes this folder for the original from now on.
    pub fn vouch(&self) -> Result<()> {
        self.give_up_missed_entries()?;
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
