//! Reads the log of a data folder of version 0, whose commits have no certificates.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Commit, Ordered, Record, record::Frame};
use crate::Frontier;

/// Each committed block with its batches' payloads. `sections` has each file under its first offset.
///
/// A block is left out if any part of it is pruned, torn or damaged.
pub fn blocks_of_version_0(sections: BTreeMap<u64, Bytes>) -> Vec<(Frontier, Vec<Bytes>)> {
    let (mut payloads, mut blocks) = (BTreeMap::new(), Vec::new());
    for (start, bytes) in sections {
        let mut at = 0;
        while at < bytes.len() {
            let offset = start.wrapping_add(at as u64);
            // A checksum covers its frame's offset, so the frames after any damage are found again.
            let Some(frame) = Frame::parse(offset, &bytes.slice(at..)) else {
                at += 1;
                continue;
            };
            at += frame.location.length as usize;
            if let Record::Commit(Commit { cut, batches }) = &frame.record {
                let payload = |batch: &Ordered| payloads.get(&batch.location.offset).cloned();
                let whole: Option<_> = batches.iter().map(payload).collect();
                blocks.extend(whole.map(|whole| (cut.frontier(), whole)));
            }
            payloads.extend(frame.into_batch().map(|batch| (offset, batch.payload)));
        }
    }
    blocks
}
