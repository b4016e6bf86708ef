//! The log's files.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commonware_runtime::{Blob, IoBuf, Storage, WriteOptions};
use commonware_utils::sync::Mutex;
use futures::future::try_join;
use harbormint_disk::{Partition, Quarantine};
use tokio::sync::{mpsc, watch};
use tracing::{debug, warn};

use super::{
    record::{Frame, Location, Record},
    watermark::Watermark,
};
use crate::{Error, SignedBatch, limits::SECTION_BYTES};

const PARTITION: Partition = Partition::LOG;
const NAME: &str = "the ordering log";

/// Reads batches that have been fsynced, beside the writer.
pub(crate) struct Reader<B>(Arc<Mutex<BTreeMap<u64, Arc<B>>>>);

impl<B> Clone for Reader<B> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<B: Blob> Reader<B> {
    /// `None` if it has been pruned.
    pub async fn batch(&self, location: Location) -> Result<Option<SignedBatch>, Error> {
        let Some((start, blob)) = self.section(location.offset) else { return Ok(None) };
        let bytes = read(start, &*blob, location.offset - start, location.length.into()).await?;
        let batch = Frame::parse(location.offset, &bytes).and_then(Frame::into_batch);
        batch.map(Some).ok_or_else(|| damaged(location.offset))
    }

    /// The first offset that has not been pruned.
    pub fn start(&self) -> u64 {
        self.0.lock().keys().next().copied().unwrap_or_default()
    }

    /// Copies the log, which is fsynced up to `end`, to the quarantine.
    pub async fn keep_copy(
        &self,
        storage: &impl Storage,
        quarantine: &Quarantine,
        mut end: u64,
    ) -> Result<(), Error> {
        let sections = self.0.lock().clone();
        let mut files = Vec::new();
        for (&start, blob) in sections.range(..end).rev() {
            files.push((start.to_be_bytes(), &**blob, end - start));
            end = start;
        }
        Ok(quarantine.keep_copies(storage, PARTITION, &files).await?)
    }

    /// Deletes the sections wholly `below` an offset. Oldest first, so that a crash leaves no hole.
    async fn prune(
        &self,
        storage: &impl Storage,
        mut below: watch::Receiver<u64>,
    ) -> Result<(), Error> {
        while below.changed().await.is_ok() {
            let Some((keep, _)) = self.section(*below.borrow()) else { continue };
            while self.start() < keep {
                let start = self.start();
                self.0.lock().remove(&start);
                PARTITION.remove(storage, &start.to_be_bytes()).await?;
                debug!(start, "pruned a section of the ordering log");
            }
        }
        Ok(())
    }

    fn section(&self, offset: u64) -> Option<(u64, Arc<B>)> {
        self.0.lock().range(..=offset).next_back().map(|(start, blob)| (*start, blob.clone()))
    }
}

#[derive(Default)]
pub(super) struct Write {
    pub chunks: Vec<IoBuf>,
    pub prune_below: u64,
}

pub(super) struct Writer<B> {
    sections: Reader<B>,
    watermark: Watermark<B>,
    end: u64,
    pruned_below: u64,
}

impl<B: Blob> Writer<B> {
    pub async fn open(
        storage: &impl Storage<Blob = B>,
        quarantine: &Quarantine,
        mut visit: impl FnMut(Record, Location),
    ) -> Result<Self, Error> {
        let starts = section_starts(storage).await?;
        let (watermark, synced) = Watermark::open(storage, quarantine).await?;
        let sections = Reader(Arc::default());
        let mut writer = Self { sections, watermark, end: starts[0], pruned_below: 0 };
        for &start in &starts {
            if start != writer.end {
                return Err(damaged(writer.end));
            }
            let (blob, size) = writer.open_section(storage).await?;
            let mut bytes = read(start, &*blob, 0, size).await?;
            while let Some(frame) = Frame::parse(writer.end, &bytes)
                && frame.payload_is_intact()
            {
                bytes = bytes.slice(frame.location.length as usize..);
                writer.end = frame.location.end();
                visit(frame.record, frame.location);
            }
            if Some(&start) == starts.last() {
                if synced.is_some_and(|synced| writer.end < synced) {
                    return Err(damaged(writer.end));
                }
                if !bytes.is_empty() {
                    // Without the watermark, what looks torn may as well have rotted.
                    if synced.is_none() {
                        let name = start.to_be_bytes();
                        quarantine.keep_copy(storage, PARTITION, &name, (&*blob, size)).await?;
                    }
                    warn!(bytes = bytes.len(), "cutting a torn tail off the ordering log");
                    blob.resize(writer.end - start).await.map_err(Error::disk)?;
                }
                // After a mere kill we have just read writes that were never fsynced.
                blob.sync().await.map_err(Error::disk)?;
                writer.watermark.set(writer.end).await?;
            }
        }
        Ok(writer)
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn reader(&self) -> Reader<B> {
        self.sections.clone()
    }

    /// Deleting an epoch's sections takes long, so it goes on beside the writes that votes wait for.
    pub async fn run(
        self,
        storage: impl Storage<Blob = B>,
        queued: mpsc::UnboundedReceiver<Write>,
        synced: watch::Sender<u64>,
    ) -> Result<(), Error> {
        let (sections, (obsolete, below)) = (self.reader(), watch::channel(0));
        let writes = self.write_all(&storage, queued, synced, obsolete);
        try_join(writes, sections.prune(&storage, below)).await.map(drop)
    }

    async fn write_all(
        mut self,
        storage: &impl Storage<Blob = B>,
        mut queued: mpsc::UnboundedReceiver<Write>,
        synced: watch::Sender<u64>,
        obsolete: watch::Sender<u64>,
    ) -> Result<(), Error> {
        while let Some(mut write) = queued.recv().await {
            while let Ok(more) = queued.try_recv() {
                write.chunks.extend(more.chunks);
                write.prune_below = write.prune_below.max(more.prune_below);
            }
            if !write.chunks.is_empty() {
                self.write(storage, write.chunks).await?;
                // Nothing relies on a write until rot in it can be told from a tear.
                self.watermark.set(self.end).await?;
                synced.send_replace(self.end);
            }
            if write.prune_below > 0 {
                self.pruned_below = self.pruned_below.max(write.prune_below);
                obsolete.send_replace(self.pruned_below);
            }
        }
        Ok(())
    }

    async fn write(
        &mut self,
        storage: &impl Storage<Blob = B>,
        chunks: Vec<IoBuf>,
    ) -> Result<(), Error> {
        let (mut start, mut blob) = self.sections.section(self.end).expect("the last one stays");
        // A quiet mint would take long to fill a section, so one that is partly pruned ends too.
        if self.end - start >= SECTION_BYTES || self.pruned_below > start {
            (start, blob) = (self.end, self.open_section(storage).await?.0);
        }
        let size: usize = chunks.iter().map(IoBuf::len).sum();
        let written = blob.write_at(self.end - start, chunks, WriteOptions::default()).await;
        written.map_err(Error::disk)?;
        blob.sync().await.map_err(Error::disk)?;
        self.end += size as u64;
        Ok(())
    }

    async fn open_section(&self, storage: &impl Storage<Blob = B>) -> Result<(Arc<B>, u64), Error> {
        let (blob, size) = PARTITION.open(storage, &self.end.to_be_bytes()).await?;
        let blob = Arc::new(blob);
        self.sections.0.lock().insert(self.end, blob.clone());
        Ok((blob, size))
    }
}

pub(super) async fn create_first(storage: &impl Storage) -> Result<(), Error> {
    let (section, _) = PARTITION.open(storage, &0_u64.to_be_bytes()).await?;
    section.sync().await.map_err(Error::disk)
}

/// In order, and at least one.
async fn section_starts(storage: &impl Storage) -> Result<Vec<u64>, Error> {
    let names = PARTITION.names(storage).await?;
    let starts: Vec<u64> =
        names.into_iter().filter_map(|name| name.try_into().ok().map(u64::from_be_bytes)).collect();
    if starts.is_empty() {
        return Err(Error::damaged(NAME, "it is missing"));
    }
    Ok(starts)
}

/// Reads from the section that begins at `start`.
async fn read(start: u64, blob: &impl Blob, offset: u64, length: u64) -> Result<Bytes, Error> {
    let length = usize::try_from(length).map_err(Error::disk)?;
    Ok(PARTITION.read(&start.to_be_bytes(), blob, offset, length).await?)
}

fn damaged(offset: u64) -> Error {
    Error::damaged(NAME, format_args!("at byte {offset}"))
}
