//! A machine's clock, which is wrong, runs fast or slow, and may be set.

use std::time::{Duration, SystemTime};

/// Turns true time into what the machine sees.
#[derive(Clone, Copy)]
pub struct Skew {
    /// What the wall clock showed when true time began. Setting the clock moves this.
    pub origin: SystemTime,
    /// Its speed. 1000 is true.
    pub per_mille: u32,
}

impl Skew {
    /// What the monotonic clock shows at `true_time`. The wall clock shows `origin` more.
    pub fn uptime(self, true_time: Duration) -> Duration {
        true_time * self.per_mille / 1000
    }

    /// How long it takes for the clock to advance by at least `shown`.
    pub fn stretch(self, shown: Duration) -> Duration {
        // Callers sleep "for ever" with the largest duration there is.
        let shown = shown.min(Duration::from_hours(24 * 365));
        if shown.is_zero() {
            shown
        } else {
            shown * 1000 / self.per_mille + Duration::from_nanos(3)
        }
    }
}
