//! BLS12-381 arithmetic: safe types over blst's C interface, which starts no threads.
//!
//! blst's fast multiplications are wrong for points of small order. So a point that is only known
//! to be on the curve is a [`CurvePoint`], which can do nothing but slow, complete additions. It
//! becomes a [`G1`] by passing the subgroup check.
//!
//! Every call below passes references to initialised values of the types that blst declares, and
//! blst allows an output to alias an input. The safety comments say what is needed beyond that.

#![allow(unsafe_code)]

use std::ptr;

use blst::*;
use zeroize::{Zeroize, Zeroizing};

use super::{CompressedPoint, DST, EncodedKey, EncodedPoint};

/// The curve's parameter is minus this. The group's order is Z⁴ − Z² + 1.
pub const Z: u64 = 0xd201_0000_0001_0000;

/// An integer modulo the group order. Its arithmetic takes constant time.
#[derive(Clone)]
pub struct Scalar(blst_fr);

impl Scalar {
    /// Reads a big-endian integer, refusing zero and anything from the group order up.
    pub fn decode(bytes: &[u8; 32]) -> Option<Self> {
        let mut scalar = blst_scalar::default();
        // SAFETY: blst reads 32 bytes.
        let in_range = unsafe {
            blst_scalar_from_bendian(&mut scalar, bytes.as_ptr());
            blst_sk_check(&scalar)
        };
        in_range.then(|| Self::from_blst(&scalar))
    }

    pub fn encode(&self) -> [u8; 32] {
        let mut bytes = [0; 32];
        // SAFETY: blst writes 32 bytes.
        unsafe { blst_bendian_from_scalar(bytes.as_mut_ptr(), &self.to_blst()) };
        bytes
    }

    /// Reduces a big-endian integer of any length. Zero, which has no inverse, becomes one.
    pub fn reduce_nonzero(bytes: &[u8]) -> Self {
        let mut scalar = blst_scalar::default();
        // SAFETY: the pointer and the length come from one slice.
        let nonzero =
            unsafe { blst_scalar_from_be_bytes(&mut scalar, bytes.as_ptr(), bytes.len()) };
        if !nonzero {
            scalar.b[0] = 1;
        }
        Self::from_blst(&scalar)
    }

    pub fn random(rng: &mut impl rand_core::CryptoRng) -> Self {
        let mut bytes = Zeroizing::new([0; 64]);
        rng.fill_bytes(&mut *bytes);
        Self::reduce_nonzero(&*bytes)
    }

    pub fn mul(&self, factor: &Self) -> Self {
        self.mul_add(factor, &Self(blst_fr::default()))
    }

    /// `self · factor + term`.
    pub fn mul_add(&self, factor: &Self, term: &Self) -> Self {
        let mut result = Self(blst_fr::default());
        let out = &raw mut result.0;
        // SAFETY: `out` points to a live local.
        unsafe {
            blst_fr_mul(out, &self.0, &factor.0);
            blst_fr_add(out, out, &term.0);
        }
        result
    }

    pub fn negate(&self) -> Self {
        let mut negative = Self(blst_fr::default());
        // SAFETY: references only.
        unsafe { blst_fr_cneg(&mut negative.0, &self.0, true) };
        negative
    }

    pub fn invert(&self) -> Self {
        let mut inverse = Self(blst_fr::default());
        // SAFETY: references only.
        unsafe { blst_fr_inverse(&mut inverse.0, &self.0) };
        inverse
    }

    fn from_blst(scalar: &blst_scalar) -> Self {
        let mut result = Self(blst_fr::default());
        // SAFETY: references only.
        unsafe { blst_fr_from_scalar(&mut result.0, scalar) };
        result
    }

    /// Little-endian bytes, which zeroize themselves.
    fn to_blst(&self) -> blst_scalar {
        let mut scalar = blst_scalar::default();
        // SAFETY: references only.
        unsafe { blst_scalar_from_fr(&mut scalar, &self.0) };
        scalar
    }
}

impl Drop for Scalar {
    fn drop(&mut self) {
        self.0.l.zeroize();
    }
}

/// A point on the curve that contains G1. It may have a part of small order.
#[derive(Clone, Copy)]
pub struct CurvePoint(pub blst_p1_affine);

impl CurvePoint {
    /// Reads the one uncompressed encoding of any point but infinity.
    pub fn decode(encoded: &EncodedPoint) -> Option<Self> {
        // With a flag set, blst would read a compressed point and ignore the other 48 bytes.
        if encoded.0[0] & FLAGS != 0 {
            return None;
        }
        let mut point = blst_p1_affine::default();
        // SAFETY: blst reads 96 bytes.
        let finite = unsafe {
            blst_p1_deserialize(&mut point, encoded.0.as_ptr()) == BLST_ERROR::BLST_SUCCESS
                && !blst_p1_affine_is_inf(&point)
        };
        finite.then_some(Self(point))
    }

    pub fn encode(&self) -> EncodedPoint {
        let mut bytes = [0; 96];
        // SAFETY: blst writes 96 bytes.
        unsafe { blst_p1_affine_serialize(bytes.as_mut_ptr(), &self.0) };
        EncodedPoint(bytes)
    }

    /// Reads the one compressed encoding of any point but infinity.
    pub fn decompress(encoded: &CompressedPoint) -> Option<Self> {
        let mut point = blst_p1_affine::default();
        // SAFETY: blst reads 48 bytes.
        let finite = unsafe {
            blst_p1_uncompress(&mut point, encoded.0.as_ptr()) == BLST_ERROR::BLST_SUCCESS
                && !blst_p1_affine_is_inf(&point)
        };
        finite.then_some(Self(point))
    }

    pub fn compress(&self) -> CompressedPoint {
        let mut bytes = [0; 48];
        // SAFETY: blst writes 48 bytes.
        unsafe { blst_p1_affine_compress(bytes.as_mut_ptr(), &self.0) };
        CompressedPoint(bytes)
    }

    /// `Σ point`.
    pub fn sum(points: impl IntoIterator<Item = Self>) -> Self {
        let mut sum = blst_p1::default();
        let out = &raw mut sum;
        for point in points {
            // SAFETY: `out` points to a live local.
            unsafe { blst_p1_add_or_double_affine(out, out, &point.0) };
        }
        Self(to_affine(&sum))
    }

    /// `Σ coefficient · point`, by doubling and adding with formulas that have no exceptions.
    pub fn vartime_sum(points: &[Self], coefficients: &[i128]) -> Self {
        assert_eq!(points.len(), coefficients.len());
        let bits = coefficients.iter().map(|c| u128::BITS - c.unsigned_abs().leading_zeros()).max();
        let mut sum = blst_p1::default();
        let out = &raw mut sum;
        for bit in (0..bits.unwrap_or(0)).rev() {
            // SAFETY: `out` points to a live local.
            unsafe { blst_p1_double(out, out) };
            for (Self(point), coefficient) in points.iter().zip(coefficients) {
                if coefficient.unsigned_abs() >> bit & 1 == 1 {
                    let mut term = *point;
                    // SAFETY: `out` points to a live local.
                    unsafe {
                        blst_fp_cneg(&mut term.y, &point.y, *coefficient < 0);
                        blst_p1_add_or_double_affine(out, out, &term);
                    }
                }
            }
        }
        Self(to_affine(&sum))
    }

    pub fn is_infinity(&self) -> bool {
        // SAFETY: references only.
        unsafe { blst_p1_affine_is_inf(&self.0) }
    }

    /// Multiplies by Z + 1, which takes any point into G1, and its part of small order to nothing.
    pub fn clear_cofactor(self) -> G1 {
        G1(Self::vartime_sum(&[self], &[i128::from(Z) + 1]).0)
    }

    /// This point, if it is in the prime-order subgroup and not infinity.
    pub fn check(self) -> Option<G1> {
        // SAFETY: references only.
        let valid = unsafe { !blst_p1_affine_is_inf(&self.0) && blst_p1_affine_in_g1(&self.0) };
        valid.then_some(G1(self.0))
    }
}

/// A member of the prime-order group of messages and signatures.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct G1(blst_p1_affine);

impl G1 {
    pub fn generator() -> Self {
        // SAFETY: blst returns a pointer to a constant.
        Self(unsafe { *blst_p1_affine_generator() })
    }

    pub fn widen(&self) -> CurvePoint {
        CurvePoint(self.0)
    }

    pub fn decode(encoded: &EncodedPoint) -> Option<Self> {
        CurvePoint::decode(encoded)?.check()
    }

    pub fn encode(&self) -> EncodedPoint {
        CurvePoint(self.0).encode()
    }

    pub fn hash(message: &[u8; 32]) -> Self {
        let mut point = blst_p1::default();
        let (message, len) = (message.as_ptr(), message.len());
        // SAFETY: each pointer comes with its own length, and the null one with zero.
        unsafe {
            blst_hash_to_g1(&mut point, message, len, DST.as_ptr(), DST.len(), ptr::null(), 0)
        };
        Self(to_affine(&point))
    }

    /// Multiplies in constant time.
    pub fn mul(&self, scalar: &Scalar) -> Self {
        let mut product = blst_p1::default();
        let out = &raw mut product;
        // SAFETY: `out` points to a live local, and the scalar's 32 bytes hold 255 bits.
        unsafe {
            blst_p1_from_affine(out, &self.0);
            blst_p1_mult(out, out, scalar.to_blst().b.as_ptr(), 255);
        }
        Self(to_affine(&product))
    }

    /// `Σ point`, unless that is infinity.
    pub fn sum<'a>(points: impl IntoIterator<Item = &'a Self>) -> Option<Self> {
        Some(Self(CurvePoint::sum(points.into_iter().map(Self::widen)).0))
            .filter(|sum| !sum.is_infinity())
    }

    fn is_infinity(&self) -> bool {
        // SAFETY: references only.
        unsafe { blst_p1_affine_is_inf(&self.0) }
    }
}

/// A member of the prime-order group of public keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct G2(pub blst_p2_affine);

impl G2 {
    pub fn decode(encoded: &EncodedKey) -> Option<Self> {
        let mut point = blst_p2_affine::default();
        // SAFETY: blst reads 96 bytes.
        let valid = unsafe {
            blst_p2_uncompress(&mut point, encoded.0.as_ptr()) == BLST_ERROR::BLST_SUCCESS
                && !blst_p2_affine_is_inf(&point)
                && blst_p2_affine_in_g2(&point)
        };
        valid.then_some(Self(point))
    }

    pub fn encode(&self) -> EncodedKey {
        let mut bytes = [0; 96];
        // SAFETY: blst writes 96 bytes.
        unsafe { blst_p2_affine_compress(bytes.as_mut_ptr(), &self.0) };
        EncodedKey(bytes)
    }

    /// Multiplies the generator in constant time.
    pub fn mul_generator(scalar: &Scalar) -> Self {
        let mut point = blst_p2_affine::default();
        // SAFETY: null tells blst not to write the encoding.
        unsafe { blst_sk_to_pk2_in_g2(ptr::null_mut(), &mut point, &scalar.to_blst()) };
        Self(point)
    }

    pub fn sub(&self, other: &Self) -> Self {
        let (mut difference, mut affine) = (blst_p2::default(), blst_p2_affine::default());
        let out = &raw mut difference;
        // SAFETY: `out` points to a live local.
        unsafe {
            blst_p2_from_affine(out, &other.0);
            blst_p2_cneg(out, true);
            blst_p2_add_or_double_affine(out, out, &self.0);
            blst_p2_to_affine(&mut affine, out);
        }
        Self(affine)
    }

    pub fn is_infinity(&self) -> bool {
        // SAFETY: references only.
        unsafe { blst_p2_affine_is_inf(&self.0) }
    }
}

/// The bits of an encoding's first byte that mean "compressed", "infinity" and "the larger y".
const FLAGS: u8 = 0xe0;

fn to_affine(point: &blst_p1) -> blst_p1_affine {
    let mut affine = blst_p1_affine::default();
    // SAFETY: references only.
    unsafe { blst_p1_to_affine(&mut affine, point) };
    affine
}
