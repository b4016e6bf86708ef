//! Sums of multiples of any points on the curve. The multipliers are no keys, so time may vary.

use std::{arch::x86_64::*, array, cmp::Reverse};

use blst::blst_p1_affine;

use super::{
    affine::{Affine, store_all},
    convert::vector,
    field::splat,
    projective::{Projective, normalize},
};

/// Points with their weights.
pub type Strand<'a> = (&'a [blst_p1_affine], &'a [u64]);

/// A 64-bit weight is this many digits from −8 to 7, in base 16.
const DIGITS: usize = 17;

/// `Σ weight · point` for each strand. A strand takes one lane, and its points share the doublings.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn weighted(strands: &[Strand]) -> Vec<blst_p1_affine> {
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

/// `Σ coefficient · point` for each row of `coefficients.len()` points.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn rows(points: &[blst_p1_affine], coefficients: &[i128]) -> Vec<blst_p1_affine> {
    let width = coefficients.len();
    let bits = coefficients.iter().map(|c| u128::BITS - c.unsigned_abs().leading_zeros()).max();
    let sum = |eight_rows: &[blst_p1_affine]| {
        let column = |(index, coefficient): (usize, &i128)| {
            let column = Affine::load(eight_rows.chunks(width).map(|row| row[index]));
            Projective::new(&column).negate(if *coefficient < 0 { u8::MAX } else { 0 })
        };
        let columns: Vec<_> = coefficients.iter().enumerate().map(column).collect();
        let mut sum = Projective::infinity();
        for bit in (0..bits.unwrap_or(0)).rev() {
            sum = sum.double();
            for (column, coefficient) in columns.iter().zip(coefficients) {
                if coefficient.unsigned_abs() >> bit & 1 == 1 {
                    sum = sum.add(column);
                }
            }
        }
        sum
    };
    let sums: Vec<_> = points.chunks(8 * width).map(sum).collect();
    store_all(&normalize(&sums), points.len() / width)
}

/// The first strand is the longest.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn side_by_side(strands: &[Strand]) -> Projective {
    let term = |step: usize| {
        let points = strands.iter().map(|strand| strand.0.get(step).copied().unwrap_or_default());
        let weight = |lane: usize| strands.get(lane)?.1.get(step).copied();
        let digits: [_; 8] = array::from_fn(|lane| digits(weight(lane).unwrap_or(0)));
        (multiples(&Projective::new(&Affine::load(points))), digits)
    };
    let terms: Vec<_> = (0..strands[0].0.len()).map(term).collect();

    let mut sum = Projective::infinity();
    for place in (0..DIGITS).rev() {
        if place < DIGITS - 1 {
            sum = sum.double().double().double().double();
        }
        for (multiples, digits) in &terms {
            let digits = vector(array::from_fn(|lane| i64::from(digits[lane][place]) as u64));
            let mut multiple = Projective::infinity();
            for (times, other) in (1..).zip(multiples) {
                let lanes = _mm512_cmpeq_epi64_mask(_mm512_abs_epi64(digits), splat(times));
                if lanes != 0 {
                    multiple = multiple.select(lanes, other);
                }
            }
            sum = sum.add(&multiple.negate(_mm512_movepi64_mask(digits)));
        }
    }
    sum
}

/// One to eight times `point`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiples(point: &Projective) -> [Projective; 8] {
    let mut multiples = [*point; 8];
    for times in 2..=8 {
        multiples[times - 1] = match times % 2 {
            0 => multiples[times / 2 - 1].double(),
            _ => multiples[times - 2].add(point),
        };
    }
    multiples
}

fn digits(weight: u64) -> [i8; DIGITS] {
    // Adding 8 to every digit first does the carrying.
    let shifted = u128::from(weight) + 0x8_8888_8888_8888_8888;
    array::from_fn(|place| (shifted >> (4 * place) & 15) as i8 - 8)
}
