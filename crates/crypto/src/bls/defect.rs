//! The pairing, and what it says of a signature.
//!
//! A pairing takes any point on the curve, and sees only its part in G1. For this one is a power
//! of Tate's, whose argument counts only up to multiples of the group's order r, and a point of
//! small order is r times another. So sums need not have their cofactor cleared to be paired.

#![allow(unsafe_code)]

use std::sync::{Arc, LazyLock, OnceLock};

use blst::*;

use super::{
    backend::Backend,
    curve::{CurvePoint, G2, Scalar, Z},
    ifma::{Ifma, Lines},
};

/// How far a signature is from being right: a value of the pairing that is one if it is right.
///
/// The defect of a sum of signatures is the product of their defects.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Defect(blst_fp12);

/// A member of G2 other than infinity. From its first batch on, it and its clones keep its lines.
#[derive(Clone)]
pub struct Prepared {
    pub point: G2,
    lines: Arc<OnceLock<Option<Lines>>>,
}

impl Defect {
    /// `Π e(point, key)`.
    pub fn of(backend: Backend, pairs: &[(CurvePoint, &Prepared)]) -> Self {
        let by_ifma = |ifma: Ifma| {
            let pairs = pairs.iter().map(|(point, key)| Some((point.0, key.lines(ifma)?)));
            Some(ifma.pair(&pairs.collect::<Option<Vec<_>>>()?))
        };
        Self(backend.0.and_then(by_ifma).unwrap_or_else(|| by_blst(pairs)))
    }

    pub fn is_none(&self) -> bool {
        // SAFETY: references only.
        unsafe { blst_fp12_is_one(&self.0) }
    }

    /// What is left of a sum's defect without that of one part.
    pub fn without(&self, part: &Self) -> Self {
        let mut rest = part.0;
        let out = &raw mut rest;
        // SAFETY: `out` points to a live local, and blst allows an output to alias an input.
        unsafe {
            // Among the pairing's values, the conjugate is the inverse.
            blst_fp12_conjugate(out);
            blst_fp12_mul(out, out, &self.0);
        }
        Self(rest)
    }
}

impl Prepared {
    /// Minus the generator. Paired with a right signature, it cancels the message and the key.
    pub fn base() -> &'static Self {
        static BASE: LazyLock<Prepared> = LazyLock::new(|| Prepared::minus_generator_over(1));
        &BASE
    }

    /// The same for a message that is yet to be multiplied by Z + 1: the other side is divided.
    pub fn base_for_mapped() -> &'static Self {
        static BASE: LazyLock<Prepared> = LazyLock::new(|| Prepared::minus_generator_over(Z + 1));
        &BASE
    }

    fn minus_generator_over(divisor: u64) -> Self {
        G2::mul_generator(&Scalar::reduce_nonzero(&divisor.to_be_bytes()).invert().negate()).into()
    }

    fn lines(&self, ifma: Ifma) -> Option<&Lines> {
        self.lines.get_or_init(|| ifma.lines(&self.point.0)).as_ref()
    }
}

impl From<G2> for Prepared {
    fn from(point: G2) -> Self {
        Self { point, lines: Arc::default() }
    }
}

fn by_blst(pairs: &[(CurvePoint, &Prepared)]) -> blst_fp12 {
    // Infinity pairs to one, but blst's loop over many pairs does not know that.
    let (points, keys): (Vec<_>, Vec<_>) = pairs
        .iter()
        .filter(|(point, _)| !point.is_infinity())
        .map(|(point, key)| (&raw const point.0, &raw const key.point.0))
        .unzip();

    // SAFETY: blst returns a pointer to a constant.
    let mut product = unsafe { *blst_fp12_one() };
    if !points.is_empty() {
        let out = &raw mut product;
        // SAFETY: both lists hold `points.len()` pointers to values that outlive the call.
        unsafe {
            blst_miller_loop_n(out, keys.as_ptr(), points.as_ptr(), points.len());
            blst_final_exp(out, out);
        }
    }
    product
}
