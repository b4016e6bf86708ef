//! What a caller learns of an operation that has started.
//!
//! Whether a payment may be repeated is the most important thing that a caller learns. So it is in the
//! type: an `Err` has not started, and `?` can never turn "not finished" into "failed".

use std::fmt;

use harbormint_protocol::{Amount, Conflict, Rejection};
use harbormint_reserve::Refusal;

use crate::{Error, Operation, Status};

/// How an operation stands when the call that started it returns.
#[derive(Debug)]
#[must_use = "the operation may have failed, or may not be finished"]
pub enum Progress {
    /// It has succeeded.
    Done(Operation),
    /// It has ended, and the part that failed will never be made.
    Failed(Operation, Failure),
    /// It is on disk, and [`Wallet::resume`](crate::Wallet::resume) carries it on. Do not repeat it.
    Pending {
        /// The operation.
        number: u64,
        /// What holds it up.
        why: Error,
    },
    /// It may have been made, though not to this wallet's knowledge or gain. Do not repeat it.
    InDoubt {
        /// The operation.
        number: u64,
        /// What is in doubt.
        why: Doubt,
    },
}

/// Why an operation was refused for good.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Failure {
    #[error(transparent)]
    Reserve(Refusal),
    #[error("{}", spent(*lost, *kept))]
    Spent { lost: Amount, kept: Amount },
    #[error(
        "{0}. The wallet has kept the notes. From now on, those in its balance can be redeemed in \
         amounts that need no change, for as long as the mint has money left. If this was the first \
         refusal, try to redeem again"
    )]
    Closed(Conflict),
    #[error(
        "the mint has changed its fee since this began. The wallet has kept the notes: try again"
    )]
    FeeChanged,
    #[error("only {paid} is paid, and the rest will not be: {cause}")]
    PartlyPaid { paid: Amount, cause: Box<Failure> },
    #[error(
        "the restore lacks a deposit of {0}, which another device with your 12 words has claimed \
         meanwhile. Restore again to bring it here"
    )]
    DepositMissed(Amount),
    #[error("the mint lost its record of this redemption. A restore took back what was not spent")]
    GivenUp,
    #[error("the request or key has been paid already, so these notes stay their owner's")]
    PaidBefore,
    #[error("the mint has lost the keys of these notes. A restore finds what they were made from")]
    KeysetLost,
}

/// Why an operation has neither succeeded nor failed here, and will not.
#[derive(Debug)]
pub enum Doubt {
    /// Another device with these words has claimed the deposit.
    ClaimedElsewhere,
    /// Another device with these words has taken the token.
    TakenElsewhere,
    /// Another device with these words has paid so much of the redemption with this key, and may yet pay the rest.
    BegunElsewhere(Amount),
    /// Others have spent so much of the token with this key, and the rest was taken back.
    PartlyTakenBack(Amount),
    /// The files failed while it was being written down, and do not say whether it was.
    MaybeWritten(Error),
}

impl Progress {
    /// The number by which documents and other programs know anything but success.
    pub fn code(&self) -> Option<u16> {
        Some(match self {
            Self::Done(_) => return None,
            Self::Failed(_, failure) => failure.code(),
            Self::Pending { .. } | Self::InDoubt { why: Doubt::MaybeWritten(_), .. } => 722,
            Self::InDoubt { why: Doubt::ClaimedElsewhere, .. } => Conflict::InputSpent.code(),
            Self::InDoubt { why: Doubt::PartlyTakenBack(_), .. } => 723,
            Self::InDoubt { why: Doubt::TakenElsewhere | Doubt::BegunElsewhere(_), .. } => 726,
        })
    }

    /// How an operation has ended.
    pub fn of(operation: Operation) -> Self {
        let number = operation.number;
        match (operation.failure(), operation.status) {
            (Some(failure), _) => Self::Failed(operation, failure),
            (None, Status::Elsewhere) => Self::InDoubt { number, why: Doubt::ClaimedElsewhere },
            (None, Status::Unknown) if operation.kind.is_payment() => {
                Self::InDoubt { number, why: Doubt::BegunElsewhere(operation.paid_out()) }
            }
            (None, Status::Unknown) => Self::InDoubt { number, why: Doubt::TakenElsewhere },
            (None, Status::Returned(_) | Status::ReturnedElsewhere) if operation.stands() => {
                Self::InDoubt { number, why: Doubt::PartlyTakenBack(operation.lost) }
            }
            (None, _) => Self::Done(operation),
        }
    }
}

/// What came of writing an operation down, which is all that a call with no network does.
#[derive(Debug)]
#[must_use = "the operation may not be on disk"]
pub enum Written<T = Operation> {
    /// It is on disk.
    Saved(T),
    /// See [`Doubt::MaybeWritten`]. Do not repeat it unless the history lacks it.
    InDoubt {
        /// The operation.
        number: u64,
        /// How the files failed.
        why: Error,
    },
}

impl<T> Written<T> {
    /// What was saved, or else the doubt as a [`Progress`].
    pub fn saved(self) -> Result<T, Box<Progress>> {
        match self {
            Self::Saved(saved) => Ok(saved),
            Self::InDoubt { number, why } => {
                Err(Progress::InDoubt { number, why: Doubt::MaybeWritten(why) }.into())
            }
        }
    }

    pub(crate) fn map<U>(self, change: impl FnOnce(T) -> U) -> Written<U> {
        match self {
            Self::Saved(saved) => Written::Saved(change(saved)),
            Self::InDoubt { number, why } => Written::InDoubt { number, why },
        }
    }
}

impl Failure {
    /// The number by which documents and other programs know it.
    pub fn code(&self) -> u16 {
        match self {
            Self::Reserve(refusal) => harbormint_reserve::Error::from(*refusal).code(),
            Self::Spent { .. } | Self::DepositMissed(_) => Conflict::InputSpent.code(),
            Self::Closed(why) => why.code(),
            Self::FeeChanged => Conflict::KeysetRetired.code(),
            Self::PartlyPaid { .. } => 723,
            Self::PaidBefore => 731,
            Self::KeysetLost => Rejection::UnknownKeyset.code(),
            Self::GivenUp => 736,
        }
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Done(operation) => write!(f, "operation {} is done", operation.number),
            Self::Failed(_, failure) => failure.fmt(f),
            Self::Pending { number, why } => write!(
                f,
                "operation {number} is not finished, because {why}. Do not repeat it: the wallet \
                 carries on when it is next used"
            ),
            Self::InDoubt { why: Doubt::ClaimedElsewhere, .. } => {
                f.write_str("another device with your 12 words has claimed this deposit")
            }
            Self::InDoubt { number, why: Doubt::TakenElsewhere } => write!(
                f,
                "it is not known whether operation {number} is a new payment: another device with \
                 your 12 words has taken this token. Look there before you ask the payer to pay again"
            ),
            Self::InDoubt { why: Doubt::BegunElsewhere(paid), .. } => write!(
                f,
                "another device with your 12 words had paid {paid} of this when the wallet looked, \
                 and may pay the rest. Look there before you pay any more"
            ),
            Self::InDoubt { number, why: Doubt::PartlyTakenBack(paid) } => write!(
                f,
                "only {paid} of operation {number} is paid, since the rest of its token was taken back"
            ),
            Self::InDoubt { number, why: Doubt::MaybeWritten(cause) } => write!(
                f,
                "operation {number} may have been written down, although {cause}. Do not repeat it \
                 unless the history lacks it"
            ),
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
