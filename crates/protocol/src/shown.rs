//! A receipt that is held against a guardian's ledger, in case that has lost some of its history.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Federation, FederationId, LedgerKey, Position, Receipt, RequestId, Summary, hash};

/// A receipt, with what a ledger needs to look for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShownReceipt {
    /// The word of t guardians that the ledger holds a request.
    pub receipt: Receipt,
    /// That request. Records are filed by tag, and only this ties a tag to the receipt's id.
    pub summary: Option<Summary>,
}

impl ShownReceipt {
    /// Where the request was accepted.
    pub fn position(&self) -> Position {
        self.receipt.fact.position
    }

    /// Whether t guardians signed the receipt, and any summary is of its request.
    pub fn verify(&self, federation: &Federation) -> bool {
        let is_its_own = |summary: &Summary| summary.id(federation.id()) == self.receipt.fact.id;
        self.summary.as_ref().is_none_or(is_its_own) && self.receipt.verify(federation)
    }
}

impl From<Receipt> for ShownReceipt {
    fn from(receipt: Receipt) -> Self {
        Self { receipt, summary: None }
    }
}

impl RequestId {
    /// The id of the payout of fees at `position`, and where its record is filed. No request has either.
    pub fn of_fee_payout(mint: FederationId, position: Position) -> (Self, LedgerKey) {
        let id = hash("harbormint/1/fee-payout", &(mint, position));
        (Self(id.0), id.prefix())
    }

    /// The ledger also files a redemption by its id, which is all that the reserve knows of it.
    pub fn redemption_key(&self) -> LedgerKey {
        hash("harbormint/1/redeemed", self).prefix()
    }
}
