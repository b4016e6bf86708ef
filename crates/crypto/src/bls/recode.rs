//! Rewrites a secret multiplier so that multiplying takes 64 doublings and 64 additions.
//!
//! The group's order is below Z⁴, so k = k₀ + k₁·Z + k₂·Z² + k₃·Z³ with parts of 64 bits. The
//! subgroup check of a point P leaves Z·P behind, and multiplying by Z² is all but free. The four
//! parts are then written with the same sign in each binary place (Faz-Hernández, Longa and
//! Sánchez, 2013), so each place adds or subtracts one of eight sums of P, Z·P, Z²·P and Z³·P.
//!
//! Nothing here branches on the multiplier.

use subtle::{Choice, ConditionallySelectable};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::curve::{Scalar, Z};

pub const DIGITS: usize = 65;

/// The bit of a digit that says "subtract". The three below it stand for Z·P, Z²·P and Z³·P.
pub const NEGATIVE: u8 = 8;

/// A multiplier's digits, least significant first.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Digits(pub [u8; DIGITS]);

impl Digits {
    pub fn new(multiplier: &Scalar) -> Self {
        // k₀ must be odd. Z is even and the order is odd, so either k or −k will do.
        let mut bytes = Zeroizing::new(multiplier.encode());
        let negated = Zeroizing::new(multiplier.negate().encode());
        let is_even = !bytes[31] & 1;
        for (byte, other) in bytes.iter_mut().zip(negated.iter()) {
            byte.conditional_assign(other, Choice::from(is_even));
        }
        let mut parts = Zeroizing::new([(); 4].map(|()| divide_by_z(&mut bytes)));

        Self(std::array::from_fn(|place| {
            // An odd number is a sum of ±2^place, where the next bit up gives the sign.
            let minus = if place < DIGITS - 1 { !(parts[0] >> place >> 1) & 1 } else { 0 };
            let mut digit = (minus as u8 ^ is_even) << NEGATIVE.ilog2();
            for (bit, part) in parts[1..].iter_mut().enumerate() {
                digit |= (*part as u8 & 1) << bit;
                *part = (*part >> 1).wrapping_add(*part & minus);
            }
            digit
        }))
    }
}

/// Divides a big-endian number in place, a bit at a time, and returns the remainder.
fn divide_by_z(number: &mut [u8; 32]) -> u64 {
    let mut remainder = 0u128;
    for byte in number {
        for _ in 0..8 {
            remainder = remainder << 1 | u128::from(*byte >> 7);
            let less = remainder.wrapping_sub(Z.into());
            let fits = (!less >> 127) as u8;
            remainder.conditional_assign(&less, Choice::from(fits));
            *byte = *byte << 1 | fits;
        }
    }
    remainder as u64
}
