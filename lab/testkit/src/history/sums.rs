//! Promise 4 over parts that were checked apart: their sums add up, so their records need not meet.

use harbormint_protocol::GuardianId;
use serde::{Deserialize, Serialize};

use super::{Books, Opening};

/// What the accepted requests of some parts come to, and what the guardians said at their ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sums {
    pub(super) parts: u16,
    pub(super) accepted: u64,
    pub(super) redemptions: u64,
    /// The same for all parts that have seen the last.
    pub(super) amendments: u64,
    /// Notes issued, less notes spent.
    pub(super) change: i128,
    /// That of the last acceptance.
    pub(super) position: u64,
    /// Those of honest guardians.
    pub(super) closings: Vec<(GuardianId, Books)>,
    pub(super) run: Start,
}

/// What all parts of a run have in common.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Start {
    parts: u16,
    position: u64,
    outstanding: u64,
}

impl Sums {
    pub(super) fn add(&mut self, other: Self) {
        self.parts += other.parts;
        self.accepted += other.accepted;
        self.redemptions += other.redemptions;
        self.amendments = self.amendments.max(other.amendments);
        self.change += other.change;
        self.position = self.position.max(other.position);
        self.closings.extend(other.closings);
    }

    pub(super) fn has_every_part(&self) -> bool {
        self.parts == self.run.parts
    }

    /// What is wrong with the totals that guardians gave after the last acceptance of all.
    pub(super) fn discrepancies(&self) -> impl Iterator<Item = String> {
        let outstanding = i128::from(self.run.outstanding) + self.change;
        let last = self.closings.iter().filter(|(_, books)| books.position.0 >= self.position);
        last.filter_map(move |(guardian, books)| {
            // Every position that holds no request or amendment acknowledges a payout.
            let made = books
                .position
                .0
                .saturating_sub(self.run.position + self.accepted + self.amendments);
            let ordered = self.redemptions;
            let how = if i128::from(books.outstanding.0) != outstanding {
                format!("has {} outstanding, not {outstanding}", books.outstanding)
            } else if made > ordered || (books.unpaid.0 == 0) != (made == ordered) {
                format!("owes {} with {made} of {ordered} payouts made", books.unpaid)
            } else {
                return None;
            };
            Some(format!("guardian {guardian} {how}"))
        })
    }
}

impl From<Opening> for Start {
    fn from(Opening { parts, mark, outstanding, .. }: Opening) -> Self {
        Self { parts, position: mark.position.0, outstanding: outstanding.0 }
    }
}
