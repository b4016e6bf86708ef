//! Sorted entries, in memory or in pages of a file.
//!
//! A page is 511 entries and a checksum, which also covers the file's name and the page's number.
//! Memory keeps the first entry of each page, so finding a hash takes one read.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use commonware_runtime::{Blob, Error as RuntimeError, ReadOptions, WriteOptions};

use super::entry::{in_any_segment, segment_of};
use crate::limits::{CHUNK_BYTES, INDEX_PAGE_BYTES, UNSYNCED_CHUNKS_MAX};
use crate::segment::ReadError;
use crate::segment::descriptor::Descriptor;
use crate::{Error, Hash, Runtime};

pub(super) const PAGE_ENTRIES: usize = INDEX_PAGE_BYTES / 8 - 1;

/// As many pages as may be written without an fsync.
pub(super) const WRITE_ENTRIES: usize =
    UNSYNCED_CHUNKS_MAX * CHUNK_BYTES / INDEX_PAGE_BYTES * PAGE_ENTRIES;

pub(super) enum Table<E: Runtime> {
    Memory(Vec<u64>),
    Disk(Pages<E>),
}

/// Pages that follow each other in a file. Only the last may have room left.
pub(super) struct Pages<E: Runtime> {
    pub file: Arc<Descriptor<E>>,
    pub first_page: u64,
    pub entries: u64,
    /// The first entry of each page.
    pub fences: Vec<u64>,
    /// Set once any read of the file has failed.
    pub is_damaged: AtomicBool,
}

/// The entries of a table that are for these segments. Any others are passed over.
pub(super) struct Source<E: Runtime> {
    pub table: Arc<Table<E>>,
    pub segments: Range<u32>,
}

/// A file to which pages are added.
pub(super) struct Writer<E: Runtime> {
    pub file: Arc<Descriptor<E>>,
    pub blob: Arc<E::Blob>,
    pages: AtomicU64,
}

impl<E: Runtime> Table<E> {
    pub fn entries(&self) -> u64 {
        match self {
            Self::Memory(entries) => entries.len() as u64,
            Self::Disk(pages) => pages.entries,
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        match self {
            Self::Memory(entries) => 8 * entries.capacity() as u64,
            Self::Disk(pages) => 8 * pages.fences.capacity() as u64,
        }
    }

    pub fn is_damaged(&self) -> bool {
        matches!(self, Self::Disk(pages) if pages.is_damaged.load(Relaxed))
    }
}

impl<E: Runtime> Source<E> {
    pub fn is_on_disk(&self) -> bool {
        matches!(*self.table, Table::Disk(_))
    }

    /// The segments that have an entry with this hash, oldest first, if memory can tell.
    pub fn find_in_memory(&self, entry: u64) -> Option<Vec<u32>> {
        let Table::Memory(entries) = &*self.table else { return None };
        Some(self.among(entries, entry))
    }

    /// The same from the disk if need be. `None` if the page is damaged.
    pub async fn find(&self, entry: u64) -> Option<Vec<u32>> {
        let Table::Disk(pages) = &*self.table else { return self.find_in_memory(entry) };
        let wanted = in_any_segment(entry);
        let first = pages.fences.partition_point(|it| it <= wanted.start()).saturating_sub(1);
        let end = first + pages.fences[first..].partition_point(|it| it <= wanted.end());
        let mut entries = Vec::new();
        pages.read(first..end, ReadOptions::default(), &mut entries).await.ok()?;
        Some(self.among(&entries, entry))
    }

    fn among(&self, entries: &[u64], entry: u64) -> Vec<u32> {
        let wanted = in_any_segment(entry);
        let from = &entries[entries.partition_point(|it| it < wanted.start())..];
        let numbers = from.iter().take_while(|it| wanted.contains(it)).map(|it| segment_of(*it));
        numbers.filter(|number| self.segments.contains(number)).collect()
    }
}

impl<E: Runtime> Clone for Source<E> {
    fn clone(&self) -> Self {
        Self { table: self.table.clone(), segments: self.segments.clone() }
    }
}

impl<E: Runtime> Pages<E> {
    /// Adds the entries of these pages to `entries`.
    pub async fn read(
        &self,
        pages: Range<usize>,
        options: ReadOptions,
        entries: &mut Vec<u64>,
    ) -> Result<(), Error> {
        if pages.is_empty() {
            return Ok(());
        }
        let offset = (self.first_page + pages.start as u64) * INDEX_PAGE_BYTES as u64;
        let bytes = self.file.read(offset, pages.len() * INDEX_PAGE_BYTES, u64::MAX, options).await;
        let bytes = bytes.map_err(|_| self.damage())?;
        for (number, page) in pages.zip(bytes.as_chunks::<INDEX_PAGE_BYTES>().0) {
            if *page != sealed(*page, self.file.name(), self.first_page + number as u64) {
                return Err(self.damage());
            }
            let count = PAGE_ENTRIES.min(self.entries as usize - number * PAGE_ENTRIES);
            entries.extend(page.as_chunks().0[..count].iter().map(|it| u64::from_le_bytes(*it)));
        }
        Ok(())
    }

    /// Notes that the file is damaged, and returns the error that says so.
    pub fn damage(&self) -> Error {
        if !self.is_damaged.swap(true, Relaxed) {
            let file = format!("index/{}", hex::encode(self.file.name()));
            tracing::error!(%file, "a file of the index is damaged, and will be made again");
        }
        RuntimeError::InvalidChecksum.into()
    }
}

impl<E: Runtime> Writer<E> {
    pub async fn create(file: Arc<Descriptor<E>>) -> Result<Self, Error> {
        let (blob, _) = file.open().await.map_err(|error| match error {
            ReadError::Failed(cause) => cause,
            ReadError::Damage | ReadError::Removed => RuntimeError::WriteFailed,
        })?;
        // Reads go only where pages have been written, and those are checked.
        file.set_len(u64::MAX).await;
        Ok(Self { file, blob, pages: AtomicU64::new(0) })
    }

    /// Where the pages end.
    pub fn end(&self) -> u64 {
        self.pages.load(Relaxed) * INDEX_PAGE_BYTES as u64
    }

    /// Adds pages with these entries, and does not fsync them. Calls may overlap.
    pub async fn append(&self, entries: &[u64]) -> Result<Pages<E>, Error> {
        let count = entries.len().div_ceil(PAGE_ENTRIES);
        let first_page = self.pages.fetch_add(count as u64, Relaxed);
        let mut bytes = Vec::with_capacity(count * INDEX_PAGE_BYTES);
        for (number, entries) in (first_page..).zip(entries.chunks(PAGE_ENTRIES)) {
            let mut page = [0; INDEX_PAGE_BYTES];
            let slots = page.as_chunks_mut().0.iter_mut();
            slots.zip(entries).for_each(|(slot, entry)| *slot = entry.to_le_bytes());
            bytes.extend_from_slice(&sealed(page, self.file.name(), number));
        }
        let offset = first_page * INDEX_PAGE_BYTES as u64;
        self.blob.write_at(offset, bytes, WriteOptions::default()).await?;
        Ok(Pages {
            file: self.file.clone(),
            first_page,
            entries: entries.len() as u64,
            fences: entries.iter().copied().step_by(PAGE_ENTRIES).collect(),
            is_damaged: AtomicBool::new(false),
        })
    }
}

/// The page with its checksum in its last eight bytes.
fn sealed(mut page: [u8; INDEX_PAGE_BYTES], name: &Hash, number: u64) -> [u8; INDEX_PAGE_BYTES] {
    page[8 * PAGE_ENTRIES..].copy_from_slice(&number.to_le_bytes());
    let checksum = blake3::keyed_hash(name, &page);
    page[8 * PAGE_ENTRIES..].copy_from_slice(&checksum.as_bytes()[..8]);
    page
}
