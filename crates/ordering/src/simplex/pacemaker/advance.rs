//! How far ahead of a batch's attestations a leader may propose it.
//!
//! A view takes three hops to become final, and the verdicts are needed after two. The leader times
//! its own views, so it has no advance until one of its term is final. Each term therefore begins
//! by ordering what is attested, and progress never depends on a guess.

use std::time::{Duration, SystemTime};

use crate::{elapsed, votes::term_of};

#[derive(Default)]
pub(crate) struct Advance {
    term: u64,
    /// We time one view at a time.
    timed: Option<(u64, SystemTime)>,
    /// The others may have waited for verdicts, which must not make us propose earlier still.
    quickest: Option<Duration>,
}

impl Advance {
    pub fn proposed(&mut self, view: u64, now: SystemTime) {
        if term_of(view) != self.term {
            *self = Self { term: term_of(view), ..Self::default() };
        }
        self.timed.get_or_insert((view, now));
    }

    pub fn finalized(&mut self, view: u64, now: SystemTime) {
        if let Some((_, since)) = self.timed.take_if(|(timed, _)| *timed <= view) {
            let took = elapsed(since, now);
            self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
        }
    }

    /// The advance of a proposal for `view`.
    pub fn at(&self, view: u64) -> Duration {
        self.quickest.filter(|_| term_of(view) == self.term).unwrap_or_default() * 2 / 3
    }
}

#[test]
fn each_term_begins_without_an_advance() {
    let (ms, next_term) = (Duration::from_millis, u64::from(crate::limits::TERM_VIEWS) + 1);
    let (mut advance, start) = (Advance::default(), SystemTime::UNIX_EPOCH);
    for (view, took, expected) in [(1, 150, 100), (2, 120, 80), (3, 600, 80), (next_term, 300, 200)]
    {
        advance.proposed(view, start);
        advance.finalized(view - 1, start);
        assert_eq!(advance.at(view + 1).is_zero(), [1, next_term].contains(&view));
        advance.finalized(view, start + ms(took));
        assert_eq!(advance.at(view + 1), ms(expected));
        assert_eq!(advance.at(view + next_term), Duration::ZERO);
    }
}
