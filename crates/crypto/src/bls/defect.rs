//! The pairing, and what it says of a signature.
//!
//! A pairing takes any point on the curve, and sees only its part in G1. For this one is a power
//! of Tate's, whose argument counts only up to multiples of the group's order r, and a point of
//! small order is r times another. So sums need not have their cofactor cleared to be paired.

#![allow(unsafe_code)]

use std::sync::{Arc, LazyLock, OnceLock};

use blst::*;

use super::{
    backend::Backend,
    curve::{CurvePoint, G2, Scalar, Z},
    field::{BlstField, Field},
    lanes::{Curve, Functions},
    miller::{self, DIGITS},
};
#[cfg(target_arch = "x86_64")]
use super::{
    field::Avx2Field,
    ifma::{Ifma, IfmaField},
};

/// How far a signature is from being right: a value of the pairing that is one if it is right.
///
/// The defect of a sum of signatures is the product of their defects.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Defect(blst_fp12);

/// A member of G2 other than infinity. From its first batch on, it and its clones keep its functions.
#[derive(Clone)]
pub struct Prepared {
    pub point: G2,
    kept: Arc<Kept>,
}

#[derive(Default)]
struct Kept {
    #[cfg(target_arch = "x86_64")]
    ifma: OnceLock<Functions<IfmaField>>,
    #[cfg(target_arch = "x86_64")]
    avx2: OnceLock<Functions<Avx2Field>>,
    blst: OnceLock<Functions<BlstField>>,
}

impl Defect {
    /// `Π e(point, key)`.
    pub fn of(backend: Backend, pairs: &[(CurvePoint, &Prepared)]) -> Self {
        Self(match backend {
            #[cfg(target_arch = "x86_64")]
            Backend::Ifma(curve) => Ifma::detect()
                .expect("its curve exists")
                .finish_pairing(&miller_values(curve, pairs, |it| &it.ifma)),
            #[cfg(target_arch = "x86_64")]
            Backend::Avx2(curve) => miller::finish(&miller_values(curve, pairs, |it| &it.avx2)),
            Backend::Blst(curve) => miller::finish(&miller_values(curve, pairs, |it| &it.blst)),
        })
    }

    /// The same by blst alone, which keeps nothing. Single checks use it, and so are a second opinion.
    pub fn plainly(pairs: &[(CurvePoint, &Prepared)]) -> Self {
        Self(by_blst(pairs))
    }

    pub fn is_none(&self) -> bool {
        // SAFETY: references only.
        unsafe { blst_fp12_is_one(&self.0) }
    }

    /// What is left of a sum's defect without that of one part.
    pub fn without(&self, part: &Self) -> Self {
        let mut rest = part.0;
        let out = &raw mut rest;
        // SAFETY: `out` points to a live local, and blst allows an output to alias an input.
        unsafe {
            // Among the pairing's values, the conjugate is the inverse.
            blst_fp12_conjugate(out);
            blst_fp12_mul(out, out, &self.0);
        }
        Self(rest)
    }
}

impl Prepared {
    /// Minus the generator. Paired with a right signature, it cancels the message and the key.
    pub fn base() -> &'static Self {
        static BASE: LazyLock<Prepared> = LazyLock::new(|| Prepared::minus_generator_over(1));
        &BASE
    }

    /// The same for a message that is yet to be multiplied by Z + 1: the other side is divided.
    pub fn base_for_mapped() -> &'static Self {
        static BASE: LazyLock<Prepared> = LazyLock::new(|| Prepared::minus_generator_over(Z + 1));
        &BASE
    }

    fn minus_generator_over(divisor: u64) -> Self {
        G2::mul_generator(&Scalar::reduce_nonzero(&divisor.to_be_bytes()).invert().negate()).into()
    }
}

impl From<G2> for Prepared {
    fn from(point: G2) -> Self {
        Self { point, kept: Arc::default() }
    }
}

fn miller_values<F: Field>(
    curve: &Curve<F>,
    pairs: &[(CurvePoint, &Prepared)],
    kept: impl Fn(&Kept) -> &OnceLock<Functions<F>>,
) -> [blst_fp12; DIGITS] {
    let pairs = pairs
        .iter()
        .map(|(point, key)| (*point, kept(&key.kept).get_or_init(|| curve.functions(&key.point))));
    curve.miller_values(pairs)
}

fn by_blst(pairs: &[(CurvePoint, &Prepared)]) -> blst_fp12 {
    // Infinity pairs to one, but blst's loop over many pairs does not know that.
    let (points, keys): (Vec<_>, Vec<_>) = pairs
        .iter()
        .filter(|(point, _)| !point.is_infinity())
        .map(|(point, key)| (&raw const point.0, &raw const key.point.0))
        .unzip();

    // SAFETY: blst returns a pointer to a constant.
    let mut product = unsafe { *blst_fp12_one() };
    if !points.is_empty() {
        let out = &raw mut product;
        // SAFETY: both lists hold `points.len()` pointers to values that outlive the call.
        unsafe {
            blst_miller_loop_n(out, keys.as_ptr(), points.as_ptr(), points.len());
            blst_final_exp(out, out);
        }
    }
    product
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use crate::bls::{fixtures::*, fp};

    fn random_keys(rng: &mut ChaCha20Rng, len: usize) -> Vec<Prepared> {
        (0..len).map(|_| G2::mul_generator(&Scalar::random(rng)).into()).collect()
    }

    #[test]
    fn pairings_of_awkward_points_agree_with_blst() {
        repeat(|backend, rng| {
            let (points, keys) = (awkward_points(rng, 130), random_keys(rng, 9));
            let keys = keys.iter().chain([Prepared::base(), Prepared::base_for_mapped()]);
            let pairs: Vec<_> = points.into_iter().zip(keys.cycle()).collect();
            for pairs in pairs[..30].chunks(1).chain([0, 2, 21, 130].map(|len| &pairs[..len])) {
                assert!(Defect::of(backend, pairs) == Defect::plainly(pairs));
            }
        });
    }

    /// A dealer may choose such keys, whose multiples meet each other and the base's.
    #[test]
    fn keys_that_are_small_multiples_or_parts_of_the_generator_agree_with_blst() {
        let z = u128::from(Z);
        let factors = [1, 2, 3, 13, z >> 16, z - 1, z, z + 1, z * z - 1, z * z];
        let scalars = factors.map(|it| Scalar::reduce_nonzero(&it.to_be_bytes()));
        let scalars = scalars.iter().flat_map(|it| [it.clone(), it.negate(), it.invert()]);
        let keys = Vec::from_iter(scalars.map(|it| Prepared::from(G2::mul_generator(&it))));
        repeat(|backend, rng| {
            for (point, key) in awkward_points(rng, keys.len()).into_iter().zip(&keys) {
                assert!(Defect::of(backend, &[(point, key)]) == Defect::plainly(&[(point, key)]));
                assert!(Defect::of(backend, &[(point, key), (times(point, -1), key)]).is_none());
            }
        });
    }

    #[test]
    fn a_pairing_sees_only_the_part_in_g1() {
        repeat(|backend, rng| {
            let key = &random_keys(rng, 1)[0];
            let inverse = Scalar::reduce_nonzero(&(Z + 1).to_be_bytes()).invert();
            let order_three =
                CurvePoint(blst_p1_affine { x: fp::reduce(&[0]), y: fp::reduce(&[2]) });
            for point in awkward_points(rng, 40).into_iter().chain([order_three]) {
                let part = point.clear_cofactor().mul(&inverse).widen();
                let expected = Defect::plainly(&[(part, key)]);
                assert_eq!(expected.is_none(), part.is_infinity());
                assert!(Defect::of(backend, &[(point, key)]) == expected);
            }
        });
    }
}
