//! Keys, and the check of one signature.

use std::fmt;

use super::curve::{CurvePoint, G1, G2, Scalar};
use super::defect::{Defect, Prepared};
use super::recode::Multiplier;
use super::{BlindedMessage, Divisor, EncodedKey, EncodedPoint};

/// The public side of a mint key or of a key share. It is in G2 and is not infinity.
#[derive(Clone)]
pub struct PublicKey {
    pub(super) prepared: Prepared,
    /// Kept because batches are sorted by it.
    pub(super) encoded: EncodedKey,
}

impl PublicKey {
    /// Checks a key that came from outside.
    pub fn decode(encoded: &EncodedKey) -> Option<Self> {
        G2::decode(encoded).map(|point| Self { prepared: point.into(), encoded: *encoded })
    }

    /// The key as it travels.
    pub fn encode(&self) -> EncodedKey {
        self.encoded
    }

    /// Whether `signature` is this key's standard BLS signature on `message`, give or take a
    /// point of small order.
    pub fn verify(&self, message: &[u8; 32], signature: &EncodedPoint) -> bool {
        CurvePoint::decode(signature).is_some_and(|signature| {
            self.signs(&G1::hash(message).widen().clear_cofactor(), &signature.clear_cofactor())
        })
    }

    /// Whether `signature`, a share or a combination of shares, is this key's on `message`.
    pub fn verify_blind(&self, message: &BlindedMessage, signature: &EncodedPoint) -> bool {
        G1::decode(signature).is_some_and(|signature| self.signs(&message.0, &signature))
    }

    /// Whether `share` is on `message`, by this key over `divisor`.
    pub fn verify_divided(
        &self,
        divisor: Divisor,
        message: &BlindedMessage,
        share: &EncodedPoint,
    ) -> bool {
        G1::decode(share).is_some_and(|share| self.signs(&message.0, &share.mul(&divisor.scalar())))
    }

    fn signs(&self, message: &G1, signature: &G1) -> bool {
        let pairs = [(message.widen(), &self.prepared), (signature.widen(), Prepared::base())];
        Defect::plainly(&pairs).is_none()
    }
}

impl PartialEq for PublicKey {
    fn eq(&self, other: &Self) -> bool {
        self.encoded == other.encoded
    }
}

impl Eq for PublicKey {}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.encoded.fmt(f)
    }
}

/// A guardian's key share, or a whole key from [`deal`](super::deal). It is zeroized when dropped.
#[derive(Clone)]
pub struct SecretKey(pub(super) Multiplier);

impl SecretKey {
    /// Reads a big-endian integer, which must be above zero and below the group order.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Scalar::decode(bytes).map(|scalar| Self(scalar.into()))
    }

    /// The secret that [`Self::from_bytes`] takes. The caller must zeroize it.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.scalar.encode()
    }

    /// The key that verifies this one's signatures.
    pub fn public(&self) -> PublicKey {
        let point = G2::mul_generator(&self.0.scalar);
        PublicKey { prepared: point.into(), encoded: point.encode() }
    }

    /// This key over `divisor`. Making it costs as much as a few signatures, so keep it.
    pub fn divided(&self, divisor: Divisor) -> Self {
        Self(self.0.scalar.mul(&divisor.scalar().invert()).into())
    }

    /// Signs in the open, to prepare notes for tests and benchmarks. Guardians only sign blind.
    pub fn sign_message(&self, message: &[u8; 32]) -> EncodedPoint {
        G1::hash(message).mul(&self.0.scalar).encode()
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SecretKey").finish_non_exhaustive()
    }
}
