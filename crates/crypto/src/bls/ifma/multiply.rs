//! Multiplies members of G1 by secrets, each lane by its own. `recode.rs` explains the digits.
//!
//! Every lane does the same doublings and additions. A digit is only ever tested, to make the
//! masks by which all eight table entries are read and one is kept.
//!
//! Additions that do not wait for each other are affine, and share an inversion. None of them can
//! meet equal or opposite points: one is an odd multiple of the table's point and the other an even
//! one, and together they are below the group's order.

use std::{arch::x86_64::*, array};

use blst::blst_p1_affine;

use super::{
    affine::{Affine, store_all},
    convert::{inverses, vector},
    field::{Fp, linear, splat},
    jacobian::{Jacobian, normalize},
};
use crate::bls::recode::{Digits, NEGATIVE, PLACES};

/// A point P of G1 followed by Z·P, A·P and A·Z·P, and a multiplier.
pub type Item<'a> = ([blst_p1_affine; 4], &'a Digits);

/// Entry i is a point, plus Z, Z² and Z³ times it as the three bits of i say.
type Table = [Affine; 8];

/// This many share their inversions, and stay in the second-level cache.
const ITEMS_MAX: usize = 64;

/// The coordinates in a table are at most this many times p.
const TABLE_BOUND: u64 = 30;

/// The products. Infinity marks one that met an exceptional addition in the ladder, which takes a
/// multiplier that was made for it.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply(items: &[Item]) -> Vec<blst_p1_affine> {
    let mut products = Vec::with_capacity(items.len().div_ceil(8));
    for many in items.chunks(ITEMS_MAX) {
        // Idle lanes repeat other ones, since infinity would spoil a shared inversion.
        let groups: Vec<[&Item; 8]> =
            many.chunks(8).map(|eight| array::from_fn(|lane| &eight[lane % eight.len()])).collect();
        ladders(&groups, tables(&groups).as_chunks().0, &mut products);
    }
    store_all(&normalize(&products), items.len())
}

/// For each group, the table of P and that of A·P.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn tables(groups: &[[&Item; 8]]) -> Vec<Table> {
    let (mut tables, mut powers) =
        (Vec::with_capacity(2 * groups.len()), Vec::with_capacity(2 * groups.len()));
    for (group, half) in groups.iter().flat_map(|group| [(group, 0), (group, 2)]) {
        let point = Affine::load(group.iter().map(|item| item.0[half]));
        let times_z = Affine::load(group.iter().map(|item| item.0[half + 1]));
        tables.push([point; 8]);
        powers.push([times_z, point.times_z_squared(), times_z.times_z_squared()]);
    }
    for (bit, bound) in [2, 6, 14].into_iter().enumerate() {
        let known = 1 << bit;
        let sums = (0..tables.len() * known).map(|index| (index / known, index % known));
        let run = |(table, entry): (usize, usize)| {
            let (from, to) = (&tables[table][entry], &powers[table][bit]);
            linear!(1 * to.x, -1 * from.x; + bound p)
        };
        let inverses = inverses(sums.clone().map(run)).expect("the points are in G1");
        for ((table, entry), inverse) in sums.zip(&inverses) {
            tables[table][known + entry] =
                tables[table][entry].add(&powers[table][bit], inverse, bound);
        }
    }
    tables
}

/// Appends each group's product.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn ladders(groups: &[[&Item; 8]], tables: &[[Table; 2]], products: &mut Vec<Jacobian>) {
    let digits = |group: usize, half: usize, place: usize| {
        vector(groups[group].map(|item| item.1.0[half][place].into()))
    };
    let steps = (0..groups.len() * PLACES).map(|step| (step / PLACES, PLACES - 1 - step % PLACES));
    let run = |(group, place): (usize, usize)| {
        let xs = |half: usize| tables[group][half].each_ref().map(|entry| &entry.x);
        let low = Fp::look_up(xs(0), digits(group, 0, place));
        let high = Fp::look_up(xs(1), digits(group, 1, place));
        linear!(1 * high, -1 * low; + TABLE_BOUND p)
    };
    let inverses = inverses(steps.clone().map(run)).expect("the points are in G1");

    for ((group, place), inverse) in steps.zip(&inverses) {
        let low = signed_entry(&tables[group][0], digits(group, 0, place));
        let high = signed_entry(&tables[group][1], digits(group, 1, place));
        let sum = low.add(&high, inverse, TABLE_BOUND);
        match products.last_mut() {
            Some(product) if place < PLACES - 1 => *product = product.double().add(&sum),
            _ => products.push(Jacobian::new(&sum)),
        }
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn signed_entry(table: &Table, digits: __m512i) -> Affine {
    let x = Fp::look_up(table.each_ref().map(|entry| &entry.x), digits);
    let y = Fp::look_up(table.each_ref().map(|entry| &entry.y), digits);
    let negative = _mm512_test_epi64_mask(digits, splat(NEGATIVE.into()));
    Affine { x, y: y.select(negative, &linear!(-1 * y; + TABLE_BOUND p)) }
}
