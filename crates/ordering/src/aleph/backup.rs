//! Keeps a session's units on disk, so that a restart never signs a round twice.
//!
//! The library flushes after every unit, one at a time, and uses a unit only after that. We fsync
//! only for our own. That covers its ancestors, which come before it, and costs one fsync in a
//! round instead of n.

use std::{
    collections::BTreeSet,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use commonware_runtime::{Blob, Error as DiskError, ReadOptions, Storage, WriteOptions};
use commonware_utils::sync::Mutex;
use futures::{AsyncWrite, future::BoxFuture};

use super::library::{Call, Line, Unit};
use crate::{Digest, Error, wire::encode};

const PARTITION: &str = "ordering-units";

/// A session's units that others may see, parents first.
pub(super) type Saved = Arc<Mutex<Vec<Unit>>>;

/// The sessions that have a file, oldest first.
pub(super) async fn sessions(storage: &impl Storage) -> Result<BTreeSet<u64>, Error> {
    let names = match storage.scan(PARTITION).await {
        Err(DiskError::PartitionMissing(_)) => Vec::new(),
        names => names.map_err(Error::disk)?,
    };
    Ok(names.into_iter().filter_map(|name| name.try_into().ok()).map(u64::from_be_bytes).collect())
}

pub(super) async fn remove(storage: &impl Storage, session: u64) -> Result<(), Error> {
    storage.remove(PARTITION, Some(&session.to_be_bytes())).await.map_err(Error::disk)
}

/// A session's file.
pub(super) struct File<B> {
    blob: Arc<B>,
    end: u64,
    pub units: Vec<Unit>,
}

impl<B: Blob> File<B> {
    /// Cuts the file at its first bad record. If that was rot, the probe finds an old disk.
    pub async fn open(storage: &impl Storage<Blob = B>, session: u64) -> Result<Self, Error> {
        let name = session.to_be_bytes();
        let (blob, len) = storage.open(PARTITION, &name).await.map_err(Error::disk)?;
        let (mut units, mut end) = (Vec::new(), 0);
        if len > 0 {
            let read = blob.read_at(0, len as usize, ReadOptions::default()).await;
            let bytes = read.map_err(Error::disk)?.coalesce();
            let mut rest = bytes.as_ref();
            while let Some(unit) = read_record(&mut rest).filter(|unit| unit.session == session) {
                units.push(unit);
                end = len - rest.len() as u64;
            }
            blob.resize(end).await.map_err(Error::disk)?;
            // A process that was killed may have written more than it fsynced.
            blob.sync().await.map_err(Error::disk)?;
        }
        Ok(Self { blob: Arc::new(blob), end, units })
    }
}

fn read_record(bytes: &mut &[u8]) -> Option<Unit> {
    let (checksum, unit): (Digest, Vec<u8>) = borsh::BorshDeserialize::deserialize(bytes).ok()?;
    (blake3::hash(&unit) == checksum).then(|| Unit::parse(unit.into()))?
}

/// Where the library writes.
pub(super) struct Writer<B> {
    blob: Arc<B>,
    end: u64,
    me: u8,
    saved: Saved,
    line: Line,
    /// The library saves again all that it has loaded.
    loaded: BTreeSet<Bytes>,
    unit: Vec<u8>,
    unwritten: Vec<u8>,
    /// Only because the library wants a writer that is `Sync`.
    syncing: Mutex<Option<BoxFuture<'static, io::Result<()>>>>,
}

impl<B: Blob> Writer<B> {
    pub fn new(File { blob, end, units }: File<B>, me: u8, saved: Saved, line: Line) -> Self {
        let loaded = units.iter().map(|unit| unit.bytes.clone()).collect();
        *saved.lock() = units;
        let (unit, unwritten, syncing) = Default::default();
        Self { blob, end, me, saved, line, loaded, unit, unwritten, syncing }
    }

    fn save(&mut self) {
        let bytes = Bytes::from(std::mem::take(&mut self.unit));
        if self.loaded.remove(&bytes) {
            return;
        }
        self.unwritten.extend(encode(&(blake3::hash(&bytes).as_bytes(), &bytes[..])));
        let unit = Unit::parse(bytes).expect("the library saves whole units");
        if unit.creator != self.me {
            return self.saved.lock().push(unit);
        }
        let (offset, records) = (self.end, std::mem::take(&mut self.unwritten));
        self.end += records.len() as u64;
        let (blob, saved, line) = (self.blob.clone(), self.saved.clone(), self.line.clone());
        *self.syncing.lock() = Some(Box::pin(async move {
            let write = async {
                blob.write_at(offset, records, WriteOptions::default()).await?;
                blob.sync().await
            };
            if let Err(cause) = write.await {
                line.call(Call::Failed(Error::disk(&cause)));
                return Err(io::Error::other(cause.to_string()));
            }
            saved.lock().push(unit);
            Ok(())
        }));
    }
}

impl<B: Blob> AsyncWrite for Writer<B> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.unit.extend(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.unit.is_empty() {
            self.save();
        }
        let mut syncing = self.syncing.lock();
        let Some(sync) = syncing.as_mut() else { return Poll::Ready(Ok(())) };
        let outcome = ready!(sync.as_mut().poll(context));
        *syncing = None;
        Poll::Ready(outcome)
    }

    fn poll_close(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
