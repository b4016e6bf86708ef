//! [`Field`] on AVX2 and FMA: four elements, each as a + b·ω, where ω is a cube root of one.
//!
//! Such numbers are the Eisenstein integers. Among them p has a factor of half its length, and modulo
//! that they are the field. So a and b have 191 bits each, in four limbs of 49 bits with a sign, as doubles.
//! Every limb is a whole number, so none is ever subnormal, which alone would take another time.

mod constants;
mod product;
#[cfg(test)]
mod tests;

use std::{arch::x86_64::*, array, mem::transmute};

use blst::blst_fp;
use constants::{HALF_BITS, MODULUS, OMEGA, RECIPROCAL, UPPER_HALF};
use product::{Limbs, Part, ROUNDER, carry, difference, nearest, product, sum};

use super::{Field, Lanes, Words, pack};
use crate::{
    bls::fp,
    fma::{self, splat, transpose, unroll},
    instructions::requires,
};

/// Four elements. All limbs are [carried](carry). In a tight one, none of a, b and a − b is more than
/// 1.15 times the modulus from zero, and in a loose one, three times that.
#[derive(Clone, Copy)]
pub struct Avx2Field(Limbs);

/// One element's limbs.
#[derive(Clone, Copy)]
pub struct Single([__m256d; 2]);

requires!(Avx2Field, fma);

impl Field for Avx2Field {
    const LANES: usize = 4;
    const SHIFT: u32 = 147;
    const CHAIN_POINTS_MIN: usize = 96;
    type Single = Single;

    #[inline(always)]
    unsafe fn from_words(words: &Words) -> Self {
        // SAFETY: the caller has checked for the instructions.
        unsafe {
            let (zero, mut factor) = ([splat(0.); 4], [[splat(0.); 4]; 2]);
            let (mut minus_lower, mut upper) = (zero, zero);
            unroll!(I in [0, 1, 2, 3] => {
                let len = 49.min(HALF_BITS - 49 * I);
                minus_lower[I] = _mm256_sub_pd(splat(0.), bits(words, 49 * I, len));
                upper[I] = bits(words, HALF_BITS + 49 * I, 49);
                (factor[0][I], factor[1][I]) = (splat(UPPER_HALF[I]), splat(UPPER_HALF[4 + I]))
            });
            Self(mul_sub(&[carry(upper), zero], &factor, [&[carry(minus_lower), zero]]))
        }
    }

    #[inline(always)]
    fn to_words(&self) -> Words {
        #[cfg(test)]
        assert!(tests::is_tight(&self.0));
        let mut words = Words::default();
        // SAFETY: `self` exists.
        let [a, b] = unsafe {
            // That makes both parts positive.
            let [a, b] = add_modulus(self.0, [splat(2.), splat(2.)]);
            [integers(a), integers(b)]
        };
        for lane in 0..4 {
            words[lane] = fp::add(&a[lane], &fp::mul(&b[lane], &OMEGA));
        }
        words
    }

    #[inline(always)]
    fn gather<'a>(single: impl Fn(usize) -> &'a Single) -> Self {
        let (a, b, c, d) = (&single(0).0, &single(1).0, &single(2).0, &single(3).0);
        // SAFETY: only `scatter` makes a `Single`.
        Self(unsafe { [transpose([a[0], b[0], c[0], d[0]]), transpose([a[1], b[1], c[1], d[1]])] })
    }

    #[inline(always)]
    fn scatter(&self, mut put: impl FnMut(usize, Single)) {
        // SAFETY: `self` exists.
        let (a, b) = unsafe { (transpose(self.0[0]), transpose(self.0[1])) };
        for lane in 0..4 {
            put(lane, Single([a[lane], b[lane]]));
        }
    }

    #[inline(always)]
    fn mul_sub<const N: usize>(&self, other: &Self, minus: [&Self; N]) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { mul_sub(&self.0, &other.0, minus.map(|it| &it.0)) })
    }

    #[inline(always)]
    fn square_sub<const N: usize>(&self, minus: [&Self; N]) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { square_sub(&self.0, minus.map(|it| &it.0)) })
    }

    #[inline(always)]
    fn mul_assign(&mut self, other: &Self) {
        // SAFETY: `self` exists.
        unsafe { mul_assign(&mut self.0, &other.0) }
    }

    #[inline(always)]
    fn eighth_add_mul(&mut self, a: &Self, b: &Self) {
        // SAFETY: `self` exists.
        unsafe { eighth_add_mul(&mut self.0, &a.0, &b.0) }
    }

    /// ω·(a + b·ω) is −b + (a − b)·ω, and ω² times it is (b − a) − a·ω.
    #[inline(always)]
    fn turn(&self, [once, twice]: [Lanes; 2], _: [&Self; 3]) -> Self {
        // SAFETY: `self` exists.
        unsafe {
            let ([a, b], zero) = (&self.0, [splat(0.); 4]);
            let a_less_b = carry(difference(a, b));
            let turned = Self([difference(&zero, b), a_less_b]);
            let again = Self([difference(&zero, &a_less_b), difference(&zero, a)]);
            self.select(once, &turned).select(twice, &again)
        }
    }

    #[inline(always)]
    fn loose<const A: usize, const N: usize>(plus: [&Self; A], minus: [&Self; N]) -> Self {
        const { assert!(A + N > 0) };
        // SAFETY: a term exists.
        unsafe {
            let [a, b] = total(plus, minus);
            match A + N {
                1 => Self([a, b]),
                2 | 3 => Self([carry(a), carry(b)]),
                _ => tighten([a, b]),
            }
        }
    }

    #[inline(always)]
    fn tight<const A: usize, const N: usize>(plus: [&Self; A], minus: [&Self; N]) -> Self {
        const { assert!(A + N > 0) };
        // SAFETY: a term exists.
        unsafe { tighten(total(plus, minus)) }
    }

    #[inline(always)]
    fn equal(&self, other: &Self) -> Lanes {
        // SAFETY: `self` exists.
        unsafe {
            // The modulus is 1 − ω times the factor of p. So times that, a zero of the field is a multiple
            // of the modulus, of which `tighten` leaves nothing. Carried limbs cannot cancel.
            let ([a, b], mut lanes) = (total([self], [other]), 0b1111);
            let rest = tighten([carry(sum(&a, &b)), carry(sum(&b, &difference(&b, &a)))]);
            for limb in rest.0.as_flattened() {
                lanes &= _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_EQ_OQ>(*limb, splat(0.)));
            }
            lanes as Lanes
        }
    }

    #[inline(always)]
    fn select(&self, lanes: Lanes, other: &Self) -> Self {
        let mut limbs = self.0;
        // SAFETY: `self` exists.
        unsafe {
            let mask = fma::signs(lanes);
            unroll!(I => {
                let limb = &mut limbs[I / 4][I % 4];
                *limb = fma::blend(*limb, other.0[I / 4][I % 4], mask)
            });
        }
        Self(limbs)
    }
}

// Each kind of product is one function, so that its columns go from the registers to the result.

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn mul_sub<const N: usize>(a: &Limbs, b: &Limbs, minus: [&Limbs; N]) -> Limbs {
    // SAFETY: this function has the instructions.
    unsafe { product::<false, N>(a, b, None, minus) }
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn square_sub<const N: usize>(a: &Limbs, minus: [&Limbs; N]) -> Limbs {
    // SAFETY: this function has the instructions.
    unsafe { product::<true, N>(a, a, None, minus) }
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn mul_assign(a: &mut Limbs, b: &Limbs) {
    // SAFETY: this function has the instructions.
    *a = unsafe { product::<false, 0>(a, b, None, []) };
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn eighth_add_mul(sum: &mut Limbs, a: &Limbs, b: &Limbs) {
    // SAFETY: this function has the instructions.
    *sum = unsafe { product::<false, 0>(a, b, Some(sum), []) };
}

// Each function below needs the instructions. `target_feature` cannot go with `inline(always)`.

/// `len` bits of each lane's integer, from `start` up.
#[inline(always)]
unsafe fn bits(words: &Words, start: usize, len: usize) -> __m256d {
    let of = |lane: usize| super::bits(&words[lane].l, start, len) as i64 as f64;
    // SAFETY: the caller's.
    unsafe { _mm256_setr_pd(of(0), of(1), of(2), of(3)) }
}

/// Each lane's integer. It must be positive, and its limbs within 2⁵¹ of zero.
#[inline(always)]
unsafe fn integers(limbs: Part) -> [blst_fp; 4] {
    // SAFETY: the caller's, and any bytes are a value of either type.
    let limbs = unsafe { transmute::<Part, [[i64; 4]; 4]>(sum(&limbs, &[splat(ROUNDER); 4])) };
    array::from_fn(|lane| {
        let mut rest = 0i64;
        let take = |i: usize| {
            // The lower bits of a rounded sum are its integer.
            let limb = limbs[i][lane].wrapping_sub(ROUNDER.to_bits() as i64).wrapping_add(rest);
            rest = limb >> 49;
            limb as u64 & ((1 << 49) - 1)
        };
        pack::<4>(array::from_fn(take), 49)
    })
}

#[inline(always)]
unsafe fn total<const A: usize, const N: usize>(
    plus: [&Avx2Field; A],
    minus: [&Avx2Field; N],
) -> Limbs {
    // SAFETY: the caller's. The compiler leaves out an addition to minus zero.
    unsafe {
        let [mut a, mut b] = [[splat(-0.); 4]; 2];
        for Avx2Field(term) in plus {
            (a, b) = (sum(&a, &term[0]), sum(&b, &term[1]));
        }
        for Avx2Field(term) in minus {
            (a, b) = (difference(&a, &term[0]), difference(&b, &term[1]));
        }
        [a, b]
    }
}

/// Takes off the multiple of the modulus that the top limbs say is nearest.
#[inline(always)]
unsafe fn tighten(limbs: Limbs) -> Avx2Field {
    // SAFETY: the caller's.
    unsafe {
        let times = [nearest(limbs[0][3], -RECIPROCAL), nearest(limbs[1][3], -RECIPROCAL)];
        let [a, b] = add_modulus(limbs, times);
        Avx2Field([carry(a), carry(b)])
    }
}

/// Adds u + v·ω times the modulus, with no carry. Both must be small.
#[inline(always)]
unsafe fn add_modulus([mut a, mut b]: Limbs, [u, v]: [__m256d; 2]) -> Limbs {
    // SAFETY: the caller's.
    unsafe {
        unroll!(I in [0, 1, 2, 3] => {
            a[I] = _mm256_fmadd_pd(u, splat(MODULUS[I]), a[I]);
            b[I] = _mm256_fmadd_pd(v, splat(MODULUS[I] - MODULUS[4 + I]), b[I])
        });
        unroll!(I in [0, 1] => {
            a[I] = _mm256_fnmadd_pd(v, splat(MODULUS[4 + I]), a[I]);
            b[I] = _mm256_fmadd_pd(u, splat(MODULUS[4 + I]), b[I])
        });
    }
    [a, b]
}
