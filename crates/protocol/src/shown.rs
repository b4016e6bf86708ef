//! A receipt that is held against a guardian's ledger, in case that has lost some of its history.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Attestation, Federation, FederationId, LedgerKey, Position, Receipt, RequestId, Summary, hash,
};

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
    ///
    /// Former guardians could sign as an earlier roster. So f+1 of the signers must still have their seats.
    pub fn verify(&self, federation: &Federation) -> bool {
        self.signers(federation).is_some_and(|then| {
            let seats = self.receipt.attestations.iter().map(Attestation::guardian);
            let seated = seats.filter_map(|it| federation.find(&then.guardian(it)?.identity));
            federation.committee().includes_honest(seated.count())
        })
    }

    /// The same whoever has left since. It is only for a receipt that was verified in its time.
    pub fn was_signed(&self, federation: &Federation) -> bool {
        self.signers(federation).is_some()
    }

    fn signers(&self, federation: &Federation) -> Option<Federation> {
        let is_its_own = |summary: &Summary| summary.id(federation.id()) == self.receipt.fact.id;
        self.summary.as_ref().is_none_or(is_its_own).then_some(())?;
        federation.under_each_roster().find(|then| self.receipt.verify(then))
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
