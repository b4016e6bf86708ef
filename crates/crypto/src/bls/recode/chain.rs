//! Rewrites a secret multiplier so that multiplying takes 68 additions and no doubling.
//!
//! In G1, Z² acts as −ω, where ω is a cube root of one. So k = low + high·Z, where both halves are of
//! the form a + b·ω, and within Z/√3 of zero. Each is 32 digits in base four. A digit is zero, or a
//! sixth root of one times 1, 1 − ω or 2: the 19 numbers nearest to zero, which cover all 16 residues.
//!
//! 31 digits leave at most Z/√3/4³¹ + ⅔ < √7 of a half, and all numbers so small are digits.

use subtle::{ConditionallySelectable, ConstantTimeEq};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::divide;
use crate::bls::curve::{Scalar, Z};

pub const PLACES: usize = 64;

/// A digit has one of these bits if it is a root of one times 1, 1 − ω or 2. Zero has none.
pub const BUCKETS: [u8; 3] = [1, 2, 4];
/// Its root of one is ω or ω² if it has one of these,
pub const TURNS: [u8; 2] = [8, 16];
/// and is negated if it has this.
pub const NEGATIVE: u8 = 32;

/// The a and b of a + b·ω.
type Number = [i128; 2];

/// Each bucket starts with twice the point, so that none is ever empty. That comes to
/// 2·(1 + (1 − ω) + 2) times the point, which the digits leave out.
const START: Number = [8, -2];

/// The digits of the low half and then of the high one, least significant first.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Digits(pub [u8; PLACES]);

impl Digits {
    pub fn new(multiplier: &Scalar) -> Self {
        let mut bytes = Zeroizing::new(multiplier.encode());
        let k = Zeroizing::new([(); 4].map(|()| i128::from(divide(&mut *bytes, Z))));
        let mut halves = Zeroizing::new([[k[0] - START[0], -k[2] - START[1]], [k[1], -k[3]]]);
        let [low, high] = &mut *halves;
        let [a, b] = reduce(low);
        *high = [high[0] + a, high[1] + b];
        // What comes off the high half is times Z², and −ω·(a + b·ω) = b + (b − a)·ω.
        let [a, b] = reduce(high);
        *low = [low[0] + b, low[1] + b - a];

        let mut digits = Self([0; PLACES]);
        for (half, digits) in halves.iter_mut().zip(digits.0.chunks_mut(PLACES / 2)) {
            for (place, digit) in digits.iter_mut().enumerate() {
                *digit = take_digit(half, place == PLACES / 2 - 1);
            }
            assert!(half[0] | half[1] == 0, "a half was out of range");
        }
        digits
    }
}

/// Takes off the nearest multiple of Z, and returns what that is Z times.
fn reduce(number: &mut Number) -> Number {
    let (mut least, mut nearest) = (i128::MAX, [0; 2]);
    let less = |times: Number| [0, 1].map(|i| number[i] - times[i].wrapping_mul(Z.into()));
    for times in (0..9).map(|n| [n / 3 - 1, n % 3 - 1]) {
        // The norm of the upper bits will do, and cannot overflow.
        let [a, b] = less(times).map(|part| part >> 8);
        let norm = a.wrapping_mul(a - b) + b.wrapping_mul(b);
        let is_nearer = (((norm - least) >> 127) as u8 & 1).into();
        least.conditional_assign(&norm, is_nearer);
        (0..2).for_each(|i| nearest[i].conditional_assign(&times[i], is_nearer));
    }
    *number = less(nearest);
    nearest
}

/// Subtracts a digit that leaves a multiple of four, or nothing if it `is_last`, and divides by four.
fn take_digit(number: &mut Number, is_last: bool) -> u8 {
    let (mut digit, mut value) = (0, [0; 2]);
    let low_bits = if is_last { -1 } else { 3 };
    for (bucket, [mut a, mut b]) in BUCKETS.into_iter().zip([[1, 0], [1, -1], [2, 0]]) {
        for turn in [0, TURNS[0], TURNS[1]] {
            for (sign, it) in [(0, [a, b]), (NEGATIVE, [-a, -b])] {
                let fits = (((number[0] - it[0]) | (number[1] - it[1])) & low_bits).ct_eq(&0i128);
                digit.conditional_assign(&(bucket | turn | sign), fits);
                (0..2).for_each(|i| value[i].conditional_assign(&it[i], fits));
            }
            [a, b] = [-b, a - b];
        }
    }
    *number = [0, 1].map(|i| (number[i] - value[i]) >> 2);
    digit
}
