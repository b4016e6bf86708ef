//! A batch as its author signs it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::DecodeExt as _;
use commonware_cryptography::{
    Signer as _, Verifier as _,
    ed25519::{PrivateKey, PublicKey, Signature},
};

use crate::{
    block::{Digest, LaneName, Tip, hash},
    limits::{BATCH_WEIGHT_BYTES_MIN, PAYLOAD_BYTES_MAX},
};

/// A batch as it travels. An empty one orders nothing and only shows that its lane is there.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedBatch {
    /// The header and the author's signature.
    pub signed: SignedHeader,
    /// What the author appended.
    #[borsh(deserialize_with = "read_bytes")]
    pub payload: Bytes,
}

impl SignedBatch {
    /// Whether its author signed this very payload.
    pub fn is_authentic(&self, namespace: &[u8; 32], roster: &[PublicKey]) -> bool {
        self.payload.len() <= PAYLOAD_BYTES_MAX
            && blake3::hash(&self.payload) == self.signed.header.payload
            && self.signed.is_authentic(namespace, roster)
    }
}

/// Fixes a batch's payload, its place in a lane and every batch before it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The guardian whose lane this is.
    pub author: u8,
    /// The lane's name.
    pub lane: LaneName,
    /// Counts the lane's batches from 1.
    pub sequence: u64,
    /// The digest of the header before, or zeros for the first.
    pub parent: Digest,
    /// The plain BLAKE3 hash of the payload.
    pub payload: Digest,
}

impl Header {
    /// The tip of a lane that ends with this batch.
    pub fn tip(&self) -> Tip {
        let digest = hash("harbormint ordering batch", self);
        Tip { lane: self.lane, sequence: self.sequence, digest }
    }

    /// Signs the header for the federation that `namespace` names.
    pub fn sign(self, namespace: &[u8; 32], signer: &PrivateKey) -> SignedHeader {
        let signature = signer.sign(&domain(namespace), &self.tip().digest);
        let signature = signature.as_ref().try_into().expect("Ed25519 signatures have 64 bytes");
        SignedHeader { header: self, signature }
    }
}

/// A header with a signature that may or may not be its author's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHeader {
    /// What was signed.
    pub header: Header,
    /// An Ed25519 signature of the header's digest.
    pub signature: [u8; 64],
}

impl SignedHeader {
    /// Whether the guardian that the header names as its author signed it.
    pub fn is_authentic(&self, namespace: &[u8; 32], roster: &[PublicKey]) -> bool {
        let Some(key) = roster.get(usize::from(self.header.author)) else { return false };
        Signature::decode(Bytes::copy_from_slice(&self.signature)).is_ok_and(|signature| {
            key.verify(&domain(namespace), &self.header.tip().digest, &signature)
        })
    }
}

/// What a payload counts for in every budget.
pub(crate) fn weight(payload: &[u8]) -> usize {
    payload.len().max(BATCH_WEIGHT_BYTES_MIN)
}

/// About what a batch with this payload takes on a link.
pub(crate) fn size(payload: &[u8]) -> usize {
    size_of::<SignedHeader>() + payload.len()
}

/// Borsh reads `Bytes` one at a time, and a `Vec<u8>` in one go.
fn read_bytes(reader: &mut impl std::io::Read) -> std::io::Result<Bytes> {
    Vec::deserialize_reader(reader).map(Bytes::from)
}

fn domain(namespace: &[u8; 32]) -> Vec<u8> {
    [b"harbormint lane ", &namespace[..]].concat()
}
