//! Sums of any points on the curve under public coefficients, the same in every lane.

use std::collections::BTreeMap;

use blst::blst_p1_affine;

use super::{
    affine::{Affine, store_all},
    projective::{Projective, normalize},
};

/// `Σ coefficient · point` for each row of `coefficients.len()` points.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn rows(points: &[blst_p1_affine], coefficients: &[i128]) -> Vec<blst_p1_affine> {
    let width = coefficients.len();
    // Binomial coefficients come in pairs. Points of the same magnitude are added up first.
    let mut groups: BTreeMap<u128, Vec<usize>> = BTreeMap::new();
    for (index, coefficient) in coefficients.iter().enumerate() {
        groups.entry(coefficient.unsigned_abs()).or_default().push(index);
    }
    let bits = groups.keys().last().map_or(0, |largest| u128::BITS - largest.leading_zeros());

    let sum = |eight_rows: &[blst_p1_affine]| {
        let column = |&index: &usize| {
            let column =
                Projective::new(&Affine::load(eight_rows.chunks(width).map(|row| row[index])));
            if coefficients[index] < 0 { column.negate(u8::MAX) } else { column }
        };
        let term = |group: &Vec<usize>| group.iter().map(column).reduce(|a, b| a.add(&b));
        let terms: Vec<_> = groups.values().filter_map(term).collect();
        let mut sum: Option<Projective> = None;
        for bit in (0..bits).rev() {
            sum = sum.map(|sum| sum.double());
            for (term, magnitude) in terms.iter().zip(groups.keys()) {
                if magnitude >> bit & 1 == 1 {
                    sum = Some(sum.map_or(*term, |sum| sum.add(term)));
                }
            }
        }
        sum.unwrap_or(Projective::infinity())
    };
    let sums: Vec<_> = points.chunks(8 * width).map(sum).collect();
    store_all(&normalize(&sums), points.len() / width)
}
