//! The public record of every movement of money, each with the signatures that allowed it.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{
    Acceptance, Account, Amount, FederationId, Receipt, RequestId, Statement, TransferId, hash,
};
use serde::{Deserialize, Serialize};

use crate::{Adjustment, Direction, Refusal, SignedTransfer, hex_borsh};

/// Names a movement, so that it is made once: a transfer's id, or a hash of mint and request id.
pub type MovementId = [u8; 32];

/// A part of the journal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Page {
    /// How many movements come before this page.
    pub after: u64,
    /// In the order in which they were made. Empty only at the journal's end.
    pub movements: Vec<Movement>,
    /// How many movements the whole journal had when this page was read.
    pub length: u64,
}

/// One line of the journal. Replaying them all gives every account's balance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Movement {
    /// A member's transfer, which may be a deposit or come from the faucet.
    Transfer(SignedTransfer),
    /// A mint's payment for redeemed notes.
    Payout {
        /// Who pays.
        mint: FederationId,
        /// The order, by t guardians. It names the request, the payee and the amount.
        #[serde(with = "hex_borsh")]
        receipt: Receipt,
    },
    /// The keeper's credit, debit or fee.
    Adjustment(Adjustment),
    /// A transfer or adjustment that is refused for a reason that may pass. It moves nothing.
    Refusal {
        /// What is refused.
        transfer: TransferId,
        /// Why.
        refusal: Refusal,
    },
}

impl Movement {
    /// Its name at the reserve with this identity.
    pub fn id(&self, reserve: &PublicKey) -> MovementId {
        match self {
            Self::Transfer(signed) => signed.transfer.id(reserve).0,
            Self::Payout { mint, receipt } => payout_id(*mint, receipt.fact.id),
            Self::Adjustment(adjustment) => adjustment.id(reserve).0,
            Self::Refusal { transfer, .. } => refusal_id(*transfer),
        }
    }

    /// The mint to which this is a deposit, or whose payout it is.
    pub fn mint(&self) -> Option<Account> {
        match self {
            Self::Transfer(SignedTransfer { transfer, .. }) => transfer.claim.map(|_| transfer.to),
            Self::Payout { mint, .. } => Some(Account(mint.0)),
            Self::Adjustment(_) | Self::Refusal { .. } => None,
        }
    }

    /// Who paid, who was paid, and how much. `None` is the world outside the reserve.
    ///
    /// There is no answer for a receipt without a payout, which no true journal holds.
    pub fn flow(&self) -> Option<(Option<Account>, Option<Account>, Amount)> {
        match self {
            Self::Transfer(SignedTransfer { transfer, .. }) => {
                Some((transfer.from, Some(transfer.to), transfer.amount))
            }
            Self::Payout { mint, receipt } => {
                let payout = receipt.fact.payout?;
                Some((Some(Account(mint.0)), Some(payout.account), payout.amount))
            }
            &Self::Adjustment(Adjustment { account, direction, amount, .. }) => {
                Some(match direction {
                    Direction::Credit => (None, Some(account), amount),
                    Direction::Debit => (Some(account), None, amount),
                })
            }
            Self::Refusal { .. } => Some((None, None, Amount::ZERO)),
        }
    }
}

/// The name of the movement that pays a redemption.
pub fn payout_id(mint: FederationId, request: RequestId) -> MovementId {
    hash("harbormint/1/reserve/payout", &(mint, request)).0
}

/// The name of the line that records a refusal.
pub fn refusal_id(transfer: TransferId) -> MovementId {
    hash("harbormint/1/reserve/refusal", &transfer).0
}

/// The acceptance that a guardian states, if it is of a redemption.
pub fn redemption(statement: &Statement) -> Option<Acceptance> {
    match statement {
        Statement::Accepted(fact) if fact.payout.is_some() => Some(*fact),
        _ => None,
    }
}
