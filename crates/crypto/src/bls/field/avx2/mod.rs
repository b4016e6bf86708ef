//! [`Field`] on AVX2 and FMA: four elements, each in eight limbs of 49 bits with a sign, as doubles.
//!
//! Every limb is a whole number, so none is ever subnormal, which alone would take another time.

mod constants;
mod product;
#[cfg(test)]
mod tests;

use std::{arch::x86_64::*, array, hint::black_box, mem::transmute};

use constants::P;
use product::{Limbs, ROUNDER, carry, nearest, product};

use super::{Field, Lanes, Words, limb, pack};
use crate::{
    fma::{self, splat, transpose, unroll},
    instructions::requires,
};

/// Four elements. All limbs are [carried](carry). A tight one is within 2p of zero.
#[derive(Clone, Copy)]
pub struct Avx2Field(Limbs);

/// One element's limbs.
#[derive(Clone, Copy)]
pub struct Single([__m256d; 2]);

requires!(Avx2Field, fma);

impl Field for Avx2Field {
    const LANES: usize = 4;
    const SHIFT: u32 = 392;
    const CHAIN_POINTS_MIN: usize = 80;
    type Single = Single;

    #[inline(always)]
    unsafe fn from_words(words: &Words) -> Self {
        // SAFETY: the caller has checked for the instructions.
        unsafe {
            let mut limbs = [splat(0.); 8];
            unroll!(I => {
                let of = |lane: usize| limb(&words[lane].l, 49, I) as i64 as f64;
                limbs[I] = _mm256_setr_pd(of(0), of(1), of(2), of(3))
            });
            Self(carry(limbs))
        }
    }

    #[inline(always)]
    fn to_words(&self) -> Words {
        #[cfg(test)]
        assert!(tests::is_tight(&self.0));
        // SAFETY: `self` exists, and any bytes are a value of either type.
        let limbs = unsafe {
            // With p more it is positive and below 2p. The lower bits of a rounded sum are its integer.
            let mut limbs = tighten(self.0).0;
            unroll!(I => limbs[I] = _mm256_add_pd(limbs[I], splat(P[I] + ROUNDER)));
            transmute::<Limbs, [[i64; 4]; 8]>(limbs)
        };
        let mut words = Words::default();
        for (lane, words) in words.iter_mut().enumerate().take(4) {
            let mut rest = 0i64;
            let take = |i: usize| {
                let limb = limbs[i][lane] - ROUNDER.to_bits() as i64 + rest;
                rest = limb >> 49;
                limb as u64 & ((1 << 49) - 1)
            };
            *words = pack::<8>(array::from_fn(take), 49);
        }
        words
    }

    #[inline(always)]
    fn gather<'a>(single: impl Fn(usize) -> &'a Single) -> Self {
        let (a, b, c, d) = (&single(0).0, &single(1).0, &single(2).0, &single(3).0);
        // SAFETY: only `scatter` makes a `Single`, and two lists of four limbs are one of eight.
        Self(unsafe {
            let halves = [transpose([a[0], b[0], c[0], d[0]]), transpose([a[1], b[1], c[1], d[1]])];
            transmute::<[[__m256d; 4]; 2], Limbs>(halves)
        })
    }

    #[inline(always)]
    fn scatter(&self, mut put: impl FnMut(usize, Single)) {
        let (halves, _) = self.0.as_chunks();
        // SAFETY: `self` exists.
        let (low, high) = unsafe { (transpose(halves[0]), transpose(halves[1])) };
        for lane in 0..4 {
            put(lane, Single([low[lane], high[lane]]));
        }
    }

    #[inline(always)]
    fn mul_sub<const N: usize>(&self, other: &Self, minus: [&Self; N]) -> Self {
        // SAFETY: `self` exists.
        unsafe { subtract(product::<false, false>(&self.0, &other.0, &self.0), minus) }
    }

    #[inline(always)]
    fn square_sub<const N: usize>(&self, minus: [&Self; N]) -> Self {
        // SAFETY: `self` exists.
        unsafe { subtract(product::<true, false>(&self.0, &self.0, &self.0), minus) }
    }

    #[inline(always)]
    fn eighth_add_mul(&mut self, a: &Self, b: &Self) {
        // SAFETY: `self` exists.
        self.0 = unsafe { carry(product::<false, true>(&a.0, &b.0, &self.0)) };
    }

    #[inline(always)]
    fn loose<const A: usize, const N: usize>(plus: [&Self; A], minus: [&Self; N]) -> Self {
        const { assert!(A + N > 0) };
        // SAFETY: a term exists.
        unsafe {
            let sum = total([splat(-0.); 8], plus, minus);
            Self(if A + N == 1 { sum } else { carry(sum) })
        }
    }

    #[inline(always)]
    fn tight<const A: usize, const N: usize>(plus: [&Self; A], minus: [&Self; N]) -> Self {
        const { assert!(A + N > 0) };
        // SAFETY: a term exists.
        unsafe { tighten(total([splat(-0.); 8], plus, minus)) }
    }

    #[inline(always)]
    fn equal(&self, other: &Self) -> Lanes {
        // The only multiple of p that `tighten` leaves is zero, and carried limbs cannot cancel.
        let (difference, mut lanes) = (Self::tight([self], [other]), 0b1111);
        for limb in difference.0 {
            // SAFETY: `self` exists.
            lanes &= unsafe { _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_EQ_OQ>(limb, splat(0.))) };
        }
        lanes as Lanes
    }

    #[inline(always)]
    fn select(&self, lanes: Lanes, other: &Self) -> Self {
        let mut limbs = self.0;
        // SAFETY: `self` exists.
        unsafe {
            // A compiler that knew this for a mask might put it on the loads.
            let mask = black_box(fma::signs(lanes));
            unroll!(I => limbs[I] = _mm256_blendv_pd(limbs[I], other.0[I], mask));
        }
        Self(limbs)
    }
}

// Each function below needs the instructions. `target_feature` cannot go with `inline(always)`.

#[inline(always)]
unsafe fn subtract<const N: usize>(product: Limbs, minus: [&Avx2Field; N]) -> Avx2Field {
    // SAFETY: the caller's.
    unsafe { if N == 0 { Avx2Field(carry(product)) } else { tighten(total(product, [], minus)) } }
}

#[inline(always)]
unsafe fn total<const A: usize, const N: usize>(
    mut limbs: Limbs,
    plus: [&Avx2Field; A],
    minus: [&Avx2Field; N],
) -> Limbs {
    // SAFETY: the caller's.
    unsafe {
        for term in plus {
            unroll!(I => limbs[I] = _mm256_add_pd(limbs[I], term.0[I]));
        }
        for term in minus {
            unroll!(I => limbs[I] = _mm256_sub_pd(limbs[I], term.0[I]));
        }
    }
    limbs
}

/// Takes off the multiple of p that the top limb says is nearest, which leaves less than 0.51p.
#[inline(always)]
unsafe fn tighten(mut limbs: Limbs) -> Avx2Field {
    // SAFETY: the caller's.
    unsafe {
        let times = nearest(limbs[7], 1. / P[7]);
        unroll!(I => limbs[I] = _mm256_fnmadd_pd(times, splat(P[I]), limbs[I]));
        Avx2Field(carry(limbs))
    }
}
