//! The one thread that uses the shop's database.
//!
//! All jobs that are waiting share a transaction, and so a sync. None is answered before that, so
//! nobody hears of anything that a power cut could undo.

use std::{iter, sync::mpsc};

use borsh::BorshSerialize;
use harbormint_protocol::hash;
use rusqlite::{Connection, Params, Row};
use tokio::sync::oneshot;

use crate::{database::Database, error::Error};

/// The way to the thread that [keeps](Keeper::run) the books.
pub struct Books(mpsc::Sender<Job>);

/// That thread's end of it.
pub struct Keeper(mpsc::Receiver<Job>);

/// Does its work, and returns how to answer once that is on disk.
type Job = Box<dyn FnOnce(&Connection) -> rusqlite::Result<Box<dyn FnOnce()>> + Send>;

impl Books {
    pub fn new() -> (Self, Keeper) {
        let (sender, receiver) = mpsc::channel();
        (Self(sender), Keeper(receiver))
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
    pub fn run(self, mut database: Database) -> anyhow::Result<()> {
        let Self(jobs) = self;
        while let Ok(first) = jobs.recv() {
            let waiting: Vec<_> = iter::once(first).chain(jobs.try_iter()).collect();
            let answers: Vec<_> = database
                .transact(|books| waiting.into_iter().map(|job| Ok(job(books)?)).collect())?;
            answers.into_iter().for_each(|answer| answer());
        }
        Ok(())
    }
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

/// A name that is the same for the same `subject`, in any copy of the books.
pub fn id_from(prefix: &str, subject: &impl BorshSerialize) -> String {
    format!("{prefix}_{}", hex::encode(&hash("harbormint/1/shop/id", subject).0[..12]))
}
