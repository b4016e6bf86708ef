//! Why a call has no answer.

use std::time::Duration;

use harbormint_protocol::Rejection;

use crate::limits::PAYOUTS_RETRY_AFTER;

/// Why there is no answer.
///
/// None of these is an outcome. Only [`Answer::Refused`](crate::Answer::Refused) frees a request's
/// notes: after any error it may still be accepted, so a wallet keeps its secrets.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// These bytes are bad, and sending them again will not help.
    ///
    /// From a gateway this is only a claim, which
    /// [`verify_all`](harbormint_protocol::verify_all) can check.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The mint is overloaded, or too few guardians can be reached.
    #[error("the mint cannot take this now: try again in {retry_after:?}")]
    Busy {
        /// When it may be worth asking again.
        retry_after: Duration,
    },
    /// A redemption found no room, because too many earlier ones await their payout.
    #[error("too many payouts are waiting for the reserve, which is slow or down: redeem later")]
    PayoutsBacklogged,
    /// The reserve has gone back to a backup. Deposits and redemptions wait, and reissues go on.
    #[error("the reserve has lost records, so deposits and redemptions wait for the operators")]
    Paused,
    /// The question may have arrived, but no answer came in time.
    #[error("the outcome is unknown: {0}")]
    Unknown(String),
}

impl Error {
    /// The number of [`Self::Busy`].
    pub const BUSY: u16 = 301;

    /// The number of [`Self::Unknown`].
    pub const UNKNOWN: u16 = 302;

    /// The number of [`Self::PayoutsBacklogged`].
    pub const PAYOUTS_BACKLOGGED: u16 = 303;

    /// The number of [`Self::Paused`].
    pub const PAUSED: u16 = 304;

    /// When it may be worth asking again, if the mint has said "try later".
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Busy { retry_after } => Some(*retry_after),
            Self::PayoutsBacklogged | Self::Paused => Some(PAYOUTS_RETRY_AFTER),
            Self::Rejected(_) | Self::Unknown(_) => None,
        }
    }

    /// The number by which documents and other programs know it.
    pub fn code(&self) -> u16 {
        match self {
            Self::Rejected(rejection) => rejection.code(),
            Self::Busy { .. } => Self::BUSY,
            Self::PayoutsBacklogged => Self::PAYOUTS_BACKLOGGED,
            Self::Paused => Self::PAUSED,
            Self::Unknown(_) => Self::UNKNOWN,
        }
    }
}
