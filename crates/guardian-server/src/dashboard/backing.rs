//! Holds one reading of the reserve's balance against the books.
//!
//! Money moves while we look. A deposit reaches the reserve before the books, and a payout leaves
//! it after them. So a balance must cover the deposits from before it was read, less the
//! redemptions and fees from well after, or it is too low. It is known to be enough only if it
//! covers the deposits from well after, less the payouts and fees from before.
//!
//! A deposit is owed if either the reserve or the books have it: one that nobody has claimed yet,
//! and one that the reserve has lost. A payout that the reserve has forgotten is owed again.

use serde::{Deserialize, Serialize};

use super::reconciliation::Account;
use harbormint_guardian::Status;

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
    /// Only current books can tell, and after an overdraft none can.
    Unknown,
    /// It covered all that the mint owed, which was at most this much.
    Backed(u128),
    /// It lacked at most this much. Money that moved meanwhile explains that, or deposits that the
    /// reserve has yet to be asked about. Or they hide a loss.
    Within(u128),
    /// It covered the notes and unclaimed deposits, but not also the payouts that wait. Some of those may have been made.
    Doubtful,
    /// It was this much less than the notes and unclaimed deposits were worth.
    Short(u128),
}

/// The books from before a balance was read.
#[derive(Clone, Copy)]
pub(super) struct Earlier {
    deposited: u128,
    fees: u128,
    /// Payouts that the reserve had acknowledged.
    settled: u128,
}

impl From<&Status> for Earlier {
    fn from(status: &Status) -> Self {
        let settled = status.redeemed.saturating_sub(status.unpaid_amount);
        Self { deposited: status.deposited, fees: status.fees, settled }
    }
}

impl Verdict {
    /// What can be said of a balance that seems too low, when an earlier one was `confirmed`.
    pub(super) fn no_graver_than(self, confirmed: Self) -> Self {
        match (self, confirmed) {
            (Self::Short(seems), Self::Short(was)) => Self::Short(seems.min(was)),
            (_, Self::Short(_) | Self::Doubtful) => Self::Doubtful,
            (_, Self::Backed(_) | Self::Within(_) | Self::Unknown) => Self::Unknown,
        }
    }

    /// It is true if `later` holds every request that had a receipt when `account` was read.
    pub(super) fn new(earlier: Earlier, account: Account, later: &Status) -> Self {
        let Account { balance, turnover, found, lost } = account;
        let balance = u128::from(balance);
        let deposits_min = turnover.deposited.saturating_add(lost).max(earlier.deposited);
        let deposits_max = turnover.deposited.saturating_add(later.deposited.saturating_sub(found));
        let owed = |deposits: u128, fees, payouts: u128| {
            deposits.saturating_sub(fees).saturating_sub(payouts.min(turnover.paid))
        };
        let notes = owed(deposits_min, later.fees, later.redeemed);
        let owed_min = owed(deposits_min, later.fees, Earlier::from(later).settled);
        let owed_max = owed(deposits_max, earlier.fees, earlier.settled);
        if balance < notes {
            Self::Short(notes - balance)
        } else if balance < owed_min {
            Self::Doubtful
        } else if !later.closed.is_empty() {
            // More notes exist than the books know.
            Self::Unknown
        } else if balance < owed_max {
            Self::Within(owed_max - balance)
        } else {
            Self::Backed(owed_max)
        }
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::Dealt;
    use harbormint_reserve::Turnover;
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;
    use harbormint_guardian::Controls;

    #[test]
    fn after_an_overdraft_a_balance_can_be_too_low_but_never_enough() {
        let Dealt { federation, .. } =
            Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
        let mut books = Status { deposited: 10, ..Controls::new(&federation).monitor().status() };
        let earlier = Earlier::from(&books);
        books.deposited = 12;
        let turnover = Turnover { deposited: 10, paid: 0 };
        let account = |balance| Account { balance, turnover, found: 10, lost: 0 };
        let verdicts =
            |books: &Status| [9, 10, 12].map(|it| Verdict::new(earlier, account(it), books));
        assert_eq!(verdicts(&books), [Verdict::Short(1), Verdict::Within(2), Verdict::Backed(12)]);
        books.closed.insert(federation.active_keyset().id());
        assert_eq!(verdicts(&books), [Verdict::Short(1), Verdict::Unknown, Verdict::Unknown]);
    }
}
