//! What a newcomer says to the guardians before it has a seat, and so a lane.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{PublicKey, Signature, SigningKey};

use crate::{Digest, Federation, GuardianId, hash};

/// A newcomer's request for its key shares, or its word that it is ready.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Petition {
    /// The amendment that names the newcomer.
    pub order: Digest,
    /// It replaces those with lower numbers.
    pub number: u64,
    /// The t guardians, in ascending order, that are to send the shares. `None` says that it holds them.
    pub helpers: Option<Vec<GuardianId>>,
    /// The newcomer's.
    pub identity: PublicKey,
    signature: Signature,
}

impl Petition {
    /// Signs with the newcomer's identity key.
    pub fn sign(
        key: &SigningKey,
        order: Digest,
        number: u64,
        helpers: Option<Vec<GuardianId>>,
    ) -> Self {
        let signature = key.sign(&message(order, number, helpers.as_deref()));
        Self { order, number, helpers, identity: key.public(), signature }
    }

    /// Whether it is well formed, and signed by the key that it names.
    pub fn verify(&self, federation: &Federation) -> bool {
        let helpers = self.helpers.as_deref();
        helpers.is_none_or(|it| federation.is_quorum(it))
            && self.identity.verify(&message(self.order, self.number, helpers), &self.signature)
    }
}

fn message(order: Digest, number: u64, helpers: Option<&[GuardianId]>) -> [u8; 32] {
    hash("harbormint/1/petition", &(order, number, helpers)).0
}
