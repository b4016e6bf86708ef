//! Blinding, blind signing and unblinding.

use std::fmt;

use super::backend::{Backend, on};
use super::curve::{G1, Scalar};
use super::{EncodedPoint, SecretKey};

/// A point that is safe to multiply by a key share: it is in G1 and is not infinity.
///
/// Signing a point with a part of small order would leak the share modulo that order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BlindedMessage(pub(super) G1);

impl BlindedMessage {
    /// Checks a point that came from outside.
    pub fn decode(encoded: &EncodedPoint) -> Option<Self> {
        G1::decode(encoded).map(Self)
    }

    /// The sum of `parts`, unless it is infinity. Nobody can unblind a signature on it, but it
    /// costs a guardian as much as any other and a benchmark far less.
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Option<Self> {
        G1::sum(parts.into_iter().map(|part| &part.0)).map(Self)
    }

    /// The point as it travels.
    pub fn encode(&self) -> EncodedPoint {
        self.0.encode()
    }
}

impl fmt::Debug for BlindedMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.encode().fmt(f)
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
        BlindedMessage(G1::hash(message).mul(&self.0))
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
    let keyed: Vec<_> =
        items.iter().filter_map(|(key, point)| Some((&(*key)?.0, *point))).collect();
    let unkeyed: Vec<_> = items.iter().filter(|item| item.0.is_none()).map(|item| item.1).collect();
    let (signatures, verdicts) =
        on!(Backend::best(), curve => (curve.sign(&keyed), curve.are_members(&unkeyed)));
    let (mut signatures, mut verdicts) = (signatures.into_iter(), verdicts.into_iter());
    let outcome = |(key, _): &(Option<_>, _)| match key {
        Some(_) => signatures.next()?.map(Outcome::Signed),
        None => verdicts.next()?.then_some(Outcome::Valid),
    };
    items.iter().map(outcome).map(|it| it.unwrap_or(Outcome::Invalid)).collect()
}

/// Signs each message with the key beside it, in time that does not depend on the keys.
pub fn sign_all(items: &[(&SecretKey, &BlindedMessage)]) -> Vec<EncodedPoint> {
    let points: Vec<_> = items.iter().map(|item| item.1.encode()).collect();
    let items: Vec<_> = items.iter().map(|item| &item.0.0).zip(&points).collect();
    let signatures = on!(Backend::best(), curve => curve.sign(&items));
    signatures.into_iter().map(|it| it.expect("the message is in G1")).collect()
}

/// Signs one message by blst, and by none of our own arithmetic. A way to check that.
pub fn sign_plainly(key: &SecretKey, message: &BlindedMessage) -> EncodedPoint {
    message.0.mul(&key.0.scalar).encode()
}
