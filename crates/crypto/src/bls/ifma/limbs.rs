//! Integers as eight limbs of 52 bits, least significant first, and constants made at compile time.

pub const BITS: u32 = 52;
pub const MASK: u64 = (1 << BITS) - 1;

pub type Limbs = [u64; 8];

/// The field's order, a little under 2³⁸¹.
pub const P: Limbs = parse(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf\
     6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab",
);

/// −1/p modulo 2⁵².
pub const MINUS_P_INVERSE: u64 = {
    // Each of Newton's steps doubles the number of right bits.
    let (mut inverse, mut steps) = (1u64, 0);
    while steps < 6 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(P[0].wrapping_mul(inverse)));
        steps += 1;
    }
    inverse.wrapping_neg() & MASK
};

/// The limbs of a number below p.
pub struct Constant(pub Limbs);

impl Constant {
    /// A field element in our Montgomery form, which is the element times 2⁴¹⁶.
    pub const fn new(hex: &str) -> Self {
        Self(shift_left(parse(hex), 8 * BITS))
    }

    /// 2^`exponent` modulo p as it is, for moving between forms.
    pub const fn power_of_two(exponent: u32) -> Self {
        Self(shift_left(parse("1"), exponent))
    }
}

const fn parse(hex: &str) -> Limbs {
    let (digits, mut limbs, mut i) = (hex.as_bytes(), [0; 8], 0);
    while i < digits.len() {
        let digit = (digits[digits.len() - 1 - i] as char).to_digit(16).expect("a hex digit");
        limbs[i / 13] |= (digit as u64) << (4 * (i % 13));
        i += 1;
    }
    limbs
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
