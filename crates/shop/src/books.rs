//! The shop's database, and the one thread that uses it.
//!
//! All jobs that are waiting share a transaction, and so a sync. None is answered before that, so
//! nobody hears of anything that a power cut could undo.

use std::{
    fs::{DirBuilder, File},
    iter,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
    sync::mpsc,
};

use anyhow::{Context, ensure};
use rusqlite::{Connection, Params, Row, TransactionBehavior::Immediate};
use tokio::sync::oneshot;

use crate::error::Error;

const VERSION: u32 = 1;

/// The way to the thread that [keeps](Keeper::run) the books.
pub struct Books(mpsc::Sender<Job>);

/// That thread's end of it.
pub struct Keeper(Connection, mpsc::Receiver<Job>);

/// Does its work, and returns how to answer once that is on disk.
type Job = Box<dyn FnOnce(&Connection) -> rusqlite::Result<Box<dyn FnOnce()>> + Send>;

impl Books {
    pub fn new(connection: Connection) -> (Self, Keeper) {
        let (sender, receiver) = mpsc::channel();
        (Self(sender), Keeper(connection, receiver))
    }

    /// `work` must refuse before it writes. It is done even if the future is then dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Connection) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (answer, answered) = oneshot::channel();
        let job: Job = Box::new(move |books| match work(books) {
            Err(Error::Storage(error)) => Err(error),
            outcome => Ok(Box::new(move || drop(answer.send(outcome)))),
        });
        self.0.send(job).or(Err(Error::Stopping))?;
        answered.await.or(Err(Error::Stopping))?
    }
}

impl Keeper {
    /// Ends at the first failure of the disk. A commit that has failed may count all the same, and
    /// only a new start finds out what is pending then.
    pub fn run(self) -> rusqlite::Result<()> {
        let Self(mut connection, jobs) = self;
        while let Ok(first) = jobs.recv() {
            let waiting: Vec<_> = iter::once(first).chain(jobs.try_iter()).collect();
            let transaction = connection.transaction_with_behavior(Immediate)?;
            let answers: Vec<_> =
                waiting.into_iter().map(|job| job(&transaction)).collect::<Result<_, _>>()?;
            transaction.commit()?;
            answers.into_iter().for_each(|answer| answer());
        }
        Ok(())
    }
}

/// Makes the folder and the books if they are missing, for their owner's eyes only.
pub fn open(folder: &Path) -> anyhow::Result<Connection> {
    let file = folder.join("shop.sqlite");
    let open = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        // SQLite gives its log the rights of this file.
        File::options().append(true).create(true).mode(0o600).open(&file)?;
        let mut connection = Connection::open(&file)?;
        connection.set_prepared_statement_cache_capacity(64);
        connection.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;",
        )?;
        let books = connection.transaction_with_behavior(Immediate)?;
        let version: u32 = books.pragma_query_value(None, "user_version", |row| row.get(0))?;
        ensure!(version <= VERSION, "it is from a newer version of this program");
        if version == 0 {
            books.execute_batch(include_str!("schema.sql"))?;
            books.execute("INSERT INTO shop VALUES (?, NULL)", [rand::random::<[u8; 32]>()])?;
        }
        // This write also syncs whatever a killed process has left short of the disk.
        books.pragma_update(None, "user_version", VERSION)?;
        books.commit()?;
        Ok(connection)
    };
    open().with_context(|| format!("cannot use {}", file.display()))
}

pub fn read<T>(
    books: &Connection,
    query: &str,
    values: impl Params,
    parse: impl FnMut(&Row) -> rusqlite::Result<T>,
) -> Result<Vec<T>, Error> {
    Ok(books.prepare_cached(query)?.query_map(values, parse)?.collect::<Result<_, _>>()?)
}

/// Returns how many rows it has changed.
pub fn write(books: &Connection, query: &str, values: impl Params) -> Result<usize, Error> {
    Ok(books.prepare_cached(query)?.execute(values)?)
}

/// A name that no other row will have, even in books that are put back from a backup.
pub fn new_id(prefix: &str) -> String {
    format!("{prefix}_{:024x}", rand::random::<u128>() >> 32)
}
