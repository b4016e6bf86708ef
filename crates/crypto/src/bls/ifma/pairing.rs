//! The last steps of a product of optimal ate pairings. Nothing in it is secret.

use blst::{blst_fp12, blst_fp12_frobenius_map, blst_fp12_inverse};

use super::fp12::Fp12;
use crate::bls::miller::{DIGITS, Step, steps};

/// The same as [`miller::finish`](crate::bls::miller::finish).
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn finish(values: &[blst_fp12; DIGITS]) -> blst_fp12 {
    let mut product = Fp12::load(&values[0]);
    for value in &values[1..] {
        product = (0..4).fold(product, |it, _| it.mul(&it)).mul(&Fp12::load(value));
    }
    // The curve's parameter is −Z, and the conjugate will do for the inverse.
    final_exponentiation(&product.conjugate()).store()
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
    let mut power = *base;
    for step in (0..DIGITS).flat_map(steps) {
        power = match step {
            Step::Double => power.cyclotomic_square(),
            Step::Add => power.mul(base),
        };
    }
    power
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
