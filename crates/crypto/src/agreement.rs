//! Diffie-Hellman between Ed25519 keys, and a way to show one shared secret to everybody.
//!
//! The proof is Chaum and Pedersen's ("Wallet Databases with Observers", 1992, section 3.2).

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    ed25519::{PublicKey, SigningKey},
    tweak::{secret_scalar, sha512},
};

/// What only the owners of two keys can compute. It is a point, so hash it before use.
#[derive(ZeroizeOnDrop)]
pub struct SharedSecret(pub [u8; 32]);

/// A [`SharedSecret`] in the open, with proof that it is the right one. It reveals no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Disclosure {
    secret: [u8; 32],
    challenge: [u8; 32],
    response: [u8; 32],
}

impl SharedSecret {
    /// `None` if `theirs` is no point.
    pub fn new(ours: &SigningKey, theirs: &PublicKey) -> Option<Self> {
        Some(Self((base(theirs)? * *secret_scalar(ours)).compress().0))
    }
}

impl Disclosure {
    /// Only disclose for a key whose owner has signed that it is for this use. Otherwise it may be
    /// a copy of a key that protects something else.
    pub fn new(ours: &SigningKey, theirs: &PublicKey) -> Option<Self> {
        let (base, key) = (base(theirs)?, secret_scalar(ours));
        let secret = (base * *key).compress().0;
        let nonce = sha512(&[b"harbormint/1/disclosure-nonce", ours.seed(), &theirs.0]);
        let nonce = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&nonce));
        let commitments = [EdwardsPoint::mul_base(&nonce), base * *nonce];
        let challenge = challenge([&ours.public().0, &theirs.0, &secret], commitments);
        let response = (*nonce + challenge * *key).to_bytes();
        Some(Self { secret, challenge: challenge.to_bytes(), response })
    }

    /// The secret of the two keys, if the owner of `discloser` has truly shown it.
    pub fn open(&self, discloser: &PublicKey, theirs: &PublicKey) -> Option<SharedSecret> {
        // With a part of small order, one false secret in eight would pass.
        let secret = point(&self.secret)
            .filter(|it| it.is_torsion_free() && it.compress().0 == self.secret)?;
        let [given, response] = [self.challenge, self.response].map(Scalar::from_bytes_mod_order);
        let commitments = [
            EdwardsPoint::mul_base(&response) - point(&discloser.0)? * given,
            base(theirs)? * response - secret * given,
        ];
        (challenge([&discloser.0, &theirs.0, &self.secret], commitments) == given)
            .then_some(SharedSecret(self.secret))
    }
}

fn challenge([ours, theirs, secret]: [&[u8; 32]; 3], commitments: [EdwardsPoint; 2]) -> Scalar {
    let [first, second] = commitments.map(|it| it.compress().0);
    let parts: [&[u8]; 6] = [b"harbormint/1/disclosure", ours, theirs, secret, &first, &second];
    Scalar::from_bytes_mod_order_wide(&sha512(&parts))
}

fn base(key: &PublicKey) -> Option<EdwardsPoint> {
    Some(point(&key.0)?.mul_by_cofactor())
}

fn point(bytes: &[u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(*bytes).decompress()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    #[test]
    fn a_disclosure_shows_the_secret_of_its_own_two_keys_and_no_other() {
        let [a, b, c] = [1, 2, 3].map(|seed| SigningKey::from_seed([seed; 32]));
        let shown = Disclosure::new(&a, &b.public()).unwrap();
        let theirs = SharedSecret::new(&b, &a.public()).unwrap();
        assert_eq!(shown.open(&a.public(), &b.public()).unwrap().0, theirs.0);
        assert!(shown.open(&a.public(), &c.public()).is_none());
        assert!(shown.open(&c.public(), &b.public()).is_none());
        let other = Disclosure { secret: SharedSecret::new(&a, &c.public()).unwrap().0, ..shown };
        assert!(other.open(&a.public(), &b.public()).is_none());
    }

    #[test]
    fn the_owner_cannot_add_a_point_of_small_order() {
        let [a, b] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
        let (base, key) = (base(&b.public()).unwrap(), secret_scalar(&a));
        let secret = (base * *key + EIGHT_TORSION[4]).compress().0;
        for nonce in (1..32u8).map(Scalar::from) {
            let commitments = [EdwardsPoint::mul_base(&nonce), base * nonce];
            let challenge = challenge([&a.public().0, &b.public().0, &secret], commitments);
            let response = (nonce + challenge * *key).to_bytes();
            let shown = Disclosure { secret, challenge: challenge.to_bytes(), response };
            assert!(shown.open(&a.public(), &b.public()).is_none());
        }
    }
}
