//! A product of optimal ate pairings. Nothing in it is secret.

use std::array;

use blst::{blst_fp12, blst_fp12_frobenius_map, blst_fp12_inverse, blst_p1_affine};

use super::{
    field::{Fp, linear},
    fp12::{Factor, Fp12},
    lines::Lines,
};
use crate::bls::miller::{Step, steps};

/// Any point on the curve, and a key's lines.
pub type Pair<'a> = (blst_p1_affine, &'a Lines);

/// Between two squarings a loop takes two lines of each pair, and each adds 2p to a bound of 256p.
const LOOP_PAIRS_MAX: usize = 63;

/// `Π e(point, key)`.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn product(pairs: &[Pair]) -> blst_fp12 {
    let loops = pairs.chunks(LOOP_PAIRS_MAX).map(|pairs| miller_loop(pairs));
    // The curve's parameter is −Z, and the conjugate will do for the inverse.
    final_exponentiation(&loops.fold(Fp12::one(), |a, b| a.mul(&b)).conjugate()).store()
}

/// All pairs share the squarings. At infinity, which is (0, 0), every line is one.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn miller_loop(pairs: &[Pair]) -> Fp12 {
    let spread = |point: &blst_p1_affine| array::from_fn(|lane| [point.x, point.y][lane / 2 % 2]);
    let points: Vec<_> = pairs.iter().map(|(point, _)| Fp::load(spread(point))).collect();
    let (mut product, mut values) = (Fp12::one(), Vec::with_capacity(pairs.len()));
    for (index, step) in steps().enumerate() {
        if index % 2 == 0 {
            values.clear();
            for ((_, lines), point) in pairs.iter().zip(&points) {
                let value = lines.0[index / 2].mul(point);
                values.push((value, linear!(-1 * value; + 2 p)));
            }
        }
        if step == Step::Double {
            product = product.mul(&product);
        }
        let first = 4 * (index as u64 % 2);
        for (value, negative) in &values {
            let part = |lane| Factor::broadcast(value, negative, lane);
            product = product.mul_line(&[part(first), part(first + 2)]);
        }
    }
    product
}

/// Raises to 3·(p¹² − 1)/r, as blst does, where r is the group's order.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn final_exponentiation(f: &Fp12) -> Fp12 {
    // First (p⁶ − 1)·(p² + 1). From then on squaring is cheaper, and conjugating inverts.
    let f = f.conjugate().mul(&invert(f));
    let f = frobenius(&f, 2).mul(&f);
    // The rest is (Z + 1)²·(p − Z)·(Z² + p² − 1) + 3 (Hayashida, Hayasaka and Teruya, 2020).
    let a = to_the_z(&f).mul(&f);
    let a = to_the_z(&a).mul(&a);
    let b = frobenius(&a, 1).mul(&to_the_z(&a).conjugate());
    let c = to_the_z(&to_the_z(&b)).mul(&frobenius(&b, 2)).mul(&b.conjugate());
    c.mul(&f.cyclotomic_square()).mul(&f)
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn to_the_z(base: &Fp12) -> Fp12 {
    steps().fold(*base, |power, step| match step {
        Step::Double => power.cyclotomic_square(),
        Step::Add => power.mul(base),
    })
}

/// Raises to p, `times` times over: once, twice or thrice.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn frobenius(element: &Fp12, times: usize) -> Fp12 {
    assert!((1..=3).contains(&times));
    let mut image = blst_fp12::default();
    // SAFETY: blst has constants for these three powers.
    unsafe { blst_fp12_frobenius_map(&mut image, &element.store(), times) };
    Fp12::load(&image)
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn invert(element: &Fp12) -> Fp12 {
    let mut inverse = blst_fp12::default();
    // SAFETY: references only.
    unsafe { blst_fp12_inverse(&mut inverse, &element.store()) };
    Fp12::load(&inverse)
}
