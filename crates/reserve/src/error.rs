//! What can go wrong, by number.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Why a call to the reserve did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The transfer has not been made, and never will be.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// Over HTTP this is unsigned, so it settles nothing.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The call may or may not have had its effect.
    #[error("the reserve gave no answer that can be believed: {0}")]
    Unknown(String),
}

/// The final "no" to a transfer. Nobody can replay it on a better day.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("a transfer must move some amount")]
    NoAmount,
    #[error("the account at the reserve does not hold that much")]
    InsufficientFunds,
    #[error("a transfer to a mint must name a claim key")]
    NoClaimKey,
    #[error("a mint's account gets nothing from the faucet, and pays only on a receipt")]
    MintAccount,
    #[error("this reserve has no faucet, or none that gives so much: ask its keeper for a credit")]
    FaucetLimit,
    #[error("the transfer has expired")]
    Expired,
    #[error("the reserve cannot hold that much")]
    SupplyLimit,
    #[error("the mint is winding down, and takes no more deposits")]
    WindingDown,
    #[error("an entry with this reference is on record already, for another account or amount")]
    ReferenceUsed,
}

/// Why a call was not taken up. It settles nothing, and is not recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Rejection {
    #[error("the call is too large, or is not in the form that the reserve's API describes")]
    Malformed,
    #[error("the transfer is not signed by the owner of the account")]
    BadSignature,
    #[error("the operator of this reserve has not opened an account for this mint")]
    UnknownMint,
    #[error("the reserve is busy: try again shortly")]
    Busy,
    #[error("this is undecided: the money is not there, and it may be made once that has come")]
    Undecided,
    #[error("the reserve runs from a backup, so this waits for its keeper")]
    Copy,
    #[error("the row is not of the era that the reserve knows to be open")]
    ClosedEra,
    #[error(
        "the reserve has lost movements, and this waits until its keeper has covered the debits that `harbormint reserve unmatched` lists"
    )]
    Arrears,
    #[error("the reserve has started again since this was signed: run the command again")]
    OtherRun,
    #[error("the reserve has not heard from enough of the mint's guardians, so this waits")]
    MintUnheard,
    #[error("this may have been made, but the mint's guardians have not confirmed it yet")]
    Unpinned,
    #[error("the row does not name the one that the reserve has of its guardian")]
    OtherRow,
    #[error("the account's owner has not asked for this debit")]
    Unasked,
    #[error(
        "the reserve has had no backup of this folder, or cannot write the spare log beside its last"
    )]
    NoSpareLog,
    #[error(
        "a guardian or the spare log has entries that the reserve's folder lacks, such as those made alone. Its keeper restores it again, or gives them up for good with `harbormint reserve confirm --accept-loss`. Or else the spare log cannot be read: its keeper mounts that disk, or makes a new backup to a folder that the reserve's process can read"
    )]
    MissesEntries,
}

impl Error {
    /// The number by which documents and other programs know it.
    pub fn code(&self) -> u16 {
        match self {
            Self::Refused(refusal) => 601 + *refusal as u16,
            Self::Rejected(rejection) => 621 + *rejection as u16,
            Self::Unknown(_) => 640,
        }
    }
}
