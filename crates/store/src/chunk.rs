//! Copies of a chunk that may not match its hash.
//!
//! Disks rot in different places. So a rotten copy is kept and donated as such, and three of them
//! outvote each other's damage. One flipped bit that they share is searched for. Only the chunk's
//! hash says whether either has worked.

use bytes::Bytes;
use commonware_runtime::{Blob, ReadOptions};
use harbormint_disk::flipped_bit;

use crate::limits::{CHUNK_BYTES, PAGE_BYTES};
use crate::{Error, Files, Hash, Runtime, segment};

pub(crate) enum Chunk {
    Sound(Bytes),
    Rotten(Bytes),
}

impl Chunk {
    /// Blank bytes are no copy: they have yet to be fetched.
    pub fn judge(bytes: Bytes, hash: &Hash) -> Option<Self> {
        if segment::chunk_hash(&bytes) == *hash {
            return Some(Self::Sound(bytes));
        }
        bytes.iter().any(|byte| *byte != 0).then_some(Self::Rotten(bytes))
    }

    /// Chunk `number` of `len` bytes of pages: the first sound copy in these files, or else the
    /// first rotten one.
    pub async fn find(
        sources: &[(&impl Blob, u64)],
        number: usize,
        len: u64,
        hash: &Hash,
    ) -> Option<Self> {
        let offset = (number * CHUNK_BYTES) as u64;
        let end = len.min(offset + CHUNK_BYTES as u64);
        let mut rotten = None;
        for &(blob, stored_len) in sources {
            if stored_len >= end
                && let Ok(bytes) =
                    segment::read(blob, offset, CHUNK_BYTES, len, ReadOptions::default()).await
            {
                match Self::judge(bytes, hash) {
                    sound @ Some(Self::Sound(_)) => return sound,
                    other => rotten = rotten.or(other),
                }
            }
        }
        rotten
    }
}

/// Each bit as at least two of the copies have it.
pub(crate) fn majority([a, b, c]: [&[u8]; 3]) -> Bytes {
    a.iter().zip(b).zip(c).map(|((a, b), c)| a & b | a & c | b & c).collect()
}

/// The chunk with this hash, if `rotten` differs from it in one bit. It takes seconds of one core,
/// a page at a time, so that it can be dropped.
pub(crate) async fn undo_flip<E: Runtime>(
    files: &Files<E>,
    rotten: &[u8],
    hash: Hash,
) -> Result<Option<Bytes>, Error> {
    let pages = rotten.chunks(PAGE_BYTES);
    let page_hashes: Vec<Hash> = pages.map(|page| blake3::hash(page).into()).collect();
    for number in 0..page_hashes.len() {
        let (mut bytes, page_hashes) = (rotten.to_vec(), page_hashes.clone());
        let is_right = move |page_hash: blake3::Hash| {
            let mut tried = page_hashes.clone();
            tried[number] = page_hash.into();
            segment::join_pages(&tried) == hash
        };
        let search = |_| async move {
            let page = bytes.chunks_mut(PAGE_BYTES).nth(number).expect("it has a hash");
            Ok(flipped_bit::undo(page, is_right).then(|| bytes.into()))
        };
        if let Some(sound) = files.offload(search).await? {
            return Ok(Some(sound));
        }
    }
    Ok(None)
}
