//! A file's hash tree, and reading through it.
//!
//! ```text
//! page hash  = BLAKE3(page)
//! chunk hash = BLAKE3 with CHUNK_CONTEXT (the hashes of its 16 pages)
//! file hash  = BLAKE3 with FILE_CONTEXT (the hashes of its chunks)
//! ```
//!
//! On disk the pages are followed by the chunk hashes, by which a [remnant](crate::remnant) is
//! known. The page hashes are in its [outline](crate::outline).

pub(crate) mod descriptor;
pub(crate) mod outline;

use std::sync::Arc;

use bytes::Bytes;
use commonware_runtime::{Blob, Error as RuntimeError, ReadOptions, WriteOptions};

use crate::limits::{CHUNK_BYTES, PAGE_BYTES, UNSYNCED_CHUNKS_MAX};
use crate::segment::descriptor::Descriptor;
use crate::segment::outline::Outline;
use crate::{Error, Hash, Key, Runtime, SegmentRef, page};

const CHUNK_CONTEXT: &str = "harbormint 2027-01 segment chunk";
const FILE_CONTEXT: &str = "harbormint 2027-01 segment file";
const CHUNK_PAGES: usize = CHUNK_BYTES / PAGE_BYTES;

/// A file that matched its hash. Disks rot, so every read is verified again.
pub(crate) struct Segment<E: Runtime> {
    pub reference: SegmentRef,
    pub chunk_hashes: Vec<Hash>,
    descriptor: Arc<Descriptor<E>>,
    pub outline: Outline,
}

/// Why a read gave no bytes.
pub(crate) enum ReadError {
    /// They do not match their hash.
    Damage,
    /// The file is being replaced, or is no longer needed.
    Removed,
    /// The system would not read them, which says nothing about the file.
    Failed(RuntimeError),
}

impl From<RuntimeError> for ReadError {
    fn from(cause: RuntimeError) -> Self {
        Self::Failed(cause)
    }
}

impl<E: Runtime> Segment<E> {
    pub fn new(descriptor: Arc<Descriptor<E>>, mut outline: Outline) -> Self {
        outline.shrink_to_fit();
        Self {
            reference: outline.reference(),
            chunk_hashes: outline.chunk_hashes(),
            descriptor,
            outline,
        }
    }

    /// Finds `key` with at most one read, however the keys are spread.
    pub async fn get(&self, key: &Key) -> Result<Option<Bytes>, ReadError> {
        let Some(number) = self.outline.page_of(key) else { return Ok(None) };
        let page = self.pages(number, 1, ReadOptions::default()).await?;
        let entry = page::entries(&page).find(|(found, _)| found == key);
        Ok(entry.map(|(_, value)| Bytes::copy_from_slice(value)))
    }

    /// Reads chunk `number`, which must exist.
    pub async fn chunk(&self, number: usize, options: ReadOptions) -> Result<Bytes, ReadError> {
        self.pages(number * CHUNK_PAGES, CHUNK_PAGES, options).await
    }

    async fn pages(
        &self,
        first: usize,
        most: usize,
        options: ReadOptions,
    ) -> Result<Bytes, ReadError> {
        let offset = (first * PAGE_BYTES) as u64;
        let bytes =
            self.descriptor.read(offset, most * PAGE_BYTES, self.reference.len, options).await?;
        if self.outline.matches(first, &bytes) { Ok(bytes) } else { Err(ReadError::Damage) }
    }
}

pub(crate) fn chunk_hash(chunk: &[u8]) -> Hash {
    join_pages(&chunk.chunks(PAGE_BYTES).map(|page| blake3::hash(page).into()).collect::<Vec<_>>())
}

pub(crate) fn file_hash(chunk_hashes: &[u8]) -> Hash {
    blake3::derive_key(FILE_CONTEXT, chunk_hashes)
}

/// How much of a file of `stored_len` bytes is pages.
pub(crate) fn pages_len(stored_len: u64) -> u64 {
    let hash_bytes = size_of::<Hash>() as u64;
    stored_len.saturating_sub(hash_bytes * stored_len.div_ceil(CHUNK_BYTES as u64 + hash_bytes))
}

/// Reads `most` bytes at `offset`, or those before `end`. Nothing is verified.
pub(crate) async fn read(
    blob: &impl Blob,
    offset: u64,
    most: usize,
    end: u64,
    options: ReadOptions,
) -> Result<Bytes, RuntimeError> {
    let len = (end - offset).min(most as u64) as usize;
    let buffers = blob.read_at(offset, len, options).await?;
    Ok(buffers.coalesce().freeze().into())
}

/// Writes chunk `number`, and now and then syncs. The caller syncs after the last.
pub(crate) async fn write_chunk(
    blob: &impl Blob,
    number: usize,
    chunk: Bytes,
) -> Result<(), Error> {
    blob.write_at((number * CHUNK_BYTES) as u64, chunk, WriteOptions::default()).await?;
    if (number + 1).is_multiple_of(UNSYNCED_CHUNKS_MAX) {
        blob.sync().await?;
    }
    Ok(())
}

pub(crate) fn join_pages(page_hashes: &[Hash]) -> Hash {
    blake3::derive_key(CHUNK_CONTEXT, page_hashes.as_flattened())
}
