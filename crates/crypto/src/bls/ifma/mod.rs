//! Curve arithmetic on eight field elements at once, with the 52-bit multiplier of AVX-512 IFMA.
//!
//! It takes and returns blst's affine points, and every verdict is the one that blst would give.
//! Read `field.rs` and `product.rs` first, then `jacobian.rs` and `projective.rs`, then the
//! algorithms: `subgroup.rs`, `multiply.rs`, `sums.rs`, `weighted.rs` and `hash.rs`. The pairing
//! stands apart, in `fp12.rs`, `lines.rs` and `pairing.rs`.

#![allow(unsafe_code)]

mod affine;
mod bound;
mod constants;
mod convert;
mod field;
mod fp12;
mod hash;
mod jacobian;
mod limbs;
mod lines;
mod multiply;
mod pairing;
mod product;
mod projective;
mod subgroup;
mod sums;
#[cfg(test)]
mod tests;
mod weighted;

use blst::{blst_fp12, blst_p1_affine, blst_p2_affine};
pub use lines::Lines;

use super::recode::Digits;

/// Proof that this processor has the instructions. Every `unsafe` below rests on it alone.
#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        let present =
            is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq");
        present.then_some(Self(()))
    }

    /// Whether each point is in G1 and is not infinity.
    pub fn check(self, points: &[blst_p1_affine]) -> Vec<bool> {
        // SAFETY: `self` exists.
        unsafe { subgroup::check(points) }
    }

    /// For each point that passes that check, three multiples that were made on the way.
    pub fn multiples(self, points: &[blst_p1_affine]) -> Vec<Option<[blst_p1_affine; 3]>> {
        // SAFETY: `self` exists.
        unsafe { subgroup::multiples(points) }
    }

    /// Multiplies in constant time, given each point of G1 followed by its `multiples`.
    /// Infinity means that this product must be made some other way.
    pub fn multiply(self, items: &[([blst_p1_affine; 4], &Digits)]) -> Vec<blst_p1_affine> {
        // SAFETY: `self` exists.
        unsafe { multiply::multiply(items) }
    }

    /// `Σ weight · point` for each strand, where each `u64` stands for a weight of its own.
    pub fn vartime_weighted_sums(
        self,
        strands: &[(&[blst_p1_affine], &[u64])],
    ) -> Vec<blst_p1_affine> {
        // SAFETY: `self` exists.
        unsafe { weighted::sums(strands) }
    }

    /// `Σ coefficient · point` for each row of `coefficients.len()` points.
    pub fn vartime_row_sums(
        self,
        points: &[blst_p1_affine],
        coefficients: &[i128],
    ) -> Vec<blst_p1_affine> {
        // SAFETY: `self` exists.
        unsafe { sums::rows(points, coefficients) }
    }

    /// For each message, the point that becomes its hash when the cofactor is cleared.
    pub fn map(self, messages: &[&[u8; 32]]) -> Option<Vec<blst_p1_affine>> {
        // SAFETY: `self` exists.
        unsafe { hash::map(messages) }
    }

    /// What a member of G2 brings to every pairing. `None` means that blst must pair this one.
    pub fn lines(self, key: &blst_p2_affine) -> Option<Lines> {
        // SAFETY: `self` exists.
        unsafe { Lines::new(key) }
    }

    /// The product of the pairings of any points on the curve, each with its key.
    pub fn pair(self, pairs: &[(blst_p1_affine, &Lines)]) -> blst_fp12 {
        // SAFETY: `self` exists.
        unsafe { pairing::product(pairs) }
    }
}
