//! Bytes and hashes: Borsh, which gives every value exactly one encoding, and BLAKE3.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{byte_array, hashes};

use crate::Rejection;

byte_array! {
    /// A BLAKE3 hash.
    pub struct Digest([u8; 32]);
}

/// The bytes of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or_default());
    value.serialize(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

/// The value that `bytes` encode, with nothing left over.
///
/// Memory use is proportional to `bytes`, whatever lengths they claim. Only for a byte string,
/// which no request, query or reply has, does Borsh first set aside up to 1 MiB.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Rejection> {
    borsh::from_slice(bytes).map_err(|_| Rejection::Malformed)
}

/// Hashes `value` behind the name of its purpose, so that no two purposes share a hash.
///
/// Ed25519 keys sign nothing but such hashes, so a signature cannot be reused either.
pub fn hash(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
    let mut hasher = blake3::Hasher::new();
    (domain, value).serialize(&mut hasher).expect("hashing cannot fail");
    Digest(hasher.finalize().into())
}

/// The [`hash`] of each pair of a domain and a value. Many at once take a fraction of the time.
pub(crate) fn hash_each<'a, T: BorshSerialize>(
    preimages: impl Iterator<Item = (&'a str, T)>,
) -> Vec<Digest> {
    hashes::hash_each(preimages).into_iter().map(Digest).collect()
}

impl Digest {
    /// The first `N` bytes.
    pub(crate) fn prefix<const N: usize>(&self) -> [u8; N] {
        std::array::from_fn(|i| self.0[i])
    }
}
