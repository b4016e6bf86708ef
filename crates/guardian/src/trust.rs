//! What a session has earned by sound requests, and puts at stake in the shared batches.
//!
//! A forgery in a shared batch delays everyone in it. So each request there is backed by about as
//! much honest work as finding it out would take, and one that is found out forfeits that stake.

use std::sync::Arc;

use commonware_utils::sync::Mutex;

use crate::limits::{TRUST_NOTES_MAX, TRUST_NOTES_PER_REJECTION, TRUST_NOTES_PER_STAKE};

/// One session's account, in notes that were verified and sound.
#[derive(Default)]
pub(crate) struct Trust(Arc<Mutex<Account>>);

/// Backs one request, until it is dropped.
pub(crate) struct Stake(Arc<Mutex<Account>>);

#[derive(Default)]
struct Account {
    earned: usize,
    staked: usize,
}

impl Trust {
    /// A stake for one more request, if that much is earned and free.
    pub fn stake(&self) -> Option<Stake> {
        let mut account = self.0.lock();
        (account.staked + TRUST_NOTES_PER_STAKE <= account.earned).then(|| {
            account.staked += TRUST_NOTES_PER_STAKE;
            Stake(self.0.clone())
        })
    }

    pub fn settle(&self, sound_notes: usize, bad_requests: usize) {
        let earned = &mut self.0.lock().earned;
        *earned = (*earned + sound_notes)
            .min(TRUST_NOTES_MAX)
            .saturating_sub(bad_requests * TRUST_NOTES_PER_REJECTION);
    }
}

impl Drop for Stake {
    fn drop(&mut self) {
        self.0.lock().staked -= TRUST_NOTES_PER_STAKE;
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use rand_chacha::ChaCha20Rng;
    use rand_core::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn stakes_are_earned_come_back_and_have_a_limit() {
        let trust = Trust::default();
        let at_once = || from_fn(|| trust.stake()).collect::<Vec<_>>().len();
        trust.settle(TRUST_NOTES_PER_STAKE - 1, 0);
        assert_eq!(at_once(), 0);
        trust.settle(1, 0);
        assert_eq!([at_once(), at_once()], [1, 1]);
        trust.settle(10 * TRUST_NOTES_MAX, 0);
        assert_eq!(at_once(), TRUST_NOTES_MAX / TRUST_NOTES_PER_STAKE);
    }

    #[test]
    fn every_forgery_in_a_shared_batch_was_paid_for_by_honest_work() {
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        let mut below = |bound: usize| rng.next_u32() as usize % bound;
        let (trust, mut in_flight) = (Trust::default(), Vec::new());
        let (mut honest_notes, mut forgeries) = (0, 0);
        for _ in 0..10_000 {
            let notes = below(20) * below(TRUST_NOTES_PER_STAKE / 2);
            trust.settle(notes, 0);
            honest_notes += notes;
            let before = in_flight.len();
            in_flight.extend(from_fn(|| trust.stake()).take(below(200)));
            forgeries += in_flight.len() - before;
            assert!(forgeries * TRUST_NOTES_PER_STAKE <= honest_notes);

            let found_out = below(in_flight.len() + 1);
            trust.settle(0, found_out);
            in_flight.drain(..found_out);
        }
        assert!(forgeries > 1_000);
    }
}
