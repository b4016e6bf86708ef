//! [`Field`] on the products of `product.rs`.

use std::{
    arch::{asm, x86_64::*},
    array,
    mem::transmute,
};

use super::{
    bound::Bound,
    field::{Fp, Sum},
    limbs::{BITS, P, SHIFT},
    product::Product,
};
use crate::{
    avx512::{self, splat, transpose},
    bls::{
        field::{Field, Lanes, Words, pack},
        fp,
    },
    instructions::requires,
};

/// Eight elements, each in eight limbs of 51 bits.
#[derive(Clone, Copy)]
pub struct IfmaField(pub(super) Fp);

/// One element's limbs.
#[derive(Clone, Copy)]
pub struct Single(__m512i);

type Limbs = [__m512i; 8];

requires!(IfmaField, avx512);

impl Field for IfmaField {
    const LANES: usize = 8;
    const SHIFT: u32 = SHIFT;
    const CHAIN_POINTS_MIN: usize = 208;
    type Single = Single;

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
                *limb = avx512::limb(&words, i);
            }
            Self(wrap(limbs))
        }
    }

    #[inline(always)]
    fn to_words(&self) -> Words {
        // SAFETY: `self` exists, and any bytes are a value of either type.
        let lanes: [[u64; 8]; 8] = unsafe { transmute(transpose(self.0.limbs)) };
        // Adding nothing takes off p if it can.
        array::from_fn(|lane| fp::add(&pack(lanes[lane], BITS as usize), &Default::default()))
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
        unsafe {
            if N == 0 { Self(self.0.mul(&other.0)) } else { mul_sub(&self.0, &other.0, minus) }
        }
    }

    #[inline(always)]
    fn square_sub<const N: usize>(&self, minus: [&Self; N]) -> Self {
        // SAFETY: `self` exists.
        unsafe { square_sub(&self.0, minus) }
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
            let mask = opaque(_mm512_movm_epi64(lanes));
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

/// Hides a value from the compiler. `black_box` would also send every other register through memory.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn opaque(mut vector: __m512i) -> __m512i {
    // SAFETY: it has no instruction.
    unsafe {
        asm!("/* {} */", inout(zmm_reg) vector, options(pure, nomem, nostack, preserves_flags))
    };
    vector
}

// Each kind of product is one function, so that its columns go from the registers to the result.

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn mul_sub<const N: usize>(a: &Fp, b: &Fp, minus: [&IfmaField; N]) -> IfmaField {
    // SAFETY: this function has the instructions.
    unsafe { subtract(Product::of(&[(a, b)]).reduce(), minus) }
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn square_sub<const N: usize>(a: &Fp, minus: [&IfmaField; N]) -> IfmaField {
    // SAFETY: this function has the instructions.
    unsafe { subtract(Product::square(a).reduce(), minus) }
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn mul_assign(a: &mut Fp, b: &Fp) {
    // SAFETY: this function has the instructions.
    *a = unsafe { Product::of(&[(a, b)]).reduce() }.carry();
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn eighth_add_mul(sum: &mut Fp, a: &Fp, b: &Fp) {
    // SAFETY: this function has the instructions.
    *sum = unsafe { Product::of(&[(a, b)]).plus_eighth(sum).reduce() }.carry();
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
