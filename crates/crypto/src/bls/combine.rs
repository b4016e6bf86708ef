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

/// A share that is on the curve. Nothing else is known of it, not even its subgroup.
#[derive(Clone, Copy)]
pub struct Share(CurvePoint);

/// Tells, without a pairing, whether more than t shares agree with each other.
///
/// Any t shares fix the polynomial, and so all the others. So if t of them are right and one is
/// wrong, they disagree, whatever errors the cheats have arranged among themselves. The exception
/// is an error of small order that the coefficients happen to wipe out.
#[derive(Clone)]
pub struct Parity {
    /// For each run of t + 1 signers, the coefficients under which their shares sum to nothing.
    checks: Vec<Vec<i128>>,
}

impl Combiner {
    /// Prepares for shares from `signers`, in that order. Guardian 0 sits at the point 1.
    ///
    /// Refuses an empty list, a repeated signer, one outside `0..n`, and any `n` above 31.
    /// Fewer than t signers are not refused, but what they combine to does not verify.
    pub fn new(signers: &[u8], n: usize) -> Option<Self> {
        let (numerators, denominator) = lagrange(signers, n)?;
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
        let combine = |shares: &&[EncodedPoint]| {
            self.combine(&Share::decode_all(shares).into_iter().collect::<Option<Vec<_>>>()?)
        };
        items.iter().map(combine).collect()
    }

    /// [`Self::combine_all`], for a caller that has another use for the decoded shares.
    pub fn combine_decoded(&self, items: &[&[Share]]) -> Vec<Option<EncodedPoint>> {
        items.iter().map(|shares| self.combine(shares)).collect()
    }

    fn combine(&self, shares: &[Share]) -> Option<EncodedPoint> {
        if shares.len() != self.numerators.len() {
            return None;
        }
        // One subgroup check serves for all shares: a part of small order has either vanished
        // from the sum, doing no harm, or fails here.
        let sum = sum(shares, &self.numerators).check()?;
        Some(self.inverse_denominator.as_ref().map_or(sum, |inverse| sum.mul(inverse)).encode())
    }
}

impl Share {
    /// Reads each share that is a canonical encoding of a point other than infinity.
    pub fn decode_all(encoded: &[EncodedPoint]) -> Vec<Option<Self>> {
        encoded.iter().map(|share| CurvePoint::decode(share).map(Self)).collect()
    }
}

impl Parity {
    /// Prepares for shares from `signers`, in that order.
    ///
    /// Refuses what [`Combiner::new`] does, and `t` signers or fewer, who can never disagree.
    pub fn new(signers: &[u8], n: usize, t: usize) -> Option<Self> {
        lagrange(signers, n).filter(|_| signers.len() > t)?;
        // If p has degree t - 1, then t + 1 values interpolate x·p(x), which is nothing at 0.
        let check = |run: &[u8]| {
            let (numerators, _) = lagrange(run, n)?;
            let times_point = |(numerator, &signer)| numerator * (i128::from(signer) + 1);
            let coefficients: Vec<i128> = numerators.iter().zip(run).map(times_point).collect();
            let common = coefficients.iter().fold(0, |common, c| gcd(common, c.abs()));
            Some(coefficients.iter().map(|coefficient| coefficient / common).collect())
        };
        Some(Self { checks: signers.windows(t + 1).map(check).collect::<Option<_>>()? })
    }

    /// Whether `shares`, one from each signer and all of one message, lie on one polynomial.
    pub fn holds(&self, shares: &[Share]) -> bool {
        let runs = shares.windows(self.checks[0].len());
        runs.len() == self.checks.len()
            && runs.zip(&self.checks).all(|(run, check)| sum(run, check).is_infinity())
    }
}

/// No numerator or denominator exceeds n!, and 31! has 113 bits.
const GUARDIANS_MAX: usize = 31;

/// The coefficients that take the values at `signers` to the value at 0, over one denominator.
fn lagrange(signers: &[u8], n: usize) -> Option<(Vec<i128>, i128)> {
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
    let numerator = |&i: &i128| {
        let sign = if i % 2 == 1 { 1 } else { -1 };
        sign * binomial(n, i) * absent.iter().map(|m| m - i).product::<i128>()
    };
    Some((present.iter().map(numerator).collect(), absent.iter().product()))
}

fn sum(shares: &[Share], coefficients: &[i128]) -> CurvePoint {
    let points: Vec<_> = shares.iter().map(|share| share.0).collect();
    CurvePoint::vartime_sum(&points, coefficients)
}

fn binomial(n: i128, k: i128) -> i128 {
    (1..=k).fold(1, |product, j| product * (n + 1 - j) / j)
}

fn gcd(a: i128, b: i128) -> i128 {
    if b == 0 { a } else { gcd(b, a % b) }
}
