//! Copies of a chunk that may not match its hash.
//!
//! Disks rot in different places. So a rotten copy is kept and donated as such, and three of them
//! outvote each other's damage. One flipped bit that they share is searched for. Only the chunk's
//! hash says whether either has worked.

use bytes::Bytes;
use commonware_runtime::{Blob, ReadOptions};
use harbormint_disk::SECTOR_BYTES;

use crate::limits::CHUNK_BYTES;
use crate::{Hash, segment};

pub(crate) enum Chunk {
    Sound(Bytes),
    Corrupt(Bytes),
}

impl Chunk {
    /// Blank bytes are no copy: they have yet to be fetched.
    pub fn judge(bytes: Bytes, hash: &Hash) -> Option<Self> {
        if segment::chunk_hash(&bytes) == *hash {
            return Some(Self::Sound(bytes));
        }
        bytes.iter().any(|byte| *byte != 0).then_some(Self::Corrupt(bytes))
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
            if stored_len >= end {
                match Self::judge(read_what_is_left(blob, offset, end).await, hash) {
                    sound @ Some(Self::Sound(_)) => return sound,
                    other => rotten = rotten.or(other),
                }
            }
        }
        rotten
    }
}

/// The start of chunk `number`, filled up with zeros, from the longest file that ends inside it.
pub(crate) async fn stump(sources: &[(&impl Blob, u64)], number: usize, len: u64) -> Option<Bytes> {
    let offset = (number * CHUNK_BYTES) as u64;
    let end = len.min(offset + CHUNK_BYTES as u64);
    let &(blob, cut) =
        sources.iter().filter(|(_, cut)| offset < *cut && *cut < end).max_by_key(|it| it.1)?;
    let mut bytes = read_what_is_left(blob, offset, cut).await.to_vec();
    bytes.resize((end - offset) as usize, 0);
    Some(bytes.into())
}

/// Sectors that cannot be read come as zeros, so that one does not cost its neighbours.
async fn read_what_is_left(blob: &impl Blob, offset: u64, end: u64) -> Bytes {
    let read = |offset, most| segment::read(blob, offset, most, end, ReadOptions::default());
    if let Ok(bytes) = read(offset, CHUNK_BYTES).await {
        return bytes;
    }
    let mut bytes = vec![0; (end - offset) as usize];
    for (sector, offset) in bytes.chunks_mut(SECTOR_BYTES).zip((offset..).step_by(SECTOR_BYTES)) {
        if let Ok(read) = read(offset, SECTOR_BYTES).await {
            sector.copy_from_slice(&read);
        }
    }
    bytes.into()
}

/// `own`, without the damage that most of all these copies are free of.
pub(crate) fn outvoted(own: &[u8], others: &[Bytes]) -> Bytes {
    let vote = |(at, own): (usize, &u8)| {
        let theirs = || others.iter().filter_map(|other| other.get(at));
        let wins = |byte: &&u8| 2 * theirs().filter(|it| it == byte).count() > others.len() + 1;
        *theirs().find(wins).unwrap_or(own)
    };
    own.iter().enumerate().map(vote).collect()
}

/// Each bit as at least two of the copies have it.
pub(crate) fn majority([a, b, c]: [&[u8]; 3]) -> Bytes {
    a.iter().zip(b).zip(c).map(|((a, b), c)| a & b | a & c | b & c).collect()
}
