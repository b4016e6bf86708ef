//! Integers as eight limbs of 52 bits, least significant first, and constants made at compile time.

use crate::bls::field;

pub const BITS: u32 = 52;
pub const MASK: u64 = (1 << BITS) - 1;

pub type Limbs = [u64; 8];

/// The field's order.
pub const P: Limbs = {
    let (mut limbs, mut i) = ([0; 8], 0);
    while i < 8 {
        limbs[i] = field::limb(&field::P, BITS as usize, i);
        i += 1;
    }
    limbs
};

/// −1/p modulo 2⁵².
pub const MINUS_P_INVERSE: u64 = 0x3_fffc_fffc_fffd;

/// One in our Montgomery form, which is an element times 2⁴¹⁶.
pub const ONE: Constant = Constant::power_of_two(8 * BITS);

/// The limbs of a number below p.
pub struct Constant(pub Limbs);

impl Constant {
    /// 2^`exponent` modulo p as it is, for moving between forms.
    pub const fn power_of_two(exponent: u32) -> Self {
        Self(shift_left([1, 0, 0, 0, 0, 0, 0, 0], exponent))
    }
}

/// `value · 2^bits` modulo p, for a value below p.
const fn shift_left(mut value: Limbs, mut bits: u32) -> Limbs {
    while bits > 0 {
        value = match double_minus(&value, &P) {
            Some(reduced) => reduced,
            None => double_minus(&value, &[0; 8]).expect("it is not negative"),
        };
        bits -= 1;
    }
    value
}

/// `2a − b`, unless that is negative.
const fn double_minus(a: &Limbs, b: &Limbs) -> Option<Limbs> {
    let (mut result, mut carry, mut i) = ([0; 8], 0, 0);
    while i < 8 {
        let limb = 2 * a[i] as i64 - b[i] as i64 + carry;
        (result[i], carry) = (limb as u64 & MASK, limb >> BITS);
        i += 1;
    }
    if carry < 0 { None } else { Some(result) }
}
