//! The payouts that the reserve has yet to acknowledge: one queue, in which each lane has its room.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{Acceptance, Digest, GuardianId, Position, RequestId, hash};

/// Accepted redemptions, oldest first. The totals are kept as it changes, so nothing scans it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unpaid {
    queue: VecDeque<(Acceptance, GuardianId)>,
    by_lane: BTreeMap<GuardianId, u64>,
    amount: u128,
    settled: Settled,
}

/// A hash chain of the redemptions that have left the queue, each with its id, position and payout.
/// An auditor makes the same of the reserve's journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settled(pub Digest);

impl Settled {
    /// The chain with one more.
    pub fn then(self, redemption: &Acceptance) -> Self {
        Self(hash("harbormint/1/settled", &(self, redemption)))
    }
}

impl Default for Settled {
    fn default() -> Self {
        Self(Digest([0; 32]))
    }
}

impl Unpaid {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.queue.len()
    }

    /// How many of them came through `lane`.
    pub fn count_in(&self, lane: GuardianId) -> usize {
        self.by_lane.get(&lane).map_or(0, |&count| count as usize)
    }

    /// What they come to.
    pub fn amount(&self) -> u128 {
        self.amount
    }

    /// All that have come before them.
    pub fn settled(&self) -> Settled {
        self.settled
    }

    /// The next to be acknowledged.
    pub fn oldest(&self) -> Option<&Acceptance> {
        self.queue.front().map(|(acceptance, _)| acceptance)
    }

    /// Those that were accepted after `position`, oldest first.
    pub fn after(&self, position: Position) -> impl Iterator<Item = &Acceptance> {
        let start = self.queue.partition_point(|(acceptance, _)| acceptance.position <= position);
        self.queue.range(start..).map(|(acceptance, _)| acceptance)
    }

    pub(crate) fn push(&mut self, acceptance: Acceptance, lane: GuardianId) {
        *self.by_lane.entry(lane).or_default() += 1;
        self.amount += amount(&acceptance);
        self.queue.push_back((acceptance, lane));
    }

    /// Removes the oldest if it is `id`, and says whether it was.
    pub(crate) fn pop(&mut self, id: RequestId) -> bool {
        let Some((acceptance, lane)) = self.queue.pop_front_if(|(oldest, _)| oldest.id == id)
        else {
            return false;
        };
        self.by_lane.entry(lane).and_modify(|count| *count -= 1);
        self.amount -= amount(&acceptance);
        self.settled = self.settled.then(&acceptance);
        true
    }
}

fn amount(acceptance: &Acceptance) -> u128 {
    acceptance.payout.map_or(0, |payout| payout.amount.0.into())
}
