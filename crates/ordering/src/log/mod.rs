//! One append-only log of batches, proposals and commits, so that a batch is written once.
//!
//! The log is cut into *sections*, each a file named by its first offset. A section is fsynced
//! before the next begins, so only the last can be torn, and what survives a crash is a prefix.

mod record;
mod salvage;
mod sections;
pub mod version_0;
mod watermark;

use bytes::Bytes;
use commonware_runtime::{Handle, IoBuf, Spawner, Storage};
use harbormint_disk::{Partition, Quarantine};
use tokio::sync::{mpsc, watch};

use crate::{Error, limits::UNSYNCED_BYTES_MAX};
use record::Frame;
pub(crate) use record::{Commit, Location, Ordered, Record};
pub(crate) use salvage::{Salvage, sections_set_aside};
pub(crate) use sections::Reader;
use sections::{Write, Writer};

/// The writing end. Appending never waits: a task writes and fsyncs behind it.
pub(crate) struct Log {
    end: u64,
    next: Write,
    /// Bounded by its callers: they log only what they hold in memory, and heed `is_congested`.
    writes: mpsc::UnboundedSender<Write>,
    synced: watch::Receiver<u64>,
}

/// A log that has been read through.
pub(crate) struct Opened<B> {
    pub log: Log,
    pub reader: Reader<B>,
    /// Ends when a write fails.
    pub task: Handle<Result<(), Error>>,
}

impl Log {
    /// Makes an empty log. From then on it always has a section, so none means loss.
    pub async fn create(storage: &impl Storage) -> Result<(), Error> {
        sections::create_first(storage).await
    }

    /// Whether it has no section at all.
    pub async fn is_missing(storage: &impl Storage) -> Result<bool, Error> {
        Ok(Partition::LOG.names(storage).await?.is_empty())
    }

    /// Shows `visit` every record in order, and cuts off a torn tail. Anything else that is wrong
    /// is [`Error::Damaged`].
    pub async fn open<E: Storage + Spawner>(
        context: E,
        quarantine: &Quarantine,
        visit: impl FnMut(Record, Location),
    ) -> Result<Opened<E::Blob>, Error> {
        let writer = Writer::open(&context, quarantine, visit).await?;
        let (end, reader) = (writer.end(), writer.reader());
        let (writes, queued) = mpsc::unbounded_channel();
        let (publish, synced) = watch::channel(end);
        let task = context.spawn(move |context| writer.run(context, queued, publish));
        Ok(Opened { log: Self { end, next: Write::default(), writes, synced }, reader, task })
    }

    /// Moves a damaged log aside, so that a new one can be [created](Self::create).
    pub async fn set_aside(storage: &impl Storage, quarantine: &Quarantine) -> Result<(), Error> {
        quarantine.take_all(storage, Partition::LOG).await?;
        watermark::forget(storage).await
    }

    /// Deletes a log that nobody needs, and makes an empty one. It can be repeated after a crash.
    pub async fn discard(storage: &impl Storage) -> Result<(), Error> {
        for name in Partition::LOG.names(storage).await? {
            Partition::LOG.remove(storage, &name).await?;
        }
        watermark::forget(storage).await?;
        Self::create(storage).await
    }

    pub fn append(&mut self, record: &Record, payload: Bytes) -> Location {
        let head = Frame::head(self.end, record, payload.len());
        let location = Location { offset: self.end, length: (head.len() + payload.len()) as u32 };
        self.next.chunks.extend([IoBuf::from(head), IoBuf::from(payload)]);
        self.end = location.end();
        location
    }

    /// Deletes the sections wholly below `offset`, once all appended so far is fsynced.
    pub fn prune(&mut self, offset: u64) {
        self.next.prune_below = offset;
    }

    /// Starts writing what was appended. One fsync covers it all.
    pub fn flush(&mut self) {
        if !self.next.chunks.is_empty() || self.next.prune_below > 0 {
            // If the task has failed, its handle says why.
            let _ = self.writes.send(std::mem::take(&mut self.next));
        }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn is_synced(&self, location: Location) -> bool {
        location.end() <= *self.synced.borrow()
    }

    pub fn is_congested(&self) -> bool {
        self.end - *self.synced.borrow() > UNSYNCED_BYTES_MAX
    }

    /// Waits for the next fsync.
    pub async fn progress(&mut self) {
        if self.synced.changed().await.is_err() {
            std::future::pending().await
        }
    }
}
