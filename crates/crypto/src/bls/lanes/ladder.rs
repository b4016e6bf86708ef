//! Checks points and multiplies them by secrets, with few inversions. It suits small jobs.
//! `recode/ladder.rs` explains the digits.
//!
//! Every lane does the same doublings and additions. A digit is only ever made into the lanes by
//! which all eight table entries are read and one is kept.
//!
//! Additions that do not wait for each other are affine. None of them can meet equal or opposite
//! points: one is an odd multiple of the table's point and the other an even one, and together they
//! are below the group's order.

use super::{Affine, Curve, LaneDigits, fast, sign::Products};
use crate::bls::{
    field::{Field, Lanes},
    recode::{
        Multiplier,
        ladder::{NEGATIVE, PLACES},
    },
};

impl<F: Field> Curve<F> {
    /// A product is void if it meets an exceptional addition, which takes a key that was made for it.
    pub(super) fn by_ladder(&self, points: &[Affine<F>], keys: &[&Multiplier]) -> Products<F> {
        let (members, multiples) = self.checked_multiples(points);
        let tables = self.tables(&multiples);
        let [mut sums, highs] = [0, 1].map(|half| self.entries(&tables, keys, half));
        self.add_distinct(&mut sums, &highs).expect("the points are in G1");

        let climb = |sums: &[Affine<F>]| {
            let mut product = self.lift(&sums[0]);
            for sum in &sums[1..] {
                self.double(&mut product);
                self.add(&mut product, sum);
            }
            product
        };
        let (products, void) = self.normalize(&sums.chunks(PLACES).map(climb).collect::<Vec<_>>());
        Products { members, products, void }
    }

    /// The lanes that are in G1, and for each group P, Z·P, A·P and A·Z·P.
    ///
    /// No key touches any other lane's point: the generator stands in for it.
    fn checked_multiples(&self, points: &[Affine<F>]) -> (Vec<Lanes>, Vec<Affine<F>>) {
        let (members, mut made): (Vec<_>, Vec<_>) = points.iter().map(|it| self.check(it)).unzip();
        if members.iter().any(|lanes| *lanes != Self::ALL) {
            let (_, stand_ins) = self.check(&self.generator);
            for (three, lanes) in made.iter_mut().zip(&members) {
                *three = [0, 1, 2].map(|i| stand_ins[i].select(*lanes, &three[i]));
            }
        }
        let (made, _) = self.normalize(made.as_flattened());
        let mut multiples = Vec::with_capacity(4 * points.len());
        for ((point, lanes), three) in points.iter().zip(&members).zip(made.chunks(3)) {
            fast!(self, multiples.push(self.generator.select(*lanes, point)));
            multiples.extend_from_slice(three);
        }
        (members, multiples)
    }

    /// A table for each P and each A·P. Entry e of every table comes before entry e + 1 of any.
    ///
    /// It is the table's point, plus Z, Z² and Z³ times that as the three bits of e say.
    fn tables(&self, multiples: &[Affine<F>]) -> Vec<Affine<F>> {
        fast!(self, {
            let (pairs, _) = multiples.as_chunks::<2>();
            let mut tables = Vec::with_capacity(8 * pairs.len());
            tables.extend(pairs.iter().map(|[point, _]| point));
            for bit in 0..3 {
                let mut powers = Vec::with_capacity(pairs.len());
                for [point, times_z] in pairs {
                    powers.push(match bit {
                        0 => *times_z,
                        _ => self.times_z_squared([point, times_z][bit - 1]),
                    });
                }
                let known = tables.len();
                tables.extend_from_within(..);
                self.add_distinct(&mut tables[known..], &powers.repeat(1 << bit))
                    .expect("the points are in G1");
            }
            tables
        })
    }

    /// For each group, what the digits of one half name, from the highest place down.
    fn entries(&self, tables: &[Affine<F>], keys: &[&Multiplier], half: usize) -> Vec<Affine<F>> {
        fast!(self, {
            let count = tables.len() / 8;
            let mut entries = Vec::with_capacity(count / 2 * PLACES);
            for (group, keys) in keys.chunks(F::LANES).enumerate() {
                let at = |entry: usize| &tables[entry * count + 2 * group + half];
                for place in (0..PLACES).rev() {
                    let digits = LaneDigits::new::<F, _>(keys, |key| key.ladder.0[half][place]);
                    let (ones, twos) = (digits.with(1), digits.with(2));
                    let low = at(0).select(ones, at(1)).select(twos, &at(2).select(ones, at(3)));
                    let high = at(4).select(ones, at(5)).select(twos, &at(6).select(ones, at(7)));
                    entries.push(low.select(digits.with(4), &high).negate(digits.with(NEGATIVE)));
                }
            }
            entries
        })
    }
}
