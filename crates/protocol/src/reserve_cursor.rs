//! The ledger's reserve cursor on the reserve's journal.
//!
//! A deposit is attested, and a payout settled, only once the reserve cursor covers it. So a reserve that goes
//! back to a backup either has lost nothing that the mint relies on, or no longer extends the reserve cursor.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::{
    Carried, Deposit, Digest, Federation, FederationId, GuardianId, LedgerKey, Motion, Nonce,
    RequestId, TransferId, hash,
};

/// A point in the reserve's journal.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct JournalHead {
    /// How many movements have been made.
    pub length: u64,
    /// The end of a hash chain through all of them.
    pub hash: Digest,
}

/// The part of the reserve's journal that a ledger relies on.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ReserveCursor {
    /// The hash of the last adoption, if there was one. Within a generation the reserve cursor only moves forward.
    ///
    /// It covers the operators' signatures, so nobody can get excerpts for a generation before it begins.
    pub generation: Option<Digest>,
    /// Where that part ends.
    pub head: JournalHead,
}

/// The reserve's word on how its journal stands to a reserve cursor, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    /// From the question, so that an old answer cannot be passed off as new.
    pub nonce: Nonce,
    /// From the question too. The reserve cannot tell whether it is a ledger's.
    pub pin: ReserveCursor,
    /// The end of the journal.
    pub head: JournalHead,
    /// The answer.
    pub finding: Finding,
    /// By the reserve's identity key.
    pub signature: Signature,
}

/// What the reserve finds in its journal. All but the first imply that the journal extends the reserve cursor.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    /// The journal does not extend the reserve cursor.
    Diverged,
    /// The chain goes on from the reserve cursor through these hashes, and then perhaps others, to the head.
    Extends(Vec<Digest>),
    /// What was asked about is covered only by a reserve cursor of this length.
    Unpinned(u64),
    /// The journal has no such deposit.
    NoDeposit,
    /// The reserve cursor covers this deposit.
    Deposited(TransferId),
    /// The reserve cursor covers the payouts of these redemptions.
    Paid(Vec<RequestId>),
    /// Of the redemptions that were asked about, the reserve cursor covers no payout for these.
    Unpaid(Vec<RequestId>),
    /// For each transfer that was asked about, its deposit and the length of a reserve cursor that covers it.
    Deposits(Vec<Option<(Deposit, u64)>>),
}

/// The operators' decision to go on with a journal that does not extend the reserve cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Adoption {
    /// The generation that it ends.
    pub generation: Option<Digest>,
    /// How many deposits the ledger had credited when they found it backed.
    pub credits: u64,
    /// The journal that backs it.
    pub head: JournalHead,
}

/// What the ledger is told of an adoption.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AdoptionStep {
    /// t operators have approved it.
    Carried(Carried),
    /// The guardian whose lane this is has seen the reserve cursor of this generation cover every settled payout.
    Repaid(Digest),
}

/// A guardian's word to an auditor on its ledger's reserve cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CursorReport {
    pin: ReserveCursor,
    signature: Signature,
}

impl JournalHead {
    /// The start of every journal.
    pub const EMPTY: Self = Self { length: 0, hash: Digest([0; 32]) };

    /// The head after one more movement.
    pub fn then(self, movement: &impl BorshSerialize) -> Self {
        Self { length: self.length + 1, hash: hash("harbormint/1/journal", &(self, movement)) }
    }
}

impl ReserveCursor {
    /// Where the ledger notes that it has had this pin.
    pub fn ledger_key(&self) -> LedgerKey {
        hash("harbormint/1/pin", self).prefix()
    }
}

/// The reserve cursor of a ledger that has not pinned anything yet.
impl Default for ReserveCursor {
    fn default() -> Self {
        Self { generation: None, head: JournalHead::EMPTY }
    }
}

impl Excerpt {
    /// Answers a question of `mint`.
    pub fn sign(
        reserve: &SigningKey,
        mint: FederationId,
        (nonce, pin): (Nonce, ReserveCursor),
        head: JournalHead,
        finding: Finding,
    ) -> Self {
        let unsigned = Self { nonce, pin, head, finding, signature: Signature([0; 64]) };
        Self { signature: reserve.sign(&unsigned.message(mint)), ..unsigned }
    }

    /// Whether any reserve that the federation has had signed this.
    pub fn verify(&self, federation: &Federation) -> bool {
        federation.reserve_identities().iter().any(|it| self.is_signed(federation.id(), it))
    }

    /// Whether this `reserve` signed it.
    pub fn is_signed(&self, mint: FederationId, reserve: &PublicKey) -> bool {
        reserve.verify(&self.message(mint), &self.signature)
    }

    fn message(&self, mint: FederationId) -> [u8; 32] {
        hash("harbormint/1/excerpt", &(mint, self.nonce, self.pin, self.head, &self.finding)).0
    }
}

impl AdoptionStep {
    /// Whether a guardian may put it in its lane.
    pub fn verify(&self, federation: &Federation) -> bool {
        match self {
            Self::Carried(carried) => self.adoption().is_some() && carried.verify(federation),
            Self::Repaid(_) => true,
        }
    }

    /// The adoption that it carries, and the reserve cursor that this sets.
    pub fn adoption(&self) -> Option<(Adoption, ReserveCursor)> {
        let Self::Carried(carried @ Carried { motion: Motion::Adopt(adoption), .. }) = self else {
            return None;
        };
        let generation = Some(hash("harbormint/1/generation", carried));
        Some((*adoption, ReserveCursor { generation, head: adoption.head }))
    }
}

impl CursorReport {
    /// Answers an auditor's `nonce`.
    pub fn sign(
        identity: &SigningKey,
        mint: FederationId,
        nonce: Nonce,
        pin: ReserveCursor,
    ) -> Self {
        Self { pin, signature: identity.sign(&Self::message(mint, nonce, pin)) }
    }

    /// The reserve cursor, if `guardian` signed it in answer to `nonce`.
    pub fn open(
        self,
        federation: &Federation,
        guardian: GuardianId,
        nonce: Nonce,
    ) -> Option<ReserveCursor> {
        let message = Self::message(federation.id(), nonce, self.pin);
        federation
            .guardian(guardian)?
            .identity
            .verify(&message, &self.signature)
            .then_some(self.pin)
    }

    fn message(mint: FederationId, nonce: Nonce, pin: ReserveCursor) -> [u8; 32] {
        hash("harbormint/1/pin-report", &(mint, nonce, pin)).0
    }
}
