//! A secret multiplier, rewritten as digits. Nothing here branches on it, or uses it as an address.

pub mod chain;
pub mod ladder;

use subtle::{Choice, ConditionallySelectable};

use super::curve::Scalar;

/// A secret scalar, in the form of each algorithm that multiplies by it.
#[derive(Clone)]
pub struct Multiplier {
    pub scalar: Scalar,
    pub ladder: ladder::Digits,
    pub chain: chain::Digits,
}

impl From<Scalar> for Multiplier {
    fn from(scalar: Scalar) -> Self {
        Self { ladder: ladder::Digits::new(&scalar), chain: chain::Digits::new(&scalar), scalar }
    }
}

/// Divides a big-endian number in place, a bit at a time, and returns the remainder.
fn divide(number: &mut [u8], divisor: u64) -> u64 {
    let mut remainder = 0u128;
    for byte in number {
        for _ in 0..8 {
            remainder = remainder << 1 | u128::from(*byte >> 7);
            let less = remainder.wrapping_sub(divisor.into());
            let fits = (!less >> 127) as u8;
            remainder.conditional_assign(&less, Choice::from(fits));
            *byte = *byte << 1 | fits;
        }
    }
    remainder as u64
}
