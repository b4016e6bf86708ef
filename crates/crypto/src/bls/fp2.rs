//! Single elements of `Fp[i]`, the field of the keys' curve, by blst.

#![allow(unsafe_code)]

use blst::*;

use super::fp;

pub fn add(a: blst_fp2, b: blst_fp2) -> blst_fp2 {
    apply(blst_fp2_add, a, b)
}

pub fn sub(a: blst_fp2, b: blst_fp2) -> blst_fp2 {
    apply(blst_fp2_sub, a, b)
}

pub fn mul(a: blst_fp2, b: blst_fp2) -> blst_fp2 {
    apply(blst_fp2_mul, a, b)
}

pub fn negative(a: blst_fp2) -> blst_fp2 {
    sub(blst_fp2::default(), a)
}

/// `None` for zero.
pub fn invert(a: blst_fp2) -> Option<blst_fp2> {
    let mut inverse = blst_fp2::default();
    // SAFETY: references only.
    unsafe { blst_fp2_inverse(&mut inverse, &a) };
    (a != blst_fp2::default()).then_some(inverse)
}

/// `re + im·i`.
pub fn small(re: u8, im: u8) -> blst_fp2 {
    blst_fp2 { fp: [re, im].map(|it| fp::reduce(&[it])) }
}

type Operation = unsafe extern "C" fn(*mut blst_fp2, *const blst_fp2, *const blst_fp2);

fn apply(operation: Operation, a: blst_fp2, b: blst_fp2) -> blst_fp2 {
    let mut result = blst_fp2::default();
    // SAFETY: references only.
    unsafe { operation(&mut result, &a, &b) };
    result
}
