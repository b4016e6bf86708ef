//! [`Field`] on the products of `product.rs`.

use std::{arch::x86_64::*, array, hint::black_box, mem::transmute};

use super::{
    Ifma,
    bound::Bound,
    field::{Fp, Sum, splat},
    limbs::{MASK, P},
};
use crate::bls::field::{Field, Lanes, Words, pack};

/// Eight elements, each in eight limbs of 52 bits.
#[derive(Clone, Copy)]
pub struct IfmaField(pub(super) Fp);

/// One element's limbs.
#[derive(Clone, Copy)]
pub struct Single(__m512i);

type Limbs = [__m512i; 8];

impl Field for IfmaField {
    const LANES: usize = 8;
    const SHIFT: u32 = 416;
    const CHAIN_POINTS_MIN: usize = 208;
    type Single = Single;

    fn is_supported() -> bool {
        Ifma::detect().is_some()
    }

    #[inline(always)]
    fn with_instructions<T>(&self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512ifma,avx512dq")]
        fn run<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` exists.
        unsafe { run(work) }
    }

    #[inline(always)]
    unsafe fn from_words(words: &Words) -> Self {
        // SAFETY: the caller has checked for the instructions, and each load reads six words.
        unsafe {
            let mut limbs = [splat(0); 8];
            for (row, element) in limbs.iter_mut().zip(words) {
                *row = _mm512_maskz_loadu_epi64(0b11_1111, element.l.as_ptr().cast());
            }
            let words = transpose(limbs);
            for (i, limb) in limbs.iter_mut().enumerate() {
                let (word, shift) = (52 * i / 64, 52 * i as u64 % 64);
                let low = _mm512_srlv_epi64(words[word], splat(shift));
                let high = _mm512_sllv_epi64(words[word + 1], splat(64 - shift));
                *limb = _mm512_and_si512(_mm512_or_si512(low, high), splat(MASK));
            }
            Self(wrap(limbs))
        }
    }

    #[inline(always)]
    fn to_words(&self) -> Words {
        // SAFETY: `self` exists, and any bytes are a value of either type.
        let lanes: [[u64; 8]; 8] = unsafe { transmute(transpose(self.0.limbs)) };
        array::from_fn(|lane| pack(lanes[lane], 52))
    }

    #[inline(always)]
    fn gather<'a>(single: impl Fn(usize) -> &'a Single) -> Self {
        let mut rows = [single(0).0; 8];
        for (lane, row) in rows.iter_mut().enumerate().skip(1) {
            *row = single(lane).0;
        }
        // SAFETY: only `scatter` makes a `Single`.
        Self(wrap(unsafe { transpose(rows) }))
    }

    #[inline(always)]
    fn scatter(&self, mut put: impl FnMut(usize, Single)) {
        // SAFETY: `self` exists.
        for (lane, row) in unsafe { transpose(self.0.limbs) }.into_iter().enumerate() {
            put(lane, Single(row));
        }
    }

    #[inline(always)]
    fn mul_sub<const N: usize>(&self, other: &Self, minus: [&Self; N]) -> Self {
        // SAFETY: `self` exists.
        unsafe { subtract(self.0.mul_lazy(&other.0), minus) }
    }

    #[inline(always)]
    fn square_sub<const N: usize>(&self, minus: [&Self; N]) -> Self {
        // SAFETY: `self` exists.
        unsafe { subtract(self.0.square_lazy(), minus) }
    }

    #[inline(always)]
    fn mul_add_eighth(&self, other: &Self, term: &Self) -> Self {
        /// p is 3 modulo 8. Lane n has the multiple of it that makes n divisible by 8.
        static MULTIPLES: Limbs = {
            let (mut table, mut n) = ([0u64; 64], 0);
            while n < 64 {
                table[n] = (5 * n as u64 % 8) * P[n / 8];
                n += 1;
            }
            // SAFETY: any bytes are a value of either type.
            unsafe { transmute(table) }
        };
        // SAFETY: `self` exists.
        unsafe {
            let mut limbs = self.0.mul_lazy(&other.0).0.limbs;
            for i in 0..8 {
                let multiple = _mm512_permutexvar_epi64(term.0.limbs[0], MULTIPLES[i]);
                let whole = _mm512_add_epi64(term.0.limbs[i], multiple);
                limbs[i] = _mm512_add_epi64(limbs[i], _mm512_srli_epi64::<3>(whole));
                if i > 0 {
                    let rest = _mm512_slli_epi64::<49>(_mm512_and_si512(whole, splat(7)));
                    limbs[i - 1] = _mm512_add_epi64(limbs[i - 1], rest);
                }
            }
            tighten(limbs)
        }
    }

    #[inline(always)]
    fn loose<const A: usize, const N: usize>(plus: [&Self; A], minus: [&Self; N]) -> Self {
        const { assert!(A + N > 0) };
        // SAFETY: a term exists.
        unsafe {
            let offset = Sum::multiple_of_p(2 * N as u64).0.limbs;
            Self(Sum(wrap(total(offset, plus, minus))).carry())
        }
    }

    #[inline(always)]
    fn tight<const A: usize, const N: usize>(plus: [&Self; A], minus: [&Self; N]) -> Self {
        const { assert!(A + N > 0) };
        // SAFETY: a term exists.
        unsafe { tighten(total([splat(0); 8], plus, minus)) }
    }

    #[inline(always)]
    fn equal(&self, other: &Self) -> Lanes {
        // The only multiple of p that `tighten` leaves is p itself.
        let (difference, mut lanes) = (Self::tight([self], [other]), Lanes::MAX);
        for (limb, of_p) in difference.0.limbs.into_iter().zip(P) {
            // SAFETY: `self` exists.
            lanes &= unsafe { _mm512_cmpeq_epi64_mask(limb, splat(of_p)) };
        }
        lanes
    }

    #[inline(always)]
    fn select(&self, lanes: Lanes, other: &Self) -> Self {
        let mut limbs = self.0.limbs;
        // SAFETY: `self` exists.
        unsafe {
            // A compiler that knew this for a mask would put it on the loads, which might then skip.
            let mask = black_box(_mm512_movm_epi64(lanes));
            for (limb, other) in limbs.iter_mut().zip(&other.0.limbs) {
                *limb = _mm512_ternarylogic_epi64::<0xca>(mask, *other, *limb);
            }
        }
        Self(wrap(limbs))
    }
}

/// `Element` keeps the bounds here, so `Bound` is given none to follow.
#[inline(always)]
fn wrap(limbs: Limbs) -> Fp {
    Fp { limbs, bound: Bound::at_most(2) }
}

// Each function below needs the instructions. `target_feature` cannot go with `inline(always)`.

#[inline(always)]
unsafe fn subtract<const N: usize>(product: Sum, minus: [&IfmaField; N]) -> IfmaField {
    // SAFETY: the caller's.
    unsafe {
        if N == 0 { IfmaField(product.carry()) } else { tighten(total(product.0.limbs, [], minus)) }
    }
}

#[inline(always)]
unsafe fn total<const A: usize, const N: usize>(
    mut limbs: Limbs,
    plus: [&IfmaField; A],
    minus: [&IfmaField; N],
) -> Limbs {
    // SAFETY: the caller's.
    unsafe {
        for (i, limb) in limbs.iter_mut().enumerate() {
            for term in plus {
                *limb = _mm512_add_epi64(*limb, term.0.limbs[i]);
            }
            for term in minus {
                *limb = _mm512_sub_epi64(*limb, term.0.limbs[i]);
            }
        }
    }
    limbs
}

/// Takes a sum between −6p and 6p to above zero and below 1.1p, by a guess from its top limb.
///
/// The guess is made 1,024 units of that limb too low, which is more than rounding and the carries
/// of the lower limbs can make up.
#[inline(always)]
unsafe fn tighten(mut limbs: Limbs) -> IfmaField {
    const TOP: u64 = P[7] + 1;
    /// Each limb of 7p, 6p, and so on down to −8p.
    static MULTIPLES: [[__m512i; 2]; 8] = {
        let (mut table, mut n) = ([0i64; 128], 0);
        while n < 128 {
            table[n] = (7 - (n % 16) as i64) * P[n / 16] as i64;
            n += 1;
        }
        // SAFETY: any bytes are a value of either type.
        unsafe { transmute(table) }
    };
    // SAFETY: the caller's.
    unsafe {
        let top = _mm512_add_epi64(limbs[7], splat(7 * TOP - 1024));
        let guess = _mm512_madd52hi_epu64(splat(0), top, splat((1 << 52) / TOP));
        for (limb, [low, high]) in limbs.iter_mut().zip(&MULTIPLES) {
            *limb = _mm512_add_epi64(*limb, _mm512_permutex2var_epi64(*low, guess, *high));
        }
        IfmaField(Sum(wrap(limbs)).carry())
    }
}

#[inline(always)]
unsafe fn transpose(mut rows: Limbs) -> Limbs {
    // SAFETY: the caller's.
    unsafe {
        let even = _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14);
        let odd = _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15);
        for _ in 0..3 {
            let old = rows;
            for i in 0..4 {
                rows[i] = _mm512_permutex2var_epi64(old[2 * i], even, old[2 * i + 1]);
                rows[i + 4] = _mm512_permutex2var_epi64(old[2 * i], odd, old[2 * i + 1]);
            }
        }
    }
    rows
}
