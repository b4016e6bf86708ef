//! How guardians ask whether the journal extends their pin, and what the reserve cursor covers.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{Nonce, Paid, RequestId, ReserveCursor, TransferId, hash};

/// What an [`Excerpt`](harbormint_protocol::Excerpt) is to be about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// The journal beyond the reserve cursor.
    Extension {
        /// How many of the hashes that follow the reserve cursor are wanted.
        hashes: u32,
    },
    /// Whether the reserve cursor covers this deposit.
    Deposit(TransferId),
    /// Whether it covers the payouts that the reserve has acknowledged so.
    Paid(Paid),
    /// For which of these redemptions it covers no payout.
    Redemptions(Vec<RequestId>),
    /// Which of these transfers are deposits, and where each is in the journal.
    Deposits(Vec<TransferId>),
}

/// Asks for an excerpt.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Question {
    /// Fresh randomness.
    pub salt: Nonce,
    /// The ledger's reserve cursor.
    pub pin: ReserveCursor,
    /// What is asked.
    pub subject: Subject,
}

impl Question {
    /// What the excerpt echoes. It covers the subject, so nobody on the way can change that.
    pub fn nonce(&self) -> Nonce {
        Nonce(hash("harbormint/1/reserve/question", self).0)
    }
}
