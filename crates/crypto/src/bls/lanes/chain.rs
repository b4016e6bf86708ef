//! Checks points and multiplies them by secrets, from one chain of doublings. It suits large jobs,
//! since it is all affine and takes 200 inversions. `recode/chain.rs` explains the digits.
//!
//! The subgroup check, done from the low bit up, passes through 4ʲ·P and 4ʲ·Z·P for each j below 32.
//! It ends before any key is touched. Each of those multiples is then turned by its digit's root of
//! one, and added to one of three buckets (Yao, 1976). Every bucket is read and written at every place.
//!
//! A bucket cannot meet its term or the opposite. As numbers a + b·ω it starts at 2, its first term is
//! a unit, and each later one is larger than all before together. All are far below the group's order.

use std::slice;

use super::{Affine, Curve, LaneDigits, fast, sign::Products};
use crate::bls::{
    curve::Z,
    field::{Fe, Field, Lanes, loose, tight},
    recode::{
        Multiplier,
        chain::{BUCKETS, NEGATIVE, PLACES, TURNS},
    },
};

/// The multiples of some groups: a row for each place, with every group in it.
struct Chain<F> {
    rows: Vec<Affine<F>>,
    /// Twice each point.
    doubles: Vec<Affine<F>>,
}

/// One group's buckets, and the addition that waits for an inversion.
#[derive(Clone)]
struct Buckets<F> {
    sums: [Affine<F>; 3],
    digits: LaneDigits,
    term: Affine<F>,
    run: Fe<F>,
    /// Times all the runs before it.
    rise: Fe<F>,
}

impl<F: Field> Curve<F> {
    /// `None` if the last additions meet an exception. That depends on the keys alone, and takes one
    /// that was made for it, such as a key whose digits leave two buckets unused.
    pub(super) fn by_chain(
        &self,
        points: &[Affine<F>],
        keys: &[&Multiplier],
    ) -> Option<Products<F>> {
        let (members, mut chain) = self.chain(points);
        if members.iter().any(|lanes| *lanes != Self::ALL) {
            self.replace_strangers(&mut chain, &members);
        }
        let buckets = self.fill_buckets(&chain, keys);

        // a + (1 − ω)·b + 2·c = (a + c) + (b + c) − ω·b.
        let [a, b, c] = [0, 1, 2].map(|i| buckets.iter().map(|it| it.sums[i]).collect::<Vec<_>>());
        let turned: Vec<_> = b.iter().map(|it| fast!(self, self.times_z_squared(it))).collect();
        let mut products = [a, b].concat();
        self.add_distinct(&mut products, &c.repeat(2))?;
        let second = products.split_off(points.len());
        self.add_distinct(&mut products, &second)?;
        self.add_distinct(&mut products, &turned)?;
        Some(Products { members, products, void: vec![0; points.len()] })
    }

    /// The lanes that are in G1, and the multiples.
    fn chain(&self, points: &[Affine<F>]) -> (Vec<Lanes>, Chain<F>) {
        let mut chain =
            Chain { rows: Vec::with_capacity(PLACES * points.len()), doubles: Vec::new() };
        let (mut members, mut multiples) = (vec![Self::ALL; points.len()], points.to_vec());
        for _ in 0..2 {
            let (mut powers, mut scratch) = (std::mem::take(&mut multiples), Vec::new());
            chain.rows.extend_from_slice(&powers);
            let mut product = self.wind_up(&powers, &mut scratch);
            for bit in 1..=Z.ilog2() {
                let kept = (bit % 2 == 0).then_some(&mut chain.rows);
                product = self.double_all(&mut powers, &mut scratch, &product, kept);
                if chain.doubles.is_empty() {
                    chain.doubles.clone_from(&powers);
                }
                if bit == Z.trailing_zeros() {
                    multiples.clone_from(&powers);
                } else if Z >> bit & 1 == 1 {
                    // No multiple of a member of G1 by part of Z is infinity.
                    let infinite = self.add_any(&mut multiples, &powers);
                    members.iter_mut().zip(infinite).for_each(|(lanes, it)| *lanes &= !it);
                }
            }
        }
        fast!(self, {
            for ((lanes, point), multiple) in members.iter_mut().zip(points).zip(&multiples) {
                let expected = self.times_z_squared(point);
                *lanes &= expected.x.equal(&multiple.x) & expected.y.equal(&multiple.y);
            }
        });
        (members, chain)
    }

    /// The product of every y, and in `before` that of those before each.
    fn wind_up(&self, points: &[Affine<F>], before: &mut Vec<Fe<F>>) -> Fe<F> {
        fast!(self, {
            let mut product = self.one;
            for point in points {
                before.push(product);
                product = product.mul(&point.y);
            }
            product
        })
    }

    /// Doubles all of `points`, given the `product` of every y and that of those `before` each.
    ///
    /// With s = 3/y, twice (x, y) is (x·(¼ − s²), y/8 + s·(3 − 2s²)). One pass unwinds this doubling's
    /// products and winds up the next one's, so passes go to and fro. Those that go forth are `kept`.
    fn double_all(
        &self,
        points: &mut [Affine<F>],
        before: &mut [Fe<F>],
        product: &Fe<F>,
        mut kept: Option<&mut Vec<Affine<F>>>,
    ) -> Fe<F> {
        fast!(self, {
            let (last, is_forth) = (points.len() - 1, kept.is_some());
            let at = |step: usize| if is_forth { step.min(last) } else { last - step.min(last) };
            let mut inverse =
                self.invert(&product.mul(&self.third)).expect("no point has order two");
            let (mut s, mut product) = (inverse.mul(&before[at(0)]), self.one);
            for step in 0..=last {
                if let Some(next) = kept.as_mut().and_then(|rows| rows.spare_capacity_mut().get(1))
                {
                    prefetch(next);
                }
                let point = &mut points[at(step)];
                inverse = inverse.mul(&point.y);
                let ss = s.square();
                // A step ahead, so that no product waits for the one before.
                let next = inverse.mul(&before[at(step + 1)]);
                let factor = tight([&self.quarter], [&ss]);
                point.y =
                    s.mul_add_eighth(&loose([&factor, &factor, &self.five_halves], []), &point.y);
                point.x = point.x.mul(&factor);
                before[at(step)] = product;
                if let Some(rows) = &mut kept {
                    rows.push(*point);
                }
                (product, s) = (product.mul(&point.y), next);
            }
            product
        })
    }

    /// Puts the generator's multiples in every lane but those of `members`.
    #[cold]
    fn replace_strangers(&self, chain: &mut Chain<F>, members: &[Lanes]) {
        let (_, stand_in) = self.chain(slice::from_ref(&self.generator));
        let rows = chain.rows.chunks_mut(members.len()).chain([&mut chain.doubles[..]]);
        fast!(self, {
            for (row, stand_in) in rows.zip(stand_in.rows.iter().chain(&stand_in.doubles)) {
                for (point, lanes) in row.iter_mut().zip(members).filter(|it| *it.1 != Self::ALL) {
                    *point = stand_in.select(*lanes, point);
                }
            }
        });
    }

    /// Each pass finishes the additions of one place, and begins those of the next.
    fn fill_buckets(&self, chain: &Chain<F>, keys: &[&Multiplier]) -> Vec<Buckets<F>> {
        fast!(self, {
            let (run, rise, digits) = (self.one, self.one, LaneDigits(0));
            let start = |&term: &Affine<F>| Buckets { sums: [term; 3], digits, term, run, rise };
            let mut all: Vec<_> = chain.doubles.iter().map(start).collect();
            let (last, mut inverse) = (all.len() - 1, self.one);
            for place in 0..=PLACES {
                let at = |step: usize| {
                    if place % 2 == 0 { step.min(last) } else { last - step.min(last) }
                };
                let row = &chain.rows[place % PLACES * (last + 1)..];
                let (mut slope, mut product) = (inverse.mul(&all[at(0)].rise), self.one);
                for step in 0..=last {
                    let (group, after) = (at(step), at(step + 1));
                    prefetch(&row[after]);
                    if place > 0 {
                        let Buckets { term, run, .. } = &all[group];
                        inverse = inverse.mul(run);
                        let x = slope.square_sub([run, &term.x, &term.x]);
                        let next = inverse.mul(&all[after].rise);
                        let sum =
                            Affine { y: slope.mul_sub(&loose([&term.x], [&x]), [&term.y]), x };
                        all[group].put(&sum);
                        slope = next;
                    }
                    if place < PLACES {
                        let keys = &keys[group * F::LANES..];
                        let digits = LaneDigits::new::<F, _>(keys, |key| key.chain.0[place]);
                        self.begin(&mut all[group], &row[group], digits, &mut product);
                    }
                }
                inverse = self.invert(&product).expect("no bucket meets its term");
            }
            all
        })
    }

    /// A digit of zero goes through the motions with the first bucket.
    #[inline(always)]
    fn begin(
        &self,
        buckets: &mut Buckets<F>,
        multiple: &Affine<F>,
        digits: LaneDigits,
        product: &mut Fe<F>,
    ) {
        let Buckets { sums: [a, b, c], term, run, rise, .. } = buckets;
        let turn = self.one.select(digits.with(TURNS[0]), &self.beta);
        term.x = multiple.x.mul(&turn.select(digits.with(TURNS[1]), &self.beta_squared));
        term.y = multiple.y.select(digits.with(NEGATIVE), &multiple.y.negative());
        let sum = a.select(digits.with(BUCKETS[1]), b).select(digits.with(BUCKETS[2]), c);
        *run = tight([&sum.x], [&term.x]);
        *rise = loose([&sum.y], [&term.y]).mul(product);
        *product = product.mul(run);
        buckets.digits = digits;
    }
}

impl<F: Field> Buckets<F> {
    #[inline(always)]
    fn put(&mut self, sum: &Affine<F>) {
        for (old, bucket) in self.sums.iter_mut().zip(BUCKETS) {
            *old = old.select(self.digits.with(bucket), sum);
        }
    }
}

/// The chain is larger than the second-level cache.
#[inline(always)]
#[allow(unsafe_code)]
fn prefetch<T>(_value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>()).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 has the instruction, and it cannot fault.
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>((&raw const *_value).cast::<i8>().wrapping_add(offset))
        };
    }
}
