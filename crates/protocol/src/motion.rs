//! What takes the word of t operators, and how they give it.
//!
//! Each operator signs an [`Approval`] with its guardian's identity key, and leaves it on a board at
//! the reserve. No running guardian signs one by itself, but for a handover.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};

use crate::{
    Adoption, Era, Federation, FederationId, GuardianId, Restart, Reversion, Seating, Succession,
    hash,
};

/// Something that operators can decide.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Motion {
    /// This era is to end: the reserve freezes its rows, and no guardian votes or answers in it again.
    Seal(Era),
    /// A new era is to follow a sealed one.
    Restart(Restart),
    /// The ledger is to go on with a reserve that has gone back.
    Adopt(Adoption),
    /// A reserve with another key is to take over. It seals the era too.
    ReplaceReserve(Succession),
    /// The era is to end at the block in which its ledger has seated a newcomer. No guardian applies
    /// a later one, so it needs no seal. Guardians approve it by themselves, once they have stopped answering.
    Handover(Restart, Box<Seating>),
    /// The mint is to go back to an earlier era, which is sealed. Only a restart that accepts a loss can follow.
    Revert(Reversion),
}

/// The one motion that an operator is in favour of, if there is one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    /// Whose operator says so.
    pub guardian: GuardianId,
    /// An approval replaces those with lower numbers, so that nobody can post a withdrawn one again.
    pub number: u64,
    /// `None` only withdraws the earlier approval.
    pub motion: Option<Motion>,
    /// By the guardian's identity key.
    pub signature: Signature,
}

/// A motion with the approvals of t operators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Carried {
    /// What they approved.
    pub motion: Motion,
    /// Each approval's guardian, number and signature, in ascending order of the guardians.
    pub approvals: Vec<(GuardianId, u64, Signature)>,
}

impl Approval {
    /// Approves `motion` as the operator of `guardian`, whose key is `identity`.
    pub fn sign(
        identity: &SigningKey,
        mint: FederationId,
        guardian: GuardianId,
        number: u64,
        motion: Option<Motion>,
    ) -> Self {
        let signature = identity.sign(&message(mint, number, motion.as_ref()));
        Self { guardian, number, motion, signature }
    }

    /// Whether its guardian's key has signed it.
    pub fn verify(&self, federation: &Federation) -> bool {
        is_signed(federation, self.motion.as_ref(), &(self.guardian, self.number, self.signature))
    }
}

impl Carried {
    /// The motion that t of `approvals` are validly in favour of. They are in ascending order of
    /// their guardians.
    pub fn of(federation: &Federation, approvals: &[Approval]) -> Option<Self> {
        approvals.iter().filter_map(|it| it.motion.as_ref()).find_map(|motion| {
            let in_favour = approvals.iter().filter(|it| it.motion.as_ref() == Some(motion));
            in_favour.clone().nth(federation.t() - 1)?;
            let valid = in_favour.filter(|it| it.verify(federation));
            let approvals = valid.map(|it| (it.guardian, it.number, it.signature)).collect();
            Some(Self { motion: motion.clone(), approvals }).filter(|it| it.is_quorum(federation))
        })
    }

    /// Whether t operators have signed the motion. Some may have withdrawn since.
    pub fn verify(&self, federation: &Federation) -> bool {
        self.is_quorum(federation)
            && self.approvals.iter().all(|it| is_signed(federation, Some(&self.motion), it))
    }

    fn is_quorum(&self, federation: &Federation) -> bool {
        self.approvals.len() >= federation.t() && self.approvals.is_sorted_by(|a, b| a.0 < b.0)
    }
}

fn is_signed(
    federation: &Federation,
    motion: Option<&Motion>,
    (guardian, number, signature): &(GuardianId, u64, Signature),
) -> bool {
    let message = message(federation.id(), *number, motion);
    federation.guardian(*guardian).is_some_and(|it| it.identity.verify(&message, signature))
}

fn message(mint: FederationId, number: u64, motion: Option<&Motion>) -> [u8; 32] {
    hash("harbormint/1/approval", &(mint, number, motion)).0
}
