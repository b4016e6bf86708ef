//! One-time Ed25519 keys: anyone can derive the public key, and only the owner can sign.
//!
//! The key is A + t·G, where A is the owner's public key and t a tweak. Its signatures are plain
//! Ed25519, so whoever verifies them needs to know nothing of this.

use curve25519_dalek::{
    EdwardsPoint, Scalar, edwards::CompressedEdwardsY, scalar::clamp_integer, traits::IsIdentity,
};
use sha2::{Digest, Sha512};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::ed25519::{PublicKey, Signature, SigningKey, prefixed};

/// A public key that can be tweaked: canonically encoded, of prime order, and not the identity.
///
/// Anyone can sign for a key of small order, and a part of small order would mark every tweak of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseKey(PublicKey);

/// The secret behind [`BaseKey::tweaked`]. With the tweak, it gives away the secret of the base.
#[derive(ZeroizeOnDrop)]
pub struct TweakedKey {
    scalar: Scalar,
    prefix: [u8; 32],
}

impl BaseKey {
    /// Checks a key that came from outside.
    pub fn decode(key: PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(key.0).decompress()?;
        let is_sound = point.compress().0 == key.0 && point.is_torsion_free();
        (is_sound && !point.is_identity()).then_some(Self(key))
    }

    /// The public half of `key`.
    pub fn of(key: &SigningKey) -> Self {
        Self(key.public())
    }

    /// The key as it travels.
    pub fn encode(&self) -> PublicKey {
        self.0
    }

    /// The one-time key. To whoever does not know `tweak`, it is a random point.
    pub fn tweaked(&self, tweak: &[u8; 32]) -> PublicKey {
        let offset = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(*tweak));
        PublicKey((self.point() + offset).compress().0)
    }

    /// The Diffie-Hellman secret of this key and `own`. Only the owners of the two can compute it.
    pub fn shared_with(&self, own: &SigningKey) -> Zeroizing<[u8; 32]> {
        Zeroizing::new((self.point() * *secret_scalar(own)).compress().0)
    }

    fn point(&self) -> EdwardsPoint {
        CompressedEdwardsY(self.0.0).decompress().expect("a base key is a point")
    }
}

impl TweakedKey {
    /// The secret of `base`, tweaked.
    pub fn new(base: &SigningKey, tweak: &[u8; 32]) -> Self {
        let expanded = sha512(&[base.seed()]);
        let scalar = secret_scalar(base);
        // Several tweaks of one key sign the same message. If they shared a prefix they would share
        // a nonce, and whoever knows the tweaks could solve two signatures for the base's secret.
        let prefix = half(&sha512(&[&expanded[32..], tweak]));
        Self { scalar: *scalar + Scalar::from_bytes_mod_order(*tweak), prefix }
    }

    /// The key that verifies this one's signatures.
    pub fn public(&self) -> PublicKey {
        PublicKey(EdwardsPoint::mul_base(&self.scalar).compress().0)
    }

    /// Signs a digest, by RFC 8032 §5.1.6 from its second step. `ed25519-zebra` takes only seeds.
    pub fn sign(&self, message: &[u8; 32]) -> Signature {
        let (message, reduce) = (prefixed(message), Scalar::from_bytes_mod_order_wide);
        let nonce = Zeroizing::new(reduce(&sha512(&[&self.prefix, &message])));
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let challenge = reduce(&sha512(&[&commitment, &self.public().0, &message]));

        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&commitment);
        signature[32..].copy_from_slice((*nonce + challenge * self.scalar).as_bytes());
        Signature(signature)
    }
}

/// The discrete logarithm of `key`'s public half.
pub(crate) fn secret_scalar(key: &SigningKey) -> Zeroizing<Scalar> {
    Zeroizing::new(Scalar::from_bytes_mod_order(clamp_integer(half(&sha512(&[key.seed()])))))
}

pub(crate) fn sha512(parts: &[&[u8]]) -> Zeroizing<[u8; 64]> {
    Zeroizing::new(parts.iter().fold(Sha512::new(), Digest::chain_update).finalize().into())
}

fn half(digest: &[u8; 64]) -> [u8; 32] {
    *digest.first_chunk().expect("32 of 64 bytes")
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    const MESSAGE: [u8; 32] = [9; 32];

    #[test]
    fn a_signature_is_valid_under_its_own_tweak_and_no_other() {
        let owner = SigningKey::from_seed([1; 32]);
        let (base, signature) =
            (BaseKey::of(&owner), TweakedKey::new(&owner, &[0xff; 32]).sign(&MESSAGE));
        assert!(base.tweaked(&[0xff; 32]).verify(&MESSAGE, &signature));
        assert!(!base.tweaked(&[2; 32]).verify(&MESSAGE, &signature));
        assert!(!base.encode().verify(&MESSAGE, &signature));
    }

    #[test]
    fn with_no_tweak_and_the_standard_prefix_it_signs_as_the_library_does() {
        let owner = SigningKey::from_seed([1; 32]);
        let mut key = TweakedKey::new(&owner, &[0; 32]);
        key.prefix.copy_from_slice(&sha512(&[owner.seed()])[32..]);
        assert_eq!(key.sign(&MESSAGE), owner.sign(&MESSAGE));
    }

    #[test]
    fn two_tweaks_never_share_a_nonce() {
        let owner = SigningKey::from_seed([1; 32]);
        let [one, other] = [2, 3].map(|t| TweakedKey::new(&owner, &[t; 32]).sign(&MESSAGE));
        assert_ne!(one.0[..32], other.0[..32]);
    }

    #[test]
    fn a_key_with_a_part_of_small_order_is_no_base() {
        let sound = EdwardsPoint::mul_base(&Scalar::from(5u8));
        let decode = |point: EdwardsPoint| BaseKey::decode(PublicKey(point.compress().0));
        assert!(decode(sound).is_some());
        for small in EIGHT_TORSION {
            assert!(decode(small).is_none());
            assert_eq!(decode(sound + small).is_some(), small.is_identity());
        }
    }
}
