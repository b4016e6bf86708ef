//! The bounds that make floating point exact here. They follow from the constants, and not from data.

use std::{arch::x86_64::__m256d, array, mem::transmute};

use blst::blst_fp;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

use super::{
    Avx2Field, Field, Limbs, Part,
    constants::{FOLDS, MODULUS, OMEGA, RECIPROCAL},
};
use crate::{
    bls::{fixtures::pick, fp},
    instructions::Instructions,
};

const RADIX: f64 = (1u64 << 49) as f64;

/// Half the radix, with what a carry may add: the most that a limb can be.
const LIMB_MAX: f64 = RADIX / 2. + 16.;

/// The most that the top limb of a, b or a − b can be in a tight element, and in a factor.
const TIGHT_MAX: f64 = 1.15 * MODULUS[3];
const LOOSE_MAX: f64 = 3. * TIGHT_MAX;

fn numbers(limbs: &Part) -> [[f64; 4]; 4] {
    // SAFETY: any bytes are a value of either type.
    unsafe { transmute(*limbs) }
}

pub fn are_whole_within(limbs: &Part, bound: f64) -> bool {
    numbers(limbs).as_flattened().iter().all(|it| it.abs() <= bound && *it as i64 as f64 == *it)
}

pub fn is_within_bias(high: __m256d, bias: f64) -> bool {
    numbers(&[high; 4])[0].iter().all(|it| (it - bias).abs() < 2f64.powi(100))
}

pub fn is_tight([a, b]: &Limbs) -> bool {
    let mut tops = numbers(a)[3].into_iter().zip(numbers(b)[3]);
    [a, b].iter().all(|part| are_whole_within(part, LIMB_MAX))
        && tops.all(|(a, b)| a.abs().max(b.abs()).max((a - b).abs()) <= TIGHT_MAX + 2.)
}

/// The most that a, b or a − b can be in (u + v·ω)·(c + d·ω), if u and v are within one of zero.
fn reach(c: f64, d: f64) -> f64 {
    let [c, d, e] = [c, d, c - d].map(f64::abs);
    (c + d).max(d + e).max(e + c)
}

#[test]
fn no_factors_make_a_column_overflow_or_a_product_loose() {
    // The top limbs lie in a hexagon, so no part of their product is over 2/√3 times its radius squared.
    let folded: f64 = FOLDS.iter().map(|row| LIMB_MAX * (reach(row[3], row[7]) + 3.)).sum();
    let rest = 64. * RADIX;
    let quotient = (1.16 * LOOSE_MAX * LOOSE_MAX + folded + rest) * RECIPROCAL + 2.;
    // The guess at it is rounded once before it is made whole, and the reciprocal is off by 2⁻⁵⁵.
    let error = 0.5 + quotient * (2f64.powi(-53) + 2f64.powi(-55));
    assert!(2. * error * MODULUS[3] < TIGHT_MAX, "{error}");

    let mut carried = 0.;
    for k in 0..7usize {
        // Two full limbs give up to three times their product at any step, and a top limb twice. A square's
        // steps give up to four times, but never more than that together with their mirror image.
        let pairs = Vec::from_iter((0..4).filter(|i| (*i..i + 4).contains(&k)).map(|i| (i, k - i)));
        let of_pair = |&(i, j): &(usize, usize)| match (i, j) {
            (3, 3) => 4. * LOOSE_MAX * LOOSE_MAX,
            (3, _) | (_, 3) => 4. * LOOSE_MAX * LIMB_MAX,
            _ => 3. * LIMB_MAX * LIMB_MAX,
        };
        let mut sum = pairs.iter().map(of_pair).sum::<f64>() + LIMB_MAX * RADIX / 8.;
        let mut terms = 2 * pairs.len() + 1;
        if let Some(j) = k.checked_sub(3) {
            // A fold's shared term comes first, and is (u − v)·d.
            let of_fold = |row: &[f64; 8]| reach(row[j], row[4 + j]).max(2. * row[4 + j].abs());
            sum += LIMB_MAX * FOLDS.iter().map(of_fold).sum::<f64>();
            // The quotient's u, v and u − v are all within its bound.
            let (c, d) = (MODULUS[j], MODULUS[4 + j]);
            sum += quotient * c.abs().max(d.abs()).max((c - d).abs());
            terms += 2 * FOLDS.len() + 2;
        }
        assert!(sum + 32. * RADIX < 2f64.powi(100), "column {k}: {sum}");

        // Each term leaves a low half, and up to three elements are taken off.
        assert!((terms + 3) as f64 * LIMB_MAX + carried < 2f64.powi(53), "column {k}");
        carried = sum / RADIX + 64.;
    }
}

/// The other tests' edges are those of integers. These are the edges of a and b.
#[test]
fn products_of_the_largest_limbs_are_exact() {
    if !Avx2Field::is_supported() {
        return;
    }
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let half = fp::invert(&fp::reduce(&[2])).unwrap();
    let halve =
        |element: blst_fp, times: u32| (0..times).fold(element, |it, _| fp::mul(&it, &half));
    let (unshift, eighth) = (halve(fp::reduce(&[1]), Avx2Field::SHIFT), halve(fp::reduce(&[1]), 3));
    let product = |a: &blst_fp, b: &blst_fp| fp::mul(&fp::mul(a, b), &unshift);
    let check = |result: Avx2Field, expected: &dyn Fn(usize) -> blst_fp| {
        assert!(is_tight(&result.0));
        assert_eq!(values(&result), array::from_fn(expected));
    };
    for _ in 0..20_000 {
        let (x, y, mut z) = (edge(rng, LOOSE_MAX), edge(rng, LOOSE_MAX), edge(rng, TIGHT_MAX));
        let [a, b, c] = [&x, &y, &z].map(values);
        let thrice = |i: usize| fp::mul(&c[i], &fp::reduce(&[3]));
        check(x.mul_sub(&y, [&z; 3]), &|i| fp::sub(&product(&a[i], &b[i]), &thrice(i)));
        check(x.square_sub([&z; 3]), &|i| fp::sub(&product(&a[i], &a[i]), &thrice(i)));
        check(Avx2Field::tight([&z; 3], []), &thrice);
        check(z.turn([1, 2], [&z; 3]), &|i| {
            (0..[1, 2, 0, 0][i]).fold(c[i], |it, _| fp::mul(&it, &OMEGA))
        });
        let integers = c.map(|it| fp::mul(&it, &blst_fp { l: [1, 0, 0, 0, 0, 0] }));
        assert_eq!(z.to_words()[..4], integers);
        // SAFETY: the processor has the instructions.
        let again = unsafe { Avx2Field::from_words(&z.to_words()) };
        assert_eq!((z.equal(&again), z.equal(&x.mul_sub(&y, []))), (0b1111, 0));
        z.eighth_add_mul(&x, &y);
        check(z, &|i| fp::add(&product(&a[i], &b[i]), &fp::mul(&c[i], &eighth)));
    }
}

/// Most limbs are as large as can be, and most top limbs at a corner of their hexagon.
fn edge(rng: &mut ChaCha20Rng, top: f64) -> Avx2Field {
    let mut limbs = [[[0.; 4]; 4]; 2];
    for lane in 0..4 {
        for limb in 0..4 {
            let any = ((rng.next_u64() as i64) >> 15) as f64;
            let (most, corners) = match limb {
                3 => (top.floor(), [[1., 0.], [1., 1.], [0., 1.], [0.5, 0.]]),
                _ => (LIMB_MAX, [[1., -1.], [1., -1.], [1., 1.], [1., any / LIMB_MAX]]),
            };
            let (sign, less) = (pick(rng, &[1., -1.]), f64::from(rng.next_u32() % 4));
            for (part, corner) in limbs.iter_mut().zip(pick(rng, &corners)) {
                part[limb][lane] = (sign * corner * (most - less)).trunc();
            }
        }
    }
    // SAFETY: any bytes are a value of either type, and the caller has checked for the instructions.
    Avx2Field(unsafe { transmute::<[[[f64; 4]; 4]; 2], Limbs>(limbs) })
}

/// What the limbs stand for, by blst alone.
fn values(Avx2Field(parts): &Avx2Field) -> [blst_fp; 4] {
    let whole = |it: f64| {
        let size = fp::reduce(&(it.abs() as u64).to_be_bytes());
        if it < 0. { fp::sub(&blst_fp::default(), &size) } else { size }
    };
    array::from_fn(|lane| {
        let [a, b] = parts.each_ref().map(|part| {
            let step =
                |sum, limb: &[f64; 4]| fp::add(&fp::mul(&sum, &whole(RADIX)), &whole(limb[lane]));
            numbers(part).iter().rev().fold(blst_fp::default(), step)
        });
        fp::add(&a, &fp::mul(&b, &OMEGA))
    })
}
