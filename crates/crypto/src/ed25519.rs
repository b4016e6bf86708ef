//! Ed25519 over 32-byte digests.
//!
//! Signing is plain RFC 8032. Verifying follows ZIP-215, under which single and batch checks
//! agree on every input. ZIP-215 accepts keys of small order, for which anyone can sign. Such a
//! key harms only the one who chose it.

use std::fmt;

use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::byte_array;

/// A secret key.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl SigningKey {
    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ed25519_zebra::SigningKey::from_bytes(&Zeroizing::new(seed)))
    }

    /// A fresh key.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(ed25519_zebra::SigningKey::new(rng))
    }

    /// The secret that [`Self::from_seed`] takes.
    pub fn seed(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// The key that verifies this one's signatures.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs a digest. The same digest always gets the same signature.
    pub fn sign(&self, message: &[u8; 32]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SigningKey").field("public", &self.public()).finish_non_exhaustive()
    }
}

byte_array! {
    /// A public key as it travels. Bytes that are not a point verify nothing.
    pub struct PublicKey([u8; 32]);
}

impl PublicKey {
    /// Whether `signature` is this key's on `message`.
    pub fn verify(&self, message: &[u8; 32], signature: &Signature) -> bool {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), message))
            .is_ok()
    }
}

byte_array! {
    /// A signature as it travels.
    pub struct Signature([u8; 64]);
}

/// A claim that `key` signed `message`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Signed {
    /// The claimed signer.
    pub key: PublicKey,
    /// The digest that was signed.
    pub message: [u8; 32],
    /// The evidence.
    pub signature: Signature,
}

/// Whether [`PublicKey::verify`] accepts every item.
pub fn all_valid(items: &[Signed], rng: &mut impl CryptoRng) -> bool {
    let mut verifier = batch::Verifier::new();
    for Signed { key, message, signature } in items {
        verifier.queue((VerificationKeyBytes::from(key.0), signature.0.into(), message));
    }
    // How much the verifier draws from a bad batch depends on a hash map's order. With a
    // generator of its own, it cannot make a seeded simulation take another course.
    verifier.verify(ChaCha20Rng::from_rng(rng)).is_ok()
}

/// The indices, ascending, of the items that [`PublicKey::verify`] refuses.
///
/// At worst this costs two batch checks and one single check an item.
pub fn find_invalid(items: &[Signed], rng: &mut impl CryptoRng) -> Vec<usize> {
    if items.len() > SEARCH_CHUNK_ITEMS && all_valid(items, rng) {
        return Vec::new();
    }
    let mut invalid = Vec::new();
    for (number, chunk) in items.chunks(SEARCH_CHUNK_ITEMS).enumerate() {
        if all_valid(chunk, rng) {
            continue;
        }
        for (index, item) in (number * SEARCH_CHUNK_ITEMS..).zip(chunk) {
            if !item.key.verify(&item.message, &item.signature) {
                invalid.push(index);
            }
        }
    }
    invalid
}

/// A batch this small already costs about half as much as single checks.
const SEARCH_CHUNK_ITEMS: usize = 16;
