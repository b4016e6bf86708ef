//! Tells from memory which segments may hold a key. It may name too many, never too few.
//!
//! An entry is one `u32` in a table with linear probing: 20 bits of its key's salted hash, and 12
//! that number its segment. That is too little to move it to a larger table, so tables never
//! grow. When one is full, a new one takes the later segments, and a look-up probes them all.
//! Each new table adds at least a quarter, which keeps them few.
//!
//! Slots are atomic, so a segment is indexed in the background while look-ups go on. Relaxed
//! order is enough: the store's lock publishes the segment only afterwards.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use ahash::RandomState;

use crate::Key;

const SEGMENT_BITS: u32 = 12;
const SEGMENT_MASK: u32 = (1 << SEGMENT_BITS) - 1;
const EMPTY: u32 = 0;

/// A new table has room for this many segments like the one that needed it.
const TABLE_SEGMENTS_MIN: u64 = 16;

/// How many slots of a new table are cleared at one go.
const CLEARED_SLOTS_MAX: usize = 1 << 20;

/// How many cache misses are overlapped.
const PREFETCH_KEYS: usize = 64;
const CACHE_LINE_SLOTS: usize = 16;

/// Clones share their tables.
#[derive(Clone)]
pub(crate) struct Index {
    salt: RandomState,
    tables: Vec<Arc<Table>>,
}

/// Room that was reserved for the keys of one segment.
pub(crate) struct Room {
    salt: RandomState,
    table: Arc<Table>,
    segment: u32,
    keys_left: u64,
}

struct Table {
    slots: Box<[AtomicU32]>,
    /// The segments that its 12 bits can number.
    segments: Range<usize>,
    capacity: u64,
    reserved: AtomicU64,
}

impl Index {
    pub fn new(salt: &RandomState) -> Self {
        Self { salt: salt.clone(), tables: Vec::new() }
    }

    /// Makes room for segments of these sizes, numbered from `first`.
    ///
    /// It may have gigabytes to clear, and awaits `rest` between one part of them and the next.
    pub async fn reserve<F: Future>(
        &mut self,
        first: usize,
        sizes: &[u64],
        rest: impl Fn() -> F,
    ) -> Vec<Room> {
        let mut rooms = Vec::new();
        for (i, &size) in sizes.iter().enumerate() {
            let segment = first + i;
            let table = match self.tables.last() {
                Some(table) if table.try_reserve(segment, size) => table.clone(),
                _ => self.add_table(segment, &sizes[i..], &rest).await,
            };
            let segment = (segment - table.segments.start) as u32;
            rooms.push(Room { salt: self.salt.clone(), table, segment, keys_left: size });
        }
        rooms
    }

    /// Pairs of a place in `keys` and a segment that may hold that key, in order.
    pub fn candidates(&self, keys: &[Key]) -> Vec<(usize, usize)> {
        let hashes: Vec<_> = keys.iter().map(|key| hash(&self.salt, key)).collect();
        let mut found = Vec::new();
        for table in &self.tables {
            for (batch, hashes) in hashes.chunks(PREFETCH_KEYS).enumerate() {
                table.prefetch(hashes);
                for (i, &hash) in hashes.iter().enumerate() {
                    found.extend(table.find(hash).map(|s| (batch * PREFETCH_KEYS + i, s)));
                }
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    /// Adds a table for segments of these sizes, with the first one's room reserved.
    async fn add_table<F: Future>(
        &mut self,
        segment: usize,
        sizes: &[u64],
        rest: impl Fn() -> F,
    ) -> Arc<Table> {
        let needed: u64 = sizes.iter().take(1 << SEGMENT_BITS).sum();
        let indexed: u64 = self.tables.iter().map(|table| table.reserved.load(Relaxed)).sum();
        let capacity = needed.max(indexed / 4).max(sizes[0] * TABLE_SEGMENTS_MIN);
        // A fifth of the slots stay empty, which ends every probe and keeps it short.
        let slots = empty_slots((capacity + capacity / 4 + 1) as usize, rest).await;
        let segments = segment..segment + (1 << SEGMENT_BITS);
        let table = Arc::new(Table { slots, segments, capacity, reserved: sizes[0].into() });
        self.tables.push(table.clone());
        table
    }
}

impl Room {
    /// Indexes `keys`. Any beyond the reservation are dropped: only a damaged file has them.
    pub fn fill(&mut self, keys: impl Iterator<Item = Key>) {
        let mut hashes = Vec::new();
        keys.take(self.keys_left as usize).for_each(|key| hashes.push(hash(&self.salt, &key)));
        self.keys_left -= hashes.len() as u64;
        for hashes in hashes.chunks(PREFETCH_KEYS) {
            self.table.prefetch(hashes);
            hashes.iter().for_each(|&hash| self.table.insert(hash, self.segment));
        }
    }
}

impl Table {
    fn try_reserve(&self, segment: usize, size: u64) -> bool {
        let grown = |reserved| Some(reserved + size).filter(|&sum| sum <= self.capacity);
        self.segments.contains(&segment)
            && self.reserved.fetch_update(Relaxed, Relaxed, grown).is_ok()
    }

    fn insert(&self, hash: u64, segment: u32) {
        let entry = fingerprint(hash) | segment;
        let placed = self.probe(hash).any(|slot| {
            slot.load(Relaxed) == EMPTY
                && slot.compare_exchange(EMPTY, entry, Relaxed, Relaxed).is_ok()
        });
        assert!(placed, "room was reserved for every key");
    }

    fn find(&self, hash: u64) -> impl Iterator<Item = usize> {
        self.probe(hash)
            .map(|slot| slot.load(Relaxed))
            .take_while(|&entry| entry != EMPTY)
            .filter(move |&entry| entry & !SEGMENT_MASK == fingerprint(hash))
            .map(|entry| self.segments.start + (entry & SEGMENT_MASK) as usize)
    }

    /// Plain loads that nothing waits for: the processor overlaps their cache misses. A probe
    /// often runs on into the next cache line, so that is loaded too.
    fn prefetch(&self, hashes: &[u64]) {
        let load = |i: usize| self.slots.get(i).map_or(EMPTY, |slot| slot.load(Relaxed));
        let homes = hashes.iter().map(|&hash| self.home(hash));
        black_box(homes.fold(0, |all, home| all | load(home) | load(home + CACHE_LINE_SLOTS - 1)));
    }

    fn probe(&self, hash: u64) -> impl Iterator<Item = &AtomicU32> {
        let (before, from_home) = self.slots.split_at(self.home(hash));
        from_home.iter().chain(before)
    }

    /// The hash's high bits choose the slot, and its low bits the fingerprint.
    fn home(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.slots.len() as u128) >> 64) as usize
    }
}

async fn empty_slots<F: Future>(count: usize, rest: impl Fn() -> F) -> Box<[AtomicU32]> {
    let mut slots = Vec::with_capacity(count);
    loop {
        slots.resize_with(count.min(slots.len() + CLEARED_SLOTS_MAX), || AtomicU32::new(EMPTY));
        if slots.len() == count {
            return slots.into();
        }
        rest().await;
    }
}

/// Salted, because whoever can grind keys could otherwise crowd one stretch of a table.
fn hash(salt: &RandomState, key: &Key) -> u64 {
    salt.hash_one(u128::from_le_bytes(*key))
}

/// Never zero, so that no entry looks empty.
fn fingerprint(hash: u64) -> u32 {
    ((hash as u32) << SEGMENT_BITS).max(1 << SEGMENT_BITS)
}

#[cfg(test)]
mod tests {
    use std::future;

    use futures::FutureExt;

    use super::*;

    fn index() -> Index {
        Index::new(&RandomState::with_seeds(1, 2, 3, 4))
    }

    fn reserve(index: &mut Index, first: usize, sizes: &[u64]) -> Vec<Room> {
        index.reserve(first, sizes, || future::ready(())).now_or_never().expect("it never rests")
    }

    fn keys(numbers: Range<u128>) -> Vec<Key> {
        numbers.map(u128::to_le_bytes).collect()
    }

    /// Memory and the time of a look-up both rest on these sizes.
    #[test]
    fn a_new_table_holds_sixteen_segments_or_a_quarter_more() {
        let mut index = index();
        for segment in 0..101 {
            reserve(&mut index, segment, &[100]);
        }
        let sizes = index.tables.iter().map(|table| (table.capacity, table.slots.len()));
        let mut expected = vec![(1600, 2001); 5];
        expected.extend([(2000, 2501), (2500, 3126)]);
        assert_eq!(sizes.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn a_store_opens_with_one_table_for_as_many_segments_as_it_can_number() {
        let mut index = index();
        reserve(&mut index, 0, &[1; 4096 + 50]);
        let tables = index.tables.iter().map(|table| (table.segments.start, table.capacity));
        assert_eq!(tables.collect::<Vec<_>>(), [(0, 4096), (4096, 1024)]);
    }

    #[test]
    fn keys_beyond_the_reservation_are_dropped() {
        let mut index = index();
        let room = &mut reserve(&mut index, 7, &[5])[0];
        for numbers in [0..3, 3..6, 6..200] {
            room.fill(keys(numbers).into_iter());
        }
        assert_eq!(index.candidates(&keys(0..200)), [0, 1, 2, 3, 4].map(|place| (place, 7)));
    }

    #[test]
    fn probes_in_a_full_table_are_short() {
        let mut index = index();
        for (segment, room) in (0..).zip(&mut reserve(&mut index, 0, &[100; 16])) {
            room.fill(keys(segment * 100..(segment + 1) * 100).into_iter());
        }
        let taken = |key: &Key| {
            let probe = index.tables[0].probe(hash(&index.salt, key));
            probe.take_while(|slot| slot.load(Relaxed) != EMPTY).count()
        };
        // Linear probing passes 12 slots on average when a fifth are empty.
        assert!(keys(2000..3000).iter().map(taken).sum::<usize>() < 1000 * 24);
    }

    /// One key in a million has such a hash.
    #[test]
    fn a_hash_whose_low_bits_are_zero_is_found_in_the_first_segment() {
        let room = &reserve(&mut index(), 0, &[1])[0];
        room.table.insert(1 << 63, room.segment);
        assert!(room.table.find(1 << 63).eq([0]));
    }
}
