//! Which counter, and so which tag and which secrets, a request gets.
//!
//! Each device counts in a *series* of its own, and a restore finds the series by their first tags.
//! That keeps a device off the tags of the others, and off those that its restore has shown. No money
//! depends on it: requests are salted, so two under one counter differ, and one of them is refused.
//!
//! A refused request shows its tag and leaves no record. A restore can skip only so many of those, so
//! a payer who causes enough refusals forces a counter to be used again, and recognizes that request.
//! It must never be one that names the member's account or hands in the member's own notes.

use std::collections::BTreeSet;

use crate::Host;
use crate::limits::{
    COUNTER_GAP_MAX, FRESH_COUNTERS_MIN, OWN_COUNTER_GAP_MAX, SERIES_COUNT, SHARED_COUNTER_STEP,
};

/// Where a device stands in its series. New words start at the default, in series 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counters {
    /// One more than the last that was used.
    pub next: u64,
    /// One more than the highest that is known to be in the ledger, or else the series' first.
    pub recorded: u64,
}

/// One of a device's series.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Series {
    Main,
    /// The one with this number, which serves only many payments at once: see `operations/groups.rs`.
    Side(u64),
}

const SERIES_BITS: u32 = 32;

impl Counters {
    /// The start of a random series that is not `taken`. Series 0 is left to the first device.
    pub fn draw(host: &Host, taken: &BTreeSet<u64>) -> Self {
        let free = Vec::from_iter((1..SERIES_COUNT).filter(|series| !taken.contains(series)));
        let drawn = (host.random::<u32>() as usize).checked_rem(free.len());
        let first = first_of(drawn.map_or(0, |at| free[at]));
        Self { next: first, recorded: first }
    }

    /// The counter for a request whose inputs are the member's alone. No contested request gets it.
    pub fn take_own(&mut self) -> u64 {
        self.pass(own_from(self.next.min(self.last(OWN_COUNTER_GAP_MAX))))
    }

    /// Whether [`Self::take_own`] would give a counter that no request has had.
    pub fn has_unused_own(mut self) -> bool {
        let next = self.next;
        self.take_own() >= next
    }

    /// The counter for a payment's next request, once that of its last is in the ledger.
    ///
    /// It is the same in every copy of the files, whatever else they have done, and in whichever series.
    pub fn take_after(&mut self, last: u64) -> u64 {
        let counter = own_from(last + 1);
        if series_of(counter) == series_of(self.next) { self.pass(counter) } else { counter }
    }

    /// The counter for a request whose inputs someone else can spend first.
    pub fn take_contested(&mut self) -> u64 {
        let last = self.last(COUNTER_GAP_MAX);
        self.pass(if self.next <= last { self.next } else { last - last % SHARED_COUNTER_STEP })
    }

    /// How many requests can have a counter each, before one of them is in the ledger.
    pub fn room(&self) -> usize {
        self.last(COUNTER_GAP_MAX).saturating_sub(self.next) as usize + 1
    }

    /// Whether a token must be seen to be unspent before it may use a counter.
    pub fn are_scarce(&self) -> bool {
        self.room() < FRESH_COUNTERS_MIN
    }

    /// Whether `counter` is in this series, and past its first and all that are known to be in the ledger.
    ///
    /// The first may be that of a device before this one, since a series can be drawn with no search.
    pub fn is_unrecorded(&self, counter: u64) -> bool {
        series_of(counter) == series_of(self.next) && counter >= self.recorded && !is_first(counter)
    }

    /// The highest in this series that is known to be in the ledger.
    pub fn last_recorded(self) -> Option<u64> {
        (!is_first(self.recorded)).then(|| self.recorded - 1)
    }

    /// A request with this counter is in the ledger. It may be from a series that we have left.
    pub fn mark_recorded(&mut self, counter: u64) {
        if series_of(counter) == series_of(self.next) {
            self.recorded = self.recorded.max(counter + 1);
        }
    }

    fn pass(&mut self, counter: u64) -> u64 {
        self.next = self.next.max(counter + 1);
        counter
    }

    /// A restore must find this counter even if all before it were refused.
    fn last(&self, gap: u64) -> u64 {
        let is_hidden = self.recorded > 0 && is_first(self.recorded);
        self.recorded + if is_hidden { 0 } else { gap }
    }
}

/// The first from `counter` on that contested requests do not share.
fn own_from(counter: u64) -> u64 {
    counter + u64::from(counter.is_multiple_of(SHARED_COUNTER_STEP) && !is_first(counter))
}

fn is_first(counter: u64) -> bool {
    counter == first_of(series_of(counter))
}

pub(crate) fn first_of(series: u64) -> u64 {
    series << SERIES_BITS
}

pub(crate) fn series_of(counter: u64) -> u64 {
    counter >> SERIES_BITS
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::limits::ABSENT_TAGS_MIN;

    proptest! {
        /// Of 100 steps one is an own request, and one brings a late receipt. The rest are a payer's.
        #[test]
        fn no_own_request_shares_a_counter_with_a_contested_one(
            steps in prop::collection::vec((0..100, any::<prop::sample::Index>()), 0..600),
        ) {
            let (mut counters, mut own, mut contested) = (Counters::default(), vec![], vec![]);
            for (step, which) in steps {
                match step {
                    0 if !contested.is_empty() => counters.mark_recorded(*which.get(&contested)),
                    1 => own.push(counters.take_own()),
                    _ => contested.push(counters.take_contested()),
                }
                prop_assert!(counters.next <= counters.recorded + ABSENT_TAGS_MIN);
            }
            prop_assert!(own.iter().all(|counter| !contested.contains(counter)));
        }
    }

    #[test]
    fn counters_are_taken_as_the_vectors_say() {
        let mut counters = Counters::default();
        let lines = include_str!("../../../../docs/wallet-vectors.txt").lines();
        for line in lines.filter_map(|line| line.strip_prefix("counters ")) {
            let words: Vec<_> = line.split(' ').collect();
            let number = |index: usize| words[index].parse::<u64>().unwrap();
            let take =
                if words[0] == "own" { Counters::take_own } else { Counters::take_contested };
            match words[0] {
                "begin" => counters = Counters { next: number(1), recorded: number(1) },
                "record" => counters.mark_recorded(number(1)),
                "scarce" => assert_eq!(counters.are_scarce().to_string(), words[1], "{line}"),
                _ => {
                    (1..number(1)).for_each(|_| _ = take(&mut counters));
                    assert_eq!(take(&mut counters), number(2), "{line}");
                }
            }
        }
    }

    #[test]
    fn a_series_that_is_known_to_be_taken_is_never_drawn() {
        let mut taken: BTreeSet<_> = (0..SERIES_COUNT).filter(|series| *series != 77).collect();
        assert_eq!(Counters::draw(&Host::default(), &taken).take_own(), 77 << 32);
        taken.insert(77);
        assert_eq!(Counters::draw(&Host::default(), &taken), Counters::default());
    }

    #[test]
    fn a_late_answer_from_the_last_series_does_not_open_this_one() {
        let mut counters = Counters { next: 5 << 32, recorded: 5 << 32 };
        counters.mark_recorded(9 << 32);
        assert_eq!([counters.take_own(), counters.take_own()], [5 << 32; 2]);
        counters.mark_recorded(5 << 32);
        assert_eq!(counters.take_own(), (5 << 32) + 1);
    }
}
