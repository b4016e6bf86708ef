//! When the reserve may answer members and its keeper.
//!
//! A reserve that starts cannot tell its newest folder from the image of an older disk. A mint's
//! ledger can: it holds a cursor (the *pin*) into the reserve's journal, and its guardians report that.
//!
//! 1. No answer is given until t guardians have confirmed the journal and the era to this run.
//! 2. No verdict is told until t guardians have pinned it.
//!
//! Any two sets of t share an honest guardian, so a folder that lacks a told verdict never passes the
//! first rule. No timeout ends either wait. The keeper's word does, and nothing here outlasts a run.

use std::cmp::Reverse;

/// What one mint's guardians have reported to one run of the reserve.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReserveCursor {
    quorum: usize,
    guardians: Vec<Reported>,
    /// How long the journal was when the keeper let this run go on alone.
    word_at: Option<u64>,
    /// The same for the last word that guardians have shown to be false. It never counts again.
    voided_at: Option<u64>,
}

/// A guardian's report, compared with the reserve's folder. It must have been made for this run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Comparison {
    /// How the guardian's era stands to the reserve's.
    pub era: EraOrder,
    /// How many movements the guardian has pinned, or `None` if the journal does not extend that pin.
    pub pinned: Option<u64>,
}

/// How a guardian's era stands to the newest that the reserve knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EraOrder {
    /// The reserve knows a later one, so the guardian lags.
    Earlier,
    /// Both are in one era.
    Same,
    /// The reserve has never heard of it, and may not know what its restart has written off.
    Unknown,
}

/// Why the reserve answers, or does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Too few guardians have reported.
    Waiting,
    /// An honest guardian has a reserve cursor or an era that the folder lacks. The keeper's word is void.
    Outdated,
    /// It answers on its keeper's word.
    Alone,
    /// A quorum has confirmed the folder.
    Confirmed,
}

/// What one guardian has reported so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reported {
    /// The longest of its pins that the journal extends, in the reserve's era.
    pinned: Option<u64>,
    /// Whether its last report showed something that the folder lacks.
    is_ahead: bool,
}

impl ReserveCursor {
    /// The state at every start, for a mint in which `quorum` of `guardians` sign a receipt.
    pub fn new(guardians: usize, quorum: usize) -> Self {
        Self {
            quorum,
            guardians: vec![Reported::default(); guardians],
            word_at: None,
            voided_at: None,
        }
    }

    /// Forgets all reports, since a guardian has been added or removed. The keeper's word stays.
    pub fn resize(&mut self, guardians: usize, quorum: usize) {
        (self.guardians, self.quorum) = (vec![Reported::default(); guardians], quorum);
    }

    /// Takes in a report of the guardian with this index.
    pub fn hear(&mut self, guardian: usize, Comparison { era, pinned }: Comparison) {
        let reported = &mut self.guardians[guardian];
        match era {
            EraOrder::Earlier => {}
            EraOrder::Unknown => reported.is_ahead = true,
            EraOrder::Same => {
                *reported =
                    Reported { pinned: reported.pinned.max(pinned), is_ahead: pinned.is_none() };
            }
        }
        self.void_false_word();
    }

    /// Takes the keeper's word that this folder, whose journal has `length`, is the newest.
    ///
    /// The word lapses once the mint pins a later movement, since it can then be waited for again.
    pub fn go_alone(&mut self, length: u64) {
        self.word_at = self.word_at.max(Some(length));
        self.void_false_word();
    }

    /// Why the reserve answers now, or does not.
    pub fn standing(&self) -> Standing {
        let has_word = self.word_at > self.voided_at && self.pinned() <= self.word_at;
        match self.pinned() {
            _ if has_word => Standing::Alone,
            Some(_) => Standing::Confirmed,
            None if self.is_outdated() => Standing::Outdated,
            None => Standing::Waiting,
        }
    }

    /// Whether the reserve may show a balance, or move money.
    pub fn may_answer(&self) -> bool {
        matches!(self.standing(), Standing::Alone | Standing::Confirmed)
    }

    /// Whether it may tell a verdict that rests on the first `length` movements.
    pub fn may_tell(&self, length: u64) -> bool {
        self.standing() == Standing::Alone || self.pinned() >= Some(length)
    }

    /// Whether a quorum has confirmed the folder, and no honest guardian has since shown that it is old.
    pub fn is_confirmed(&self) -> bool {
        self.pinned().is_some() && !self.is_outdated()
    }

    /// The journal's length at the keeper's word, while the reserve answers on that.
    pub fn word_at(&self) -> Option<u64> {
        self.word_at.filter(|_| self.standing() == Standing::Alone)
    }

    /// What each guardian has reported. A model sorts these, to merge states that differ only in names.
    pub fn reported_mut(&mut self) -> &mut [Reported] {
        &mut self.guardians
    }

    fn is_outdated(&self) -> bool {
        self.guardians.iter().filter(|it| it.is_ahead).count() > self.guardians.len() - self.quorum
    }

    fn void_false_word(&mut self) {
        if self.is_outdated() {
            self.voided_at = self.word_at;
        }
    }

    /// How much of the journal a quorum has pinned, once a quorum has confirmed it.
    pub fn pinned(&self) -> Option<u64> {
        let mut lengths = Vec::from_iter(self.guardians.iter().map(|it| it.pinned));
        *lengths.select_nth_unstable_by_key(self.quorum - 1, |it| Reverse(*it)).1
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::{EraOrder::*, *};

    fn hear(cursor: &mut ReserveCursor, who: Range<usize>, era: EraOrder, pinned: Option<u64>) {
        who.for_each(|guardian| cursor.hear(guardian, Comparison { era, pinned }));
    }

    #[test]
    fn it_takes_a_quorum_in_the_same_era_to_confirm_a_start_and_to_pin_a_verdict() {
        let mut cursor = ReserveCursor::new(7, 5);
        hear(&mut cursor, 0..4, Same, Some(9));
        for (era, pinned) in [(Earlier, Some(9)), (Unknown, Some(9)), (Same, None)] {
            hear(&mut cursor, 4..7, era, pinned);
            assert!(!cursor.may_answer() && !cursor.may_tell(0), "{era:?}");
        }
        hear(&mut cursor, 4..5, Same, Some(3));
        assert!(cursor.may_answer() && cursor.may_tell(3) && !cursor.may_tell(4));
        // Reports may arrive out of order.
        hear(&mut cursor, 0..4, Same, Some(1));
        hear(&mut cursor, 6..7, Same, Some(9));
        assert!(cursor.may_tell(9));
    }

    #[test]
    fn the_keepers_word_lapses_once_the_mint_pins_again_and_cannot_be_replayed() {
        let mut cursor = ReserveCursor::new(4, 3);
        cursor.go_alone(5);
        hear(&mut cursor, 0..3, Same, Some(5));
        assert!(cursor.may_tell(99));
        hear(&mut cursor, 0..3, Same, Some(6));
        cursor.go_alone(5);
        assert_eq!((cursor.standing(), cursor.may_tell(7)), (Standing::Confirmed, false));
    }

    #[test]
    fn only_an_honest_guardian_voids_the_keepers_word() {
        let mut cursor = ReserveCursor::new(7, 5);
        cursor.go_alone(0);
        hear(&mut cursor, 0..2, Same, None);
        hear(&mut cursor, 2..7, Earlier, None);
        assert_eq!(cursor.standing(), Standing::Alone);
        hear(&mut cursor, 2..3, Unknown, Some(0));
        assert_eq!((cursor.standing(), cursor.may_tell(0)), (Standing::Outdated, false));
        // Nor does it come back once operators have adopted the journal.
        hear(&mut cursor, 0..7, Same, Some(0));
        cursor.go_alone(0);
        assert_eq!(cursor.standing(), Standing::Confirmed);
    }
}
