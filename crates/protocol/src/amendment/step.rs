//! The entries that make an amendment: the operators' ballots, and then the guardians' endorsements.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};

use super::{Amendment, Line, Link, Petition, RotationStep, SealedShares};
use crate::{
    Digest, Federation, FederationId, GuardianId, Resolution, hash,
    limits::PROGRAM_VERSION_BYTES_MAX,
};

/// One step towards the next link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub enum AmendmentStep {
    Ballot(Ballot),
    Endorsement(Digest, Endorsement),
    Rotation(RotationStep),
    /// A link that a signed restart has lost.
    Lost(Link),
    /// The operators' decision to replace the reserve, which carries the amendment that tells wallets.
    Succession(Resolution),
    Petition(Petition),
    /// A helper's answer to the petition with this order and number: a piece for each keyset.
    Pieces(Digest, u64, Arc<Vec<SealedShares>>),
    /// After so many switches of program, the lane's author has staged the one with this version, or none.
    Staged(u64, Option<StagedVersion>),
    /// The lane's author has seen that the newcomer of this order is ready, and so may miss a handover.
    /// It answers nothing without the reserve until that replacement has ended.
    Pledge(Digest),
}

/// A program that an operator has staged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StagedVersion {
    /// What the program says of itself.
    pub version: Line,
    /// The peers that have long been silent, for whose operators this guardian would not wait.
    pub absent: Vec<GuardianId>,
}

/// The one amendment that an operator is in favour of. No running guardian signs one by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// Whose operator says so.
    pub guardian: GuardianId,
    /// A ballot replaces those with lower numbers, so that nobody can cast a withdrawn one again.
    pub number: u64,
    /// `None` only withdraws the earlier ballot.
    pub amendment: Option<Amendment>,
    /// By the guardian's identity key.
    pub signature: Signature,
}

/// A guardian's word that its ledger has carried an amendment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    /// Who says so.
    pub guardian: GuardianId,
    /// By its identity key.
    pub signature: Signature,
}

impl AmendmentStep {
    /// Whether it is well formed, and signed by the guardian that it names.
    pub fn verify(&self, federation: &Federation) -> bool {
        match self {
            Self::Ballot(ballot) => ballot.verify(federation),
            Self::Endorsement(amendment, endorsement) => endorsement.verify(federation, *amendment),
            Self::Rotation(step) => step.verify(federation),
            Self::Lost(link) => link.amendment.can_be_taken_in() && link.verify(federation),
            Self::Staged(_, staged) => staged.iter().all(|it| {
                it.version.len() <= PROGRAM_VERSION_BYTES_MAX && it.absent.len() < federation.n()
            }),
            // The roster may have changed before the ledger could carry it.
            Self::Succession(step) => step.succession().is_some_and(|it| {
                step.is_signed(federation, it.previous)
                    || federation
                        .entered_eras()
                        .is_some_and(|eras| eras.successions().any(|it| it == step))
            }),
            Self::Petition(petition) => petition.verify(federation),
            Self::Pieces(..) | Self::Pledge(_) => true,
        }
    }
}

impl Ballot {
    /// Votes as the operator of `guardian`, whose key is `identity`.
    pub fn sign(
        identity: &SigningKey,
        mint: FederationId,
        guardian: GuardianId,
        number: u64,
        amendment: Option<Amendment>,
    ) -> Self {
        let signature = identity.sign(&Self::message(mint, number, amendment.as_ref()));
        Self { guardian, number, amendment, signature }
    }

    /// Whether it is well formed, and signed by its guardian's key.
    pub fn verify(&self, federation: &Federation) -> bool {
        let message = Self::message(federation.id(), self.number, self.amendment.as_ref());
        self.amendment.as_ref().is_none_or(|it| {
            it.is_well_formed(federation.n())
                && it.is_for_operators()
                && it.replacement().is_none_or(|it| federation.could_seat(it))
        }) && is_signed(federation, self.guardian, &message, &self.signature)
    }

    fn message(mint: FederationId, number: u64, amendment: Option<&Amendment>) -> [u8; 32] {
        hash("harbormint/1/ballot", &(mint, number, amendment.map(Amendment::id))).0
    }
}

impl Endorsement {
    /// Endorses the amendment with this id as `guardian`, whose key is `identity`.
    pub fn sign(
        identity: &SigningKey,
        mint: FederationId,
        guardian: GuardianId,
        amendment: Digest,
    ) -> Self {
        Self { guardian, signature: identity.sign(&Self::message(mint, amendment)) }
    }

    /// Whether its guardian has signed it for `amendment`.
    pub fn verify(&self, federation: &Federation, amendment: Digest) -> bool {
        let message = Self::message(federation.id(), amendment);
        is_signed(federation, self.guardian, &message, &self.signature)
    }

    fn message(mint: FederationId, amendment: Digest) -> [u8; 32] {
        hash("harbormint/1/endorsement", &(mint, amendment)).0
    }
}

fn is_signed(
    federation: &Federation,
    guardian: GuardianId,
    message: &[u8; 32],
    signature: &Signature,
) -> bool {
    federation.guardian(guardian).is_some_and(|it| it.identity.verify(message, signature))
}
