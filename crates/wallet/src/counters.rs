//! Which counter, and so which tag and which secrets, a request gets.
//!
//! Two devices that gave one token the same counter would make the very same request. The mint would
//! take the second for a retry, and both would believe that they were paid. So each device counts in
//! a *series* of its own, and a restore finds the series by their first tags.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;

use crate::limits::{COUNTER_GAP_MAX, SERIES_COUNT};

/// Where a device stands in its series. New words start at the default, in series 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counters {
    /// One more than the last that was used.
    pub next: u64,
    /// One more than the highest that is known to be in the ledger, or else the series' first.
    pub recorded: u64,
}

const SERIES_BITS: u32 = 32;

impl Counters {
    /// The start of a random series that is not `taken`. Series 0 is left to the first device.
    pub fn draw(taken: &BTreeSet<u64>) -> Self {
        let free = (1..SERIES_COUNT).filter(|series| !taken.contains(series));
        let first = first_of(free.choose(&mut rand::rng()).unwrap_or(0));
        Self { next: first, recorded: first }
    }

    /// The counter for a new request. A restore must find it even if all before it were refused.
    pub fn take(&mut self) -> u64 {
        let counter = self.next.min(self.last());
        self.next = self.next.max(counter + 1);
        counter
    }

    /// How many requests can have a counter each, before one of them is in the ledger.
    pub fn room(&self) -> usize {
        self.last().saturating_sub(self.next) as usize + 1
    }

    /// Our request with this counter is in the ledger. It may be from a series that we have left.
    pub fn mark_recorded(&mut self, counter: u64) {
        if series_of(counter) == series_of(self.next) {
            self.recorded = self.recorded.max(counter + 1);
        }
    }

    /// Another request has this counter, so another device may share our series.
    pub fn give_way(&mut self, counter: u64) {
        match series_of(self.next) {
            // Staying here always leads to a free counter, even once no series is free.
            0 => self.mark_recorded(counter),
            ours if ours == series_of(counter) => *self = Self::draw(&[ours].into()),
            _ => {}
        }
    }

    fn last(&self) -> u64 {
        let is_hidden = self.recorded > 0 && self.recorded == first_of(series_of(self.recorded));
        self.recorded + if is_hidden { 0 } else { COUNTER_GAP_MAX }
    }
}

pub(crate) fn first_of(series: u64) -> u64 {
    series << SERIES_BITS
}

pub(crate) fn series_of(counter: u64) -> u64 {
    counter >> SERIES_BITS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_that_is_known_to_be_taken_is_never_drawn() {
        let mut taken: BTreeSet<_> = (0..SERIES_COUNT).filter(|series| *series != 77).collect();
        assert_eq!(Counters::draw(&taken).take(), 77 << 32);
        taken.insert(77);
        assert_eq!(Counters::draw(&taken), Counters::default());
    }

    #[test]
    fn a_late_answer_from_the_last_series_does_not_open_this_one() {
        let mut counters = Counters { next: 5 << 32, recorded: 5 << 32 };
        counters.mark_recorded(9 << 32);
        counters.give_way(9 << 32);
        assert_eq!([counters.take(), counters.take()], [5 << 32; 2]);
        counters.mark_recorded(5 << 32);
        assert_eq!(counters.take(), (5 << 32) + 1);
        counters.give_way((5 << 32) + 1);
        assert_ne!(series_of(counters.take()), 5);
    }
}
