//! One batch of signatures: its weighted sums, and the search for the bad ones.
//!
//! A failed batch is halved, first between keys and then within one. Only the left half needs a
//! pairing, since the right half's defect is what remains of the whole's. So one bad item in n
//! takes about log₂ n checks, and n bad items take n, as they would one by one.

use std::{collections::BTreeSet, ops::Range};

use rand_chacha::ChaCha20Rng;

use super::{
    EncodedPoint, Hint, PublicKey,
    backend::{Backend, on},
    curve::CurvePoint,
    defect::{Defect, Prepared},
    field::Field,
    lanes::{Affine, Curve, PLACES, Term, Weight},
};

/// What a batch is to check.
pub struct Claims<'a> {
    pub signed: Vec<(&'a PublicKey, &'a EncodedPoint)>,
    pub messages: Messages<'a>,
    pub subgroup: Subgroup,
}

pub enum Messages<'a> {
    Serials(Vec<&'a [u8; 32]>, &'a mut [Option<Hint>]),
    /// Only their parts in G1 count.
    Points(Vec<EncodedPoint>),
}

/// How signatures are checked for a part of small order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Subgroup {
    Ignored,
    Each,
    /// By their weighted sums, which cannot say which one it is. None may have a part of order 3.
    Together,
    /// The same, and again with other weights. That shows parts of order 3 too: they vanish from a
    /// place 19 times in 49 at most, and from all of both draws one time in 2⁶².
    TogetherTwice,
}

impl Claims<'_> {
    pub fn all_valid(self, backend: Backend, rng: ChaCha20Rng) -> bool {
        on!(backend, curve => Batch::new(backend, curve, self, rng).all_valid())
    }

    /// The groups, ascending, that hold a bad item.
    pub fn find_spoiled(
        self,
        backend: Backend,
        group_of: &dyn Fn(usize) -> usize,
        rng: ChaCha20Rng,
    ) -> Vec<usize> {
        assert!(matches!(self.subgroup, Subgroup::Ignored | Subgroup::Each));
        let mut spoiled = Spoiled { group_of, groups: BTreeSet::new() };
        on!(backend, curve => Batch::new(backend, curve, self, rng).search(&mut spoiled));
        spoiled.groups.into_iter().collect()
    }
}

/// Decoded items in rows, sorted by key.
struct Batch<'a, F> {
    backend: Backend,
    curve: &'a Curve<F>,
    /// Where each row stood in the caller's list.
    indices: Vec<usize>,
    messages: Vec<Affine<F>>,
    signatures: Vec<Affine<F>>,
    weights: Vec<Weight>,
    /// What the signatures' sum is paired with.
    base: &'static Prepared,
    /// One for each key, covering all rows in order.
    runs: Vec<Run<'a>>,
    /// Items with a point that is not valid. Their weight is zero.
    malformed: Vec<usize>,
    tests_sums: bool,
}

/// Adjacent rows under one key.
struct Run<'a> {
    key: &'a Prepared,
    rows: Range<usize>,
}

/// A run, with the sum of its messages and that of its signatures.
type Summed<'r, 'a> = (&'r Run<'a>, CurvePoint, CurvePoint);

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

impl<'a, F: Field> Batch<'a, F> {
    fn new(
        backend: Backend,
        curve: &'a Curve<F>,
        claims: Claims<'a>,
        mut rng: ChaCha20Rng,
    ) -> Self {
        let Claims { signed, messages, subgroup } = claims;
        let (len, key_of) = (signed.len(), |index: &usize| &signed[*index].0.encoded.0);
        let mut indices: Vec<_> = (0..len).collect();
        indices.sort_by_key(key_of);
        let mut runs: Vec<Run> = Vec::new();
        for same_key in indices.chunk_by(|a, b| key_of(a) == key_of(b)) {
            let start = runs.last().map_or(0, |before| before.rows.end);
            runs.push(Run {
                key: &signed[same_key[0]].0.prepared,
                rows: start..start + same_key.len(),
            });
        }

        let (signatures, decoded) = curve.decode(len, |row| signed[indices[row]].1);
        let mut checks = vec![decoded];
        // There is a sum to test for each place, so a few points are better tested themselves.
        let tests_sums = match subgroup {
            Subgroup::Ignored | Subgroup::Each => false,
            Subgroup::Together => len > PLACES,
            Subgroup::TogetherTwice => {
                // If these sums fail, the points are tested themselves, and one of them fails too.
                len > 4 * PLACES
                    && (0..len).all(|row| curve.has(&checks[0], row))
                    && seem_members(curve, &signatures, len, &mut rng)
            }
        };
        if subgroup != Subgroup::Ignored && !tests_sums {
            checks.push(curve.members(&signatures));
        }
        let (messages, base) = match messages {
            Messages::Serials(serials, hints) => {
                let elements =
                    curve.elements(&Vec::from_iter(indices.iter().map(|it| serials[*it])));
                let mut sorted: Vec<_> = indices.iter().map(|index| hints[*index]).collect();
                let mapped = curve.map(&elements, &mut sorted);
                indices.iter().zip(sorted).for_each(|(index, hint)| hints[*index] = hint);
                (mapped, Prepared::base_for_mapped())
            }
            Messages::Points(points) => {
                let (points, decoded) = curve.decode(len, |row| &points[indices[row]]);
                checks.push(decoded);
                (points, Prepared::base())
            }
        };

        let is_valid = |row: &usize| checks.iter().all(|lanes| curve.has(lanes, *row));
        let weigh = |row| if is_valid(&row) { Weight::random(&mut rng) } else { Weight::ZERO };
        let weights = (0..len).map(weigh).collect();
        let malformed = (0..len).filter(|row| !is_valid(row)).map(|row| indices[row]).collect();
        Self {
            backend,
            curve,
            indices,
            messages,
            signatures,
            weights,
            base,
            runs,
            malformed,
            tests_sums,
        }
    }

    fn all_valid(&self) -> bool {
        self.malformed.is_empty() && self.weigh(&self.runs).is_some_and(|it| it.1.is_none())
    }

    fn search(&self, spoiled: &mut Spoiled) {
        self.malformed.iter().for_each(|index| spoiled.insert(*index));
        let Some((messages, defect)) = self.weigh(&self.runs).filter(|it| !it.1.is_none()) else {
            return;
        };
        let terms = self.runs.iter().enumerate().flat_map(|(set, run)| {
            run.rows.clone().map(move |row| Term { point: row, set, weight: &self.weights[row] })
        });
        let places = self.curve.places(&self.signatures, &Vec::from_iter(terms), self.runs.len());
        let sums = self.runs.iter().zip(messages).zip(self.curve.totals(&places));
        let sums: Vec<_> =
            sums.map(|((run, message), signature)| (run, message, signature)).collect();
        self.search_keys(&sums, defect, spoiled);
    }

    fn search_keys(&self, runs: &[Summed], defect: Defect, spoiled: &mut Spoiled) {
        let rows = runs[0].0.rows.start..runs[runs.len() - 1].0.rows.end;
        if defect.is_none() || spoiled.covers(&self.indices[rows.clone()]) {
            return;
        }
        if let [(run, ..)] = runs {
            return self.search_rows(run.key, rows, defect, spoiled);
        }
        let (left, right) = runs.split_at(runs.len() / 2);
        let signatures = CurvePoint::sum(left.iter().map(|it| it.2));
        let left_defect = self.defect(left.iter().map(|it| (it.1, it.0.key)), signatures);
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
        let left = self.weigh(&[Run { key, rows: rows.start..middle }]);
        let (_, left_defect) = left.expect("a search tests no sums");
        self.search_rows(key, rows.start..middle, left_defect, spoiled);
        self.search_rows(key, middle..rows.end, defect.without(&left_defect), spoiled);
    }

    /// The sum of the messages of each of some adjacent runs, and the defect of all together.
    /// `None` if the sums show a signature to be outside G1.
    fn weigh(&self, runs: &[Run]) -> Option<(Vec<CurvePoint>, Defect)> {
        let start = runs.first().map_or(0, |run| run.rows.start) / F::LANES;
        let end = runs.last().map_or(0, |run| run.rows.end).div_ceil(F::LANES);
        let points = [&self.messages[start..end], &self.signatures[start..end]].concat();
        let mut terms = Vec::with_capacity(points.len() * F::LANES);
        for (set, run) in runs.iter().enumerate() {
            for row in run.rows.clone() {
                let (point, weight) = (row - start * F::LANES, &self.weights[row]);
                terms.push(Term { point, set, weight });
                terms.push(Term {
                    point: point + (end - start) * F::LANES,
                    set: runs.len(),
                    weight,
                });
            }
        }
        let places = self.curve.places(&points, &terms, runs.len() + 1);
        if self.tests_sums && !self.curve.seem_members(&places, runs.len()) {
            return None;
        }
        let mut sums = self.curve.totals(&places);
        let signatures = sums.pop().expect("they are the last set");
        let defect =
            self.defect(sums.iter().copied().zip(runs.iter().map(|run| run.key)), signatures);
        Some((sums, defect))
    }

    fn defect<'k>(
        &self,
        messages: impl Iterator<Item = (CurvePoint, &'k Prepared)>,
        signatures: CurvePoint,
    ) -> Defect {
        Defect::of(self.backend, &Vec::from_iter(messages.chain([(signatures, self.base)])))
    }
}

/// [`Curve::seem_members`] for the first `len` of `points`, with weights of its own.
fn seem_members<F: Field>(
    curve: &Curve<F>,
    points: &[Affine<F>],
    len: usize,
    rng: &mut ChaCha20Rng,
) -> bool {
    let weights = Vec::from_iter((0..len).map(|_| Weight::random(rng)));
    let terms = weights.iter().enumerate().map(|(point, weight)| Term { point, set: 0, weight });
    curve.seem_members(&curve.places(points, &Vec::from_iter(terms), 1), 0)
}

#[cfg(test)]
mod tests;
