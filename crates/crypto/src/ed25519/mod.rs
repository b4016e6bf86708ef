//! Ed25519 over 32-byte digests.
//!
//! Signing is RFC 8032, on the digest behind [`PREFIX`]. Verifying follows ZIP-215, under which
//! single and batch checks agree on every input. ZIP-215 accepts keys of small order, for which
//! anyone can sign. Such a key harms only the one who chose it.
//!
//! `ed25519-zebra` signs and checks. Batches go to `vector` where the processor has AVX-512 IFMA or AVX2.
//! [`find_invalid`] refuses nothing on its word. `HARBORMINT_CURVE` rules it out as it does for BLS.

#[cfg(target_arch = "x86_64")]
mod vector;

use std::fmt;

use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{bls::Backend, byte_array};

/// What is signed in front of every digest: a name, behind its length.
pub const PREFIX: &[u8; 11] = b"\x0aharbormint";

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
        Signature(self.0.sign(&prefixed(message)).to_bytes())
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
            .and_then(|key| key.verify(&signature.0.into(), &prefixed(message)))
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
    // How much is drawn depends on the library, and on a hash map's order. With a generator of
    // its own, neither can make a seeded simulation take another course.
    let rng = ChaCha20Rng::from_rng(rng);
    match Backend::best() {
        #[cfg(target_arch = "x86_64")]
        Backend::Ifma(_) => vector::all_valid::<vector::IfmaField>(items, rng),
        #[cfg(target_arch = "x86_64")]
        Backend::Avx2(_) => vector::all_valid::<vector::Avx2Field>(items, rng),
        Backend::Blst(_) => plain_batch(items, rng),
    }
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

pub(crate) fn prefixed(digest: &[u8; 32]) -> [u8; PREFIX.len() + 32] {
    let mut message = [0; _];
    message[..PREFIX.len()].copy_from_slice(PREFIX);
    message[PREFIX.len()..].copy_from_slice(digest);
    message
}

fn plain_batch(items: &[Signed], rng: ChaCha20Rng) -> bool {
    let mut verifier = batch::Verifier::new();
    for Signed { key, message, signature } in items {
        verifier.queue((VerificationKeyBytes::from(key.0), signature.0.into(), &prefixed(message)));
    }
    items.is_empty() || verifier.verify(rng).is_ok()
}
