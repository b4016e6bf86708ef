//! Lists that only grow, in the ledger's order: the credited deposits, and the restore notices.
//!
//! The store holds a list in groups, so that reading all of it takes few look-ups. Only its end is
//! in the books.

use std::{mem, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_protocol::{Amount, LedgerKey, RestoreNotice, TransferId, decode, encode, hash};

use crate::{ReadSet, read_set::FILED_BYTES_MAX};

/// A deposit that has been credited.
pub type Credit = (TransferId, Amount);

/// For auditors. The spent set tells whether a given transfer is credited, but only a list can name
/// one that the reserve has forgotten.
pub type Credited = List<Credit>;

/// For wallets: see [`RestoreNotice`].
pub type RestoreNotices = List<RestoreNotice>;

/// The end of a list.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct List<T> {
    /// How many groups the store holds.
    groups: u64,
    /// Those that do not yet fill another.
    newest: Vec<T>,
}

/// What the ledger keeps a [`List`] of.
pub trait Item: Copy + BorshSerialize + BorshDeserialize {
    /// The hash domain of its groups' keys.
    const DOMAIN: &str;
}

impl Item for Credit {
    const DOMAIN: &str = "harbormint/1/credit-group";
}

impl Item for RestoreNotice {
    const DOMAIN: &str = "harbormint/1/notice-group";
}

/// As many as this fit well in one value of the store. Part of the ledger's format.
const GROUP_ITEMS: u64 = 64;

impl<T: Item> List<T> {
    /// How long the list is.
    pub fn count(&self) -> u64 {
        self.groups * GROUP_ITEMS + self.newest.len() as u64
    }

    /// The keys that [`read`](Self::read) needs for this part of the list.
    pub fn keys(range: Range<u64>) -> Vec<LedgerKey> {
        groups(&range).map(Self::key).collect()
    }

    /// A part of the list, unless it is not yet so long. `read_set` is at the position of these books.
    pub fn read(&self, read_set: &ReadSet, range: Range<u64>) -> Option<Vec<T>> {
        if range.start > range.end || range.end > self.count() {
            return None;
        }
        let mut items = Vec::new();
        for group in groups(&range) {
            match group < self.groups {
                true => items.extend(decode::<Vec<T>>(read_set.get(&Self::key(group))?).ok()?),
                false => items.extend(&self.newest),
            }
        }
        let first = (range.start % GROUP_ITEMS) as usize;
        Some(items.get(first..first + range.count())?.to_vec())
    }

    /// Adds `item`. Returns the entry for the store, if that fills a group.
    ///
    /// Its key is not looked up. Nobody chooses it, so only a preimage could have taken it.
    pub(crate) fn push(&mut self, item: T) -> Option<(LedgerKey, Bytes)> {
        self.newest.push(item);
        (self.newest.len() as u64 == GROUP_ITEMS).then(|| {
            self.groups += 1;
            let group = encode(&mem::take(&mut self.newest));
            assert!(group.len() > FILED_BYTES_MAX, "a group cannot pass for a record");
            (Self::key(self.groups - 1), group.into())
        })
    }

    fn key(group: u64) -> LedgerKey {
        *hash(T::DOMAIN, &group).0.first_chunk().expect("a digest is longer")
    }
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Self { groups: 0, newest: Vec::new() }
    }
}

fn groups(range: &Range<u64>) -> Range<u64> {
    range.start / GROUP_ITEMS..range.end.div_ceil(GROUP_ITEMS)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn any_part_of_the_list_is_read_back_and_nothing_beyond_it() {
        let (mut credited, mut store) = (Credited::default(), BTreeMap::new());
        let credit = |number| (TransferId([number as u8; 32]), Amount(number));
        for count in 1..=2 * GROUP_ITEMS + 2 {
            store.extend(credited.push(credit(count - 1)));
            for range in (0..=count).flat_map(|at| [0..at, at..count, at..count + 1]) {
                let keys = Credited::keys(range.clone());
                let values = keys.iter().map(|key| store.get(key).cloned()).collect();
                let expected = (range.end <= count).then(|| range.clone().map(credit).collect());
                assert_eq!(credited.read(&ReadSet::new(keys, values), range), expected);
            }
        }
    }
}
