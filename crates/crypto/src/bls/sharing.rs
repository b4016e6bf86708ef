//! Shamir sharings: the whole key is a polynomial's value at 0, and guardian i's share at i + 1.

use rand_core::CryptoRng;

use super::curve::{G2, Scalar};
use super::{PublicKey, SecretKey};

/// Makes a whole key and `n` shares, of which any `t` can sign.
///
/// For tests and benchmarks only: the caller learns the whole key. Real keys come from a ceremony.
///
/// # Panics
///
/// Unless `1 <= t <= n`.
pub fn deal(n: usize, t: usize, rng: &mut impl CryptoRng) -> (SecretKey, Vec<SecretKey>) {
    assert!((1..=n).contains(&t), "cannot deal {t} of {n}");
    let coefficients: Vec<Scalar> = (0..t).map(|_| Scalar::random(rng)).collect();
    let share_at = |point: usize| {
        let point = Scalar::reduce_nonzero(&point.to_be_bytes());
        let lower = coefficients[..t - 1].iter().rev();
        SecretKey(
            lower.fold(coefficients[t - 1].clone(), |sum, next| sum.mul_add(&point, next)).into(),
        )
    };
    (SecretKey(coefficients[0].clone().into()), (1..=n).map(share_at).collect())
}

/// Whether any `t` of the guardians with these share keys can sign for `whole`, and no fewer.
///
/// That holds if the keys lie on one polynomial of degree exactly `t - 1`.
pub fn is_sharing(whole: &PublicKey, shares: &[PublicKey], t: usize) -> bool {
    if !(1..=shares.len()).contains(&t) {
        return false;
    }
    // The points are consecutive, so taking differences lowers the degree by one each time.
    let mut values: Vec<G2> =
        [whole].into_iter().chain(shares).map(|key| key.prepared.point).collect();
    for _ in 1..t {
        values = values.windows(2).map(|pair| pair[1].sub(&pair[0])).collect();
    }
    !values[0].is_infinity() && values.iter().all(|value| *value == values[0])
}
