//! A *run*: one shard's entries for some segments that follow each other, and a filter of them.
//!
//! ```text
//! file = pages | the filter's layers | footer | its length (u64) | its hash
//! ```
//!
//! The footer is written once all else is fsynced, so a file with a sound footer was once whole.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Blob, ReadOptions, WriteOptions};

use super::entry::Salt;
use super::filter::{Filter, planes_of};
use super::table::{Pages, Source, Table, Writer};
use crate::limits::{INDEX_PAGE_BYTES, SCAN_BYTES, SEGMENTS_MAX};
use crate::segment::descriptor::Descriptor;
use crate::{Error, Hash, Runtime};

const TRAILER_BYTES: usize = 8 + size_of::<Hash>();
/// The hashes of all segments, and as much for the fences of two billion entries.
const FOOTER_BYTES_MAX: u64 = 64 * SEGMENTS_MAX as u64;

pub(super) struct Run<E: Runtime> {
    pub source: Source<E>,
    /// As many of its layers as memory allows.
    pub filter: Filter,
    /// Of each layer in its file.
    pub layer_hashes: Arc<Vec<Hash>>,
}

/// What a run is of.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Label {
    pub salt: Salt,
    pub shard: u8,
    pub first_segment: u32,
    /// So that it is never taken for the index of another history.
    pub segments: Vec<Hash>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    label: Label,
    entries: u64,
    fences: Vec<u64>,
    bounds: Vec<u32>,
    layer_hashes: Vec<Hash>,
}

impl<E: Runtime> Run<E> {
    /// Ends a file whose pages have been written, and makes it durable.
    pub async fn finish(
        writer: Writer<E>,
        label: Label,
        (entries, fences): (u64, Vec<u64>),
        filter: Filter,
    ) -> Result<Self, Error> {
        let (mut offset, mut layer_hashes) = (writer.end(), Vec::new());
        let mut unsynced = 0;
        for layer in &filter.layers {
            let mut hasher = blake3::Hasher::new();
            for words in layer.chunks(SCAN_BYTES / 16) {
                let bytes =
                    Vec::from_iter(words.iter().map(|it| it.to_le_bytes())).into_flattened();
                hasher.update(&bytes);
                let len = bytes.len();
                writer.blob.write_at(offset, bytes, WriteOptions::default()).await?;
                (offset, unsynced) = (offset + len as u64, unsynced + len);
                if unsynced >= SCAN_BYTES / 2 {
                    writer.blob.sync().await.map(|()| unsynced = 0)?;
                }
            }
            layer_hashes.push(hasher.finalize().into());
        }
        writer.blob.sync().await?;

        let footer =
            Footer { label, entries, fences, bounds: filter.bounds.to_vec(), layer_hashes };
        let mut bytes = borsh::to_vec(&footer).expect("it goes to memory");
        let (len, hash) = (bytes.len() as u64, blake3::keyed_hash(writer.file.name(), &bytes));
        bytes.extend(len.to_le_bytes().iter().chain(hash.as_bytes()));
        let end = offset + bytes.len() as u64;
        writer.blob.write_at(offset, bytes, WriteOptions::default()).await?;
        writer.blob.sync().await?;
        writer.file.set_len(end).await;
        Ok(Self { filter, ..Self::of(writer.file, footer).1 })
    }

    /// Reads a file's footer, and no layer yet. `None` if it is unfinished or damaged.
    pub async fn open(file: Arc<Descriptor<E>>) -> Option<(Label, Self)> {
        let (blob, file_len) = file.open().await.ok()?;
        let read = |offset, len| file.read(offset, len, file_len, ReadOptions::default());
        let end = file_len.checked_sub(TRAILER_BYTES as u64)?;
        let (len, hash): (u64, Hash) =
            borsh::from_slice(&read(end, TRAILER_BYTES).await.ok()?).ok()?;
        // A damaged length must not make us read all of a large file into memory.
        let start = end.checked_sub(len).filter(|_| len <= FOOTER_BYTES_MAX)?;
        let bytes = read(start, len as usize).await.ok()?;
        let footer = (blake3::keyed_hash(file.name(), &bytes) == hash).then_some(&bytes)?;
        // After a mere kill, the footer may not be durable.
        blob.sync().await.ok()?;
        Some(Self::of(file.clone(), borsh::from_slice(footer).ok()?))
    }

    /// Reads layers from its file until it has `count`, or all that are there and sound.
    pub async fn load_layers(&mut self, count: usize) {
        let Table::Disk(pages) = &*self.source.table else { return };
        let (words, first) = (self.filter.plane_words(), pages.fences.len() * INDEX_PAGE_BYTES);
        for number in self.filter.layers.len()..count.min(self.layer_hashes.len()) {
            let planes = planes_of(number);
            let (start, end) = (first + 8 * words * planes.start, first + 8 * words * planes.end);
            let (mut layer, mut hasher) =
                (Vec::with_capacity((end - start) / 8), blake3::Hasher::new());
            for offset in (start..end).step_by(SCAN_BYTES / 8) {
                let options = ReadOptions::DONT_CACHE;
                let read = pages.file.read(offset as u64, SCAN_BYTES / 8, end as u64, options);
                let bytes = read.await.unwrap_or_default();
                hasher.update(&bytes);
                layer.extend(bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
            }
            if hasher.finalize() != self.layer_hashes[number] {
                pages.damage();
                return;
            }
            self.filter.layers.push(Arc::new(layer));
        }
    }

    pub fn entries(&self) -> u64 {
        self.source.table.entries()
    }

    /// How many layers it has, in memory or in its file.
    pub fn layers_made(&self) -> usize {
        self.layer_hashes.len().max(self.filter.layers.len())
    }

    pub fn memory_bytes(&self) -> u64 {
        let layers = self.filter.layers.iter().map(|layer| 8 * layer.capacity() as u64);
        self.source.table.memory_bytes() + layers.sum::<u64>()
    }

    fn of(file: Arc<Descriptor<E>>, footer: Footer) -> (Label, Self) {
        let Footer { label, entries, mut fences, bounds, layer_hashes } = footer;
        fences.shrink_to_fit();
        let pages =
            Pages { file, first_page: 0, entries, fences, is_damaged: AtomicBool::new(false) };
        let segments = label.first_segment..label.first_segment + label.segments.len() as u32;
        let source = Source { table: Arc::new(Table::Disk(pages)), segments };
        let filter = Filter { bounds: Arc::new(bounds), layers: Vec::new() };
        (label, Self { source, filter, layer_hashes: Arc::new(layer_hashes) })
    }
}

impl<E: Runtime> Clone for Run<E> {
    fn clone(&self) -> Self {
        let (source, filter) = (self.source.clone(), self.filter.clone());
        Self { source, filter, layer_hashes: self.layer_hashes.clone() }
    }
}
