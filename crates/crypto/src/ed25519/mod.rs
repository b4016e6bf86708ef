//! Ed25519 over 32-byte digests.
//!
//! Signing is RFC 8032, on the digest behind [`PREFIX`]. Verifying follows ZIP-215, under which
//! single and batch checks agree on every input. ZIP-215 accepts keys of small order, for which
//! anyone can sign. Such a key harms only the one who chose it.
//!
//! `ed25519-zebra` signs and checks. Batches go to commonware's faster and younger library where the
//! processor has AVX-512 IFMA, and to `avx2` where it has only that. [`find_invalid`] refuses nothing
//! on the word of either. `HARBORMINT_CURVE` rules them out as it does for BLS.

#[cfg(target_arch = "x86_64")]
mod avx2;

use std::fmt;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as wide;
use commonware_parallel::Sequential;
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
    // The younger library runs anywhere, but is worth trusting only where it is much faster.
    let check = match Backend::best() {
        #[cfg(target_arch = "x86_64")]
        Backend::Ifma(_) => wide_batch,
        #[cfg(target_arch = "x86_64")]
        Backend::Avx2(_) if items.len() >= avx2::ITEMS_MIN => avx2::all_valid,
        _ => plain_batch,
    };
    items.is_empty() || check(items, rng)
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
    verifier.verify(rng).is_ok()
}

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "it is not timed there"))]
fn wide_batch(items: &[Signed], mut rng: ChaCha20Rng) -> bool {
    let convert = |Signed { key, message, signature }: &Signed| {
        let key = wide::VerifyingKey::decode(Copying(&key.0)).ok()?;
        Some((key, *message, wide::Signature::decode(Copying(&signature.0)).ok()?))
    };
    // Later releases of the library refuse a key that is off the curve while decoding it.
    let Some(items) = items.iter().map(convert).collect::<Option<Vec<_>>>() else { return false };
    wide::VerifyingKey::verify_batch(
        &mut rng,
        &items,
        // The library puts the length in front of the name.
        |_, (public_key, message, signature)| BatchEntry {
            namespace: &PREFIX[1..],
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The other tests reach the second only on a machine with IFMA.
    #[test]
    fn both_batch_checks_accept_what_is_signed_and_nothing_else() {
        let key = SigningKey::from_seed([1; 32]);
        let sound = Signed { key: key.public(), message: [2; 32], signature: key.sign(&[2; 32]) };
        for check in [plain_batch, wide_batch] {
            assert!(check(&[sound; 2], ChaCha20Rng::seed_from_u64(0)));
            // No point has y = 2.
            let off_curve = PublicKey(std::array::from_fn(|at| if at == 0 { 2 } else { 0 }));
            assert!(!check(
                &[sound, Signed { key: off_curve, ..sound }],
                ChaCha20Rng::seed_from_u64(0)
            ));
            assert!(!check(
                &[sound, Signed { message: [3; 32], ..sound }],
                ChaCha20Rng::seed_from_u64(0)
            ));
        }
    }
}
