//! Single elements of the base field, by blst.

#![allow(unsafe_code)]

use std::mem::MaybeUninit;

use blst::*;

/// Calls a function of blst whose first argument is its result, and whose others are references.
macro_rules! call {
    ($function:ident($($argument:expr),*)) => {{
        let mut result = MaybeUninit::<blst_fp>::uninit();
        // SAFETY: the function reads only its arguments, and writes the whole result.
        unsafe {
            $function(result.as_mut_ptr(), $($argument),*);
            result.assume_init()
        }
    }};
}

/// Reduces a big-endian integer of any length.
pub fn reduce(bytes: &[u8]) -> blst_fp {
    call!(blst_fp_from_be_bytes(bytes.as_ptr(), bytes.len()))
}

#[inline(always)]
pub fn add(a: &blst_fp, b: &blst_fp) -> blst_fp {
    call!(blst_fp_add(a, b))
}

#[inline(always)]
pub fn sub(a: &blst_fp, b: &blst_fp) -> blst_fp {
    call!(blst_fp_sub(a, b))
}

#[inline(always)]
pub fn mul(a: &blst_fp, b: &blst_fp) -> blst_fp {
    call!(blst_fp_mul(a, b))
}

#[inline(always)]
pub fn square(a: &blst_fp) -> blst_fp {
    call!(blst_fp_sqr(a))
}

/// `None` for zero. The time does not depend on any other element.
pub fn invert(a: &blst_fp) -> Option<blst_fp> {
    (a.l.iter().fold(0, |any, word| any | word) != 0).then(|| call!(blst_fp_inverse(a)))
}
