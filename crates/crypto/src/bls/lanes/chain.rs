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

use zeroize::Zeroizing;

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
    /// Times all the runs before it. Their inverse then makes it the slope.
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
        let (members, mut chain) = self.chain(points, true);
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

    /// The lanes of each group that are in G1. There must be a group.
    pub(super) fn members_by_chain(&self, points: &[Affine<F>]) -> Vec<Lanes> {
        self.chain(points, false).0
    }

    /// The lanes that are in G1, and the multiples if it `keeps` them.
    fn chain(&self, points: &[Affine<F>], keeps: bool) -> (Vec<Lanes>, Chain<F>) {
        let rows = Vec::with_capacity(if keeps { PLACES * points.len() } else { 0 });
        let mut chain = Chain { rows, doubles: Vec::new() };
        let (mut members, mut multiples) = (vec![Self::ALL; points.len()], points.to_vec());
        for _ in 0..2 {
            let (mut powers, mut scratch) = (std::mem::take(&mut multiples), Vec::new());
            if keeps {
                chain.rows.extend_from_slice(&powers);
            }
            let mut product = self.wind_up(&powers, &mut scratch);
            for bit in 1..=Z.ilog2() {
                let is_forth = bit % 2 == 0;
                let kept = (keeps && is_forth).then_some(&mut chain.rows);
                product = self.double_all(&mut powers, &mut scratch, &product, is_forth, kept);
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
    /// products and winds up the next one's, so passes go to and fro. Only one that goes forth can be `kept`.
    fn double_all(
        &self,
        points: &mut [Affine<F>],
        before: &mut [Fe<F>],
        product: &Fe<F>,
        is_forth: bool,
        mut kept: Option<&mut Vec<Affine<F>>>,
    ) -> Fe<F> {
        fast!(self, {
            let last = points.len() - 1;
            let at = |step: usize| if is_forth { step.min(last) } else { last - step.min(last) };
            let mut inverse =
                self.invert(&product.mul(&self.third)).expect("no point has order two");
            let mut product = self.one;
            before[at(0)].mul_assign(&inverse);
            for step in 0..=last {
                if let Some(next) = kept.as_mut().and_then(|rows| rows.spare_capacity_mut().get(1))
                {
                    prefetch(next);
                }
                let point = &mut points[at(step)];
                inverse.mul_assign(&point.y);
                let ss = before[at(step)].square();
                // Each s is made a step ahead, so that no product waits for the one before.
                if step < last {
                    before[at(step + 1)].mul_assign(&inverse);
                }
                point.y.eighth_add_mul(&before[at(step)], &loose([&self.three], [&ss, &ss]));
                point.x.mul_assign(&loose([&self.quarter], [&ss]));
                before[at(step)] = product;
                product.mul_assign(&point.y);
                if let Some(rows) = &mut kept {
                    rows.extend_from_slice(slice::from_ref(point));
                }
            }
            product
        })
    }

    /// Puts the generator's multiples in every lane but those of `members`.
    #[cold]
    fn replace_strangers(&self, chain: &mut Chain<F>, members: &[Lanes]) {
        let (_, stand_in) = self.chain(slice::from_ref(&self.generator), true);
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
            let digits = Zeroizing::new(Vec::from_iter(keys.chunks(F::LANES).map(Self::digits)));
            for place in 0..=PLACES {
                let at = |step: usize| {
                    if place % 2 == 0 { step.min(last) } else { last - step.min(last) }
                };
                let row = &chain.rows[place % PLACES * (last + 1)..];
                let mut product = self.one;
                all[at(0)].rise.mul_assign(&inverse);
                for step in 0..=last {
                    let (group, after) = (at(step), at(step + 1));
                    prefetch(&row[after]);
                    if place > 0 {
                        let Buckets { term, run, rise: slope, .. } = &all[group];
                        inverse.mul_assign(run);
                        let x = slope.square_sub([run, &term.x, &term.x]);
                        if step < last {
                            all[after].rise.mul_assign(&inverse);
                        }
                        let Buckets { term, rise: slope, .. } = &all[group];
                        let y = slope.mul_sub(&loose([&term.x], [&x]), [&term.y]);
                        all[group].put(&x, &y);
                    }
                    if place < PLACES {
                        let digits = LaneDigits(digits[group][place]);
                        self.begin(&mut all[group], &row[group], digits, &mut product);
                    }
                }
                inverse = self.invert(&product).expect("no bucket meets its term");
            }
            all
        })
    }

    /// One group's [`LaneDigits`] at each place. Idle lanes repeat the last key.
    fn digits(keys: &[&Multiplier]) -> [u64; PLACES] {
        let mut all = [0; PLACES];
        for lane in 0..F::LANES {
            for (digits, digit) in all.iter_mut().zip(&keys[lane.min(keys.len() - 1)].chain.0) {
                *digits |= u64::from(*digit) << (8 * lane);
            }
        }
        all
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
        let turns = [digits.with(TURNS[0]), digits.with(TURNS[1])];
        term.x = multiple.x.turn(turns, [&self.one, &self.beta, &self.beta_squared]);
        term.y = multiple.y.select(digits.with(NEGATIVE), &multiple.y.negative());
        let (in_b, in_c) = (digits.with(BUCKETS[1]), digits.with(BUCKETS[2]));
        *rise = *product;
        rise.mul_assign(&loose([&a.y.select(in_b, &b.y).select(in_c, &c.y)], [&term.y]));
        *run = tight([&a.x.select(in_b, &b.x).select(in_c, &c.x)], [&term.x]);
        product.mul_assign(run);
        buckets.digits = digits;
    }
}

impl<F: Field> Buckets<F> {
    #[inline(always)]
    fn put(&mut self, x: &Fe<F>, y: &Fe<F>) {
        for (old, bucket) in self.sums.iter_mut().zip(BUCKETS) {
            old.x = old.x.select(self.digits.with(bucket), x);
            old.y = old.y.select(self.digits.with(bucket), y);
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
