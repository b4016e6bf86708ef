//! A tail's entries as they were at one moment, and their order in a file.

use std::{slice, vec};

use bytes::Bytes;

use crate::limits::{READ_AHEAD_ENTRIES, VALUE_BYTES_MAX};
use crate::{Key, page};

/// Blocks of entries in the `valued` form, oldest first.
pub(crate) struct Frozen(pub Vec<Bytes>);

/// The same by key, in 12 bytes for each. Of several entries with one key, it has the first.
pub(crate) struct Sorted<'a> {
    log: &'a Frozen,
    places: Vec<Place>,
}

pub(crate) struct Iter<'a> {
    log: &'a Frozen,
    places: slice::Chunks<'a, Place>,
    read: vec::IntoIter<(Key, &'a [u8])>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    key_start: u32,
    block: u32,
    offset: u32,
}

impl Frozen {
    pub fn of<'a>(entries: impl Iterator<Item = (Key, &'a [u8])>) -> Self {
        let mut block = Vec::new();
        for (key, value) in entries {
            assert!(value.len() <= VALUE_BYTES_MAX, "a value of {} bytes is too long", value.len());
            page::put_valued(&mut block, &key, value);
        }
        Self(vec![block.into()])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn entries(&self) -> impl Iterator<Item = (Key, &[u8])> {
        self.0.iter().flat_map(|block| page::valued_entries(block))
    }

    pub fn sorted(&self) -> Sorted<'_> {
        let mut places = Vec::with_capacity(self.entries().count());
        for (block, bytes) in (0..).zip(&self.0) {
            let mut offset = 0;
            for ([a, b, c, d, ..], value) in page::valued_entries(bytes) {
                places.push(Place { key_start: u32::from_be_bytes([a, b, c, d]), block, offset });
                offset += (size_of::<Key>() + size_of::<u16>() + value.len()) as u32;
            }
        }
        places.sort_unstable_by_key(|place| place.key_start);
        for alike in places.chunk_by_mut(|a, b| a.key_start == b.key_start) {
            alike.sort_unstable_by_key(|place| (self.at(place).0, *place));
        }
        places.dedup_by(|a, b| a.key_start == b.key_start && self.at(a).0 == self.at(b).0);
        Sorted { log: self, places }
    }

    fn at(&self, place: &Place) -> (Key, &[u8]) {
        let bytes = &self.0[place.block as usize][place.offset as usize..];
        page::valued_entries(bytes).next().expect("it is the place of an entry")
    }
}

impl Sorted<'_> {
    pub fn iter(&self) -> Iter<'_> {
        let places = self.places.chunks(READ_AHEAD_ENTRIES);
        Iter { log: self.log, places, read: vec::IntoIter::default() }
    }
}

impl<'a> Iterator for Iter<'a> {
    type Item = (Key, &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        if self.read.len() == 0 {
            let entries = self.places.next()?.iter().map(|place| self.log.at(place));
            self.read = Vec::from_iter(entries).into_iter();
        }
        self.read.next()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_begin_alike_are_sorted_by_their_ends_and_keep_their_first_value() {
        let key = |number: u128| (((number % 3) << 120) | (number % 700)).to_be_bytes();
        let values = Vec::from_iter((0..5000).rev().map(|n| (key(n), n.to_le_bytes())));
        let mut expected = std::collections::BTreeMap::new();
        values.iter().for_each(|(key, value)| _ = expected.entry(*key).or_insert(&value[..]));
        let log = Frozen::of(values.iter().map(|(key, value)| (*key, &value[..])));
        assert!(log.sorted().iter().eq(expected));
    }
}
