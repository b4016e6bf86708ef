//! The kinds of request.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A key of `[mix]`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Notes in, new notes out.
    Reissue,
    /// Backing asset in, notes out.
    Deposit,
    /// Notes in, backing asset out.
    Redeem,
    /// A read of spend state, right after a receipt.
    Check,
    /// An earlier request again, byte for byte.
    Retry,
    /// A reissue whose signatures are thrown away, and collected later.
    LostAnswer,
    /// A long-spent note in a new request.
    Replay,
    /// One note in several requests at once.
    Race,
    /// A note whose signature is a valid point, but wrong.
    Forged,
    /// Outputs worth more than the inputs, an overflow, or one input twice.
    Unbalanced,
    /// Bytes that are no request.
    Malformed,
}

impl Kind {
    /// Whether the mint owes it an answer. A race is owed one winner, and a refusal for each loser.
    pub fn is_honest(self) -> bool {
        !matches!(self, Self::Replay | Self::Forged | Self::Unbalanced | Self::Malformed)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}
