//! A guardian's signed word on how far its disk goes.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeExt as _;
use commonware_cryptography::{
    Signer as _, Verifier as _,
    ed25519::{PrivateKey, PublicKey, Signature},
};
use harbormint_protocol::encode;

/// Says that the signer's disk holds every block up to `height`, or a checkpoint in their place.
///
/// Peers keep it only to show it back. A guardian that is too far away for its votes to count casts
/// few or none, and could not otherwise be shown that its disk is old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Milestone {
    /// The last block that the signer had delivered.
    pub height: u64,
    /// The signer's vote journal or its mark holds a finalization of this view or a later one,
    /// unless it is recovering. Unlike the height, that outlasts a rotten log.
    pub view: u64,
    /// By its identity key.
    pub signature: [u8; 64],
}

impl Milestone {
    pub(crate) fn sign(namespace: &[u8; 32], signer: &PrivateKey, height: u64, view: u64) -> Self {
        let signature = signer.sign(&domain(namespace), &encode(&(height, view)));
        let signature = signature.as_ref().try_into().expect("Ed25519 signatures have 64 bytes");
        Self { height, view, signature }
    }

    /// Of two milestones, peers keep the one for which this is greater.
    pub(crate) fn age(&self) -> (u64, u64) {
        (self.height, self.view)
    }

    pub(crate) fn is_signed_by(&self, namespace: &[u8; 32], key: &PublicKey) -> bool {
        Signature::decode(bytes::Bytes::copy_from_slice(&self.signature))
            .is_ok_and(|it| key.verify(&domain(namespace), &encode(&(self.height, self.view)), &it))
    }
}

fn domain(namespace: &[u8; 32]) -> Vec<u8> {
    [b"harbormint milestone ", &namespace[..]].concat()
}
