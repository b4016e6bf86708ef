//! The curve arithmetic, which leaves the event loop in batches for other threads.

mod backlog;
pub mod doubt;
pub mod shares;

use std::time::{Duration, SystemTime};

use harbormint_protocol::RequestId;

pub use self::backlog::Backlog;
use self::{doubt::Doubt, shares::Gathered};
use crate::limits::{BATCH_GAP, CROSS_CHECK_GAP, DOUBTS_MAX};

/// Each kind of work has workers of its own, so that a flood of forgeries delays no signature.
pub struct Backlogs {
    pub combinations: Backlog<RequestId>,
    pub cross_checks: Backlog<Gathered>,
    pub doubts: Backlog<Doubt>,
}

impl Backlogs {
    pub fn new(calls_max: usize, workers: usize) -> Self {
        Self {
            combinations: Backlog::new(calls_max, workers, BATCH_GAP),
            cross_checks: Backlog::new(calls_max, workers.div_ceil(2), CROSS_CHECK_GAP),
            doubts: Backlog::new(DOUBTS_MAX, workers.div_ceil(4), BATCH_GAP),
        }
    }

    /// When the next batch of any kind is due.
    pub fn due(&self) -> Option<SystemTime> {
        [self.combinations.due(), self.cross_checks.due(), self.doubts.due()]
            .into_iter()
            .flatten()
            .min()
    }

    /// How long the oldest shares have waited for a worker.
    pub fn delay(&self, now: SystemTime) -> Duration {
        self.combinations.delay(now).max(self.cross_checks.delay(now))
    }
}
