//! Reads the log of a data folder of version 0, whose commits have no certificates.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Commit, Ordered, Record, record::Frame};
use crate::Frontier;

/// A committed block, with its batches' payloads or their hashes.
type Block<T> = (Frontier, Vec<T>);
type Hash = [u8; blake3::OUT_LEN];

/// The committed blocks of each of several folders. Each of `logs` has its files under their first offsets.
///
/// A block is left out of a log in which any part of it is pruned, torn or damaged. But a batch's
/// header names its payload by hash, so a sound payload in one log serves them all.
pub fn blocks_of_version_0(logs: Vec<BTreeMap<u64, Bytes>>) -> Vec<Vec<Block<Bytes>>> {
    let mut payloads = BTreeMap::new();
    let logs = Vec::from_iter(logs.into_iter().map(|sections| read(sections, &mut payloads)));
    let fill = |(frontier, hashes): Block<Hash>| {
        Some((frontier, hashes.iter().map(|it| payloads.get(it).cloned()).collect::<Option<_>>()?))
    };
    logs.into_iter().map(|blocks| blocks.into_iter().filter_map(fill).collect()).collect()
}

/// Adds the sound payloads of one log to `payloads`.
fn read(sections: BTreeMap<u64, Bytes>, payloads: &mut BTreeMap<Hash, Bytes>) -> Vec<Block<Hash>> {
    let (mut hashes, mut blocks) = (BTreeMap::new(), Vec::new());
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
            match &frame.record {
                Record::Commit(Commit { cut, batches }) => {
                    let hash = |batch: &Ordered| hashes.get(&batch.location.offset).copied();
                    let whole: Option<_> = batches.iter().map(hash).collect();
                    blocks.extend(whole.map(|whole| (cut.frontier(), whole)));
                }
                Record::Batch(signed) => _ = hashes.insert(offset, signed.header.payload),
                _ => {}
            }
            payloads.extend(frame.into_batch().map(|it| (it.signed.header.payload, it.payload)));
        }
    }
    blocks
}
