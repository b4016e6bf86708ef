//! What a guardian signs for an auditor.
//!
//! A checkpoint can be old, and a young mint has none. A report is about now.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_ledger::{Books, Credit, Settled};
use harbormint_protocol::{Federation, GuardianId, Nonce, Payout, Position, RequestId, hash};

/// Credited deposits that an auditor may ask for at once.
pub const PAGE_CREDITS_MAX: u64 = 1024;

/// The books in sum, at one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// How far the ledger went.
    pub position: Position,
    /// All deposits ever credited.
    pub deposited: u128,
    /// All payouts ever accepted, paid or not.
    pub redeemed: u128,
    /// The fees that have not been paid out.
    pub fees: u128,
    /// What the unspent notes are worth.
    pub outstanding: u128,
    /// How many keysets an overdraft has closed.
    pub closed_keysets: u64,
    /// How many deposits have been credited.
    pub credits: u64,
    /// The redemptions whose payout the reserve has acknowledged.
    pub settled: Settled,
    /// What the others come to.
    pub unpaid: u128,
    /// The oldest of those.
    pub oldest_unpaid: Option<(RequestId, Position, Payout)>,
}

/// One guardian's word on where it stands, after it was given a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Its books.
    pub totals: Totals,
    /// The epoch of its newest certified checkpoint, or 0 if it has none.
    pub certified_epoch: u64,
    /// Whether it has halted, because t guardians have signed a receipt that its ledger lacks.
    pub is_halted: bool,
    /// By its identity key.
    pub signature: Signature,
}

/// One guardian's word on a part of the list of credited deposits. It takes no nonce, since the list
/// only grows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credits {
    /// In the ledger's order.
    pub credits: Vec<Credit>,
    /// By its identity key.
    pub signature: Signature,
}

impl Report {
    /// Puts `identity`'s name to `totals`.
    pub fn sign(
        identity: &SigningKey,
        federation: &Federation,
        nonce: Nonce,
        totals: Totals,
        certified_epoch: u64,
        is_halted: bool,
    ) -> Self {
        let signature =
            identity.sign(&message(federation, nonce, (totals, certified_epoch, is_halted)));
        Self { totals, certified_epoch, is_halted, signature }
    }

    /// Whether `guardian` signed this in answer to `nonce`.
    pub fn verify(&self, federation: &Federation, guardian: GuardianId, nonce: Nonce) -> bool {
        let message =
            message(federation, nonce, (self.totals, self.certified_epoch, self.is_halted));
        federation.guardian(guardian).is_some_and(|g| g.identity.verify(&message, &self.signature))
    }
}

impl Credits {
    /// Puts `identity`'s name to the `credits` that come after the first `start`.
    pub fn sign(
        identity: &SigningKey,
        federation: &Federation,
        start: u64,
        credits: Vec<Credit>,
    ) -> Self {
        Self { signature: identity.sign(&Self::message(federation, start, &credits)), credits }
    }

    /// Whether `guardian` signed that these are just that `range` of the list.
    pub fn verify(&self, federation: &Federation, guardian: GuardianId, range: Range<u64>) -> bool {
        let message = Self::message(federation, range.start, &self.credits);
        range.count() == self.credits.len()
            && federation
                .guardian(guardian)
                .is_some_and(|g| g.identity.verify(&message, &self.signature))
    }

    fn message(federation: &Federation, start: u64, credits: &[Credit]) -> [u8; 32] {
        hash("harbormint/1/credits", &(federation.id(), start, credits)).0
    }
}

impl Totals {
    /// Adds up amounts that may be a liar's, and so as large as it likes.
    pub fn sum<'a>(amounts: impl Iterator<Item = &'a u128>) -> u128 {
        amounts.fold(0, |sum, amount| sum.saturating_add(*amount))
    }

    /// The position up to which every redemption is in `settled`. No later one is.
    pub fn settled_to(&self) -> Position {
        self.oldest_unpaid.map_or(self.position, |(_, at, _)| Position(at.0.saturating_sub(1)))
    }
}

impl From<&Books> for Totals {
    fn from(books: &Books) -> Self {
        Self {
            position: books.mark().position,
            deposited: books.deposited(),
            redeemed: books.redeemed(),
            fees: books.fees(),
            outstanding: Self::sum(books.supply().outstanding().values()),
            closed_keysets: books.supply().closed().len() as u64,
            credits: books.credited().count(),
            settled: books.unpaid().settled(),
            unpaid: books.unpaid().amount(),
            oldest_unpaid: books
                .unpaid()
                .oldest()
                .and_then(|it| Some((it.id, it.position, it.payout?))),
        }
    }
}

fn message(federation: &Federation, nonce: Nonce, said: (Totals, u64, bool)) -> [u8; 32] {
    hash("harbormint/1/report", &(federation.id(), nonce, said)).0
}
