//! What can go wrong, by number.

use std::{fmt, io, path::PathBuf};

use harbormint_protocol::{Amount, Conflict, Overflow, Rejection, TextError};

use crate::limits::AMOUNT_MAX;

/// Why the wallet did not do what was asked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Text(#[from] TextError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Reserve(#[from] harbormint_reserve::Refusal),
    #[error("{}", spent(*lost, *kept))]
    Spent { lost: Amount, kept: Amount },
    #[error("there is no wallet in {}: join a mint first", .0.display())]
    NoWallet(PathBuf),
    #[error("the wallet in {} belongs to another mint: use another folder", .0.display())]
    OtherWallet(PathBuf),
    #[error("another program is using the wallet in {}", .0.display())]
    InUse(PathBuf),
    #[error("the wallet's files cannot be used: {0}")]
    Storage(String),
    #[error("the wallet in {} has other words: use another folder", .0.display())]
    OtherWords(PathBuf),
    #[error("an amount must be from 1 to {AMOUNT_MAX}")]
    BadAmount,
    #[error("the wallet can spend only {0}")]
    InsufficientFunds(Amount),
    #[error("the wallet has that much, but not the mint's fee of {0} for the change as well")]
    NoneLeftForFee(Amount),
    #[error("the mint's fee would take all of it: the amount must be more than {0}")]
    BelowFee(Amount),
    #[error("the wallet lacks the exact notes, and needs the mint to make change")]
    NoChange,
    #[error("the token or address is from another mint")]
    OtherMint,
    #[error("this wallet has had notes of this token before, and cannot receive them again")]
    SeenBefore,
    #[error("operation {0} is not a payment that waits to be claimed")]
    NoToken(u64),
    #[error("the token is locked to someone else")]
    OtherPayee,
    #[error(
        "the token is locked to another address of your words, and may have been accepted there. \
         It can be recovered, but do not take it as a payment"
    )]
    OtherAddress,
    #[error("these are not the 12 words of a wallet: check their spelling and order")]
    BadWords,
    #[error("{party} gave no answer that can be believed ({cause})")]
    NoAnswer { party: Party, cause: String },
    #[error(
        "operation {number} is not finished, because {party} gave no answer that can be believed \
         ({cause}). No money is lost. Do not repeat it: the wallet carries on when it is next used"
    )]
    Unfinished { number: u64, party: Party, cause: String },
}

/// Whom the wallet talks to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// The guardians, by any route.
    Mint,
    /// The ledger of the backing asset.
    Reserve,
}

impl Error {
    /// The number by which documents and other programs know it.
    pub fn code(&self) -> u16 {
        match self {
            Self::Text(error) => error.code(),
            Self::Rejected(rejection) => rejection.code(),
            Self::Reserve(refusal) => harbormint_reserve::Error::from(*refusal).code(),
            Self::Spent { .. } => Conflict::InputSpent.code(),
            Self::NoWallet(_) => 701,
            Self::OtherWallet(_) => 702,
            Self::InUse(_) => 703,
            Self::Storage(_) => 704,
            Self::OtherWords(_) => 705,
            Self::BelowFee(_) => 710,
            Self::BadAmount => 711,
            Self::InsufficientFunds(_) | Self::NoneLeftForFee(_) => 712,
            Self::NoChange => 713,
            Self::OtherMint => 714,
            Self::SeenBefore => 715,
            Self::NoToken(_) => 716,
            Self::OtherPayee => 717,
            Self::OtherAddress => 718,
            Self::BadWords => 719,
            Self::NoAnswer { .. } => 721,
            Self::Unfinished { .. } => 722,
        }
    }
}

fn spent(lost: Amount, kept: Amount) -> String {
    match kept {
        Amount::ZERO => format!("notes worth {lost} were already spent"),
        _ => {
            format!("notes worth {lost} were already spent, and only the other {kept} is received")
        }
    }
}

impl From<Overflow> for Error {
    fn from(overflow: Overflow) -> Self {
        Self::Rejected(overflow.into())
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Mint => "the mint",
            Self::Reserve => "the reserve",
        })
    }
}
