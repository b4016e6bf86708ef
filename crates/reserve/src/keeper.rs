//! What the reserve's keeper decides: its terms, and the money that enters and leaves.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Account, Amount, Nonce, TransferId, hash};
use serde::{Deserialize, Serialize};

/// The terms on which the reserve takes transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Whether anybody gets play money for the asking.
    pub faucet: bool,
    /// What the payer of a transfer is charged on top of its amount. Payouts are free.
    pub transfer_fee: Amount,
}

/// Money that the keeper puts into an account, or takes out of it. It is made at most once.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Adjustment {
    /// Whose balance changes.
    pub account: Account,
    /// Which way.
    pub direction: Direction,
    /// By how much.
    pub amount: Amount,
    /// Names at most one credit and one debit, so that a corrected entry is not made too. A fee has the id of its transfer.
    pub reference: Nonce,
}

/// Which way an [`Adjustment`] goes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// The keeper has taken in the asset.
    Credit,
    /// The keeper has handed out the asset, or keeps it as a fee.
    Debit,
}

impl Terms {
    /// The terms of a reserve for trying things out.
    pub const PLAY: Self = Self { faucet: true, transfer_fee: Amount::ZERO };
}

impl Adjustment {
    /// The reference of an entry that the keeper calls `name`.
    pub fn reference_of(name: &str) -> Nonce {
        Nonce(hash("harbormint/1/reserve/reference", &name).0)
    }

    /// Its name at the reserve with this identity.
    pub fn id(&self, reserve: &PublicKey) -> TransferId {
        TransferId(hash("harbormint/1/reserve/adjusted", &(reserve, self)).0)
    }
}
