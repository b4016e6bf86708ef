//! Interpolating shares to the signature of the whole key.
//!
//! Guardians sit at the points 1 to n. If all n sign, the Lagrange coefficient of point i is the
//! integer (−1)^(i−1)·C(n, i), and each absent point m multiplies it by (m − i)/m. So the
//! coefficients are small integers over one denominator, and combining takes a few additions and
//! at most one full multiplication, instead of t.

use super::backend::{Backend, Multiplier};
use super::curve::{CurvePoint, G1, Scalar};
use super::{Divisor, EncodedPoint};

/// Combines the shares of one set of guardians.
#[derive(Clone)]
pub struct Combiner {
    numerators: Vec<i128>,
    /// Absent if the denominator is one, as it is for the first t guardians.
    inverse_denominator: Option<Multiplier>,
}

/// A share that is on the curve. Nothing else is known of it, not even its subgroup.
#[derive(Clone, Copy)]
pub struct Share(CurvePoint);

/// What shares have been combined to. It is in G1 and is not infinity, but may be no signature.
#[derive(Clone, Copy)]
pub struct Combined(pub(super) G1);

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
        Self::for_divided(signers, n, Divisor::ONE)
    }

    /// The same for shares that were made with keys over `divisor`. They combine to the same bytes.
    pub fn for_divided(signers: &[u8], n: usize, divisor: Divisor) -> Option<Self> {
        let (numerators, denominator) = lagrange(signers, n)?;
        let common = numerators.iter().fold(denominator, |common, n| gcd(common, n.abs()));
        let (divisor, denominator) = (i128::from(divisor.0), denominator / common);
        let shared = gcd(divisor, denominator);
        let (factor, denominator) = (divisor / shared, denominator / shared);
        let scaled = |numerator: &i128| (numerator / common).checked_mul(factor);
        Some(Self {
            numerators: numerators.iter().map(scaled).collect::<Option<_>>()?,
            inverse_denominator: (denominator != 1)
                .then(|| Scalar::reduce_nonzero(&denominator.to_be_bytes()).invert().into()),
        })
    }

    /// Combines each item's shares: one from each signer, in the order given to [`Self::new`].
    ///
    /// The shares are not verified, so the result must be. `None` means that a share is bad or
    /// missing. A result that verifies is the one right signature, but it does not vouch for the
    /// shares, whose errors may have cancelled.
    pub fn combine_all(&self, items: &[&[EncodedPoint]]) -> Vec<Option<EncodedPoint>> {
        let decode = |shares: &&[EncodedPoint]| {
            Share::decode_all(shares).into_iter().collect::<Option<Vec<_>>>().unwrap_or_default()
        };
        let decoded: Vec<_> = items.iter().map(decode).collect();
        let combined = self.combine_decoded(&decoded.iter().map(Vec::as_slice).collect::<Vec<_>>());
        combined.iter().map(|signature| signature.as_ref().map(Combined::encode)).collect()
    }

    /// [`Self::combine_all`], for a caller that has another use for the decoded shares.
    pub fn combine_decoded(&self, items: &[&[Share]]) -> Vec<Option<Combined>> {
        let backend = Backend::for_items(items.len());
        let is_whole = |shares: &[Share]| shares.len() == self.numerators.len();
        let whole = items.iter().copied().filter(|shares| is_whole(shares));
        let mut sums = backend.vartime_row_sums(&points(whole), &self.numerators).into_iter();
        let sums: Vec<_> =
            items.iter().map(|shares| is_whole(shares).then(|| sums.next())?).collect();

        // One subgroup check serves for all shares: a part of small order has either vanished
        // from the sum, doing no harm, or fails here.
        let Some(inverse) = &self.inverse_denominator else {
            return backend.members(&sums).into_iter().map(|sum| sum.map(Combined)).collect();
        };
        let sums = backend.check(&sums);
        let work: Vec<_> = sums.iter().flatten().map(|sum| (inverse, sum)).collect();
        let mut products = backend.multiply(&work).into_iter();
        sums.iter().map(|sum| sum.and_then(|_| products.next().map(Combined))).collect()
    }
}

impl Combined {
    /// The point as it travels.
    pub fn encode(&self) -> EncodedPoint {
        self.0.encode()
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

    /// The first message whose shares do not lie on one polynomial.
    ///
    /// `shares` has one from each signer, for each message in turn.
    pub fn first_failure(&self, shares: &[Share]) -> Option<usize> {
        let rows = shares.chunks_exact(self.signers());
        let backend = Backend::for_items(rows.len());
        let failure = |(start, check): (usize, &Vec<i128>)| {
            let runs = points(rows.clone().map(|row| &row[start..start + check.len()]));
            backend.vartime_row_sums(&runs, check).iter().position(|sum| !sum.is_infinity())
        };
        self.checks.iter().enumerate().filter_map(failure).min()
    }

    fn signers(&self) -> usize {
        self.checks[0].len() + self.checks.len() - 1
    }
}

/// The coefficients that take the values at `signers` to the value at 0, over one denominator.
fn lagrange(signers: &[u8], n: usize) -> Option<(Vec<i128>, i128)> {
    if signers.is_empty() || n > crate::GUARDIANS_MAX {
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

fn points<'a>(rows: impl Iterator<Item = &'a [Share]>) -> Vec<CurvePoint> {
    rows.flatten().map(|share| share.0).collect()
}

fn binomial(n: i128, k: i128) -> i128 {
    (1..=k).fold(1, |product, j| product * (n + 1 - j) / j)
}

fn gcd(a: i128, b: i128) -> i128 {
    if b == 0 { a } else { gcd(b, a % b) }
}
