//! Eight field elements at once, with the 52-bit multiplier of AVX-512 IFMA, and a pairing on them.
//!
//! Read `field.rs` and `product.rs` first. `lanes.rs` makes a back end of them. The pairing's last
//! steps are in `fp12.rs` and `pairing.rs`, and give the values that blst's does.

#![allow(unsafe_code)]

mod bound;
mod convert;
mod field;
mod fp12;
mod lanes;
mod limbs;
mod pairing;
mod product;

use blst::blst_fp12;
pub use lanes::IfmaField;

use super::miller::DIGITS;

/// Proof that this processor has the instructions. Every `unsafe` below rests on it alone.
#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        crate::avx512::is_supported().then_some(Self(()))
    }

    /// The same as [`miller::finish`](super::miller::finish).
    pub fn finish_pairing(self, values: &[blst_fp12; DIGITS]) -> blst_fp12 {
        // SAFETY: `self` exists.
        unsafe { pairing::finish(values) }
    }
}
