//! What is sound in a file that does not match its hash.
//!
//! A file ends with the hashes of its chunks, which its name proves. So its sound chunks can be told
//! and donated, and guardians that each have another bad chunk mend the file between them.

use std::sync::Arc;

use commonware_runtime::ReadOptions;

use crate::chunk::Chunk;
use crate::limits::CHUNK_BYTES;
use crate::segment::descriptor::Descriptor;
use crate::{Hash, Runtime};

pub(crate) struct Remnant<E: Runtime> {
    pub descriptor: Arc<Descriptor<E>>,
    /// The length of its pages.
    pub len: u64,
    pub chunk_hashes: Vec<Hash>,
}

impl<E: Runtime> Remnant<E> {
    /// Chunk `number`, unless it is blank or cannot be read.
    pub async fn chunk(&self, number: usize) -> Option<Chunk> {
        let (hash, offset) = (self.chunk_hashes.get(number)?, (number * CHUNK_BYTES) as u64);
        let chunk = self.descriptor.read(offset, CHUNK_BYTES, self.len, ReadOptions::default());
        Chunk::judge(chunk.await.ok()?, hash)
    }
}
