//! What memory holds of a segment, by which any page is found and verified in one read.
//!
//! It follows from the segment's bytes. A copy in `outlines/`, under the segment's name, spares a
//! start from reading them. One that is missing or damaged costs only that read.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{Blob, WriteOptions};
use harbormint_disk::Partition;

use crate::limits::{CHUNK_BYTES, PAGE_BYTES};
use crate::segment::{file_hash, join_pages};
use crate::{Error, Hash, Key, Runtime, SegmentRef, page};

pub(crate) const PARTITION: Partition = Partition::OUTLINES;

/// The start of a page's hash. It guards against rot only: what peers send is checked by whole hashes.
type Checksum = [u8; 8];

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Outline {
    first_keys: Vec<Key>,
    checksums: Vec<Checksum>,
    chunk_hashes: Vec<Hash>,
    /// Of the pages after the last whole chunk.
    page_hashes: Vec<Hash>,
    len: u64,
    entries: u64,
}

/// The entries in `pages`, if those are the whole segment that `reference` names.
pub fn entries_of(reference: SegmentRef, pages: &Bytes) -> Option<Vec<(Key, Bytes)>> {
    let mut outline = Outline::default();
    outline.extend(pages);
    let entries = pages.chunks(PAGE_BYTES).flat_map(page::entries);
    (outline.reference() == reference)
        .then(|| entries.map(|(key, value)| (key, pages.slice_ref(value))).collect())
}

impl Outline {
    /// What a segment of this length takes, with a second copy of its chunk hashes.
    pub fn memory_bytes(len: u64) -> u64 {
        let page_bytes = size_of::<(Key, Checksum)>() as u64 * len.div_ceil(PAGE_BYTES as u64);
        page_bytes + 2 * size_of::<Hash>() as u64 * len.div_ceil(CHUNK_BYTES as u64)
    }

    /// Takes in the next pages of the file.
    pub fn extend(&mut self, pages: &[u8]) {
        for page in pages.chunks(PAGE_BYTES) {
            let mut first = u128::MAX;
            page::entries(page).for_each(|(key, _)| {
                first = first.min(u128::from_be_bytes(key));
                self.entries += 1;
            });
            let hash = blake3::hash(page);
            self.first_keys.push(first.to_be_bytes());
            self.checksums.push(checksum(hash));
            self.page_hashes.push(hash.into());
            if self.page_hashes.len() == CHUNK_BYTES / PAGE_BYTES {
                self.chunk_hashes.push(join_pages(&self.page_hashes));
                self.page_hashes.clear();
            }
        }
        self.len += pages.len() as u64;
    }

    pub fn shrink_to_fit(&mut self) {
        self.first_keys.shrink_to_fit();
        self.checksums.shrink_to_fit();
        self.chunk_hashes.shrink_to_fit();
    }

    pub fn reference(&self) -> SegmentRef {
        let hash = file_hash(self.chunk_hashes().as_flattened());
        SegmentRef { hash, len: self.len, entries: self.entries }
    }

    pub fn chunk_hashes(&self) -> Vec<Hash> {
        let last = (!self.page_hashes.is_empty()).then(|| join_pages(&self.page_hashes));
        self.chunk_hashes.iter().copied().chain(last).collect()
    }

    /// The only page that can hold `key`.
    pub fn page_of(&self, key: &Key) -> Option<usize> {
        self.first_keys.partition_point(|first| first <= key).checked_sub(1)
    }

    /// Whether these are the pages from number `first` on.
    pub fn matches(&self, first: usize, pages: &[u8]) -> bool {
        let mut pages = pages.chunks(PAGE_BYTES).zip(&self.checksums[first..]);
        pages.all(|(page, expected)| checksum(blake3::hash(page)) == *expected)
    }

    pub async fn save(&self, disk: &impl Runtime, name: &Hash) -> Result<(), Error> {
        let bytes = borsh::to_vec(self).expect("it goes to memory");
        PARTITION.remove(disk, name).await?;
        let (blob, _) = PARTITION.open(disk, name).await?;
        let hashed = [&blake3::keyed_hash(name, &bytes).as_bytes()[..], &bytes].concat();
        Ok(blob.write_at(0, hashed, WriteOptions::SYNC).await?)
    }

    pub async fn load(disk: &impl Runtime, name: &Hash) -> Option<Self> {
        let (blob, len) = PARTITION.open(disk, name).await.ok()?;
        let hashed = PARTITION.read(name, &blob, 0, len as usize).await.ok()?;
        let (hash, bytes) = hashed.split_first_chunk::<32>()?;
        (blake3::keyed_hash(name, bytes) == *hash).then(|| borsh::from_slice(bytes).ok())?
    }
}

fn checksum(hash: blake3::Hash) -> Checksum {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}
