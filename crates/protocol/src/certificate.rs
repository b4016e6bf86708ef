//! One statement, signed by enough guardians to be believed.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::Signed;

use crate::{Acceptance, Attestation, Deposit, Federation, OpenEra, Refusal, RequestId, Statement};

/// Promise 2: with this in hand, a request is saved and its outputs can always be issued.
pub type Receipt = Certificate<Acceptance>;

/// Shows that a request will never be accepted, so that its other notes are free again.
pub type FinalRefusal = Certificate<Refusal>;

/// How a request ended. Until a client holds one of these, the outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// It is in the ledger.
    Accepted(Receipt),
    /// It never will be.
    Refused(FinalRefusal),
}

/// A fact with the attestations of t guardians.
///
/// Any t that later answer a read include an honest one of these. For a refusal one honest guardian
/// would do, but a wallet that has not heard of a replacement may face a leaver and f more cheats.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate<F> {
    /// What is claimed.
    pub fact: F,
    /// By different guardians, in ascending order of their numbers.
    pub attestations: Vec<Attestation>,
}

/// A kind of statement that can be certified.
pub trait Fact: Copy {
    /// What they sign.
    fn statement(self) -> Statement;
}

impl Fact for Acceptance {
    fn statement(self) -> Statement {
        Statement::Accepted(self)
    }
}

impl Fact for Refusal {
    fn statement(self) -> Statement {
        Statement::Refused(self)
    }
}

impl Fact for Deposit {
    fn statement(self) -> Statement {
        Statement::Deposited(self)
    }
}

impl Fact for OpenEra {
    fn statement(self) -> Statement {
        Statement::Open(self)
    }
}

impl<F: Fact> Certificate<F> {
    /// Puts `attestations` in the order that a certificate needs. Checks nothing.
    pub fn new(fact: F, mut attestations: Vec<Attestation>) -> Self {
        attestations.sort_by_key(Attestation::guardian);
        Self { fact, attestations }
    }

    /// Whether a quorum signed the fact, and every attestation is good.
    pub fn verify(&self, federation: &Federation) -> bool {
        self.verify_with(federation, |s| s.key.verify(&s.message, &s.signature))
    }

    /// Like [`Self::verify`], for callers that remember which bulletins they have checked.
    pub fn verify_with(
        &self,
        federation: &Federation,
        is_valid: impl FnMut(&Signed) -> bool,
    ) -> bool {
        self.attestations.len() >= federation.t() && self.is_signed(federation, is_valid)
    }

    /// Whether every attestation is good, and by another guardian.
    pub(crate) fn is_signed(
        &self,
        federation: &Federation,
        mut is_valid: impl FnMut(&Signed) -> bool,
    ) -> bool {
        let statement = self.fact.statement();
        let attestations = &self.attestations;
        attestations.is_sorted_by(|a, b| a.guardian() < b.guardian())
            && attestations
                .iter()
                .all(|a| a.signed(federation, &statement).is_some_and(|signed| is_valid(&signed)))
    }
}

impl Outcome {
    /// The request that it is about.
    pub fn id(&self) -> RequestId {
        match self {
            Self::Accepted(receipt) => receipt.fact.id,
            Self::Refused(refusal) => refusal.fact.id,
        }
    }

    /// Whether a quorum signed it.
    pub fn verify(&self, federation: &Federation) -> bool {
        match self {
            Self::Accepted(receipt) => receipt.verify(federation),
            Self::Refused(refusal) => refusal.verify(federation),
        }
    }
}
