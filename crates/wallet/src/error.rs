//! What can go wrong, by number.

use std::{fmt, io, path::PathBuf};

use harbormint_protocol::{Amount, Conflict, Overflow, Rejection, TextError};

use crate::{Kind, Operation, Status, limits::AMOUNT_MAX};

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
    #[error("another device with your 12 words has claimed this deposit")]
    ClaimedElsewhere,
    #[error(
        "the restore lacks a deposit of {0}, which another device with your 12 words has claimed \
         meanwhile. Restore again to bring it here"
    )]
    DepositMissed(Amount),
    #[error(
        "{0}. The wallet has kept the notes. From now on, those in its balance can be redeemed in \
         amounts that need no change, for as long as the mint has money left. If this was the first \
         refusal, try to redeem again"
    )]
    Closed(Conflict),
    #[error("there is no wallet in {}: give a mint's invite code to `join`, or to `restore`", .0.display())]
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
    #[error("the wallet has that much, but not the mint's fee of {0} for new notes as well")]
    NoneLeftForFee(Amount),
    #[error("the wallet has that much, but not the fees of {0} or more for merging its many notes")]
    NoneLeftForMerging(Amount),
    #[error("the mint's fee would take all of it: the amount must be more than {0}")]
    BelowFee(Amount),
    #[error("the wallet lacks the exact notes, and needs the mint to make change")]
    NoChange,
    #[error("the token or address is from another mint")]
    OtherMint,
    #[error("this wallet has had notes of this token before, and cannot receive them again")]
    SeenBefore,
    /// A payer may show a token twice on purpose, so a repeat is never a success.
    #[error("this token is no new payment: operation {} {}", .0.number, first_outcome(.0))]
    Repeated(Box<Operation>),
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
         ({cause}). Do not repeat it: the wallet carries on when it is next used"
    )]
    Unfinished { number: u64, party: Party, cause: String },
    #[error(
        "operation {number} is not finished, because {cause}. Do not repeat it: the wallet carries \
         on when it is next used"
    )]
    Interrupted { number: u64, cause: String },
    #[error(
        "operation {number} may have been written down, although {cause}. Do not repeat it unless \
         the history lacks it"
    )]
    MaybeBegun { number: u64, cause: String },
    #[error("the command was stopped, and no payment had been written down")]
    Stopped,
    #[error("{}", harbormint_client::Error::PayoutsBacklogged)]
    PayoutsBacklogged,
    #[error(
        "operation {number} is not finished, because too many payouts are waiting for the reserve, \
         which is slow or down. Payments still work. Do not repeat it: the wallet carries on when \
         it is next used"
    )]
    RedemptionWaits { number: u64 },
    #[error("only {paid} is paid, and the rest will not be: {cause}")]
    PartlyPaid { paid: Amount, cause: Box<Error> },
    #[error(
        "nothing was paid, because the mint has not made change yet ({cause}). Operation {number} \
         will finish the change, but not the payment: try that again later"
    )]
    ChangeUnfinished { number: u64, cause: String },
    #[error(
        "it is not known whether operation {number} is a new payment: another device with your 12 \
         words has taken this token. Look there before you ask the payer to pay again"
    )]
    TakenElsewhere { number: u64 },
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
    /// The number of the operation that may yet succeed, if this is no failure but a delay.
    pub fn unfinished(&self) -> Option<u64> {
        match *self {
            Self::Unfinished { number, .. }
            | Self::RedemptionWaits { number }
            | Self::Interrupted { number, .. }
            | Self::MaybeBegun { number, .. } => Some(number),
            _ => None,
        }
    }

    /// What this error means for an operation that is on disk, and so will be carried on.
    pub(crate) fn delaying(self, number: u64) -> Self {
        match self {
            Self::NoAnswer { party, cause } => Self::Unfinished { number, party, cause },
            Self::PayoutsBacklogged => Self::RedemptionWaits { number },
            other => Self::Interrupted { number, cause: other.to_string() },
        }
    }

    /// The number by which documents and other programs know it.
    pub fn code(&self) -> u16 {
        match self {
            Self::Text(error) => error.code(),
            Self::Rejected(rejection) => rejection.code(),
            Self::Reserve(refusal) => harbormint_reserve::Error::from(*refusal).code(),
            Self::Spent { .. } | Self::ClaimedElsewhere | Self::DepositMissed(_) => {
                Conflict::InputSpent.code()
            }
            Self::Closed(why) => why.code(),
            Self::NoWallet(_) => 701,
            Self::OtherWallet(_) => 702,
            Self::InUse(_) => 703,
            Self::Storage(_) => 704,
            Self::OtherWords(_) => 705,
            Self::BelowFee(_) => 710,
            Self::BadAmount => 711,
            Self::InsufficientFunds(_) | Self::NoneLeftForFee(_) => 712,
            Self::NoneLeftForMerging(_) => 712,
            Self::NoChange => 713,
            Self::OtherMint => 714,
            Self::SeenBefore | Self::Repeated(_) => 715,
            Self::NoToken(_) => 716,
            Self::OtherPayee => 717,
            Self::OtherAddress => 718,
            Self::BadWords => 719,
            Self::NoAnswer { .. } => 721,
            Self::Unfinished { .. } | Self::RedemptionWaits { .. } => 722,
            Self::Interrupted { .. } | Self::MaybeBegun { .. } => 722,
            Self::PayoutsBacklogged => harbormint_client::Error::PAYOUTS_BACKLOGGED,
            Self::PartlyPaid { .. } => 723,
            Self::ChangeUnfinished { .. } => 724,
            Self::Stopped => 725,
            Self::TakenElsewhere { .. } => 726,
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

fn first_outcome(first: &Operation) -> String {
    match (first.failure(), first.status, first.kind) {
        (Some(failure), ..) => format!("has had it, and failed: {failure}"),
        (None, Status::Unknown, _) => "has had it, and found it taken by another device".into(),
        (None, Status::Pending, Kind::Accept) => "has accepted it already".into(),
        (None, Status::Pending, _) => {
            "has it, and is not final: the payer can still spend it".into()
        }
        (None, ..) => "has received it already".into(),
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
