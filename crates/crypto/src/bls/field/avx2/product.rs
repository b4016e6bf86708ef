//! Multiplication on the floating-point units, where nearly all the time goes.
//!
//! (a + b·ω)·(c + d·ω) is (s + a·(c − d)) + (s + b·c)·ω, where s = (a − b)·d. So it takes three products
//! of half the length, and both parts add up their columns from the same start. The reduction gains as
//! much: the lowest three limbs are each multiplied by a constant, side by side, which divides by 2¹⁴⁷.
//! Then the nearest multiple of the modulus comes off, so every product is tight. That is 96 products
//! of limbs, where an integer of eight limbs takes 129. `tests.rs` works out that nothing overflows.

use std::arch::x86_64::*;

use super::constants::{RECIPROCAL, TABLE};
use crate::fma::{Column, splat, unroll};

/// Four integers, least significant limb first. Each limb is a whole number with a sign.
pub type Part = [__m256d; 4];

/// The a and the b of four numbers a + b·ω.
pub type Limbs = [Part; 2];

const RADIX: f64 = (1u64 << 49) as f64;

/// Adding this rounds a number within 2⁵¹ of zero to a whole one.
pub const ROUNDER: f64 = (3u64 << 51) as f64;

/// The same for multiples of 2⁴⁹. A column's sum must stay within 2¹⁰⁰ of zero.
const BIAS: f64 = ROUNDER * RADIX;

/// Where a constant's a, b and a − b are in its row of the [`TABLE`].
const A: usize = 0;
const B: usize = 4;
const A_LESS_B: usize = 8;
const ROW: usize = 12;

// Each function here needs the instructions. `target_feature` cannot go with `inline(always)`.

/// Adds the terms of `$left · $right` that belong in some `$columns`.
macro_rules! multiply {
    ($sums:ident, $columns:tt, $left:expr, $right:expr) => {
        unroll!(I in [0, 1, 2, 3] => unroll!(K in $columns => {
            const J: usize = K.wrapping_sub(I);
            if J < 4 {
                $sums[K].add::<{ J % 4 }, _>($left[I], $right);
            }
        }))
    };
}

/// Adds each of the `$lower` limbs times one `$part` of its fold to the upper columns.
macro_rules! fold {
    ($sums:ident, $lower:expr, $part:ident) => {
        unroll!(I in [0, 1, 2] => unroll!(J in [0, 1, 2, 3] => {
            $sums[3 + J].add::<{ ROW * I + $part + J }, _>($lower[I], &TABLE)
        }))
    };
}

/// `x·y/2¹⁴⁷ + eighth/8 − Σ minus`. With `SQUARE`, `y` must be `x`.
#[inline(always)]
pub unsafe fn product<const SQUARE: bool, const N: usize>(
    [a, b]: &Limbs,
    [c, d]: &Limbs,
    eighth: Option<&Limbs>,
    minus: [&Limbs; N],
) -> Limbs {
    // SAFETY: the caller's.
    unsafe {
        // A square shares nothing: it is (a − b)·(a + b) + b·(2a − b)·ω.
        let a_less_b = difference(a, b);
        let made = if SQUARE { [sum(a, b), sum(a, &a_less_b)] } else { [difference(c, d); 2] };
        let (left, right) = if SQUARE { (&a_less_b, &made[1]) } else { (a, c) };

        let mut shared = [Column { high: splat(BIAS), low: splat(0.) }; 7];
        if !SQUARE {
            multiply!(shared, [0, 1, 2], a_less_b, d);
        }
        let [mut first, mut second] = [shared; 2];
        multiply!(first, [0, 1, 2], left, &made[0]);
        multiply!(second, [0, 1, 2], b, right);
        if let Some([u, v]) = eighth {
            first[2].add::<0, _>(splat(RADIX / 8.), u);
            second[2].add::<0, _>(splat(RADIX / 8.), v);
        }
        let lower = [lower_limbs(&first), lower_limbs(&second)];

        // Four columns at a time fill the units, and fit in the registers.
        if !SQUARE {
            multiply!(shared, [3, 4, 5, 6], a_less_b, d);
        }
        let lower_difference = difference(&lower[0], &lower[1]);
        fold!(shared, lower_difference, B);
        let [mut first, mut second] = [shared; 2];
        macro_rules! finish {
            ($sums:ident, $half:literal, $left:expr, $right:expr, $part:ident) => {{
                multiply!($sums, [3, 4, 5, 6], $left, $right);
                fold!($sums, lower[$half], $part);
                if let Some(term) = eighth {
                    unroll!(J in [1, 2, 3] => $sums[2 + J].add::<J, _>(splat(RADIX / 8.), &term[$half]));
                }
                $sums[3].low = _mm256_add_pd($sums[3].low, lower[$half][3]);
                for term in minus {
                    unroll!(J in [0, 1, 2, 3] => {
                        $sums[3 + J].low = _mm256_sub_pd($sums[3 + J].low, term[$half][J])
                    });
                }
                nearest(top(&$sums), -RECIPROCAL)
            }};
        }
        let u = finish!(first, 0, left, &made[0], A_LESS_B);
        let v = finish!(second, 1, b, right, A);

        // (u + v·ω) times the modulus, whose b has only two limbs.
        const MODULUS: usize = 3 * ROW;
        unroll!(J in [0, 1, 2, 3] => first[3 + J].add::<{ MODULUS + A + J }, _>(u, &TABLE));
        let minus_v = _mm256_sub_pd(splat(0.), v);
        unroll!(J in [0, 1] => first[3 + J].add::<{ MODULUS + B + J }, _>(minus_v, &TABLE));
        let first = upper_limbs(&first);
        unroll!(J in [0, 1, 2, 3] => second[3 + J].add::<{ MODULUS + A_LESS_B + J }, _>(v, &TABLE));
        unroll!(J in [0, 1] => second[3 + J].add::<{ MODULUS + B + J }, _>(u, &TABLE));
        [first, upper_limbs(&second)]
    }
}

/// The limbs of the first three columns, and then what they carry into the next.
#[inline(always)]
unsafe fn lower_limbs(sums: &[Column; 7]) -> Part {
    // SAFETY: the caller's. The compiler leaves out an addition to minus zero.
    unsafe {
        let limbs = [sums[0].low, sums[1].low, sums[2].low, splat(-0.)];
        carry(with_carries(limbs, [&sums[0], &sums[1], &sums[2]]))
    }
}

/// The limbs of the last four columns, whose sum must be small enough for that.
#[inline(always)]
unsafe fn upper_limbs(sums: &[Column; 7]) -> Part {
    // SAFETY: the caller's.
    unsafe {
        let limbs = [sums[3].low, sums[4].low, sums[5].low, sums[6].low];
        let mut limbs = with_carries(limbs, [&sums[3], &sums[4], &sums[5]]);
        limbs[3] = _mm256_add_pd(limbs[3], _mm256_sub_pd(sums[6].high, splat(BIAS)));
        carry(limbs)
    }
}

/// About the sum of all columns, in units of the last.
#[inline(always)]
unsafe fn top(sums: &[Column; 7]) -> __m256d {
    // SAFETY: the caller's.
    unsafe {
        _mm256_add_pd(carry_into(&sums[5], sums[6].low), _mm256_sub_pd(sums[6].high, splat(BIAS)))
    }
}

#[inline(always)]
unsafe fn with_carries(mut limbs: Part, below: [&Column; 3]) -> Part {
    // SAFETY: the caller's.
    unsafe { unroll!(I in [0, 1, 2] => limbs[I + 1] = carry_into(below[I], limbs[I + 1])) };
    limbs
}

/// `limb` plus what `column` carries into the next.
#[inline(always)]
unsafe fn carry_into(column: &Column, limb: __m256d) -> __m256d {
    #[cfg(test)]
    assert!(super::tests::is_within_bias(column.high, BIAS));
    // SAFETY: the caller's.
    unsafe { _mm256_fmadd_pd(_mm256_sub_pd(column.high, splat(BIAS)), splat(1. / RADIX), limb) }
}

/// Brings all limbs but the last from within 2⁵³ of zero to within 2⁴⁸ + 16, each by itself.
#[inline(always)]
pub unsafe fn carry(limbs: Part) -> Part {
    #[cfg(test)]
    assert!(super::tests::are_whole_within(&limbs, 16. * RADIX));
    let mut carried = limbs;
    // SAFETY: the caller's.
    unsafe {
        unroll!(I in [2, 1, 0] => {
            let quotient = nearest(limbs[I], 1. / RADIX);
            carried[I] = _mm256_fnmadd_pd(quotient, splat(RADIX), limbs[I]);
            carried[I + 1] = _mm256_add_pd(carried[I + 1], quotient)
        });
    }
    carried
}

/// The whole number nearest to the product.
#[inline(always)]
pub unsafe fn nearest(number: __m256d, factor: f64) -> __m256d {
    // SAFETY: the caller's.
    unsafe { _mm256_sub_pd(_mm256_fmadd_pd(number, splat(factor), splat(ROUNDER)), splat(ROUNDER)) }
}

/// Limb by limb, with no carry.
#[inline(always)]
pub unsafe fn sum(a: &Part, b: &Part) -> Part {
    let mut limbs = *a;
    // SAFETY: the caller's.
    unsafe { unroll!(I in [0, 1, 2, 3] => limbs[I] = _mm256_add_pd(a[I], b[I])) };
    limbs
}

/// Limb by limb, with no carry.
#[inline(always)]
pub unsafe fn difference(a: &Part, b: &Part) -> Part {
    let mut limbs = *a;
    // SAFETY: the caller's.
    unsafe { unroll!(I in [0, 1, 2, 3] => limbs[I] = _mm256_sub_pd(a[I], b[I])) };
    limbs
}
