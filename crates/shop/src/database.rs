//! The files of the shop's books, and the guards against books that have gone back in time.
//!
//! | The books | How that shows | What follows |
//! |---|---|---|
//! | have lost commits, with their log or a bit of it | the [`Watermark`] is ahead of them | they are refused, and left as they are |
//! | are a backup or a copy | their [`DirectoryId`] or their watermark is missing | API keys are void, and numbers skip ahead |
//! | are an old image of the disk | the ledger has the wallet's next tags, a spend of its largest note, or a restore that the shop has not heard of: see `recall.rs` | the same |

use std::{
    fs::{self, DirBuilder, File},
    io::Read,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, ensure};
use harbormint_anchor::{DirectoryId, Watermark};
use harbormint_protocol::{decode, encode};
use rusqlite::{
    Connection, TransactionBehavior::Immediate, config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE,
};
use tempfile::NamedTempFile;
use tracing::warn;

use crate::{
    limits::{BUSY_PAUSE, ROWS_PER_SECOND_MAX},
    revocable,
};

const VERSION: u32 = 1;
pub const FILE: &str = "shop.sqlite";
const LOG: &str = "shop.sqlite-wal";

/// One process's way to the books. The owner's commands have theirs while the shop runs.
pub struct Database {
    connection: Connection,
    watermark: Watermark,
    folder: PathBuf,
}

impl Database {
    /// Makes the folder and the books if they are missing, for their owner's eyes only.
    pub fn open(folder: &Path) -> Result<Self> {
        // The mint's servers read the same variable, and the reserve has a watermark of the same name.
        for (file, server) in [("reserve.sqlite", "a reserve"), (".hold", "a guardian")] {
            ensure!(
                !folder.join(file).exists(),
                "{} is the folder of {server}. Give the shop its own with --data, or unset HARBORMINT_DATA",
                folder.display()
            );
        }
        let open = || {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let _turn = take_turn(folder)?;
            let watermark = open_watermark(folder)?;
            let connection = connect(folder, watermark.commits())?;
            let mut database = Self { connection, watermark, folder: folder.into() };
            database.settle_in().map(|()| database)
        };
        open().with_context(|| format!("cannot use {}", folder.join(FILE).display()))
    }

    /// What `work` has written is on disk when this returns, and so is the watermark above it.
    pub fn transact<T>(&mut self, work: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        let _turn = take_turn(&self.folder)?;
        self.commit(work)
    }

    /// Unlike SQLite's backup, this does not start again whenever the shop writes.
    pub fn copy_to(&self, file: &Path) -> Result<()> {
        let name = file.to_str().context("its path is not UTF-8")?;
        Ok(self.connection.execute("VACUUM INTO ?", [name]).map(drop)?)
    }

    fn commit<T>(&mut self, work: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        let books = self.connection.transaction_with_behavior(Immediate)?;
        let changes = books.total_changes();
        let done = work(&books)?;
        if books.total_changes() > changes {
            books.prepare_cached("UPDATE shop SET commits = commits + 1")?.execute(())?;
        }
        let commits =
            books.prepare_cached("SELECT commits FROM shop")?.query_row((), |it| it.get(0))?;
        books.commit()?;
        self.watermark.raise(commits)?;
        Ok(done)
    }

    /// Makes new books, or takes over those of a backup. Its write also syncs whatever a killed
    /// process has left short of the disk.
    ///
    /// The anchor is replaced, so a copy from before a command such as `key remove` does not pass
    /// for the books even if it is written over them.
    fn settle_in(&mut self) -> Result<()> {
        let (folder, answered) = (self.folder.clone(), self.watermark.commits());
        let anchor = DirectoryId::create(&folder, FILE)?;
        self.commit(|books| {
            let standing = standing(books)?;
            let is_of_0_5 = standing.is_some() && !books.table_exists(None, "revocable")?;
            books.execute_batch(include_str!("added.sql"))?;
            if is_of_0_5 {
                // That release did not note what its backups have.
                revocable::note_backup(books)?;
            }
            match standing {
                None => {
                    books.execute_batch(include_str!("schema.sql"))?;
                    let query = "INSERT INTO shop (webhook_secret) VALUES (?)";
                    books.execute(query, [rand::random::<[u8; 32]>()])?;
                    books.pragma_update(None, "user_version", VERSION)?;
                }
                Some((_, Some(last))) if last.is_in(&folder)? => {}
                Some(_) => {
                    warn!(
                        "these books are a backup or a copy, so their API keys are void: make new \
                         ones with `harbormint shop key add`"
                    );
                    books.execute("UPDATE shop SET commits = max(commits, ?)", [answered])?;
                    distrust(books)?;
                }
            }
            Ok(books.execute("UPDATE shop SET anchor = ?", [encode(&anchor)])?)
        })?;
        Ok(anchor.remove_others(&folder)?)
    }
}

/// For books that have gone back in time. One of their API keys may have been removed since.
pub fn distrust(books: &Connection) -> rusqlite::Result<()> {
    books.execute("DELETE FROM api_keys", ())?;
    // Later books may have removed that code. One that was made again after a removal stays.
    books
        .execute("UPDATE revocable SET due = NULL WHERE due = 'granted' AND NOT was_revoked", ())?;
    // The cancellation of an order that no backup has leaves no mark. Such an order now expires, unless it is paid.
    let query = "UPDATE orders SET expires = min(expires, unixepoch())
        WHERE state IN ('open', 'pending') AND 'order ' || id NOT IN (SELECT subject FROM revocable)";
    books.execute(query, ())?;
    skip_numbers(books)
}

/// Lets new rows begin above any that later books had, so that a program's `after` misses none.
pub fn skip_numbers(books: &Connection) -> rusqlite::Result<()> {
    let query = "UPDATE sqlite_sequence SET seq = max(seq, (unixepoch() + 1) * ?)";
    books.execute(query, [ROWS_PER_SECOND_MAX]).map(drop)
}

/// Held from a commit until its watermark is written, so that no process lowers another's.
fn take_turn(folder: &Path) -> Result<File> {
    let turn = File::open(folder)?;
    turn.lock()?;
    Ok(turn)
}

fn open_watermark(folder: &Path) -> Result<Watermark> {
    let path = folder.join(Watermark::NAME);
    if !fs::exists(&path)? {
        // Nothing says now that any books here are whole, so they lose their anchor.
        DirectoryId::create(folder, FILE)?.remove_others(folder)?;
        let draft = NamedTempFile::new_in(folder)?;
        fs::write(&draft, Watermark::text(0))?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
    }
    Ok(Watermark::open(folder)?)
}

/// Fails, and changes nothing, unless the books hold all the commits that were `answered` from.
fn connect(folder: &Path, answered: u64) -> Result<Connection> {
    // SQLite gives its log the rights of this file.
    let mut options = File::options();
    let file = options.read(true).append(true).create(true).mode(0o600).open(folder.join(FILE))?;
    let mut header = Vec::new();
    file.take(20).read_to_end(&mut header)?;
    // SQLite would lay any log over a backup, and delete that of an empty file.
    let has_own_log = header.last() == Some(&2);
    ensure!(
        has_own_log || !fs::exists(folder.join(LOG))?,
        "it is empty or a backup, and {LOG} is the log of other books. Put a backup in a new folder"
    );

    let mut connection = Connection::open(folder.join(FILE))?;
    connection.busy_handler(Some(wait_for_other_writer))?;
    // Closing it would delete what is left of a damaged log.
    connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    let commits = match standing(&connection)? {
        Some((_, None)) => answered,
        found => found.map_or(0, |(commits, _)| commits),
    };
    ensure!(
        commits >= answered,
        "with {LOG} it holds {commits} of the {answered} commits that have been answered from, so \
         one of them is damaged, old or missing. See \"Backups\" in docs/shop.md"
    );
    connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
    connection.set_prepared_statement_cache_capacity(64);
    connection.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;",
    )?;
    Ok(connection)
}

/// The commits of books that are not new, and their anchor unless they are from [`crate::back_up`].
fn standing(books: &Connection) -> Result<Option<(u64, Option<DirectoryId>)>> {
    let version: u32 = books.pragma_query_value(None, "user_version", |row| row.get(0))?;
    ensure!(version <= VERSION, "it is from a newer version of this program");
    if version == 0 {
        return Ok(None);
    }
    let (commits, anchor): (u64, Option<Vec<u8>>) =
        books.query_row("SELECT commits, anchor FROM shop", (), |row| row.try_into())?;
    Ok(Some((commits, anchor.as_deref().map(decode).transpose()?)))
}

/// A statement that is waiting for the lock has written nothing, so it may wait for ever.
fn wait_for_other_writer(tries: i32) -> bool {
    if tries == 100 {
        warn!("another program is writing to the shop's books, and the shop waits for it");
    }
    thread::sleep(BUSY_PAUSE);
    true
}
