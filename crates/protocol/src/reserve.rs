//! What passes between the mint and the reserve that holds its backing.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    byte_array,
    ed25519::{PublicKey, Signature, SigningKey},
};
use serde::{Deserialize, Serialize};

use crate::{Amount, Federation, FederationId, LedgerKey, RequestId, hash};

byte_array! {
    /// An account at the reserve: a member's Ed25519 public key, or a mint's federation id.
    pub struct Account([u8; 32]);
}

byte_array! {
    /// Names a transfer at the reserve.
    pub struct TransferId([u8; 32]);
}

/// A transfer into the mint's account.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Deposit {
    /// The transfer, which can be credited once.
    pub transfer: TransferId,
    /// What it moved.
    pub amount: Amount,
    /// The key that must sign the request that turns it into notes.
    pub claim: PublicKey,
}

/// An order to pay out of the mint's account.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Payout {
    /// Who is paid.
    pub account: Account,
    /// How much.
    pub amount: Amount,
}

/// The reserve's word that it has made some payouts. One signature covers a whole delivery.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Paid {
    /// The redemptions, in the order in which they were delivered.
    pub requests: Vec<RequestId>,
    /// By the reserve's identity key.
    pub signature: Signature,
}

impl TransferId {
    /// A credited deposit goes into the spent set like a note.
    pub fn ledger_key(&self) -> LedgerKey {
        hash("harbormint/1/credited", self).prefix()
    }
}

impl Paid {
    /// Acknowledges the payouts of `requests`.
    pub fn sign(reserve: &SigningKey, federation: FederationId, requests: Vec<RequestId>) -> Self {
        Self { signature: reserve.sign(&Self::message(federation, &requests)), requests }
    }

    /// Whether any reserve that the federation has had signed this.
    pub fn verify(&self, federation: &Federation) -> bool {
        federation.reserve_identities().iter().any(|it| self.is_signed(federation.id(), it))
    }

    /// Whether this `reserve` signed it.
    pub fn is_signed(&self, mint: FederationId, reserve: &PublicKey) -> bool {
        reserve.verify(&Self::message(mint, &self.requests), &self.signature)
    }

    fn message(federation: FederationId, requests: &[RequestId]) -> [u8; 32] {
        hash("harbormint/1/paid", &(federation, requests)).0
    }
}
