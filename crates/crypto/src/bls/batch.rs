//! Checking many signatures with one pairing for each key.
//!
//! Signatures are summed with secret random weights, so that errors cannot be made to cancel: a
//! bad sum passes with probability 2⁻⁶⁴. The pairing is blind to a part of small order, whatever
//! the weights. Checking a sum's subgroup would not do: a part of order 3 vanishes from it one
//! time in three, and guardians would disagree.
//!
//! A failed batch is halved, first between keys and then within one. Only the left half needs a
//! pairing, since the right half's defect is what remains of the whole's. So one bad item in n
//! takes about log₂ n checks, and n bad items take n, as they would one by one.

use std::{collections::BTreeSet, ops::Range, slice};

use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, Rng, SeedableRng};

use super::backend::Backend;
use super::column::Column;
use super::curve::{CurvePoint, G1};
use super::defect::{Defect, Prepared};
use super::{BlindedMessage, Combined, EncodedPoint, PublicKey, VouchedMessage};

/// Whether [`PublicKey::verify`] accepts every item.
pub fn all_valid(
    items: &[(&PublicKey, &[u8; 32], &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> bool {
    Batch::new(items, rng).all_valid()
}

/// Whether [`PublicKey::verify_blind`] accepts every item.
pub fn all_valid_blind(
    items: &[(&PublicKey, &BlindedMessage, &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> bool {
    Batch::new(items, rng).all_valid()
}

/// The indices, ascending, of the items that [`PublicKey::verify`] refuses.
pub fn find_invalid(
    items: &[(&PublicKey, &[u8; 32], &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    Batch::new(items, rng).find_spoiled(&|index| index)
}

/// The groups, ascending, that hold an item which [`PublicKey::verify`] refuses.
///
/// `groups` has each item's group. One that is all bad costs little more than one bad item.
pub fn find_invalid_groups(
    items: &[(&PublicKey, &[u8; 32], &EncodedPoint)],
    groups: &[usize],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    Batch::new(items, rng).find_spoiled(&|index| groups[index])
}

/// The indices, ascending, of the items that [`PublicKey::verify_blind`] refuses.
pub fn find_invalid_blind(
    items: &[(&PublicKey, &BlindedMessage, &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    Batch::new(items, rng).find_spoiled(&|index| index)
}

/// [`all_valid_blind`], without the subgroup checks that have been made already.
pub fn all_valid_combined(
    items: &[(&PublicKey, &VouchedMessage, &Combined)],
    rng: &mut impl CryptoRng,
) -> bool {
    let signatures: Vec<_> = items.iter().map(|(_, _, signature)| Some(signature.0)).collect();
    Batch::screened(Backend::for_items(items.len()), items, &signatures, rng).all_valid()
}

/// [`find_invalid_blind`], without checking the messages' subgroup again.
pub fn find_invalid_vouched(
    items: &[(&PublicKey, &VouchedMessage, &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    Batch::new(items, rng).find_spoiled(&|index| index)
}

/// [`find_invalid`] on a given back end.
#[cfg(all(test, target_arch = "x86_64"))]
pub(super) fn spoiled_on(
    backend: Backend,
    items: &[(&PublicKey, &[u8; 32], &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    Batch::on(backend, items, rng).find_spoiled(&|index| index)
}

/// A kind of thing that is signed.
trait Message {
    type Signature: Copy;

    /// Drops the signatures that are wrong whatever the pairing would say.
    fn screen(backend: Backend, points: Vec<Option<CurvePoint>>) -> Vec<Option<Self::Signature>>;

    /// The messages' column and the signatures'.
    fn columns(
        backend: Backend,
        messages: &[&Self],
        signatures: Vec<Self::Signature>,
    ) -> [Column; 2];
}

impl Message for [u8; 32] {
    type Signature = CurvePoint;

    fn screen(_: Backend, points: Vec<Option<CurvePoint>>) -> Vec<Option<CurvePoint>> {
        points
    }

    fn columns(backend: Backend, messages: &[&Self], signatures: Vec<CurvePoint>) -> [Column; 2] {
        [Column::hashes(backend, messages), Column::points(backend, signatures)]
    }
}

impl Message for BlindedMessage {
    type Signature = G1;

    fn screen(backend: Backend, points: Vec<Option<CurvePoint>>) -> Vec<Option<G1>> {
        backend.members(&points)
    }

    fn columns(backend: Backend, messages: &[&Self], signatures: Vec<G1>) -> [Column; 2] {
        let messages = messages.iter().map(|message| message.0.point).collect();
        [messages, signatures].map(|points| Column::members(backend, points))
    }
}

impl Message for VouchedMessage {
    type Signature = G1;

    fn screen(backend: Backend, points: Vec<Option<CurvePoint>>) -> Vec<Option<G1>> {
        BlindedMessage::screen(backend, points)
    }

    fn columns(backend: Backend, messages: &[&Self], signatures: Vec<G1>) -> [Column; 2] {
        let messages = messages.iter().map(|message| message.0).collect();
        [Column::points(backend, messages), Column::members(backend, signatures)]
    }
}

/// Decoded items in rows, sorted by key.
struct Batch<'a> {
    backend: Backend,
    /// Where each row stood in the caller's list.
    indices: Vec<usize>,
    messages: Column,
    signatures: Column,
    weights: Vec<u64>,
    /// One run for each key, covering all rows in order.
    runs: Vec<Run<'a>>,
    /// Items that got no row, because their signature is not a valid point.
    malformed: Vec<usize>,
}

/// Adjacent rows under one key.
struct Run<'a> {
    key: &'a Prepared,
    rows: Range<usize>,
    message_sum: CurvePoint,
    signature_sum: CurvePoint,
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
    fn new<M: Message>(
        items: &[(&'a PublicKey, &M, &EncodedPoint)],
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self::on(Backend::for_items(items.len()), items, rng)
    }

    fn on<M: Message>(
        backend: Backend,
        items: &[(&'a PublicKey, &M, &EncodedPoint)],
        rng: &mut impl CryptoRng,
    ) -> Self {
        let decoded =
            M::screen(backend, items.iter().map(|item| CurvePoint::decode(item.2)).collect());
        Self::screened(backend, items, &decoded, rng)
    }

    fn screened<M: Message, S>(
        backend: Backend,
        items: &[(&'a PublicKey, &M, S)],
        decoded: &[Option<M::Signature>],
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (mut indices, malformed): (Vec<_>, _) =
            (0..items.len()).partition(|&i| decoded[i].is_some());
        let key_of = |index: &usize| &items[*index].0.encoded;
        indices.sort_by_key(key_of);

        let messages: Vec<_> = indices.iter().map(|&index| items[index].1).collect();
        let signatures = indices.iter().filter_map(|&index| decoded[index]).collect();
        let [messages, signatures] = M::columns(backend, &messages, signatures);
        // The caller's generator may cost a system call for each draw.
        let mut rng = ChaCha20Rng::from_rng(rng);
        // All zeros mean nothing to blst, and all ones to IFMA.
        let weights: Vec<_> =
            indices.iter().map(|_| rng.next_u64().clamp(1, u64::MAX - 1)).collect();

        let mut ranges: Vec<Range<usize>> = Vec::new();
        for same_key in indices.chunk_by(|a, b| key_of(a) == key_of(b)) {
            let start = ranges.last().map_or(0, |before| before.end);
            ranges.push(start..start + same_key.len());
        }
        let [message_sums, signature_sums] =
            [&messages, &signatures].map(|column| column.vartime_sums(&ranges, &weights));
        let run = |(index, rows): (usize, Range<usize>)| Run {
            key: &items[indices[rows.start]].0.prepared,
            rows,
            message_sum: message_sums[index],
            signature_sum: signature_sums[index],
        };
        let runs = ranges.into_iter().enumerate().map(run).collect();
        Self { backend, indices, messages, signatures, weights, runs, malformed }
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

    fn search_rows(
        &self,
        key: &Prepared,
        rows: Range<usize>,
        defect: Defect,
        spoiled: &mut Spoiled,
    ) {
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

    fn run<'k>(&self, key: &'k Prepared, rows: Range<usize>) -> Run<'k> {
        let [message_sum, signature_sum] = [&self.messages, &self.signatures]
            .map(|column| column.vartime_sums(slice::from_ref(&rows), &self.weights)[0]);
        Run { key, rows, message_sum, signature_sum }
    }

    /// The defect of the weighted sum of some runs.
    fn defect(&self, runs: &[Run]) -> Defect {
        let signature_sum = CurvePoint::sum(runs.iter().map(|run| run.signature_sum));
        let mut pairs: Vec<_> = runs.iter().map(|run| (run.message_sum, run.key)).collect();
        pairs.push((signature_sum, self.messages.base()));
        Defect::of(self.backend, &pairs)
    }
}

fn rows_of(runs: &[Run]) -> Range<usize> {
    match (runs.first(), runs.last()) {
        (Some(first), Some(last)) => first.rows.start..last.rows.end,
        _ => 0..0,
    }
}
