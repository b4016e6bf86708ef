//! What a newcomer says to the guardians before it has a seat, and so a lane.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    agreement::Disclosure,
    ed25519::{PublicKey, Signature, SigningKey},
};

use crate::{Digest, Federation, GuardianId, hash};

/// A newcomer's signed word about its key shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Petition {
    /// The amendment that names the newcomer.
    pub order: Digest,
    /// It replaces those with lower numbers.
    pub number: u64,
    /// What it says.
    pub plea: Plea,
    /// The newcomer's.
    pub identity: PublicKey,
    signature: Signature,
}

/// The first two are for a newcomer that replaces a guardian, and the others for one that is added.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Plea {
    /// These t guardians, in ascending order, are to send the seat's shares.
    Ask(Vec<GuardianId>),
    /// It holds the shares that it has asked for under the same number.
    Ready,
    /// All dealings of this attempt have true shares for it.
    Accept(Digest),
    /// Lets everybody read the false shares that this dealer has sent it in this attempt.
    Complain(Digest, GuardianId, Disclosure),
}

impl Petition {
    /// Signs with the newcomer's identity key.
    pub fn sign(key: &SigningKey, order: Digest, number: u64, plea: Plea) -> Self {
        let signature = key.sign(&message(order, number, &plea));
        Self { order, number, plea, identity: key.public(), signature }
    }

    /// Whether it is well formed, and signed by the key that it names.
    pub fn verify(&self, federation: &Federation) -> bool {
        let is_well_formed = match &self.plea {
            Plea::Ask(helpers) => federation.is_quorum(helpers),
            Plea::Complain(_, dealer, _) => dealer.index() < federation.n(),
            Plea::Ready | Plea::Accept(_) => true,
        };
        is_well_formed
            && self.identity.verify(&message(self.order, self.number, &self.plea), &self.signature)
    }
}

fn message(order: Digest, number: u64, plea: &Plea) -> [u8; 32] {
    hash("harbormint/1/petition", &(order, number, plea)).0
}
