//! [`Field`] on AVX-512 IFMA: eight elements, each in five limbs of 51 bits.
//!
//! The multiplier takes 52 bits, so even sums are carried here. Every limb is below 2⁵¹ + 2¹⁴.

use std::arch::x86_64::*;

use super::field::{Field, Lanes, Words};
use crate::{
    avx512::{self, splat, transpose},
    fma::unroll,
    instructions::requires,
};

const MASK: u64 = (1 << 51) - 1;

type Limbs = [__m512i; 5];

#[derive(Clone, Copy)]
pub struct IfmaField(Limbs);

/// Twenty limbs, and four words that mean nothing.
#[derive(Clone, Copy)]
pub struct Single([__m512i; 3]);

/// Repeats `$body` for each limb.
macro_rules! each {
    ($i:ident => $body:expr) => { unroll!($i in [0, 1, 2, 3, 4] => $body) };
}

requires!(IfmaField, avx512);

impl Field for IfmaField {
    const LANES: usize = 8;
    const ITEMS_MIN: usize = 4;
    type Single = Single;

    #[inline(always)]
    unsafe fn new(lanes: &[Words; 8]) -> Self {
        // SAFETY: the caller has checked for the instructions, and each load reads four words.
        unsafe {
            let (mut rows, mut limbs) = ([splat(0); 8], [splat(0); 5]);
            unroll!(I => rows[I] = _mm512_maskz_loadu_epi64(0b1111, lanes[I].as_ptr().cast()));
            let words = transpose(rows);
            each!(I => limbs[I] = avx512::limb(&words, I));
            Self(limbs)
        }
    }

    /// The multiplier splits a product at bit 52, so its upper part counts twice in the next column.
    #[inline(always)]
    fn mul(&self, Self(b): &Self) -> Self {
        // SAFETY: `self` exists.
        unsafe {
            let (a, mut sums) = (&self.0, [splat(0); 10]);
            each!(I => each!(J => sums[I + J + 1] = _mm512_madd52hi_epu64(sums[I + J + 1], a[I], b[J])));
            double(&mut sums);
            each!(I => each!(J => sums[I + J] = _mm512_madd52lo_epu64(sums[I + J], a[I], b[J])));
            reduce(sums)
        }
    }

    /// A product of two different limbs is doubled once more.
    #[inline(always)]
    fn square(&self) -> Self {
        // SAFETY: `self` exists.
        unsafe {
            let (a, mut sums) = (&self.0, [splat(0); 10]);
            macro_rules! add {
                ($order:ident, $part:ident, $up:literal) => {
                    each!(I => each!(J => if I.cmp(&J).$order() {
                        sums[I + J + $up] = $part(sums[I + J + $up], a[I], a[J]);
                    }))
                };
            }
            add!(is_lt, _mm512_madd52hi_epu64, 1);
            double(&mut sums);
            add!(is_lt, _mm512_madd52lo_epu64, 0);
            add!(is_eq, _mm512_madd52hi_epu64, 1);
            double(&mut sums);
            add!(is_eq, _mm512_madd52lo_epu64, 0);
            reduce(sums)
        }
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        // SAFETY: `self` exists.
        unsafe {
            each!(I => limbs[I] = _mm512_add_epi64(limbs[I], other.0[I]));
            carry(limbs)
        }
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        // SAFETY: `self` exists.
        unsafe {
            each!(I => {
                let of_2p = splat(2 * if I == 0 { MASK - 18 } else { MASK });
                limbs[I] = _mm512_sub_epi64(_mm512_add_epi64(limbs[I], of_2p), other.0[I])
            });
            carry(limbs)
        }
    }

    #[inline(always)]
    fn negate(&self, lanes: Lanes) -> Self {
        // SAFETY: `self` exists.
        self.select(lanes, &Self([unsafe { splat(0) }; 5]).sub(self))
    }

    #[inline(always)]
    fn select(&self, lanes: Lanes, other: &Self) -> Self {
        let mut limbs = self.0;
        // SAFETY: `self` exists.
        unsafe { each!(I => limbs[I] = _mm512_mask_blend_epi64(lanes, limbs[I], other.0[I])) };
        Self(limbs)
    }

    #[inline(always)]
    fn broadcast(&self, lane: usize) -> Self {
        let mut limbs = self.0;
        // SAFETY: `self` exists.
        unsafe { each!(I => limbs[I] = _mm512_permutexvar_epi64(splat(lane as u64), limbs[I])) };
        Self(limbs)
    }

    #[inline(always)]
    fn zeros(&self) -> Lanes {
        // SAFETY: `self` exists.
        unsafe {
            let (limbs, mut lanes) = (self.reduced(), Lanes::MAX);
            each!(I => lanes &= _mm512_cmpeq_epi64_mask(limbs[I], splat(0)));
            lanes
        }
    }

    #[inline(always)]
    fn odds(&self) -> Lanes {
        // SAFETY: `self` exists.
        unsafe { _mm512_test_epi64_mask(self.reduced()[0], splat(1)) }
    }

    #[inline(always)]
    fn gather<'a>(single: impl Fn(usize) -> &'a Self::Single) -> [Self; 4] {
        // SAFETY: only `scatter` makes a `Single`.
        unsafe {
            let mut blocks = [[splat(0); 8]; 3];
            unroll!(I => [blocks[0][I], blocks[1][I], blocks[2][I]] = single(I).0);
            let blocks = [transpose(blocks[0]), transpose(blocks[1]), transpose(blocks[2])];
            let (limbs, _) = blocks.as_flattened().as_chunks();
            [Self(limbs[0]), Self(limbs[1]), Self(limbs[2]), Self(limbs[3])]
        }
    }

    #[inline(always)]
    fn scatter(four: &[Self; 4], mut put: impl FnMut(usize, Self::Single)) {
        let limbs = [four[0].0, four[1].0, four[2].0, four[3].0, four[3].0];
        let (blocks, _) = limbs.as_flattened().as_chunks();
        // SAFETY: they exist.
        let [a, b, c] =
            unsafe { [transpose(blocks[0]), transpose(blocks[1]), transpose(blocks[2])] };
        unroll!(I => put(I, Single([a[I], b[I], c[I]])));
    }
}

// Each function below needs the instructions. `target_feature` cannot go with `inline(always)`.

impl IfmaField {
    /// The limbs of the integers from 0 to below p.
    #[inline(always)]
    unsafe fn reduced(&self) -> Limbs {
        // SAFETY: the caller's.
        unsafe {
            // It is below 2p, and is p or more just if 19 more overflows.
            let (mut limbs, mut rest) = (self.0, splat(19));
            each!(I => rest = _mm512_srli_epi64::<51>(_mm512_add_epi64(limbs[I], rest)));
            rest = _mm512_mullo_epi64(rest, splat(19));
            for limb in &mut limbs {
                let sum = _mm512_add_epi64(*limb, rest);
                (*limb, rest) = (_mm512_and_si512(sum, splat(MASK)), _mm512_srli_epi64::<51>(sum));
            }
            limbs
        }
    }
}

#[inline(always)]
unsafe fn double(sums: &mut [__m512i; 10]) {
    for sum in sums {
        // SAFETY: the caller's.
        *sum = unsafe { _mm512_add_epi64(*sum, *sum) };
    }
}

/// A column has five lower parts below 2⁵², and twice five upper parts of little more than 2⁵⁰.
/// That is below 2⁵⁵, and with 19 times another, below 2⁶⁰.
#[inline(always)]
unsafe fn reduce(sums: [__m512i; 10]) -> IfmaField {
    // SAFETY: the caller's.
    unsafe {
        let mut limbs = [splat(0); 5];
        each!(I => limbs[I] = _mm512_add_epi64(sums[I], _mm512_mullo_epi64(sums[I + 5], splat(19))));
        carry(limbs)
    }
}

/// Each limb must be below 2⁶⁰.
#[inline(always)]
unsafe fn carry(limbs: Limbs) -> IfmaField {
    let mut carried = limbs;
    // SAFETY: the caller's.
    unsafe {
        each!(I => {
            let own = _mm512_and_si512(limbs[I], splat(MASK));
            let rest = _mm512_srli_epi64::<51>(limbs[(I + 4) % 5]);
            carried[I] = match I {
                0 => _mm512_madd52lo_epu64(own, rest, splat(19)),
                _ => _mm512_add_epi64(own, rest),
            }
        });
    }
    IfmaField(carried)
}
