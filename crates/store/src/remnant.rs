//! What is sound in a file that does not match its hash.
//!
//! A file ends with the list of its chunks' hashes, which its name proves. So its sound chunks can be
//! told and donated, and guardians that each have another bad chunk mend the file between them. If
//! the list is damaged too, it is donated and mended as a rotten chunk is.

use std::sync::Arc;

use bytes::Bytes;
use commonware_runtime::ReadOptions;

use crate::chunk::Chunk;
use crate::limits::CHUNK_BYTES;
use crate::segment::descriptor::Descriptor;
use crate::{Hash, Runtime, segment};

pub(crate) struct Remnant<E: Runtime> {
    pub descriptor: Arc<Descriptor<E>>,
    /// The length of its pages. That is a guess unless the list is sound.
    pub len: u64,
    pub chunk_hashes: Vec<Hash>,
    pub is_list_sound: bool,
}

impl<E: Runtime> Remnant<E> {
    /// Chunk `number`, unless it is blank or cannot be read.
    pub async fn chunk(&self, number: usize) -> Option<Chunk> {
        let (hash, offset) = (self.chunk_hashes.get(number)?, (number * CHUNK_BYTES) as u64);
        Some(match Chunk::judge(self.read(offset, self.len).await?, hash)? {
            Chunk::Sound(bytes) if !self.is_list_sound => Chunk::Corrupt(bytes),
            judged => judged,
        })
    }

    /// The list as it is stored after `len` bytes of pages, with zeros for what is lost.
    pub async fn stored_list(&self, len: u64) -> Bytes {
        let end = self.descriptor.open().await.map_or(0, |(_, end)| end);
        let mut list = self.read(len, end).await.unwrap_or_default().to_vec();
        list.resize(len.div_ceil(CHUNK_BYTES as u64) as usize * size_of::<Hash>(), 0);
        list.into()
    }

    /// The list as `len` bytes of pages give it. It is right for each sound chunk.
    pub async fn computed_list(&self, len: u64) -> Bytes {
        let mut list = Vec::new();
        for offset in (0..len).step_by(CHUNK_BYTES) {
            list.extend(segment::chunk_hash(&self.read(offset, len).await.unwrap_or_default()));
        }
        list.into()
    }

    /// At most a chunk.
    async fn read(&self, offset: u64, end: u64) -> Option<Bytes> {
        (offset < end).then_some(())?;
        self.descriptor.read(offset, CHUNK_BYTES, end, ReadOptions::default()).await.ok()
    }
}
