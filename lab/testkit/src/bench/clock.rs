//! The time of a run: seconds since the first phase began, the same on every machine.

use std::time::{Duration, Instant, SystemTime};

/// Reads the wall clock once, to find the common start, and the steady clock from then on.
#[derive(Clone, Copy)]
pub struct Clock {
    start: SystemTime,
    made: Instant,
    made_s: f64,
}

impl Clock {
    pub fn starting_at(start: SystemTime) -> Self {
        let clock = Self { start, made: Instant::now(), made_s: 0.0 };
        Self { made_s: clock.at(SystemTime::now()), ..clock }
    }

    /// Negative before the start.
    pub fn now_s(&self) -> f64 {
        self.made_s + self.made.elapsed().as_secs_f64()
    }

    /// The second of the run at which the wall clock shows `time`.
    pub fn at(&self, time: SystemTime) -> f64 {
        let since = time.duration_since(self.start);
        since.map_or_else(|early| -early.duration().as_secs_f64(), |late| late.as_secs_f64())
    }

    /// Zero if `at_s` has passed.
    pub fn until(&self, at_s: f64) -> Duration {
        Duration::from_secs_f64((at_s - self.now_s()).max(0.0))
    }

    pub async fn sleep_until(&self, at_s: f64) {
        tokio::time::sleep(self.until(at_s)).await;
    }
}
