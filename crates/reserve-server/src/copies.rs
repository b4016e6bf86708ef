//! Notices that the folder is a copy, or that a backup has been copied over it.
//!
//! A copy cannot tell what the original has answered since. The pin shows most of that, but not the
//! last second, nor what came while the mint was closed, nor any refusal or approval. Only the keeper
//! knows whether there is a newer folder.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use harbormint_anchor::Anchor;
use harbormint_protocol::{Era, FederationId, decode, encode};
use rusqlite::Result;

use crate::{book::Book, rows::anchor::RowsAnchorage, tables::Tables};

/// `folder` has no row in a database from before there were anchors.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS folder (
        one INTEGER PRIMARY KEY CHECK (one = 1),
        anchor BLOB NOT NULL,
        is_copy INTEGER NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS restarted_here (mint BLOB PRIMARY KEY, era BLOB NOT NULL) STRICT;
";

/// The subfolder that holds the anchors.
pub(crate) struct Anchorage {
    home: PathBuf,
    pub rows: RowsAnchorage,
}

impl Anchorage {
    /// Marks `book` as a copy unless its anchors are in `folder`.
    pub fn open(folder: &Path, book: &mut Book) -> io::Result<Self> {
        let home = folder.join("anchor");
        let anchorage = Self { rows: RowsAnchorage::open(&home)?, home };
        File::open(folder)?.sync_all()?;
        let finds = |query, place: &Path| {
            let recorded = book.tables.read(query, (), |row| row.get::<_, Vec<u8>>(0));
            let is_there =
                |it: Vec<u8>| decode::<Anchor>(&it).map_or(Ok(false), |it| it.is_in(place));
            recorded.map_err(io::Error::other)?.map(is_there).transpose()
        };
        let has_its_rows =
            finds("SELECT anchor FROM rows_anchor", &anchorage.rows.0)? != Some(false);
        let is_original = finds("SELECT anchor FROM folder", &anchorage.home)?
            .is_none_or(|it| it && has_its_rows);
        let rows_anchor = anchorage.rows.create()?;
        anchorage.transact(book, |book| {
            book.has_news = true;
            book.anchor_rows(&rows_anchor)?;
            if !is_original {
                book.tables.set_copy(true)?;
                book.tables.write("DELETE FROM restarted_here", ())?;
                book.clear_board(rand::random())?;
            }
            Ok(())
        })?;
        rows_anchor.remove_others(&anchorage.rows.0)?;
        Ok(anchorage)
    }

    /// [`Book::transact`]. After news, the anchor that an earlier backup names is gone.
    pub fn transact<T>(
        &self,
        book: &mut Book,
        calls: impl FnOnce(&mut Book) -> Result<T>,
    ) -> io::Result<T> {
        let done = book.transact(|book| {
            let answers = calls(book)?;
            let renew = || Anchor::create(&self.home, "../lock");
            let anchor = std::mem::take(&mut book.has_news).then(renew).transpose();
            if let Ok(Some(anchor)) = &anchor {
                let query =
                    "INSERT INTO folder VALUES (1, ?1, 0) ON CONFLICT DO UPDATE SET anchor = ?1";
                book.tables.write(query, [encode(anchor)])?;
            }
            Ok((answers, anchor))
        });
        let (answers, anchor) = done.map_err(io::Error::other)?;
        anchor?.map_or(Ok(()), |it| it.remove_others(&self.home))?;
        Ok(answers)
    }
}

impl Tables {
    /// Whether this is a copy that nobody has vouched for.
    pub fn is_copy(&self) -> Result<bool> {
        Ok(self.read("SELECT is_copy FROM folder", (), |row| row.get(0))?.unwrap_or_default())
    }

    /// Whether `era` began in this very folder, so that the one it was copied from has no row of it.
    pub fn was_restarted_here(&self, mint: FederationId, era: Era) -> Result<bool> {
        let query = "SELECT 1 FROM restarted_here WHERE mint = ? AND era = ?";
        Ok(self.read(query, [mint.0, era.0], |_| Ok(()))?.is_some())
    }

    pub fn note_restart(&self, mint: FederationId, era: Era) -> Result<()> {
        self.write("REPLACE INTO restarted_here VALUES (?, ?)", [mint.0, era.0])
    }

    pub fn set_copy(&self, is_copy: bool) -> Result<()> {
        self.write("UPDATE folder SET is_copy = ?", [is_copy])
    }
}
