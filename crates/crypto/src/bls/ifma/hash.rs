//! RFC 9380's hash to the curve, all but the last step: the cofactor is not cleared.
//!
//! Everything is affine, since an inversion shared by a batch costs three products.

use std::array;

use blst::{blst_expand_message_xmd, blst_fp, blst_fp_from_be_bytes, blst_p1_affine};

use super::{
    affine::{Affine, store_all},
    constants::*,
    convert::inverses,
    field::{Fp, linear},
    limbs::Constant,
};
use crate::bls::DST;

/// `None` if a step would divide by zero, which takes a preimage of SHA-256.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn map(messages: &[&[u8; 32]]) -> Option<Vec<blst_p1_affine>> {
    let mut points = Vec::new();
    // This many share their inversions, and stay in the second-level cache.
    for many in messages.chunks(256) {
        let pair = |eight: &[&[u8; 32]]| {
            let pairs: Vec<_> = eight.iter().map(|message| hash_to_field(message)).collect();
            [0, 1].map(|half| Fp::load(array::from_fn(|lane| pairs[lane % pairs.len()][half])))
        };
        let elements: Vec<_> = many.chunks(8).flat_map(pair).collect();
        points.extend(store_all(&from_elements(&elements)?, many.len()));
    }
    Some(points)
}

/// Each two elements make one point.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn from_elements(elements: &[Fp]) -> Option<Vec<Affine>> {
    isogeny(&add_pairs(&simplified_swu(elements)?)?)
}

fn hash_to_field(message: &[u8; 32]) -> [blst_fp; 2] {
    let mut bytes = [0; 128];
    // SAFETY: each pointer comes with its own length.
    unsafe {
        blst_expand_message_xmd(
            bytes.as_mut_ptr(),
            128,
            message.as_ptr(),
            32,
            DST.as_ptr(),
            DST.len(),
        );
    }
    [&bytes[..64], &bytes[64..]].map(|half| {
        let mut element = blst_fp::default();
        // SAFETY: the pointer and the length come from one slice.
        unsafe { blst_fp_from_be_bytes(&mut element, half.as_ptr(), half.len()) };
        element
    })
}

/// Section 6.6.2, whose Z is 11.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn simplified_swu(elements: &[Fp]) -> Option<Vec<Affine>> {
    let scaled: Vec<_> = elements.iter().map(|u| linear!(11 * u.square())).collect();
    let inverses = inverses(scaled.iter().map(|s| linear!(1 * s.square_lazy(), 1 * s)))?;
    let candidate = |inverse: &Fp| {
        let x = linear!(1 * inverse, 1 * Fp::splat(&ONE)).mul(&Fp::splat(&MINUS_B_OVER_A));
        let cubic = linear!(1 * x.square_lazy(), 1 * Fp::splat(&A)).mul_lazy(&x);
        (x, linear!(1 * cubic, 1 * Fp::splat(&B)))
    };
    let (xs, yys): (Vec<_>, Vec<_>) = inverses.iter().map(candidate).unzip();
    let roots = yys.as_chunks().0.iter().flat_map(|pair| Fp::roots(pair));
    let map = |(index, y): (usize, Fp)| {
        let (u, x) = (&elements[index], xs[index]);
        // If that is no square, y² is its negative, and the other candidate's is (11·u²)³ times it.
        let is_square = linear!(1 * y.square_lazy(), -1 * yys[index]; + 3 p).is_zero();
        let other_y = y.mul(&u.square().mul(u)).mul(&Fp::splat(&ROOT_OF_MINUS_11_CUBED));
        let Affine { x, y } =
            Affine { x: x.mul(&scaled[index]), y: other_y }.select(is_square, &Affine { x, y });
        Affine { x, y: y.negate(u.is_odd() ^ y.is_odd()) }
    };
    Some(roots.enumerate().map(map).collect())
}

/// The isogeny respects addition, so it need only be applied to the sum.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add_pairs(points: &[Affine]) -> Option<Vec<Affine>> {
    let (pairs, _) = points.as_chunks::<2>();
    let inverses = inverses(pairs.iter().map(|[a, b]| linear!(1 * b.x, -1 * a.x; + 2 p)))?;
    Some(pairs.iter().zip(&inverses).map(|([a, b], inverse)| a.add(b, inverse, 2)).collect())
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn isogeny(points: &[Affine]) -> Option<Vec<Affine>> {
    let denominators =
        |point: &Affine| [X_DENOMINATOR, Y_DENOMINATOR].map(|p| evaluate(p, &point.x));
    let inverses = inverses(points.iter().flat_map(denominators))?;
    let image = |(point, inverses): (&Affine, &[Fp])| Affine {
        x: evaluate(X_NUMERATOR, &point.x).mul(&inverses[0]),
        y: evaluate(Y_NUMERATOR, &point.x).mul(&inverses[1]).mul(&point.y),
    };
    Some(points.iter().zip(inverses.chunks(2)).map(image).collect())
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn evaluate(polynomial: &[Constant], x: &Fp) -> Fp {
    let (leading, rest) = polynomial.split_last().expect("a polynomial has a term");
    let mut value = Fp::splat(leading);
    for coefficient in rest.iter().rev() {
        value = linear!(1 * value.mul_lazy(x), 1 * Fp::splat(coefficient));
    }
    value
}
