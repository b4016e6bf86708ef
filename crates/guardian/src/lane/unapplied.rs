//! The batches of our own lane that are not yet applied. Their age shows that *others* are overloaded.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_utils::sync::Mutex;
use harbormint_recovery::recording::RECORD_TIMEOUT;

use crate::limits::{UNAPPLIED_AGE_MAX, UNAPPLIED_BYTES_FREE};

#[derive(Clone, Default)]
pub(crate) struct Unapplied(Arc<Mutex<Batches>>);

#[derive(Default)]
struct Batches {
    /// When each was appended, by its number.
    since: BTreeMap<u64, SystemTime>,
    bytes: usize,
    appended: u64,
    /// How much of their age is the reserve's doing.
    row_delay: Duration,
}

/// Counts a batch until it is dropped, which is when the batch is applied or lost.
pub(crate) struct Counted {
    all: Unapplied,
    number: u64,
    bytes: usize,
}

impl Unapplied {
    pub fn add(&self, bytes: usize, now: SystemTime) -> Counted {
        let mut batches = self.0.lock();
        let number = batches.appended;
        batches.appended += 1;
        batches.bytes += bytes;
        batches.since.insert(number, now);
        Counted { all: self.clone(), number, bytes }
    }

    /// Notes how long the reserve takes over a row. Blocks wait for that side by side, so it is no
    /// queue, and turning requests away would not shorten it. After a longer delay they wait no more.
    pub fn allow_for_rows(&self, delay: Duration) {
        let is_waited_for = delay <= 4 * RECORD_TIMEOUT;
        self.0.lock().row_delay = if is_waited_for { delay } else { Duration::ZERO };
    }

    /// Whether a new request would only join a queue. A bound in bytes alone would be a bound on the rate.
    pub fn is_late(&self, now: SystemTime) -> bool {
        let batches = self.0.lock();
        batches.bytes >= UNAPPLIED_BYTES_FREE
            && batches
                .since
                .values()
                .next()
                .is_some_and(|it| *it + batches.row_delay + UNAPPLIED_AGE_MAX < now)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut batches = self.all.0.lock();
        batches.since.remove(&self.number);
        batches.bytes -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_is_late_only_while_much_waits_and_some_of_it_is_old() {
        let (lane, start) = (Unapplied::default(), SystemTime::UNIX_EPOCH);
        let later = start + 2 * UNAPPLIED_AGE_MAX;
        let old = lane.add(1, start);
        assert!(!lane.is_late(later));
        let _large = lane.add(10 * UNAPPLIED_BYTES_FREE, later);
        assert!(lane.is_late(later));
        lane.allow_for_rows(2 * RECORD_TIMEOUT);
        assert!(!lane.is_late(later));
        lane.allow_for_rows(Duration::from_mins(1));
        assert!(lane.is_late(later));
        drop(old);
        assert!(!lane.is_late(later));
    }
}
