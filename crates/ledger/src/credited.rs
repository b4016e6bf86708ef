//! The deposits that have been credited, in the ledger's order, for auditors.
//!
//! The spent set tells whether a given transfer is credited. Only a list can name one that the
//! reserve has forgotten. The store holds it in groups, so that reading all of it takes few look-ups.

use std::{mem, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_protocol::{Amount, LedgerKey, TransferId, decode, encode, hash};

use crate::ReadSet;

/// A deposit that has been credited.
pub type Credit = (TransferId, Amount);

/// The end of the list.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credited {
    /// How many groups the store holds.
    groups: u64,
    /// Those that do not yet fill another.
    newest: Vec<Credit>,
}

/// As many as this fit well in one value of the store. Part of the ledger's format.
const GROUP_CREDITS: u64 = 64;

impl Credited {
    /// How long the list is.
    pub fn count(&self) -> u64 {
        self.groups * GROUP_CREDITS + self.newest.len() as u64
    }

    /// The keys that [`read`](Self::read) needs for this part of the list.
    pub fn keys(range: Range<u64>) -> Vec<LedgerKey> {
        groups(&range).map(key).collect()
    }

    /// A part of the list, unless it is not yet so long. `read_set` is at the position of these books.
    pub fn read(&self, read_set: &ReadSet, range: Range<u64>) -> Option<Vec<Credit>> {
        if range.start > range.end || range.end > self.count() {
            return None;
        }
        let mut credits = Vec::new();
        for group in groups(&range) {
            match group < self.groups {
                true => credits.extend(decode::<Vec<Credit>>(read_set.get(&key(group))?).ok()?),
                false => credits.extend(&self.newest),
            }
        }
        let first = (range.start % GROUP_CREDITS) as usize;
        Some(credits.get(first..first + range.count())?.to_vec())
    }

    pub(crate) fn push(&mut self, credit: Credit) {
        self.newest.push(credit);
    }

    /// The entry for the store, if a group has become full.
    ///
    /// Its key is not looked up. Nobody chooses it, so only a preimage could have taken it.
    pub(crate) fn take_group(&mut self) -> Option<(LedgerKey, Bytes)> {
        (self.newest.len() as u64 == GROUP_CREDITS).then(|| {
            self.groups += 1;
            (key(self.groups - 1), encode(&mem::take(&mut self.newest)).into())
        })
    }
}

fn groups(range: &Range<u64>) -> Range<u64> {
    range.start / GROUP_CREDITS..range.end.div_ceil(GROUP_CREDITS)
}

fn key(group: u64) -> LedgerKey {
    *hash("harbormint/1/credit-group", &group).0.first_chunk().expect("a digest is longer")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn any_part_of_the_list_is_read_back_and_nothing_beyond_it() {
        let (mut credited, mut store) = (Credited::default(), BTreeMap::new());
        let credit = |number| (TransferId([number as u8; 32]), Amount(number));
        for count in 1..=2 * GROUP_CREDITS + 2 {
            credited.push(credit(count - 1));
            store.extend(credited.take_group());
            for range in (0..=count).flat_map(|at| [0..at, at..count, at..count + 1]) {
                let keys = Credited::keys(range.clone());
                let values = keys.iter().map(|key| store.get(key).cloned()).collect();
                let expected = (range.end <= count).then(|| range.clone().map(credit).collect());
                assert_eq!(credited.read(&ReadSet::new(keys, values), range), expected);
            }
        }
    }
}
