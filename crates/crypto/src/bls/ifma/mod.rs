//! Eight field elements at once, with the 52-bit multiplier of AVX-512 IFMA, and a pairing on them.
//!
//! Read `field.rs` and `product.rs` first. `lanes.rs` makes a back end of them. The pairing is in
//! `fp12.rs`, `lines.rs` and `pairing.rs`, and gives the values that blst's does.

#![allow(unsafe_code)]

mod bound;
mod convert;
mod field;
mod fp12;
mod lanes;
mod limbs;
mod lines;
mod pairing;
mod product;

use blst::{blst_fp12, blst_p1_affine, blst_p2_affine};
pub use lanes::IfmaField;
pub use lines::Lines;

/// Proof that this processor has the instructions. Every `unsafe` below rests on it alone.
#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        crate::avx512::is_supported().then_some(Self(()))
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
