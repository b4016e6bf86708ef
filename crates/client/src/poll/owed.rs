//! The answers that each guardian owes to questions about deposits.
//!
//! "No such deposit" is true only until the transfer is made, and does not say which question it answers.
//! But a guardian answers each question once in its session. So one that has sent more denials than it owed
//! answers when a caller came has looked since. An answer may outlive any poll, so the count does too.

use std::collections::{BTreeMap, btree_map::Entry};

use harbormint_protocol::{GuardianId, TransferId};

use crate::limits::OWED_TRANSFERS_MAX;

pub struct Owed(Vec<BTreeMap<TransferId, Answers>>);

#[derive(Default)]
struct Answers {
    all: u32,
    /// To questions that are older than the callers.
    stale: u32,
}

impl Owed {
    pub fn new(guardians: usize) -> Self {
        Self((0..guardians).map(|_| BTreeMap::new()).collect())
    }

    /// Returns whether the question may be sent. A guardian that answers none must not fill our memory.
    pub fn ask(&mut self, guardian: GuardianId, transfer: TransferId) -> bool {
        let owed = &mut self.0[guardian.index()];
        let has_room = owed.len() < OWED_TRANSFERS_MAX;
        if has_room {
            owed.entry(transfer).or_default().all += 1;
        }
        has_room
    }

    /// New callers have come, and nothing that was asked before counts for them.
    pub fn outdate(&mut self, transfer: TransferId) {
        let owed = self.0.iter_mut().filter_map(|owed| owed.get_mut(&transfer));
        owed.for_each(|answers| answers.stale = answers.all);
    }

    /// Takes a denial. Returns whether the guardian has denied it since the callers came.
    pub fn hear_denial(&mut self, guardian: GuardianId, transfer: TransferId) -> bool {
        let Some(answers) = self.0[guardian.index()].get_mut(&transfer) else { return false };
        let is_new = answers.stale == 0;
        answers.stale = answers.stale.saturating_sub(1);
        self.hear(guardian, transfer);
        is_new
    }

    /// Takes any other answer. It may have overtaken a stale denial.
    pub fn hear(&mut self, guardian: GuardianId, transfer: TransferId) {
        if let Entry::Occupied(mut entry) = self.0[guardian.index()].entry(transfer) {
            let all = entry.get().all - 1;
            entry.insert(Answers { all, stale: entry.get().stale.min(all) });
            if all == 0 {
                entry.remove();
            }
        }
    }

    pub fn begin_session(&mut self, guardian: GuardianId) {
        self.0[guardian.index()].clear();
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::hash;

    use super::*;

    #[test]
    fn a_denial_is_stale_though_the_answer_to_a_newer_question_has_overtaken_it() {
        let (mut owed, guardian, transfer) = (Owed::new(1), GuardianId(0), TransferId([0; 32]));
        owed.ask(guardian, transfer);
        owed.outdate(transfer);
        owed.ask(guardian, transfer);
        owed.hear(guardian, transfer);
        assert!(!owed.hear_denial(guardian, transfer));
    }

    #[test]
    fn a_guardian_that_answers_nothing_is_asked_no_more_until_it_does() {
        let (mut owed, silent) = (Owed::new(2), GuardianId(0));
        let transfer = |number: usize| TransferId(hash("test", &(number as u64)).0);
        assert!((0..OWED_TRANSFERS_MAX).all(|number| owed.ask(silent, transfer(number))));
        let next = transfer(OWED_TRANSFERS_MAX);
        assert!(!owed.ask(silent, next) && owed.ask(GuardianId(1), next));
        assert!(owed.hear_denial(silent, transfer(0)) && owed.ask(silent, next));
    }
}
