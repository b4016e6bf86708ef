//! Finds out whether this ledger holds every request that had a receipt at some moment.
//!
//! Any t guardians include an honest signer of each receipt. So a ledger holds them all once it is
//! as far as t guardians have said that they are, in answer to a nonce from after that moment.

use std::collections::BTreeMap;

use harbormint_protocol::{Nonce, Position};

/// Questions pile up in a link that is cut. Beyond the channel's burst they then hold up its votes.
const TICKS_PER_QUESTION: u64 = 8;

pub(crate) struct RollCall {
    nonce: Nonce,
    ticks: u64,
    /// Each guardian's first answer.
    positions: BTreeMap<usize, Position>,
}

impl RollCall {
    pub fn new(nonce: Nonce) -> Self {
        Self { nonce, ticks: 0, positions: BTreeMap::new() }
    }

    /// The nonce, if it is time to ask.
    pub fn tick(&mut self) -> Option<Nonce> {
        let is_due = self.ticks.is_multiple_of(TICKS_PER_QUESTION);
        self.ticks += 1;
        is_due.then_some(self.nonce)
    }

    pub fn hear(&mut self, guardian: usize, nonce: Nonce, position: Position) {
        if nonce == self.nonce {
            self.positions.entry(guardian).or_insert(position);
        }
    }

    pub fn is_reached_by(&self, ours: Position, t: usize) -> bool {
        self.positions.values().filter(|theirs| **theirs <= ours).count() >= t
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_questions_and_answers_of_a_cut_of_eight_seconds_fit_the_channels_burst() {
        let mut call = RollCall::new(Nonce([1; 32]));
        let ticks = 8_000 / crate::limits::NEWS_INTERVAL.as_millis();
        let questions = (0..ticks).filter_map(|_| call.tick()).count() as u32;
        let burst = crate::recovery_io::peers::TARIFF.quota.burst_size().get();
        assert!((2..=burst / 2).contains(&questions), "{questions}");
    }

    #[test]
    fn liars_make_a_ledger_seem_neither_current_nor_behind() {
        let (fresh, old) = (Nonce([1; 32]), Nonce([2; 32]));
        let mut call = RollCall::new(fresh);
        for (guardian, position) in [(0, 0), (1, u64::MAX), (2, 4), (3, 4), (4, 9), (0, 0)] {
            call.hear(guardian, fresh, Position(position));
        }
        call.hear(5, old, Position(4));
        assert!(!call.is_reached_by(Position(9), 5));
        call.hear(5, fresh, Position(9));
        call.hear(5, fresh, Position(20));
        assert!(!call.is_reached_by(Position(8), 5) && call.is_reached_by(Position(9), 5));
    }
}
