//! One guardian's signature on a checkpoint, and the proof that it has signed a false one.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::Signature;
use harbormint_protocol::{Federation, GuardianId};

use crate::checkpoint::{Endorsement, Heading};

/// One guardian's signature on a heading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// Who signed.
    pub guardian: GuardianId,
    /// What it signed.
    pub heading: Heading,
    /// By its identity key, on [`Heading::message`].
    pub signature: Signature,
}

/// Proof that a guardian signed a false checkpoint.
///
/// An epoch has one true heading, and an honest guardian signs no other. One of
/// any f+1 signers is honest, so theirs is the true one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FalseCheckpoint {
    /// The culprit's signature.
    pub lie: Vote,
    /// Another heading for the same epoch, with f+1 signatures or more.
    pub truth: Endorsement,
}

impl FalseCheckpoint {
    /// Its name in logs and metrics.
    pub const OFFENCE: &str = "false_checkpoint";

    /// The guardian that this convicts, if it holds.
    pub fn culprit(&self, federation: &Federation) -> Option<GuardianId> {
        let Self { lie, truth } = self;
        let holds = lie.contradicts(&truth.heading)
            && lie.verify(federation)
            && truth.has_signers(federation, federation.f() + 1);
        holds.then_some(lie.guardian)
    }
}

impl Vote {
    /// Whether its guardian has signed it.
    pub fn verify(&self, federation: &Federation) -> bool {
        self.heading.is_signed(federation, self.guardian, &self.signature)
    }

    /// Whether `other` is another heading for the same epoch.
    pub fn contradicts(&self, other: &Heading) -> bool {
        self.heading.epoch == other.epoch && self.heading != *other
    }
}
