//! Sums of any points on the curve under random weights, which are no keys, so time may vary.
//!
//! Each point is added to one bucket for each run of its weight's digits (Pippenger). The buckets are
//! then split into ones for shorter runs, until there is one sum for each place. All additions are
//! affine, and right for equal, opposite and small points, so no cofactor is cleared.

use std::hint::select_unpredictable;

use super::{
    Affine, Curve, fast,
    weights::{BUCKETS, CLASSES, PLACES, RUNS, Run, Weight},
};
use crate::bls::field::{Fe, Field, tight};

/// A set with at least so many terms takes runs of two, three and four digits.
const WIDER_FROM: [usize; 3] = [4, 100, 1100];

/// This many additions share an inversion, and stay in the second-level cache.
const PAIRS_MAX: usize = 768;

/// A point that is to be added to a set's sum.
pub struct Term<'a> {
    /// Counted through the lanes of all groups.
    pub point: usize,
    pub set: usize,
    pub weight: &'a Weight,
}

/// For each set and place, the sum of digit times point.
pub struct Places<F: Field> {
    pub(super) pool: Vec<F::Single>,
    pub(super) slots: Vec<Slot>,
}

/// Where a point's x and y are in a pool.
pub(super) type Slot = [u32; 2];

/// Infinity. What the pool holds there means nothing.
pub(super) const EMPTY: Slot = [0, 0];

/// Each set has buckets for runs of its own width, at every place.
struct Layout {
    widths: Vec<usize>,
    /// Where each set's buckets begin, and then their number.
    starts: Vec<usize>,
}

/// One set's part of a [`Layout`]: from `start` on, `len` buckets for each place.
struct Buckets {
    start: usize,
    len: usize,
    classes: &'static [(u16, u8)],
}

impl<F: Field> Curve<F> {
    pub fn places(&self, points: &[Affine<F>], terms: &[Term], sets: usize) -> Places<F> {
        let mut sizes = vec![0; sets];
        terms.iter().for_each(|term| sizes[term.set] += 1);
        let width = |size: &usize| 1 + WIDER_FROM.iter().filter(|least| size >= least).count();
        let mut layout = Layout::new(sizes.iter().map(width).collect());
        let mut entries = Vec::with_capacity(terms.len() * PLACES / 2);
        for &Term { point, set, weight } in terms {
            let buckets = layout.buckets(set);
            let take = |place, run| entries.push(buckets.entry(place, run, point));
            // With a constant width, the compiler unrolls the loops over the digits.
            match layout.widths[set] {
                1 => weight.runs::<1>(take),
                2 => weight.runs::<2>(take),
                3 => weight.runs::<3>(take),
                _ => weight.runs::<4>(take),
            }
        }

        let mut pool = self.expand(points);
        loop {
            let slots = self.fill(&mut pool, entries, layout.starts[sets]);
            if layout.widths.iter().all(|width| *width == 1) {
                return Places { pool, slots };
            }
            let narrower = Layout::new(layout.widths.iter().map(|it| it.div_ceil(2)).collect());
            let full;
            (entries, full) = layout.split(&slots, &narrower);
            (pool, layout) = (self.expand(&self.fetch(&pool, &full)), narrower);
        }
    }

    /// The points in `slots`. Idle lanes repeat the last.
    pub(super) fn fetch(&self, pool: &[F::Single], slots: &[Slot]) -> Vec<Affine<F>> {
        fast!(self, {
            let mut points = Vec::with_capacity(slots.len().div_ceil(F::LANES));
            for group in slots.chunks(F::LANES) {
                let slot = |lane: usize| group[lane.min(group.len() - 1)];
                points.push(Affine {
                    x: Fe::gather(|lane| &pool[slot(lane)[0] as usize]),
                    y: Fe::gather(|lane| &pool[slot(lane)[1] as usize]),
                });
            }
            points
        })
    }

    /// A pool with x, β·x, β²·x, y and −y of each point, of which its six turns are made.
    fn expand(&self, points: &[Affine<F>]) -> Vec<F::Single> {
        fast!(self, {
            let mut pool = Vec::with_capacity(8 * F::LANES * points.len() + 4 * PAIRS_MAX);
            self.one.scatter(|_, one| pool.push(one));
            pool.resize((5 * F::LANES * points.len()).max(1), pool[0]);
            for (Affine { x, y }, out) in points.iter().zip(pool.chunks_mut(5 * F::LANES)) {
                let once = x.mul(&self.beta);
                let five = [x, &once, &tight([], [x, &once]), y, &y.negative()];
                for (i, element) in five.into_iter().enumerate() {
                    element.scatter(|lane, single| out[5 * lane + i] = single);
                }
            }
            pool
        })
    }

    /// Adds up each bucket's entries. Two that meet become a pair, and their sum a new entry.
    fn fill(
        &self,
        pool: &mut Vec<F::Single>,
        mut entries: Vec<(u32, Slot)>,
        buckets: usize,
    ) -> Vec<Slot> {
        let (mut waiting, given) = (vec![EMPTY; buckets], pool.len() as u32);
        let room = PAIRS_MAX.min(entries.len());
        let (mut targets, mut lefts, mut rights) =
            (vec![0; room], vec![EMPTY; room], vec![EMPTY; room]);
        // Where sums were that have been added in their turn.
        let mut free = Vec::new();
        loop {
            let mut len = 0;
            while len < room
                && let Some((bucket, slot)) = entries.pop()
            {
                // A branch here would be mispredicted every other time.
                let other = waiting[bucket as usize];
                (targets[len], lefts[len], rights[len]) = (bucket, other, slot);
                waiting[bucket as usize] = select_unpredictable(other == EMPTY, slot, EMPTY);
                len += usize::from(other != EMPTY);
            }
            if len == 0 {
                return waiting;
            }
            let mut sums = self.fetch(pool, &lefts[..len]);
            let infinite = self.add_any(&mut sums, &self.fetch(pool, &rights[..len]));

            let mut count = free.len();
            free.resize(count + 2 * len, 0);
            for [x, _] in lefts[..len].iter().chain(&rights[..len]) {
                free[count] = *x;
                count += usize::from(*x >= given);
            }
            free.truncate(count);
            let homes = self.put_back(pool, &mut free, &sums);
            let finite = (0..len).filter(|index| !self.has(&infinite, *index));
            entries.extend(finite.map(|i| (targets[i], [homes[i], homes[i] + 1])));
        }
    }

    /// Puts every lane of `sums` in the pool, and says where each x is. Its y comes next.
    fn put_back(
        &self,
        pool: &mut Vec<F::Single>,
        free: &mut Vec<u32>,
        sums: &[Affine<F>],
    ) -> Vec<u32> {
        fast!(self, {
            while free.len() < sums.len() * F::LANES {
                free.push(pool.len() as u32);
                pool.extend([pool[0]; 2]);
            }
            let homes = free.split_off(free.len() - sums.len() * F::LANES);
            for (sum, homes) in sums.iter().zip(homes.chunks(F::LANES)) {
                sum.x.scatter(|lane, single| pool[homes[lane] as usize] = single);
                sum.y.scatter(|lane, single| pool[homes[lane] as usize + 1] = single);
            }
            homes
        })
    }
}

impl Layout {
    fn new(widths: Vec<usize>) -> Self {
        let mut starts = vec![0];
        for (set, width) in widths.iter().enumerate() {
            starts.push(starts[set] + PLACES * BUCKETS[*width]);
        }
        Self { widths, starts }
    }

    fn buckets(&self, set: usize) -> Buckets {
        Buckets {
            start: self.starts[set],
            len: BUCKETS[self.widths[set]],
            classes: &CLASSES.of_run,
        }
    }

    /// The entries in a `narrower` layout for both halves of each bucket's run, and the buckets
    /// that those take for points.
    fn split(&self, slots: &[Slot], narrower: &Self) -> (Vec<(u32, Slot)>, Vec<Slot>) {
        let (mut entries, mut full) = (Vec::new(), Vec::new());
        for (set, &width) in narrower.widths.iter().enumerate() {
            let rows =
                slots[self.starts[set]..self.starts[set + 1]].chunks(BUCKETS[self.widths[set]]);
            let (target, runs) = (narrower.buckets(set), RUNS[width] as u32);
            for (place, row) in rows.enumerate() {
                for (slot, run) in row.iter().zip(&CLASSES.leaders).filter(|it| *it.0 != EMPTY) {
                    let halves = [(place, *run as u32 % runs), (place + width, *run as u32 / runs)];
                    for (place, run) in halves.into_iter().filter(|(_, run)| *run > 0) {
                        entries.push(target.entry(place, run as Run, full.len()));
                    }
                    full.push(*slot);
                }
            }
        }
        (entries, full)
    }
}

impl Buckets {
    /// The bucket of `run`, and the turn of the expanded `point` that goes in it.
    #[inline(always)]
    fn entry(&self, place: usize, run: Run, point: usize) -> (u32, Slot) {
        let ((bucket, power), first) = (self.classes[run], 5 * point as u32);
        let slot = [first + u32::from(power % 3), first + 3 + u32::from(power % 2)];
        ((self.start + place * self.len) as u32 + u32::from(bucket), slot)
    }
}
