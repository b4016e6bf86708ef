//! Integers as eight limbs of 51 bits, least significant first, and constants made at compile time.

use crate::bls::field;

pub const BITS: u32 = 51;
pub const MASK: u64 = (1 << BITS) - 1;

pub type Limbs = [u64; 8];

/// The field's order.
pub const P: Limbs = {
    let (mut limbs, mut i) = ([0; 8], 0);
    while i < 8 {
        limbs[i] = field::bits(&field::P, BITS as usize * i, BITS as usize);
        i += 1;
    }
    limbs
};

/// −1/p modulo 2⁵¹.
pub const MINUS_P_INVERSE: u64 = 0x3_fffc_fffc_fffd;

/// Our Montgomery form is an element times two to this power.
pub const SHIFT: u32 = 8 * BITS;

/// One, in that form.
pub const ONE: Constant = Constant::power_of_two(SHIFT);

/// A reduction multiplies this many of a product's lowest limbs by constants.
pub const FOLDED: usize = 6;

/// What one is worth in each of those limbs, modulo p, in units of the limb after them.
pub const FOLDS: [Limbs; FOLDED] = {
    let (mut folds, mut i) = ([[0; 8]; FOLDED], 0);
    while i < FOLDED {
        folds[i] = shift_right([1, 0, 0, 0, 0, 0, 0, 0], (FOLDED - i) as u32 * BITS);
        i += 1;
    }
    folds
};

/// −Σ cⱼ·dⱼ·2^(51·j) over 2⁵², modulo p, where c and d are each pair of [`FOLDS`].
pub const FOLD_CORRECTION: Limbs = {
    let (mut sum, mut j) = ([0; 8], 0);
    while j < 8 {
        let (mut products, mut i) = (0, 0);
        while i < FOLDED {
            products += FOLDS[i][j] as u128 * FOLDS[i + 1][j] as u128;
            i += 2;
        }
        let term = [products as u64 & MASK, (products >> BITS) as u64, 0, 0, 0, 0, 0, 0];
        sum = shift_right(add(&sum, &term), BITS);
        j += 1;
    }
    add_times(&P, -1, &shift_left(sum, SHIFT - BITS - 1)).expect("it is below p")
};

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
        (value, bits) = (add(&value, &value), bits - 1);
    }
    value
}

/// `value / 2^bits` modulo p, for a value below p.
const fn shift_right(mut value: Limbs, mut bits: u32) -> Limbs {
    while bits > 0 {
        let even = add_times(&value, value[0] as i64 & 1, &P).expect("it is not negative");
        let mut i = 0;
        while i < 8 {
            value[i] = even[i] >> 1 | if i < 7 { (even[i + 1] & 1) << (BITS - 1) } else { 0 };
            i += 1;
        }
        bits -= 1;
    }
    value
}

/// `a + b` modulo p, for terms below p.
const fn add(a: &Limbs, b: &Limbs) -> Limbs {
    let sum = add_times(a, 1, b).expect("it is not negative");
    if let Some(less) = add_times(&sum, -1, &P) { less } else { sum }
}

/// `a + times · b`, unless that is negative.
const fn add_times(a: &Limbs, times: i64, b: &Limbs) -> Option<Limbs> {
    let (mut result, mut carry, mut i) = ([0; 8], 0, 0);
    while i < 8 {
        let limb = a[i] as i64 + times * b[i] as i64 + carry;
        (result[i], carry) = (limb as u64 & MASK, limb >> BITS);
        i += 1;
    }
    if carry < 0 { None } else { Some(result) }
}
