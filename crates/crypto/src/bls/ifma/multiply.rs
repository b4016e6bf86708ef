//! Multiplies members of G1 by secrets, each lane by its own. `recode.rs` explains the digits.
//!
//! Every lane does the same doublings and additions. A digit is only ever compared, to make the
//! masks by which all eight table entries are read and one is kept.

use std::{arch::x86_64::*, array};

use blst::blst_p1_affine;

use super::{
    affine::{Affine, store_all},
    convert::vector,
    field::splat,
    jacobian::{Jacobian, normalize},
};
use crate::bls::recode::{DIGITS, Digits, NEGATIVE};

/// A point of G1, Z times it, and a multiplier.
pub type Item<'a> = (blst_p1_affine, blst_p1_affine, &'a Digits);

/// The products. Infinity marks one that met an exceptional addition, which takes a multiplier
/// that was made for it.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply(items: &[Item]) -> Vec<blst_p1_affine> {
    let mut products = Vec::new();
    // The tables of this many share an inversion, and stay in the second-level cache.
    for many in items.chunks(128) {
        let sums: Vec<_> = many.chunks(8).flat_map(|eight| table(eight)).collect();
        let tables = normalize(&sums);
        products.extend(
            many.chunks(8).zip(tables.chunks(8)).map(|(eight, table)| ladder(eight, table)),
        );
    }
    store_all(&normalize(&products), items.len())
}

/// Entry i is P, plus Z·P, Z²·P and Z³·P as the three bits of i say.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn table(items: &[Item]) -> [Jacobian; 8] {
    let point = Affine::load(items.iter().map(|item| item.0));
    let times_z = Affine::load(items.iter().map(|item| item.1));
    let mut table = [Jacobian::new(&point); 8];
    for (bit, power) in
        [times_z, point.times_z_squared(), times_z.times_z_squared()].iter().enumerate()
    {
        for below in 0..1 << bit {
            table[(1 << bit) + below] = table[below].add(power);
        }
    }
    table
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn ladder(items: &[Item], table: &[Affine]) -> Jacobian {
    let entry = |place: usize| {
        let digits = vector(array::from_fn(|lane| items[lane % items.len()].2.0[place].into()));
        let index = _mm512_andnot_si512(splat(NEGATIVE.into()), digits);
        let mut entry = table[0];
        for i in 1..8 {
            entry = entry.select(_mm512_cmpeq_epi64_mask(index, splat(i)), &table[i as usize]);
        }
        Affine {
            x: entry.x,
            y: entry.y.negate(_mm512_test_epi64_mask(digits, splat(NEGATIVE.into()))),
        }
    };
    let mut product = Jacobian::new(&entry(DIGITS - 1));
    for place in (0..DIGITS - 1).rev() {
        product = product.double().add(&entry(place));
    }
    product
}
