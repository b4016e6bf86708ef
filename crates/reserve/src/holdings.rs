//! What a guardian holds its books against.

use borsh::BorshSerialize;
use harbormint_protocol::{Amount, Digest, FederationId, Nonce, TransferId, hash};
use serde::{Deserialize, Serialize};

use crate::Movement;

/// A mint's account at one moment, and what it has had of some transfers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Holdings {
    /// The hash of the mint and of what was asked, with its nonce.
    pub inquiry: Digest,
    /// New at each start. A reserve can forget a deposit only by starting from an older folder.
    pub run: Nonce,
    /// What the account holds.
    pub balance: Amount,
    /// What has gone in and out.
    pub turnover: Turnover,
    /// What each transfer that was asked about has deposited, or zero.
    pub amounts: Vec<Amount>,
}

/// The sums of a mint's movements. They only grow, so they are wider than an [`Amount`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Turnover {
    /// All deposits, claimed or not.
    pub deposited: u128,
    /// All payouts that have been made.
    pub paid: u128,
}

/// Asks for a mint's [`Holdings`].
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct Inquiry {
    /// Makes the answer a fresh one.
    pub nonce: Nonce,
    /// Those whose deposits are asked for.
    pub transfers: Vec<TransferId>,
}

impl Inquiry {
    /// What the answer quotes.
    pub fn digest(&self, mint: FederationId) -> Digest {
        hash("harbormint/1/reserve/inquiry", &(mint, self))
    }
}

impl Turnover {
    /// Counts a deposit to this mint, or a payout by it.
    pub fn add(&mut self, movement: &Movement) {
        let amount = movement.flow().map_or(0, |(_, _, amount)| u128::from(amount.0));
        match movement {
            Movement::Transfer(_) => self.deposited += amount,
            Movement::Payout { .. } => self.paid += amount,
            Movement::Adjustment(_) | Movement::Refusal { .. } => {}
        }
    }
}
