//! The entries that are not yet in a segment.
//!
//! They lie in an append-only log, with a map from key to place. A snapshot shares the log's
//! blocks instead of copying them, and never looks at the map.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::mem;

use ahash::RandomState;
use bytes::Bytes;

use crate::limits::{TAIL_BLOCK_BYTES, TAIL_SHARDS, VALUE_BYTES_MAX};
use crate::{Key, page};

pub(crate) struct Tail {
    salt: RandomState,
    shards: Vec<HashMap<u128, Place, RandomState>>,
    closed_blocks: Vec<Bytes>,
    open_block: Vec<u8>,
    entries: u64,
}

/// A tail's entries as they were at one moment.
pub(crate) struct Frozen(Vec<Bytes>);

struct Place {
    block: u32,
    offset: u32,
}

impl Tail {
    pub fn new(salt: &RandomState) -> Self {
        Self {
            salt: salt.clone(),
            shards: (0..TAIL_SHARDS).map(|_| HashMap::with_hasher(salt.clone())).collect(),
            closed_blocks: Vec::new(),
            open_block: Vec::new(),
            entries: 0,
        }
    }

    /// An empty tail with room for as many entries as this one has. Keys spread so evenly that the
    /// shards would all grow within the same few blocks.
    pub fn successor(&self) -> Self {
        let mut next = Self::new(&self.salt);
        next.shards.iter_mut().zip(&self.shards).for_each(|(new, old)| new.reserve(old.len()));
        next
    }

    pub fn entries(&self) -> u64 {
        self.entries
    }

    pub fn insert(&mut self, key: Key, value: &[u8]) {
        assert!(value.len() <= VALUE_BYTES_MAX, "a value of {} bytes is too long", value.len());
        let number = u128::from_le_bytes(key);
        let shard = self.shard(number);
        let Entry::Vacant(vacancy) = self.shards[shard].entry(number) else { return };
        vacancy.insert(Place {
            block: self.closed_blocks.len() as u32,
            offset: self.open_block.len() as u32,
        });
        page::put_valued(&mut self.open_block, &key, value);
        self.entries += 1;
        if self.open_block.len() >= TAIL_BLOCK_BYTES {
            self.close_block();
        }
    }

    pub fn get(&self, key: &Key) -> Option<&[u8]> {
        let number = u128::from_le_bytes(*key);
        let place = self.shards[self.shard(number)].get(&number)?;
        let block = self.closed_blocks.get(place.block as usize).map_or(&*self.open_block, |b| b);
        let entry = page::valued_entries(&block[place.offset as usize..]).next();
        Some(entry.expect("the map points at an entry").1)
    }

    pub fn freeze(&mut self) -> Frozen {
        if !self.open_block.is_empty() {
            self.close_block();
        }
        Frozen(self.closed_blocks.clone())
    }

    /// Like [`Self::freeze`], but it copies the open block.
    pub fn copy(&self) -> Frozen {
        Frozen([&self.closed_blocks[..], &[Bytes::copy_from_slice(&self.open_block)]].concat())
    }

    fn close_block(&mut self) {
        self.closed_blocks.push(mem::take(&mut self.open_block).into_boxed_slice().into());
    }

    /// Uses the hash's middle bits, because the shard's own map uses both its ends.
    fn shard(&self, key: u128) -> usize {
        (self.salt.hash_one(key) >> 32) as usize % TAIL_SHARDS
    }
}

impl Frozen {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn entries(&self) -> impl Iterator<Item = (Key, &[u8])> {
        self.0.iter().flat_map(|block| page::valued_entries(block))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Growing one large map or log would pause the ledger.
    #[test]
    fn entries_spread_over_every_shard_and_fill_one_block_after_another() {
        let mut tail = Tail::new(&RandomState::with_seeds(1, 2, 3, 4));
        (0..10_000u128).for_each(|number| tail.insert(number.to_le_bytes(), &[0; 256]));
        assert!(tail.shards.iter().all(|shard| !shard.is_empty()));
        assert_eq!(tail.closed_blocks.len(), 2);
    }
}
