//! What each of a mint's guardians has shown the reserve since its start.
//!
//! A guardian shows that it has caught up, that its era is the reserve's, and that the reserve has all
//! its links. It does so when it [is called](crate::catch_up), or by storing its row. It takes t of
//! them, since f may lie and f more may lag.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_protocol::{GuardianId, Pin};
use harbormint_reserve::limits::{DEPOSIT_LEASE, EARLIER_RELEASE_LINK_DELAY};
use tokio::time::Instant;

/// What the book may rely on for one verdict.
#[derive(Clone, Copy)]
pub(crate) struct Heard {
    /// The journal has what guardians have pinned, as far as they can be asked.
    pub has_pin: bool,
    /// If the payee is a mint, the reserve would know of its wind-down.
    pub has_links: bool,
}

impl Heard {
    pub const ALL: Self = Self { has_pin: true, has_links: true };
}

#[derive(Default)]
pub(crate) struct Hearing {
    pub rounds_begun: u64,
    pub rounds_ended: u64,
    /// Whether a round of calls has ended with t guardians heard. The reserve then has the mint's eras.
    pub has_eras: bool,
    /// Whose pin the journal extends.
    pub agreeing: BTreeSet<GuardianId>,
    /// Whose pin it has lacked.
    pub disagreeing: BTreeSet<GuardianId>,
    /// Who has shown an era that the reserve did not know.
    pub in_unknown_era: BTreeSet<GuardianId>,
    /// When each was last heard.
    heard_at: BTreeMap<GuardianId, Instant>,
    /// The first and the last of each one's rows since it was last silent.
    rows_at: BTreeMap<GuardianId, (Instant, Instant)>,
    /// What each has asked about since its first row. A reserve that cannot call out gets no other pins.
    pub asked_pins: BTreeMap<GuardianId, Pin>,
}

impl Hearing {
    pub fn has_pin(&self, t: usize) -> bool {
        self.agreeing.len() >= t
    }

    pub fn has_links(&self, t: usize) -> bool {
        self.has_eras && self.count(Instant::now()) >= t
    }

    /// How many guardians were heard so lately that `amend` still waits, if the mint has wound down since.
    pub fn count(&self, now: Instant) -> usize {
        self.heard_at.values().filter(|it| now < **it + DEPOSIT_LEASE).count()
    }

    pub fn note_heard(&mut self, guardian: GuardianId, at: Instant) {
        self.heard_at.entry(guardian).and_modify(|it| *it = at.max(*it)).or_insert(at);
    }

    /// `has_links` says whether the reserve has all the guardian's links. It is unknown for a guardian
    /// of an earlier release, which does not bring them before its row, but in its own time.
    pub fn note_row(&mut self, guardian: GuardianId, has_links: Option<bool>, now: Instant) {
        let earlier = self.rows_at.get(&guardian).filter(|(_, last)| now < *last + DEPOSIT_LEASE);
        let first = earlier.map_or(now, |(first, _)| *first);
        self.rows_at.insert(guardian, (first, now));
        if has_links.unwrap_or(now >= first + EARLIER_RELEASE_LINK_DELAY) {
            self.note_heard(guardian, now);
        }
    }

    /// Whether a question about `pin` shows how far `guardian` has pinned.
    ///
    /// It also asks while it replays its ledger: before its first row, and after any restart.
    pub fn is_news(&self, guardian: GuardianId, pin: Pin) -> bool {
        self.rows_at.contains_key(&guardian)
            && self.asked_pins.get(&guardian).is_none_or(|it| it.generation != pin.generation)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_row_counts_for_a_lease_and_one_of_an_earlier_release_only_once_its_links_are_due() {
        let (mut hearing, start) = (Hearing::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        hearing.note_row(GuardianId(0), Some(true), start);
        assert_eq!([9, 10].map(|it| hearing.count(at(it))), [1, 0]);
        let counts = [10, 19, 28, 37, 46, 55, 64, 70, 73, 82, 100].map(|it| {
            hearing.note_row(GuardianId(1), None, at(it));
            hearing.count(at(it))
        });
        assert_eq!(counts, [0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0]);
    }
}
