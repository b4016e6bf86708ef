//! How long the batches that we are to verify wait for their lanes' quotas.
//!
//! The quotas keep the workers' queue short, so a guardian that is short of cores has its queue here.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use commonware_utils::sync::Mutex;

use crate::limits::LANE_WAIT_EXCESS_MAX;

/// Clones share it.
#[derive(Clone)]
pub(crate) struct LaneWaits {
    lanes: Arc<[Lane]>,
    f: usize,
}

/// When each batch began to wait, oldest first.
#[derive(Default)]
struct Lane(Mutex<VecDeque<Weak<SystemTime>>>);

impl LaneWaits {
    pub fn new(n: usize, f: usize) -> Self {
        Self { lanes: (0..n).map(|_| Lane::default()).collect(), f }
    }

    /// A batch waits from `now` until the result is dropped.
    pub fn enter(&self, author: u8, now: SystemTime) -> Arc<SystemTime> {
        let (lane, since) = (&self.lanes[usize::from(author)], Arc::new(now));
        lane.oldest();
        lane.0.lock().push_back(Arc::downgrade(&since));
        since
    }

    /// The longest wait. Cheats can flood their own lanes, so little counts beyond what f+1 lanes show.
    pub fn longest(&self, now: SystemTime) -> Duration {
        let wait = |lane: &Lane| now.duration_since(lane.oldest()?).ok();
        let mut waits = Vec::from_iter(self.lanes.iter().map(|it| wait(it).unwrap_or_default()));
        waits.sort_unstable_by(|a, b| b.cmp(a));
        waits[0].min(waits[self.f] + LANE_WAIT_EXCESS_MAX)
    }
}

impl Lane {
    /// Also forgets those before it, which have left.
    fn oldest(&self) -> Option<SystemTime> {
        let mut all = self.0.lock();
        while all.pop_front_if(|it| it.strong_count() == 0).is_some() {}
        all.front()?.upgrade().map(|since| *since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_counts_only_while_more_than_f_lanes_have_one() {
        let (waits, s) = (LaneWaits::new(4, 1), Duration::from_secs);
        let at = |seconds| SystemTime::UNIX_EPOCH + s(seconds);
        let [first, second, other] =
            [(0, 1), (0, 5), (1, 1)].map(|(lane, since)| waits.enter(lane, at(since)));
        assert_eq!(waits.longest(at(10)), s(9));
        let after = [first, other, second].map(|left| {
            drop(left);
            waits.longest(at(10))
        });
        assert_eq!(after, [s(5) + LANE_WAIT_EXCESS_MAX, LANE_WAIT_EXCESS_MAX, s(0)]);
    }
}
