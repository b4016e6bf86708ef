//! Blinding, blind signing and unblinding.

use std::fmt;

use super::backend::{Backend, Checked};
use super::curve::{CurvePoint, G1, Scalar};
use super::{EncodedPoint, SecretKey};

/// A point that is safe to multiply by a key share: it is in G1 and is not infinity.
///
/// Signing a point with a part of small order would leak the share modulo that order.
#[derive(Clone, Copy)]
pub struct BlindedMessage(pub(super) Checked);

impl BlindedMessage {
    /// Checks a point that came from outside.
    pub fn decode(encoded: &EncodedPoint) -> Option<Self> {
        G1::decode(encoded).map(|point| Self(point.into()))
    }

    /// [`Self::decode`] for many points.
    pub fn decode_all(encoded: &[EncodedPoint]) -> Vec<Option<Self>> {
        let points: Vec<_> = encoded.iter().map(CurvePoint::decode).collect();
        Backend::for_items(points.len()).check(&points).into_iter().map(|p| p.map(Self)).collect()
    }

    /// The sum of `parts`, unless it is infinity. Nobody can unblind a signature on it, but it
    /// costs a guardian as much as any other and a benchmark far less.
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Option<Self> {
        G1::sum(parts.into_iter().map(|part| &part.0.point)).map(|sum| Self(sum.into()))
    }

    /// The point as it travels.
    pub fn encode(&self) -> EncodedPoint {
        self.0.point.encode()
    }
}

impl PartialEq for BlindedMessage {
    fn eq(&self, other: &Self) -> bool {
        self.0.point == other.0.point
    }
}

impl Eq for BlindedMessage {}

impl fmt::Debug for BlindedMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.encode().fmt(f)
    }
}

/// A blinded message whose subgroup someone else has checked, such as a quorum of guardians.
///
/// It cannot be signed. A signature on it is checked as if it had no part of small order.
#[derive(Clone, Copy)]
pub struct VouchedMessage(pub(super) CurvePoint);

impl VouchedMessage {
    /// Reads any point on the curve but infinity.
    pub fn decode(encoded: &EncodedPoint) -> Option<Self> {
        CurvePoint::decode(encoded).map(Self)
    }
}

/// The secret factor that hides one message from the guardians. It is zeroized when dropped.
#[derive(Clone)]
pub struct Blinding(Scalar);

impl Blinding {
    /// Reduces 64 uniform bytes, read big-endian, modulo the group order. Zero becomes one.
    pub fn from_seed(seed: &[u8; 64]) -> Self {
        Self(Scalar::reduce_nonzero(seed))
    }

    /// Hides `message`. The result is a uniform point, whatever the message.
    pub fn blind(&self, message: &[u8; 32]) -> BlindedMessage {
        BlindedMessage(G1::hash(message).mul(&self.0).into())
    }

    /// Turns a signature on the blinded message into one on the message.
    ///
    /// This refuses an invalid point, but does not verify the signature.
    pub fn unblind(&self, signature: &EncodedPoint) -> Option<EncodedPoint> {
        Some(G1::decode(signature)?.mul(&self.0.invert()).encode())
    }
}

impl fmt::Debug for Blinding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Blinding").finish_non_exhaustive()
    }
}

/// What [`check_and_sign`] has made of one point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// [`BlindedMessage::decode`] refuses it. No key has touched it.
    Invalid,
    /// It is valid, and had no key beside it.
    Valid,
    /// It is valid, and this is the signature on it.
    Signed(EncodedPoint),
}

/// Checks points that came from outside, and signs each valid one that has a key beside it, in time
/// that does not depend on the keys. Both together cost much less than one after the other.
pub fn check_and_sign(items: &[(Option<&SecretKey>, &EncodedPoint)]) -> Vec<Outcome> {
    let checked = BlindedMessage::decode_all(&items.iter().map(|item| *item.1).collect::<Vec<_>>());
    let both = || items.iter().map(|item| item.0).zip(&checked);
    let work: Vec<_> = both().filter_map(|(key, message)| key.zip(message.as_ref())).collect();
    let mut signatures = sign_all(&work).into_iter();
    let outcome = |(key, message): (Option<_>, &Option<_>)| match (key, message) {
        (_, None) => Outcome::Invalid,
        (None, _) => Outcome::Valid,
        _ => Outcome::Signed(signatures.next().expect("each has been signed")),
    };
    both().map(outcome).collect()
}

/// Signs each message with the key beside it, in time that does not depend on the keys.
pub fn sign_all(items: &[(&SecretKey, &BlindedMessage)]) -> Vec<EncodedPoint> {
    let items: Vec<_> = items.iter().map(|(key, message)| (&key.0, &message.0)).collect();
    Backend::for_items(items.len()).multiply(&items).iter().map(G1::encode).collect()
}

/// Signs one message by blst, whichever back end [`sign_all`] uses. A way to check that one.
pub fn sign_plainly(key: &SecretKey, message: &BlindedMessage) -> EncodedPoint {
    message.0.point.mul(&key.0.scalar).encode()
}
