//! Holds one reading of the reserve's balance against the books.
//!
//! Money moves while we look. A deposit reaches the reserve before the books, and a payout leaves
//! it after them. So a balance must cover the deposits from before it was read, less the
//! redemptions and fees from well after.

use serde::{Deserialize, Serialize};

use crate::Status;

/// The mint's account at the reserve, as it was a moment ago.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Backing {
    /// What the account held.
    pub balance: u64,
    /// About this very balance, and no other.
    pub verdict: Verdict,
    /// Since the reserve was asked.
    pub age_ms: u64,
}

/// Whether a balance was enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Only current books can tell.
    Unknown,
    /// It covered all that the mint owed, which was this much.
    Backed(u128),
    /// It covered the notes, but not also the payouts that wait. Some of those may have been made.
    Doubtful,
    /// It was this much less than the notes were worth.
    Short(u128),
}

impl Verdict {
    /// What can be said of a balance that seems too low, when an earlier one was `confirmed`.
    pub(super) fn no_graver_than(self, confirmed: Self) -> Self {
        match (self, confirmed) {
            (Self::Short(seems), Self::Short(was)) => Self::Short(seems.min(was)),
            (_, Self::Short(_) | Self::Doubtful) => Self::Doubtful,
            (_, Self::Backed(_) | Self::Unknown) => Self::Unknown,
        }
    }

    /// `deposited` is from before `balance` was read, and `later` from well after.
    pub(super) fn new(deposited: u128, balance: u64, later: &Status) -> Self {
        let balance = u128::from(balance);
        let kept = deposited.saturating_sub(later.fees);
        let notes = kept.saturating_sub(later.redeemed);
        let owed = (kept + later.unpaid_amount).saturating_sub(later.redeemed);
        if balance < notes {
            Self::Short(notes - balance)
        } else if balance < owed {
            Self::Doubtful
        } else {
            Self::Backed(owed)
        }
    }
}
