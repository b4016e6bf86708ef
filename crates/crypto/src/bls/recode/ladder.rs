//! Rewrites a secret multiplier so that multiplying takes 32 doublings and 65 additions.
//!
//! The group's order is below Z⁴, so k = k₀ + k₁·Z + k₂·Z² + k₃·Z³ with parts of 64 bits. Each
//! part is split again, as low + high·A. The subgroup check of a point P passes through A·P, Z·P
//! and A·Z·P, and multiplying by Z² is all but free. So the doublings for all but 32 bits have been
//! done already.
//!
//! The four low parts are written with the same sign in each binary place (Faz-Hernández, Longa
//! and Sánchez, 2013), so each place adds or subtracts one of eight sums of P, Z·P, Z²·P and Z³·P.
//! The four high parts do the same with A·P.

use std::array;

use subtle::{Choice, ConditionallySelectable};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::divide;
use crate::bls::curve::{Scalar, Z};

/// The upper half of Z's bits.
pub const A: u64 = Z >> 32;

pub const PLACES: usize = 33;

/// The bit of a digit that says "subtract". The three below it stand for Z, Z² and Z³.
pub const NEGATIVE: u8 = 8;

/// The digits of a multiplier's low parts and of its high parts, least significant first.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Digits(pub [[u8; PLACES]; 2]);

impl Digits {
    pub fn new(multiplier: &Scalar) -> Self {
        // k₀ must be odd. Z is even and the order is odd, so either k or −k will do.
        let mut bytes = Zeroizing::new(multiplier.encode());
        let negated = Zeroizing::new(multiplier.negate().encode());
        let is_even = !bytes[31] & 1;
        for (byte, other) in bytes.iter_mut().zip(negated.iter()) {
            byte.conditional_assign(other, Choice::from(is_even));
        }

        let (mut lows, mut highs) = (Zeroizing::new([0; 4]), Zeroizing::new([0; 4]));
        for index in 0..4 {
            let part = divide(&mut *bytes, Z);
            // Both halves of k₀ are odd, since A is even, and its low half is between ±A.
            // The other parts round to the nearest: low is within ±A/2, and high from 0 to 2³².
            let (rounding, odd) = if index == 0 { (0, 1) } else { (A / 2, 0) };
            let mut quotient = Zeroizing::new(part.wrapping_add(rounding).to_be_bytes());
            divide(&mut *quotient, A);
            let high = u64::from_be_bytes(*quotient) | odd;
            (lows[index], highs[index]) =
                (part.wrapping_sub(high.wrapping_mul(A)) as i64, high as i64);
        }
        Self([align(&mut lows, is_even), align(&mut highs, is_even)])
    }
}

/// Uses up `parts`. The first is odd, so it is a sum of ±2^place with one term for every place.
///
/// Each of the others is a sum of some of those terms. That reaches from the total of the negative
/// ones to that of the positive: beyond ±A/2 if the first is between ±A, and 2³² if it is positive.
fn align(parts: &mut [i64; 4], negate: u8) -> [u8; PLACES] {
    let [first, others @ ..] = parts;
    *first = first.wrapping_add((1 << PLACES) - 1) >> 1;
    let digits = array::from_fn(|place| {
        let minus = !(*first >> place) & 1;
        let mut digit = (minus as u8 ^ negate) << NEGATIVE.ilog2();
        for (bit, part) in others.iter_mut().enumerate() {
            digit |= (*part as u8 & 1) << bit;
            *part = (*part >> 1).wrapping_add(*part & minus);
        }
        digit
    });
    assert!(others[0] | others[1] | others[2] == 0, "a part was out of range");
    digits
}
