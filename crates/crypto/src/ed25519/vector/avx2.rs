//! [`Field`] on AVX2 and FMA: four elements, each a sum of six doubles.
//!
//! Limb i is a multiple of 2^⌈42.5·i⌉, and once carried is at most half the next limb's unit, and a
//! little. So a product of two limbs is below 2⁴² times its column's radix. A column has six, of which
//! five may have come round times 19. With sums of two for factors, that is below 2⁵¹, as it must be.

use std::{arch::x86_64::*, array, mem::transmute};

use super::field::{Field, Lanes, Words, bits};
use crate::{
    fma::{self, Column, splat, transpose, unroll},
    instructions::requires,
};

/// Where each limb begins, and then where a seventh would.
const STARTS: [u32; 7] = [0, 43, 85, 128, 170, 213, 255];

/// What the seventh limb is worth in the first.
const WRAP: f64 = 19. / power_of_two(255);

#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Avx2Field([__m256d; 6]);

/// The 24 limbs of four elements.
#[derive(Clone, Copy)]
pub struct Single([__m256d; 6]);

/// Six limbs, of which number `$i` is `$limb`. The processor must have the instructions.
macro_rules! limbs {
    ($i:ident => $limb:expr) => {{
        let mut limbs = [splat(0.); 6];
        unroll!($i in [0, 1, 2, 3, 4, 5] => limbs[$i] = $limb);
        limbs
    }};
}

requires!(Avx2Field, fma);

impl Field for Avx2Field {
    const LANES: usize = 4;
    const ITEMS_MIN: usize = 10;
    type Single = Single;

    #[inline(always)]
    unsafe fn new(lanes: &[Words; 8]) -> Self {
        let of = |lane: usize, i: usize| {
            bits(&lanes[lane], STARTS[i], STARTS[i + 1] - STARTS[i]) as i64 as f64 * UNITS[i]
        };
        // SAFETY: the caller has checked for the instructions.
        Self(unsafe { carry(limbs!(I => _mm256_setr_pd(of(0, I), of(1, I), of(2, I), of(3, I)))) })
    }

    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        // SAFETY: `self` exists.
        unsafe { product::<false>(&self.0, &other.0) }
    }

    #[inline(always)]
    fn square(&self) -> Self {
        // SAFETY: `self` exists.
        unsafe { product::<true>(&self.0, &self.0) }
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { limbs!(I => _mm256_add_pd(self.0[I], other.0[I])) })
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { limbs!(I => _mm256_sub_pd(self.0[I], other.0[I])) })
    }

    #[inline(always)]
    fn negate(&self, lanes: Lanes) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe {
            let mask = _mm256_and_pd(fma::signs(lanes), splat(-0.));
            limbs!(I => _mm256_xor_pd(self.0[I], mask))
        })
    }

    #[inline(always)]
    fn select(&self, lanes: Lanes, other: &Self) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { limbs!(I => _mm256_blendv_pd(self.0[I], other.0[I], fma::signs(lanes))) })
    }

    #[inline(always)]
    fn broadcast(&self, lane: usize) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { limbs!(I => splat(self.numbers()[I][lane])) })
    }

    fn zeros(&self) -> Lanes {
        (0..4).map(|lane| Lanes::from(self.reduced(lane) == [0; 6]) << lane).sum()
    }

    fn odds(&self) -> Lanes {
        (0..4).map(|lane| (self.reduced(lane)[0] as Lanes & 1) << lane).sum()
    }

    #[inline(always)]
    fn gather<'a>(single: impl Fn(usize) -> &'a Single) -> [Self; 4] {
        let (a, b, c, d) = (&single(0).0, &single(1).0, &single(2).0, &single(3).0);
        let mut rows = [[a[0]; 4]; 6];
        // SAFETY: only `scatter` makes a `Single`, and both types are 24 vectors in a row.
        unsafe {
            unroll!(I in [0, 1, 2, 3, 4, 5] => rows[I] = transpose([a[I], b[I], c[I], d[I]]));
            transmute::<[[__m256d; 4]; 6], [Self; 4]>(rows)
        }
    }

    #[inline(always)]
    fn scatter(four: &[Self; 4], mut put: impl FnMut(usize, Single)) {
        // SAFETY: they exist, and both types are 24 vectors in a row.
        unsafe {
            let mut rows = transmute::<[Self; 4], [[__m256d; 4]; 6]>(*four);
            unroll!(I in [0, 1, 2, 3, 4, 5] => rows[I] = transpose(rows[I]));
            unroll!(LANE in [0, 1, 2, 3] => put(LANE, Single(limbs!(I => rows[I][LANE]))));
        }
    }
}

impl Avx2Field {
    /// The limbs of one lane as an integer from 0 to below p, each in its own unit.
    fn reduced(&self, lane: usize) -> [i64; 6] {
        let mut limbs = array::from_fn(|i| (self.numbers()[i][lane] * UNITS[i].recip()) as i64);
        let mut add = |mut rest: i64| {
            for (i, limb) in limbs.iter_mut().enumerate() {
                let (sum, bits) = (*limb + rest, STARTS[i + 1] - STARTS[i]);
                (*limb, rest) = (sum & ((1 << bits) - 1), sum >> bits);
            }
            rest
        };
        // Twice round leaves it below 2²⁵⁵. It is then p or more just if 19 more overflows.
        let rest = add(0);
        let rest = add(19 * rest);
        let is_large = add(19 * rest + 19) == 1;
        add(if is_large { 0 } else { -19 });
        limbs
    }

    #[inline]
    fn numbers(&self) -> &[[f64; 4]; 6] {
        // SAFETY: any bytes are a value of either type, and the first is the more aligned.
        unsafe { transmute(&self.0) }
    }
}

const fn power_of_two(exponent: u32) -> f64 {
    f64::from_bits((1023 + exponent as u64) << 52)
}

const UNITS: [f64; 6] = {
    let (mut units, mut i) = ([0.; 6], 0);
    while i < 6 {
        units[i] = power_of_two(STARTS[i]);
        i += 1;
    }
    units
};

/// Adding this rounds to a multiple of the unit of the limb after this one.
const fn bias(limb: usize) -> f64 {
    1.5 * power_of_two(52 + STARTS[limb + 1])
}

/// With `SQUARE`, `b` must be `a`.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn product<const SQUARE: bool>(a: &[__m256d; 6], b: &[__m256d; 6]) -> Avx2Field {
    let (mut wrapped, mut columns) = (*b, [Column { high: b[0], low: b[0] }; 6]);
    unroll!(K in [0, 1, 2, 3, 4, 5] => {
        wrapped[K] = _mm256_mul_pd(b[K], splat(WRAP));
        columns[K] = Column { high: splat(bias(K)), low: splat(0.) }
    });
    unroll!(I in [0, 1, 2, 3, 4, 5] => {
        let limb = a[I];
        let doubled = _mm256_add_pd(limb, limb);
        unroll!(J in [0, 1, 2, 3, 4, 5] => if !SQUARE || I.cmp(&J).is_le() {
            let factor = if SQUARE && I != J { doubled } else { limb };
            columns[(I + J) % 6].add::<J, _>(factor, if I + J < 6 { b } else { &wrapped });
        })
    });
    let mut limbs = *a;
    unroll!(K in [0, 1, 2, 3, 4, 5] => {
        let high = _mm256_sub_pd(columns[K].high, splat(bias(K)));
        limbs[(K + 1) % 6] = add_above(K, high, columns[(K + 1) % 6].low)
    });
    Avx2Field(carry(limbs))
}

/// Each limb must be within 2⁵³ of its units.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn carry(limbs: [__m256d; 6]) -> [__m256d; 6] {
    let (mut highs, mut carried) = (limbs, limbs);
    unroll!(K in [0, 1, 2, 3, 4, 5] => {
        highs[K] = _mm256_sub_pd(_mm256_add_pd(limbs[K], splat(bias(K))), splat(bias(K)));
        carried[K] = _mm256_sub_pd(limbs[K], highs[K])
    });
    unroll!(K in [0, 1, 2, 3, 4, 5] => {
        carried[(K + 1) % 6] = add_above(K, highs[K], carried[(K + 1) % 6])
    });
    carried
}

/// Adds the `high` part of one `limb` to the `next`, which may be the first.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_above(limb: usize, high: __m256d, next: __m256d) -> __m256d {
    if limb < 5 { _mm256_add_pd(high, next) } else { _mm256_fmadd_pd(high, splat(WRAP), next) }
}
