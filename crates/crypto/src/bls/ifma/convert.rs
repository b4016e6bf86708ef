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

/// Each element's inverse, for three products each and one inversion in all. `None` if any is zero.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn inverses(elements: impl Iterator<Item = Fp>) -> Option<Vec<Fp>> {
    let mut elements: Vec<_> = elements.collect();
    let mut products = Vec::with_capacity(elements.len() + 1);
    products.push(Fp::splat(&ONE));
    for (index, element) in elements.iter().enumerate() {
        products.push(products[index].mul(element));
    }
    let product = &products[elements.len()];
    if product.is_zero() != 0 {
        return None;
    }
    let mut inverse = Fp::load(invert_lanes(product.store()));
    for (element, before) in elements.iter_mut().zip(&products).rev() {
        let (rest, own) = (inverse.mul_lazy(element), inverse.mul_lazy(before));
        inverse = rest.carry();
        *element = own.carry();
    }
    Some(elements)
}

/// Inverts in place, and returns the lanes of each element that were zero. They are left as one.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn invert_all(elements: &mut [Fp]) -> Vec<Lanes> {
    let zeros: Vec<_> = elements.iter().map(|element| element.is_zero()).collect();
    let nonzero = |index: usize| elements[index].select(zeros[index], &Fp::splat(&ONE));
    let inverses = inverses((0..elements.len()).map(nonzero)).expect("no zero is left");
    elements.copy_from_slice(&inverses);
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
