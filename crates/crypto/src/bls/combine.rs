//! Interpolating shares to the signature of the whole key.
//!
//! Guardians sit at the points 1 to n. If all n sign, the Lagrange coefficient of point i is the
//! integer (−1)^(i−1)·C(n, i), and each absent point m multiplies it by (m − i)/m. So the
//! coefficients are small integers over one denominator, and combining takes a few additions and
//! at most one full multiplication, instead of t.

use super::EncodedPoint;
use super::curve::{CurvePoint, Scalar};

/// Combines the shares of one set of guardians.
#[derive(Clone)]
pub struct Combiner {
    numerators: Vec<i128>,
    /// Absent if the denominator is one, as it is for the first t guardians.
    inverse_denominator: Option<Scalar>,
}

impl Combiner {
    /// Prepares for shares from `signers`, in that order. Guardian 0 sits at the point 1.
    ///
    /// Refuses an empty list, a repeated signer, one outside `0..n`, and any `n` above 31.
    /// Fewer than t signers are not refused, but what they combine to does not verify.
    pub fn new(signers: &[u8], n: usize) -> Option<Self> {
        if signers.is_empty() || n > GUARDIANS_MAX {
            return None;
        }
        let n = n as i128;
        let present: Vec<i128> = signers.iter().map(|&signer| i128::from(signer) + 1).collect();
        let absent: Vec<i128> = (1..=n).filter(|point| !present.contains(point)).collect();
        // Only distinct signers in range leave exactly the others absent.
        if (present.len() + absent.len()) as i128 != n {
            return None;
        }

        let denominator: i128 = absent.iter().product();
        let numerator = |&i: &i128| {
            let sign = if i % 2 == 1 { 1 } else { -1 };
            sign * binomial(n, i) * absent.iter().map(|m| m - i).product::<i128>()
        };
        let numerators: Vec<i128> = present.iter().map(numerator).collect();

        let common = numerators.iter().fold(denominator, |common, n| gcd(common, n.abs()));
        let denominator = denominator / common;
        Some(Self {
            numerators: numerators.iter().map(|numerator| numerator / common).collect(),
            inverse_denominator: (denominator != 1)
                .then(|| Scalar::reduce_nonzero(&denominator.to_be_bytes()).invert()),
        })
    }

    /// Combines each item's shares: one from each signer, in the order given to [`Self::new`].
    ///
    /// The shares are not verified, so the result must be. `None` means that a share is bad or
    /// missing. A result that verifies is the one right signature, but it does not vouch for the
    /// shares, whose errors may have cancelled.
    pub fn combine_all(&self, items: &[&[EncodedPoint]]) -> Vec<Option<EncodedPoint>> {
        items.iter().map(|shares| self.combine(shares)).collect()
    }

    fn combine(&self, shares: &[EncodedPoint]) -> Option<EncodedPoint> {
        if shares.len() != self.numerators.len() {
            return None;
        }
        let shares: Vec<_> = shares.iter().map(CurvePoint::decode).collect::<Option<_>>()?;
        // One subgroup check serves for all shares: a part of small order has either vanished
        // from the sum, doing no harm, or fails here.
        let sum = CurvePoint::vartime_sum(&shares, &self.numerators).check()?;
        Some(self.inverse_denominator.as_ref().map_or(sum, |inverse| sum.mul(inverse)).encode())
    }
}

/// No numerator or denominator exceeds n!, and 31! has 113 bits.
const GUARDIANS_MAX: usize = 31;

fn binomial(n: i128, k: i128) -> i128 {
    (1..=k).fold(1, |product, j| product * (n + 1 - j) / j)
}

fn gcd(a: i128, b: i128) -> i128 {
    if b == 0 { a } else { gcd(b, a % b) }
}
