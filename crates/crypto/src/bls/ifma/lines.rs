//! The half of a Miller loop that depends on the key alone, worked out once.
//!
//! The loop multiplies the key Q by Z, and evaluates the tangent or chord of each step at a point
//! (x, y). A line with slope λ through (X, Y) on the twist gives (λ·X − Y) − λ·x·w² + y·w³. The
//! final exponentiation wipes out any factor in `Fp[i]`, so this is kept as 1 + a·x·w² + b·y·w³.

use std::array;

use blst::*;

use super::field::Fp;
use crate::bls::miller::{Step, steps};

/// The a and b of each line, real part first, two lines to a vector. It takes 17 KiB.
pub struct Lines(pub(super) Vec<Fp>);

impl Lines {
    /// `key` must be in G2. `None` if it is infinity, or if a line goes through (0, 0).
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn new(key: &blst_p2_affine) -> Option<Self> {
        let (mut x, mut y, mut parts) = (key.x, key.y, Vec::new());
        for step in steps() {
            let (rise, run, other_x) = match step {
                Step::Double => (mul(add(add(x, x), x), x), add(y, y), x),
                Step::Add => (sub(y, key.y), sub(x, key.x), key.x),
            };
            let slope = mul(rise, invert(run)?);
            let constant = sub(mul(slope, x), y);
            let b = invert(constant)?;
            parts.extend([sub(blst_fp2::default(), mul(slope, b)).fp, b.fp].as_flattened());
            x = sub(sub(mul(slope, slope), x), other_x);
            y = sub(constant, mul(slope, x));
        }
        Some(Self(parts.chunks(8).map(|two| Fp::load(array::from_fn(|lane| two[lane]))).collect()))
    }
}

type Operation = unsafe extern "C" fn(*mut blst_fp2, *const blst_fp2, *const blst_fp2);

fn apply(operation: Operation, a: blst_fp2, b: blst_fp2) -> blst_fp2 {
    let mut result = blst_fp2::default();
    // SAFETY: references only.
    unsafe { operation(&mut result, &a, &b) };
    result
}

fn add(a: blst_fp2, b: blst_fp2) -> blst_fp2 {
    apply(blst_fp2_add, a, b)
}

fn sub(a: blst_fp2, b: blst_fp2) -> blst_fp2 {
    apply(blst_fp2_sub, a, b)
}

fn mul(a: blst_fp2, b: blst_fp2) -> blst_fp2 {
    apply(blst_fp2_mul, a, b)
}

fn invert(a: blst_fp2) -> Option<blst_fp2> {
    let mut inverse = blst_fp2::default();
    // SAFETY: references only.
    unsafe { blst_fp2_inverse(&mut inverse, &a) };
    (a != blst_fp2::default()).then_some(inverse)
}
