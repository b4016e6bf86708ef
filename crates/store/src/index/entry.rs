//! What the index holds of a key: 48 bits of its salted hash, and the number of its segment.
//!
//! Four of those bits choose a shard. The other 44 are the high bits of an *entry*, and the
//! segment's number is the low 20. So entries sort by hash, and then from old to new.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::Rng;

use crate::Key;
use crate::limits::{INDEX_SHARDS, SEGMENTS_MAX};

const SEGMENT_MASK: u64 = SEGMENTS_MAX as u64 - 1;

/// A guardian's secret, because whoever can grind keys could otherwise crowd one part of a filter.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Salt([u128; 3]);

impl Salt {
    pub fn draw(rng: &mut impl Rng) -> Self {
        Self([(); 3].map(|()| u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64())))
    }

    /// The key's shard, and its entry for segment 0.
    ///
    /// Files outlive a release, so this cannot be a library's hash, which may change with its version
    /// or the processor. It is Dietzfelbinger's multiply-add-shift, which is strongly universal.
    pub fn place(&self, key: &Key) -> (usize, u64) {
        let (key, [a, b, c]) = (u128::from_le_bytes(*key), self.0);
        let sum = a.wrapping_mul(key >> 64).wrapping_add(b.wrapping_mul(u128::from(key as u64)));
        let hash = mix((sum.wrapping_add(c) >> 64) as u64);
        (hash as usize % INDEX_SHARDS, without_segment(hash))
    }
}

pub(super) fn segment_of(entry: u64) -> u32 {
    (entry & SEGMENT_MASK) as u32
}

pub(super) fn without_segment(entry: u64) -> u64 {
    entry & !SEGMENT_MASK
}

/// All entries with the same hash.
pub(super) fn in_any_segment(entry: u64) -> RangeInclusive<u64> {
    without_segment(entry)..=entry | SEGMENT_MASK
}

/// SplitMix64's finalizer: a bijection in which each bit of the result depends on every bit given.
pub(super) fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
