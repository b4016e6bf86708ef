//! [`Field`] by blst, which has assembly for x86-64 and aarch64. It has one lane, always below p.

use std::{array, hint::black_box};

use blst::blst_fp;

use super::{Field, Lanes, Words};
use crate::{bls::fp, instructions::Instructions};

/// One element.
#[derive(Clone, Copy)]
pub struct BlstField(blst_fp);

impl Instructions for BlstField {
    fn is_supported() -> bool {
        true
    }

    #[inline(always)]
    fn with_instructions<T>(&self, work: impl FnOnce() -> T) -> T {
        work()
    }
}

impl Field for BlstField {
    const LANES: usize = 1;
    const SHIFT: u32 = 384;
    const CHAIN_POINTS_MIN: usize = 16;
    type Single = Self;

    #[inline(always)]
    unsafe fn from_words(words: &Words) -> Self {
        Self(words[0])
    }

    #[inline(always)]
    fn to_words(&self) -> Words {
        [self.0; 8]
    }

    #[inline(always)]
    fn gather<'a>(single: impl Fn(usize) -> &'a Self) -> Self {
        *single(0)
    }

    #[inline(always)]
    fn scatter(&self, mut put: impl FnMut(usize, Self)) {
        put(0, *self);
    }

    #[inline(always)]
    fn mul_sub<const N: usize>(&self, other: &Self, minus: [&Self; N]) -> Self {
        total(fp::mul(&self.0, &other.0), &[], &minus)
    }

    #[inline(always)]
    fn square_sub<const N: usize>(&self, minus: [&Self; N]) -> Self {
        total(fp::square(&self.0), &[], &minus)
    }

    #[inline(always)]
    fn eighth_add_mul(&mut self, a: &Self, b: &Self) {
        // p is 3 modulo 8, so this multiple of it makes `self` divisible. The eighth is below p.
        let (times, mut sum) = (self.0.l[0].wrapping_mul(5) & 7, [0; 7]);
        for i in 0..6 {
            (sum[i], sum[i + 1]) = times.carrying_mul_add(super::P[i], sum[i], self.0.l[i]);
        }
        let eighth = blst_fp { l: array::from_fn(|i| sum[i] >> 3 | sum[i + 1] << 61) };
        self.0 = fp::add(&fp::mul(&a.0, &b.0), &eighth);
    }

    #[inline(always)]
    fn loose<const P: usize, const N: usize>(plus: [&Self; P], minus: [&Self; N]) -> Self {
        match plus.split_first() {
            Some((first, rest)) => total(first.0, rest, &minus),
            None => total(blst_fp::default(), &[], &minus),
        }
    }

    #[inline(always)]
    fn tight<const P: usize, const N: usize>(plus: [&Self; P], minus: [&Self; N]) -> Self {
        Self::loose(plus, minus)
    }

    #[inline(always)]
    fn equal(&self, other: &Self) -> Lanes {
        Lanes::from((0..6).fold(0, |any, i| any | self.0.l[i] ^ other.0.l[i]) == 0)
    }

    #[inline(always)]
    fn select(&self, lanes: Lanes, other: &Self) -> Self {
        // A compiler that knew this for a mask might branch on it.
        let mask = black_box(u64::from(lanes & 1).wrapping_neg());
        Self(blst_fp { l: array::from_fn(|i| self.0.l[i] & !mask | other.0.l[i] & mask) })
    }
}

#[inline(always)]
fn total(mut sum: blst_fp, plus: &[&BlstField], minus: &[&BlstField]) -> BlstField {
    for term in plus {
        sum = fp::add(&sum, &term.0);
    }
    for term in minus {
        sum = fp::sub(&sum, &term.0);
    }
    BlstField(sum)
}
