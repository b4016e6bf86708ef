//! The entries that are not yet in a segment.
//!
//! They lie in an append-only log, with a map from key to place. A snapshot shares the log's
//! blocks instead of copying them, and never looks at the map.

use std::hint::black_box;
use std::num::NonZeroU32;

use ahash::RandomState;
use bytes::Bytes;

use crate::frozen::Frozen;
use crate::limits::{TAIL_BLOCK_BYTES, TAIL_SHARDS, VALUE_BYTES_MAX};
use crate::places::{Place, Places};
use crate::{Key, page};

pub(crate) struct Tail {
    salt: RandomState,
    /// The keys are only in the log, which makes the map half the size.
    shards: Vec<Places>,
    log: Log,
    entries: u64,
}

#[derive(Default)]
struct Log {
    closed_blocks: Vec<Bytes>,
    open_block: Vec<u8>,
}

impl Tail {
    pub fn with_room(salt: &RandomState, entries: u64) -> Self {
        let shard = |_| Places::with_room(entries as usize / TAIL_SHARDS);
        let shards = (0..TAIL_SHARDS).map(shard).collect();
        Self { salt: salt.clone(), shards, log: Log::default(), entries: 0 }
    }

    /// An empty tail with room for as many entries as this one has. Keys spread so evenly that the
    /// shards would all grow within the same few blocks.
    pub fn successor(&self) -> Self {
        Self::with_room(&self.salt, self.entries)
    }

    pub fn entries(&self) -> u64 {
        self.entries
    }

    pub fn insert(&mut self, key: Key, value: &[u8]) {
        assert!(value.len() <= VALUE_BYTES_MAX, "a value of {} bytes is too long", value.len());
        let Self { salt, shards, log, .. } = self;
        let (shard, hash) = shard_and_hash(salt, &key);
        if shards[shard].find(hash).any(|place| log.at(place).0 == key) {
            return;
        }
        let (block, offset) = (log.closed_blocks.len() as u32, log.open_block.len() as u32);
        shards[shard].add(Place { hash, block, offset });
        page::put_valued(&mut log.open_block, &key, value);
        self.entries += 1;
        if log.open_block.len() >= TAIL_BLOCK_BYTES {
            log.close_block();
        }
    }

    pub fn get(&self, key: &Key) -> Option<&[u8]> {
        let (shard, hash) = shard_and_hash(&self.salt, key);
        let mut entries = self.shards[shard].find(hash).map(|place| self.log.at(place));
        entries.find(|(found, _)| found == key).map(|(_, value)| value)
    }

    /// Brings the map's slots for `keys` into the cache. A loop that does nothing but load has many
    /// misses under way at once, where one [`Self::get`] after another waits for each.
    pub fn touch(&self, keys: &[Key]) {
        let hashes = Vec::from_iter(keys.iter().map(|key| shard_and_hash(&self.salt, key)));
        black_box(hashes.iter().fold(false, |all, (at, hash)| all ^ self.shards[*at].touch(*hash)));
    }

    pub fn freeze(&mut self) -> Frozen {
        if !self.log.open_block.is_empty() {
            self.log.close_block();
        }
        Frozen(self.log.closed_blocks.clone())
    }

    /// Like [`Self::freeze`], but it copies the open block.
    pub fn copy(&self) -> Frozen {
        let Log { closed_blocks, open_block } = &self.log;
        Frozen([&closed_blocks[..], &[Bytes::copy_from_slice(open_block)]].concat())
    }
}

impl Log {
    fn at(&self, place: &Place) -> (Key, &[u8]) {
        let block = self.closed_blocks.get(place.block as usize).map_or(&*self.open_block, |b| b);
        let entry = page::valued_entries(&block[place.offset as usize..]).next();
        entry.expect("the map points at an entry")
    }

    /// The copy is of just its size, and the open block's memory is used again.
    fn close_block(&mut self) {
        self.closed_blocks.push(Bytes::copy_from_slice(&self.open_block));
        self.open_block.clear();
    }
}

fn shard_and_hash(salt: &RandomState, key: &Key) -> (usize, NonZeroU32) {
    let hash = salt.hash_one(u128::from_le_bytes(*key));
    ((hash >> 32) as usize % TAIL_SHARDS, NonZeroU32::MIN | hash as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Growing one large map or log would pause the ledger.
    #[test]
    fn entries_spread_over_every_shard_and_fill_one_block_after_another() {
        let mut tail = Tail::with_room(&RandomState::with_seeds(1, 2, 3, 4), 0);
        (0..10_000u128).for_each(|number| tail.insert(number.to_le_bytes(), &[0; 256]));
        assert!(tail.shards.iter().all(|shard| !shard.is_empty()));
        assert_eq!(tail.log.closed_blocks.len(), 2);
    }
}
