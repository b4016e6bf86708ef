//! One shard of a tail's map, from the hash of a key to its place in the log.
//!
//! It probes linearly, so the address of a look-up follows from its hash alone, and many can be
//! [touched](Places::touch) ahead. A library's table hides its addresses, and takes two cache misses for one.

use std::num::NonZeroU32;

/// The slots at the start. It doubles when three quarters are taken.
const SLOTS_MIN: usize = 8;

pub(crate) struct Places {
    /// Some are always vacant, which ends each search.
    slots: Vec<Option<Place>>,
    len: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Place {
    /// Of its key, so that the log is read only for a key that is there.
    pub hash: NonZeroU32,
    pub block: u32,
    pub offset: u32,
}

impl Places {
    /// Leaves slack beyond `entries`, so that a shard which gets more than its share need not grow.
    pub fn with_room(entries: usize) -> Self {
        Self { slots: vec![None; SLOTS_MIN.max(entries * 5 / 3)], len: 0 }
    }

    /// All that have this hash.
    pub fn find(&self, hash: NonZeroU32) -> impl Iterator<Item = &Place> {
        let taken = self.probes(hash).map_while(|slot| self.slots[slot].as_ref());
        taken.filter(move |place| place.hash == hash)
    }

    pub fn add(&mut self, place: Place) {
        if 4 * self.len >= 3 * self.slots.len() {
            let larger = Self { slots: vec![None; 2 * self.slots.len()], len: 0 };
            std::mem::replace(self, larger).slots.into_iter().flatten().for_each(|it| self.add(it));
        }
        let vacant = self.probes(place.hash).find(|slot| self.slots[*slot].is_none());
        self.slots[vacant.expect("it is never full")] = Some(place);
        self.len += 1;
    }

    /// Reads both ends of the slots that most searches for this hash pass, without a branch on them.
    pub fn touch(&self, hash: NonZeroU32) -> bool {
        let home = self.home(hash);
        self.slots[home].is_some() ^ self.slots[(home + 4).min(self.slots.len() - 1)].is_some()
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn probes(&self, hash: NonZeroU32) -> impl Iterator<Item = usize> + use<> {
        let home = self.home(hash);
        (home..self.slots.len()).chain(0..home)
    }

    fn home(&self, hash: NonZeroU32) -> usize {
        ((u64::from(hash.get()) * self.slots.len() as u64) >> 32) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_place_is_found_under_its_hash_alone_however_hashes_crowd_and_wrap() {
        let crowds: [fn(u32) -> u32; 4] =
            [|_| 1, |_| u32::MAX, |n| u32::MAX - n % 7, |n| n.wrapping_mul(0x9e37_79b9) | 1];
        for (crowd, room) in crowds.into_iter().flat_map(|it| [(it, 0), (it, 100)]) {
            let (hash, mut places) =
                (|n| NonZeroU32::new(crowd(n)).unwrap(), Places::with_room(room));
            for offset in 0..300 {
                places.touch(hash(offset));
                places.add(Place { hash: hash(offset), block: 0, offset });
                for wanted in [0, offset / 2, offset, offset + 1].map(hash) {
                    let mut found = Vec::from_iter(places.find(wanted).map(|it| it.offset));
                    found.sort_unstable();
                    assert_eq!(found, Vec::from_iter((0..=offset).filter(|n| hash(*n) == wanted)));
                }
            }
        }
    }
}
