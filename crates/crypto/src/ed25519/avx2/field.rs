//! Four integers modulo p = 2²⁵⁵ − 19, each a sum of six doubles. Nothing here is secret.
//!
//! Limb i is a multiple of 2^⌈42.5·i⌉, and once carried is at most half the next limb's unit, and a
//! little. So a product of two limbs is below 2⁴² times its column's radix. A column has six, of which
//! five may have come round times 19. With sums of two for factors, that is below 2⁵¹, as it must be.

use std::{arch::x86_64::*, array, mem::transmute};

use crate::fma::{Column, splat, unroll};

/// Where each limb begins, and then where a seventh would.
const STARTS: [u32; 7] = [0, 43, 85, 128, 170, 213, 255];

/// What the seventh limb is worth in the first.
const WRAP: f64 = 19. / power_of_two(255);

/// A sum of `TERMS` carried elements. Only carried ones can be added, so there are at most two.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Element<const TERMS: u8>(pub [__m256d; 6]);

pub type Fe = Element<1>;

impl<const TERMS: u8> Element<TERMS> {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn mul<const T: u8>(&self, other: &Element<T>) -> Fe {
        product::<false>(&self.0, &other.0)
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn square(&self) -> Fe {
        product::<true>(&self.0, &self.0)
    }

    /// `other` in the lanes whose sign bit is set in `mask`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn select(&self, mask: __m256d, other: &Self) -> Self {
        Self(array::from_fn(|i| _mm256_blendv_pd(self.0[i], other.0[i], mask)))
    }

    /// Negates the lanes that are minus zero in `mask`. The others must be zero.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn negate(&self, mask: __m256d) -> Self {
        Self(array::from_fn(|i| _mm256_xor_pd(self.0[i], mask)))
    }

    /// One lane's element in all of them.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn broadcast(&self, lane: usize) -> Self {
        Self(array::from_fn(|i| splat(self.numbers()[i][lane])))
    }

    pub fn is_zero(&self) -> [bool; 4] {
        array::from_fn(|lane| self.reduced(lane) == [0; 6])
    }

    pub fn is_odd(&self) -> [bool; 4] {
        array::from_fn(|lane| self.reduced(lane)[0] & 1 == 1)
    }

    /// The limbs of one lane as an integer from 0 to below p, each in its own unit.
    pub fn reduced(&self, lane: usize) -> [i64; 6] {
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

impl Fe {
    /// Takes the lower 255 bits of each lane's little-endian words, whether or not those are below p.
    #[target_feature(enable = "avx2,fma")]
    pub fn new(lanes: &[[u64; 4]; 4]) -> Self {
        Self(carry(array::from_fn(|i| {
            let of = |lane: usize| {
                bits(&lanes[lane], STARTS[i], STARTS[i + 1] - STARTS[i]) as i64 as f64
            };
            _mm256_mul_pd(_mm256_setr_pd(of(0), of(1), of(2), of(3)), splat(UNITS[i]))
        })))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add(&self, other: &Self) -> Element<2> {
        Element(array::from_fn(|i| _mm256_add_pd(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn sub(&self, other: &Self) -> Element<2> {
        Element(array::from_fn(|i| _mm256_sub_pd(self.0[i], other.0[i])))
    }
}

/// `count` bits of a little-endian integer, from `start` up. There are zeros beyond its end.
#[inline]
pub fn bits(words: &[u64; 4], start: u32, count: u32) -> u64 {
    let word = |n: u32| u128::from(words.get(n as usize).copied().unwrap_or(0));
    ((word(start / 64) | word(start / 64 + 1) << 64) >> (start % 64)) as u64 & ((1 << count) - 1)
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
fn product<const SQUARE: bool>(a: &[__m256d; 6], b: &[__m256d; 6]) -> Fe {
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
    Element(carry(limbs))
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
