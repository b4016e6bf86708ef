//! A secret scalar for each denomination, and its encryption with a one-time pad.

use commonware_codec::{Copying, Decode, EncodeFixed};
use commonware_cryptography::bls12381::primitives::group::{Scalar, ScalarReadCfg};
use commonware_math::algebra::Additive;
use harbormint_crypto::{agreement::SharedSecret, bls::SecretKey};
use harbormint_protocol::{Digest, SealedShares, encode, limits::DENOMINATIONS};
use zeroize::Zeroizing;

pub(super) struct Scalars(pub [Scalar; DENOMINATIONS]);

impl Scalars {
    pub fn zero() -> Self {
        Self(std::array::from_fn(|_| Scalar::zero()))
    }

    /// Random to all who lack `secret`. One `purpose` must never hide two different values.
    pub fn pad(secret: &SharedSecret, purpose: Digest) -> Self {
        Self(std::array::from_fn(|index| {
            Scalar::map(b"harbormint/1/pad", &Zeroizing::new(encode(&(&secret.0, purpose, index))))
        }))
    }

    pub fn of(shares: &[SecretKey]) -> Option<Self> {
        Self::decode(shares.iter().map(SecretKey::to_bytes))
    }

    pub fn plus(mut self, other: &Self) -> Self {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours += theirs);
        self
    }

    pub fn minus(mut self, other: &Self) -> Self {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours -= theirs);
        self
    }

    pub fn times(self, factor: &Scalar) -> Self {
        Self(self.0.map(|it| it * factor))
    }

    pub fn seal(self, pad: &Self) -> SealedShares {
        SealedShares(self.plus(pad).0.map(|it| it.encode_fixed()))
    }

    pub fn unseal(sealed: &SealedShares, pad: &Self) -> Option<Self> {
        Some(Self::decode(sealed.0.into_iter())?.minus(pad))
    }

    pub fn into_keys(self) -> Option<Vec<SecretKey>> {
        self.0.iter().map(|it| SecretKey::from_bytes(&Zeroizing::new(it.encode_fixed()))).collect()
    }

    fn decode(all: impl Iterator<Item = [u8; 32]>) -> Option<Self> {
        let scalars: Option<Vec<_>> = all.map(|bytes| scalar(&Zeroizing::new(bytes))).collect();
        scalars?.try_into().ok().map(Self)
    }
}

pub(super) fn scalar(bytes: &[u8; 32]) -> Option<Scalar> {
    Scalar::decode_cfg(Copying(&bytes[..]), &ScalarReadCfg::AllowZero).ok()
}
