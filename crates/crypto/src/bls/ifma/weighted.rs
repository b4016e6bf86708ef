//! Sums of any points on the curve under random weights, which are no keys, so time may vary.
//!
//! A batch needs 2⁶⁴ different weights, and does not care which. So 64 bits are read here as
//! sixteen digits in base four, each of them a + b·ω, where ω·(x, y) = (β·x, y) is a cube root of
//! one. That takes 18 additions for each point, and 30 doublings for each strand.
//!
//! No two digits are equal modulo four, so no two weights are the same a + b·ω. Nor do they act
//! alike on G1: that takes a difference whose norm a² − a·b + b² is a multiple of the group's
//! order, and these norms are below 2⁷⁰.

use std::{arch::x86_64::*, array, cmp::Reverse};

use blst::blst_p1_affine;

use super::{
    affine::{Affine, store_all},
    convert::vector,
    field::{Fp, splat},
    projective::{Projective, normalize},
};

/// Points with their weights.
pub type Strand<'a> = (&'a [blst_p1_affine], &'a [u64]);

/// Digits 0 to 8 are 1, 1 − ω and 2, each times 1, ω and ω² in turn. Digits 9 to 14 are the first
/// six negated, and 15 is zero.
const ZERO: u64 = 15;

/// Three multiples of a point, and the X of each times ω and ω².
struct Table {
    multiples: [Projective; 3],
    turned: [[Fp; 2]; 3],
}

/// `Σ weight · point` for each strand. A strand takes one lane, and its points share the doublings.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn sums(strands: &[Strand]) -> Vec<blst_p1_affine> {
    // Strands of about the same length go side by side, so that few lanes idle.
    let mut order: Vec<_> = (0..strands.len()).collect();
    order.sort_by_key(|&index| Reverse(strands[index].0.len()));
    let sorted: Vec<_> = order.iter().map(|&index| strands[index]).collect();
    let sums: Vec<_> = sorted.chunks(8).map(|eight| side_by_side(eight)).collect();

    let mut result = vec![blst_p1_affine::default(); strands.len()];
    for (index, sum) in order.into_iter().zip(store_all(&normalize(&sums), strands.len())) {
        result[index] = sum;
    }
    result
}

/// The first strand is the longest. The others are filled up with infinity.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn side_by_side(strands: &[Strand]) -> Projective {
    let term = |step: usize| {
        let points = strands.iter().map(|strand| strand.0.get(step).copied().unwrap_or_default());
        let weight = |lane: usize| strands.get(lane)?.1.get(step).copied();
        let weights = vector(array::from_fn(|lane| weight(lane).unwrap_or(0)));
        (Table::new(&Projective::new(&Affine::load(points))), weights)
    };
    let terms: Vec<_> = (0..strands[0].0.len()).map(term).collect();

    let mut sum = Projective::infinity();
    for place in (0..16).rev() {
        for (table, weights) in &terms {
            let digits = _mm512_and_si512(_mm512_srlv_epi64(*weights, splat(4 * place)), splat(15));
            sum = sum.add(&table.times(digits));
        }
        if place > 0 {
            sum = sum.double().double();
        }
    }
    sum
}

impl Table {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new(point: &Projective) -> Self {
        let once = point.turned_x();
        let difference = point.add(&Projective { x: once[0], ..*point }.negate(u8::MAX));
        let twice = point.double();
        Self {
            multiples: [*point, difference, twice],
            turned: [once, difference.turned_x(), twice.turned_x()],
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn times(&self, digits: __m512i) -> Projective {
        let zero = _mm512_cmpeq_epi64_mask(digits, splat(ZERO));
        let negative = _mm512_cmpge_epi64_mask(digits, splat(9));
        let entries = _mm512_mask_sub_epi64(digits, negative, digits, splat(9));
        // Each choice overrides the ones before it.
        let from = |entry: usize| _mm512_cmpge_epi64_mask(entries, splat(entry as u64));
        let mut chosen = self.multiples[0];
        for (index, (multiple, [once, twice])) in
            self.multiples.iter().zip(&self.turned).enumerate()
        {
            chosen = chosen.select(from(3 * index), multiple);
            chosen.x =
                chosen.x.select(from(3 * index + 1), once).select(from(3 * index + 2), twice);
        }
        chosen.negate(negative).select(zero, &Projective::infinity())
    }
}
