//! Between our field elements and blst's, which are six 64-bit words times 2³⁸⁴. And inversion,
//! which blst does faster.

use std::{arch::x86_64::*, array, mem};

use blst::{blst_fp, blst_fp_inverse, blst_fp_mul};

use super::{
    bound::Bound,
    constants::ONE,
    field::{Fp, Lanes},
    limbs::{Constant, MASK},
};

impl Fp {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn load(elements: [blst_fp; 8]) -> Self {
        let limb = |element: &blst_fp, i: usize| {
            let word = |n: usize| u128::from(element.l.get(n).copied().unwrap_or(0));
            ((word(52 * i / 64) | word(52 * i / 64 + 1) << 64) >> (52 * i % 64)) as u64 & MASK
        };
        let limbs = array::from_fn(|i| vector(array::from_fn(|lane| limb(&elements[lane], i))));
        let foreign = Self { limbs, bound: Bound::at_most(1) };
        foreign.mul(&Self::splat(&const { Constant::power_of_two(2 * 416 - 384) }))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn store(&self) -> [blst_fp; 8] {
        let limbs = self.times_power_of_two(&const { Constant::power_of_two(384) }).map(words);
        array::from_fn(|lane| {
            let mut l = [0; 7];
            for (i, limb) in limbs.iter().enumerate() {
                let shifted = u128::from(limb[lane]) << (52 * i % 64);
                l[52 * i / 64] |= shifted as u64;
                l[52 * i / 64 + 1] |= (shifted >> 64) as u64;
            }
            blst_fp { l: array::from_fn(|i| l[i]) }
        })
    }
}

/// Inverts every element for three products each, and one inversion in all.
///
/// Returns the lanes of each that were zero. They are left as one.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn invert_all(elements: &mut [Fp]) -> Vec<Lanes> {
    let one = Fp::splat(&ONE);
    let (mut zeros, mut before, mut product) = (Vec::new(), Vec::new(), one);
    for element in elements.iter_mut() {
        let zero = element.is_zero();
        *element = element.select(zero, &one);
        zeros.push(zero);
        before.push(product);
        product = product.mul(element);
    }
    let mut inverse = Fp::load(invert_lanes(product.store()));
    for (element, before) in elements.iter_mut().zip(&before).rev() {
        (*element, inverse) = (inverse.mul(before), inverse.mul(element));
    }
    zeros
}

/// The same trick across the lanes. blst's inversion takes constant time.
fn invert_lanes(mut elements: [blst_fp; 8]) -> [blst_fp; 8] {
    let mul = |a: blst_fp, b: blst_fp| {
        let mut product = blst_fp::default();
        // SAFETY: references only.
        unsafe { blst_fp_mul(&mut product, &a, &b) };
        product
    };
    let mut products = elements;
    for i in 1..8 {
        products[i] = mul(products[i - 1], elements[i]);
    }
    let mut inverse = blst_fp::default();
    // SAFETY: references only.
    unsafe { blst_fp_inverse(&mut inverse, &products[7]) };
    for i in (1..8).rev() {
        (elements[i], inverse) = (mul(inverse, products[i - 1]), mul(inverse, elements[i]));
    }
    elements[0] = inverse;
    elements
}

/// One word in each lane.
#[inline]
pub fn vector(words: [u64; 8]) -> __m512i {
    // SAFETY: both are 64 bytes, and any bytes are a value of either.
    unsafe { mem::transmute(words) }
}

#[inline]
fn words(vector: __m512i) -> [u64; 8] {
    // SAFETY: both are 64 bytes, and any bytes are a value of either.
    unsafe { mem::transmute(vector) }
}
