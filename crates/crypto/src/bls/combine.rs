//! Interpolating shares to the signature of the whole key.
//!
//! Guardians sit at the points 1 to n. If all n sign, the Lagrange coefficient of point i is the
//! integer (−1)^(i−1)·C(n, i), and each absent point m multiplies it by (m − i)/m. So the
//! coefficients are small integers over one denominator, and combining takes a few additions and
//! at most one full multiplication, instead of t.

use super::{
    Divisor, EncodedPoint,
    backend::{Backend, on},
    curve::{G1, Scalar},
    recode::Multiplier,
};

/// Combines the shares of one set of guardians.
#[derive(Clone)]
pub struct Combiner {
    numerators: Vec<i128>,
    /// What the shares' divisor leaves over the coefficients' denominator,
    factor: i128,
    /// or that leaves of the denominator, inverted. Plain shares of the first t guardians have neither.
    inverse: Option<Multiplier>,
}

/// What shares have been combined to. It may be no signature: ask [`all_valid_combined`](super::all_valid_combined).
#[derive(Clone, Copy)]
pub struct Combined {
    pub(super) point: EncodedPoint,
    /// If it is not known to be in G1, it at least has no part of order 3.
    pub(super) is_member: bool,
}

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
        let denominator = denominator / shared;
        let inverse = || Scalar::reduce_nonzero(&denominator.to_be_bytes()).invert().into();
        Some(Self {
            numerators: numerators.iter().map(|numerator| numerator / common).collect(),
            factor: divisor / shared,
            inverse: (denominator != 1).then(inverse),
        })
    }

    /// Combines each item's shares: one from each signer, in the order given to [`Self::new`].
    ///
    /// The shares are not verified, so the result must be. `None` means that a share is bad or
    /// missing. A result that verifies is the one right signature, but it does not vouch for the
    /// shares, whose errors may have cancelled.
    pub fn combine_all(&self, items: &[&[EncodedPoint]]) -> Vec<Option<EncodedPoint>> {
        let combine = |shares: &&[EncodedPoint]| {
            (shares.len() == self.numerators.len()).then_some(())?;
            Some(G1::decode(&self.combine_rows(shares)[0]?.point)?.encode())
        };
        items.iter().map(combine).collect()
    }

    /// The same for many: `shares` has one from each signer, for each message in turn.
    pub fn combine_rows(&self, shares: &[EncodedPoint]) -> Vec<Option<Combined>> {
        let backend = Backend::best();
        let sums =
            on!(backend, curve => curve.vartime_row_sums(shares, &self.numerators, self.factor));
        let whole: Vec<_> = sums.iter().flatten().collect();
        // One subgroup check serves for all shares: a part of small order has either vanished
        // from the sum, doing no harm, or fails it. With no part of order 3, a batch can make it.
        let is_member = self.inverse.is_some() || self.factor % 3 != 0;
        let results = match &self.inverse {
            Some(inverse) => {
                let items: Vec<_> = whole.iter().map(|sum| (inverse, *sum)).collect();
                on!(backend, curve => curve.sign(&items))
            }
            None if is_member => {
                let verdicts = on!(backend, curve => curve.are_members(&whole));
                whole.iter().zip(verdicts).map(|(sum, it)| it.then_some(**sum)).collect()
            }
            None => whole.iter().map(|sum| Some(**sum)).collect(),
        };
        let mut results = results.into_iter();
        let next = |sum: &Option<_>| sum.and_then(|_| results.next()?);
        sums.iter().map(next).map(|it| Some(Combined { point: it?, is_member })).collect()
    }
}

impl Combined {
    /// The point as it travels.
    pub fn encode(&self) -> EncodedPoint {
        self.point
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

    /// The first message whose shares do not lie on one polynomial, or are not all points.
    ///
    /// `shares` has one from each signer, for each message in turn.
    pub fn first_failure(&self, shares: &[EncodedPoint]) -> Option<usize> {
        let rows = shares.chunks_exact(self.signers());
        let failure = |(start, check): (usize, &Vec<i128>)| {
            // The fast formulas cannot reach infinity, so one share is added once more, and is the sum.
            let extra =
                check.iter().position(|it| it % 2 != 0).expect("they have no common factor");
            let mut coefficients = check.clone();
            coefficients[extra] += 1;
            let runs = Vec::from_iter(
                rows.clone().flat_map(|row| &row[start..start + check.len()]).copied(),
            );
            let sums =
                on!(Backend::best(), curve => curve.vartime_row_sums(&runs, &coefficients, 1));
            sums.iter().zip(rows.clone()).position(|(sum, row)| *sum != Some(row[start + extra]))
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

fn binomial(n: i128, k: i128) -> i128 {
    (1..=k).fold(1, |product, j| product * (n + 1 - j) / j)
}

fn gcd(a: i128, b: i128) -> i128 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_divisor_is_three_times_the_least_that_spares_every_set_its_division() {
        for n in 4..=13 {
            let sets = (0..1u32 << n).filter(|set| set.count_ones() as usize == n - (n - 1) / 3);
            let factors = sets.map(|set| {
                let signers: Vec<_> = (0..n as u8).filter(|it| set >> it & 1 == 1).collect();
                let combiner = Combiner::for_divided(&signers, n, Divisor::new(n)).unwrap();
                assert!(combiner.inverse.is_none(), "{signers:?}");
                combiner.factor
            });
            assert_eq!(factors.fold(0, gcd), 3, "{n}");
        }
    }
}
