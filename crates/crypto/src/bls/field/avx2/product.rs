//! Montgomery multiplication on the floating-point units, where nearly all the time goes.
//!
//! The textbook's eight rounds of reduction each wait for the one before. Here the lowest seven limbs
//! are each multiplied by a constant, side by side, and only the eighth takes a round. A product is
//! within 1.7p of zero. `tests.rs` works out that nothing overflows, whatever the factors.

use std::arch::x86_64::*;

use super::constants::{P, ROUND, TABLE};
use crate::fma::{Column, splat, unroll};

/// The limbs of four integers, least significant first. Each is a whole number with a sign.
pub type Limbs = [__m256d; 8];

const RADIX: f64 = (1u64 << 49) as f64;

/// Adding this rounds a number within 2⁵¹ of zero to a whole one.
pub const ROUNDER: f64 = (3u64 << 51) as f64;

/// The same for multiples of 2⁴⁹. A column's sum must stay within 2¹⁰⁰ of zero.
const BIAS: f64 = ROUNDER * RADIX;

/// `a·b/2³⁹²` modulo p, not yet carried. With `SQUARE`, `b` must be `a`. With `EIGHTH`, `c/8` is added.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
pub fn product<const SQUARE: bool, const EIGHTH: bool>(a: &Limbs, b: &Limbs, c: &Limbs) -> Limbs {
    let mut columns = [Column { high: splat(BIAS), low: splat(0.) }; 15];
    // Four columns at a time fill the units, and fit in the registers.
    macro_rules! multiply {
        ($columns:tt) => {
            unroll!(I => {
                let limb = a[I];
                let doubled = _mm256_add_pd(limb, limb);
                unroll!(K in $columns => {
                    const J: usize = K.wrapping_sub(I);
                    if J < 8 && (!SQUARE || I <= J) {
                        columns[K].add::<{ J % 8 }, _>(if SQUARE && I < J { doubled } else { limb }, b);
                    }
                })
            })
        };
    }
    multiply!([0, 1, 2, 3]);
    multiply!([4, 5, 6]);

    // The compiler leaves out an addition to minus zero.
    let mut lower = [splat(-0.); 8];
    lower[0] = columns[0].low;
    unroll!(K in [1, 2, 3, 4, 5, 6] => lower[K] = carry_into(&columns[K - 1], columns[K].low));
    lower[7] = carry_into(&columns[6], lower[7]);
    let lower = carry(lower);
    columns[7].low = lower[7];
    macro_rules! fold {
        ($columns:tt) => {
            multiply!($columns);
            unroll!(K in $columns => if EIGHTH { columns[K].add::<{ K - 7 }, _>(splat(RADIX / 8.), c) });
            unroll!(I in [0, 1, 2, 3, 4, 5, 6] => {
                unroll!(K in $columns => columns[K].add::<{ 8 * I + K - 7 }, _>(lower[I], &TABLE))
            });
        };
    }
    fold!([7, 8, 9, 10]);
    let mut factor = Column { high: splat(BIAS), low: splat(0.) };
    factor.add::<ROUND, _>(columns[7].low, &TABLE);
    let cleared = _mm256_fmadd_pd(factor.low, splat(P[0]), columns[7].low);
    columns[8].low = _mm256_fmadd_pd(cleared, splat(1. / RADIX), columns[8].low);
    fold!([11, 12, 13, 14]);

    let mut limbs = [splat(-0.); 8];
    unroll!(I in [0, 1, 2, 3, 4, 5, 6] => {
        columns[8 + I].add::<{ ROUND + 1 + I }, _>(factor.low, &TABLE);
        limbs[I] = carry_into(&columns[7 + I], columns[8 + I].low)
    });
    limbs[7] = carry_into(&columns[14], limbs[7]);
    limbs
}

/// Brings all limbs but the last from within 2⁵³ of zero to within 2⁴⁸ + 16, each by itself.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn carry(limbs: Limbs) -> Limbs {
    #[cfg(test)]
    assert!(super::tests::are_whole_within(&limbs, 16. * RADIX));
    let mut carried = limbs;
    unroll!(I in [6, 5, 4, 3, 2, 1, 0] => {
        let quotient = nearest(limbs[I], 1. / RADIX);
        carried[I] = _mm256_fnmadd_pd(quotient, splat(RADIX), limbs[I]);
        carried[I + 1] = _mm256_add_pd(carried[I + 1], quotient)
    });
    carried
}

/// The whole number nearest to the product.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn nearest(number: __m256d, factor: f64) -> __m256d {
    _mm256_sub_pd(_mm256_fmadd_pd(number, splat(factor), splat(ROUNDER)), splat(ROUNDER))
}

/// `limb` plus what `column` carries into the next.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn carry_into(column: &Column, limb: __m256d) -> __m256d {
    _mm256_fmadd_pd(_mm256_sub_pd(column.high, splat(BIAS)), splat(1. / RADIX), limb)
}
