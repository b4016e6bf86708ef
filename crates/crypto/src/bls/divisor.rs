//! Shares that guardians divide beforehand, so that whoever combines them need not.

use super::curve::Scalar;
use crate::GUARDIANS_MIN;

/// For 4 to 13 guardians: three times the least common denominator of all Lagrange coefficients.
const DIVISORS: [u32; 10] =
    [9, 36, 30, 1_080, 3_780, 10_080, 272_160, 2_721_600, 4_989_600, 359_251_200];

/// A guardian that signs with its key share over this number pays nothing for the division.
///
/// Any t such shares combine to the usual signature with whole coefficients. Those are multiples of
/// three, which wipes out a part of order 3: the one part that a batch cannot test for cheaply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Divisor(pub(super) u32);

impl Divisor {
    /// That of plain shares.
    pub const ONE: Self = Self(1);

    /// That of a roster of `n` guardians. It is one for more than 13.
    pub fn new(n: usize) -> Self {
        let divisor = n.checked_sub(GUARDIANS_MIN).and_then(|index| DIVISORS.get(index));
        divisor.copied().map_or(Self::ONE, Self)
    }

    pub(super) fn scalar(self) -> Scalar {
        Scalar::reduce_nonzero(&self.0.to_be_bytes())
    }
}
