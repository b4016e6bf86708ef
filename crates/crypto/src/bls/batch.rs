//! Checking many signatures with one pairing for each key.
//!
//! Signatures are summed with secret random weights, so that errors cannot be made to cancel: a
//! bad sum passes with probability 2⁻⁶⁴. Each signature's subgroup is checked on its own, because
//! in a sum a part of order 3 vanishes one time in three.
//!
//! A failed batch is halved, first between keys and then within one. Only the left half needs a
//! pairing, since the right half's defect is what remains of the whole's. So one bad item in n
//! takes about log₂ n checks, and n bad items take n, as they would one by one.

use std::{collections::BTreeSet, ops::Range};

use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, Rng, SeedableRng};

use super::curve::{Defect, G1, G2};
use super::{BlindedMessage, EncodedPoint, PublicKey};

/// Whether [`PublicKey::verify`] accepts every item.
pub fn all_valid(
    items: &[(&PublicKey, &[u8; 32], &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> bool {
    Batch::new(items, G1::hash, rng).all_valid()
}

/// Whether [`PublicKey::verify_blind`] accepts every item.
pub fn all_valid_blind(
    items: &[(&PublicKey, &BlindedMessage, &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> bool {
    Batch::new(items, |message| message.0, rng).all_valid()
}

/// The indices, ascending, of the items that [`PublicKey::verify`] refuses.
pub fn find_invalid(
    items: &[(&PublicKey, &[u8; 32], &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    Batch::new(items, G1::hash, rng).find_spoiled(&|index| index)
}

/// The groups, ascending, that hold an item which [`PublicKey::verify`] refuses.
///
/// `groups` has each item's group. One that is all bad costs little more than one bad item.
pub fn find_invalid_groups(
    items: &[(&PublicKey, &[u8; 32], &EncodedPoint)],
    groups: &[usize],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    Batch::new(items, G1::hash, rng).find_spoiled(&|index| groups[index])
}

/// The indices, ascending, of the items that [`PublicKey::verify_blind`] refuses.
pub fn find_invalid_blind(
    items: &[(&PublicKey, &BlindedMessage, &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    Batch::new(items, |message| message.0, rng).find_spoiled(&|index| index)
}

/// Decoded items in rows, sorted by key.
#[derive(Default)]
struct Batch<'a> {
    /// Where each row stood in the caller's list.
    indices: Vec<usize>,
    messages: Vec<G1>,
    signatures: Vec<G1>,
    weights: Vec<[u8; 8]>,
    /// One run for each key, covering all rows in order.
    runs: Vec<Run<'a>>,
    /// Items that got no row, because their signature is not a valid point.
    malformed: Vec<usize>,
}

/// Adjacent rows under one key.
struct Run<'a> {
    key: &'a G2,
    rows: Range<usize>,
    message_sum: G1,
}

/// The groups that are known to hold a bad item.
struct Spoiled<'a> {
    group_of: &'a dyn Fn(usize) -> usize,
    groups: BTreeSet<usize>,
}

impl Spoiled<'_> {
    fn insert(&mut self, index: usize) {
        self.groups.insert((self.group_of)(index));
    }

    fn covers(&self, indices: &[usize]) -> bool {
        indices.iter().all(|index| self.groups.contains(&(self.group_of)(*index)))
    }
}

impl<'a> Batch<'a> {
    fn new<M>(
        items: &[(&'a PublicKey, &M, &EncodedPoint)],
        to_point: impl Fn(&M) -> G1,
        rng: &mut impl CryptoRng,
    ) -> Self {
        // The caller's generator may cost a system call for each draw.
        let mut rng = ChaCha20Rng::from_rng(rng);
        let key_of = |index: &usize| &items[*index].0.encoded;
        let mut order: Vec<usize> = (0..items.len()).collect();
        order.sort_by_key(key_of);

        let mut batch = Self::default();
        for same_key in order.chunk_by(|a, b| key_of(a) == key_of(b)) {
            let start = batch.indices.len();
            for &index in same_key {
                let (_, message, signature) = items[index];
                let Some(signature) = G1::decode(signature) else {
                    batch.malformed.push(index);
                    continue;
                };
                batch.indices.push(index);
                batch.messages.push(to_point(message));
                batch.signatures.push(signature);
                batch.weights.push(rng.next_u64().max(1).to_le_bytes());
            }
            let rows = start..batch.indices.len();
            if !rows.is_empty() {
                batch.runs.push(batch.run(&items[same_key[0]].0.point, rows));
            }
        }
        batch
    }

    fn all_valid(&self) -> bool {
        self.malformed.is_empty() && self.defect(&self.runs).is_none()
    }

    fn find_spoiled(&self, group_of: &dyn Fn(usize) -> usize) -> Vec<usize> {
        let mut spoiled = Spoiled { group_of, groups: BTreeSet::new() };
        self.malformed.iter().for_each(|index| spoiled.insert(*index));
        self.search_keys(&self.runs, self.defect(&self.runs), &mut spoiled);
        spoiled.groups.into_iter().collect()
    }

    fn search_keys(&self, runs: &[Run], defect: Defect, spoiled: &mut Spoiled) {
        if defect.is_none() || spoiled.covers(&self.indices[rows_of(runs)]) {
            return;
        }
        if let [run] = runs {
            return self.search_rows(run.key, run.rows.clone(), defect, spoiled);
        }
        let (left, right) = runs.split_at(runs.len() / 2);
        let left_defect = self.defect(left);
        self.search_keys(left, left_defect, spoiled);
        self.search_keys(right, defect.without(&left_defect), spoiled);
    }

    fn search_rows(&self, key: &G2, rows: Range<usize>, defect: Defect, spoiled: &mut Spoiled) {
        if defect.is_none() || spoiled.covers(&self.indices[rows.clone()]) {
            return;
        }
        if rows.len() == 1 {
            return spoiled.insert(self.indices[rows.start]);
        }
        let middle = rows.start.midpoint(rows.end);
        let left_defect = self.defect(&[self.run(key, rows.start..middle)]);
        self.search_rows(key, rows.start..middle, left_defect, spoiled);
        self.search_rows(key, middle..rows.end, defect.without(&left_defect), spoiled);
    }

    fn run<'k>(&self, key: &'k G2, rows: Range<usize>) -> Run<'k> {
        let message_sum =
            G1::vartime_sum(&self.messages[rows.clone()], &self.weights[rows.clone()]);
        Run { key, rows, message_sum }
    }

    /// The defect of the weighted sum of adjacent runs.
    fn defect(&self, runs: &[Run]) -> Defect {
        let rows = rows_of(runs);
        let signature_sum = G1::vartime_sum(&self.signatures[rows.clone()], &self.weights[rows]);
        Defect::of(&signature_sum, runs.iter().map(|run| (&run.message_sum, run.key)))
    }
}

fn rows_of(runs: &[Run]) -> Range<usize> {
    match (runs.first(), runs.last()) {
        (Some(first), Some(last)) => first.rows.start..last.rows.end,
        _ => 0..0,
    }
}
