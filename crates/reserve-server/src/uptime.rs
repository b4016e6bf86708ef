//! How long this run has lasted, including the time for which its machine was suspended.

use std::{
    sync::{Mutex, PoisonError},
    time::{Duration, SystemTime},
};

use tokio::time::Instant;

/// The two clocks are never read at quite the same moment, so a smaller difference is no suspension.
const NOISE: Duration = Duration::from_millis(100);

/// The monotonic clock stands still in a suspended machine, and the wall clock can be set back. So
/// this goes by whichever has advanced more. A wall clock that is set ahead only ends a lease early.
pub(crate) struct Uptime(Mutex<Reading>);

#[derive(Clone, Copy)]
struct Reading {
    monotonic: Instant,
    wall: SystemTime,
    uptime: Duration,
}

#[allow(clippy::disallowed_methods, reason = "only the wall clock counts a suspension")]
impl Uptime {
    pub fn new() -> Self {
        let (monotonic, wall) = (Instant::now(), SystemTime::now());
        Self(Mutex::new(Reading { monotonic, wall, uptime: Duration::ZERO }))
    }

    pub fn now(&self) -> Duration {
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *last = last.then(Instant::now(), SystemTime::now());
        last.uptime
    }
}

impl Reading {
    fn then(self, monotonic: Instant, wall: SystemTime) -> Self {
        let awake = monotonic - self.monotonic;
        let by_wall = wall.duration_since(self.wall).unwrap_or_default();
        let passed = if by_wall > awake + NOISE { by_wall } else { awake };
        Self { monotonic, wall, uptime: self.uptime + passed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspension_counts_and_a_clock_that_is_set_back_takes_nothing_away() {
        let (monotonic, wall, s) = (Instant::now(), SystemTime::UNIX_EPOCH, Duration::from_secs);
        let start = Reading { monotonic, wall, uptime: Duration::ZERO };
        let woken = start.then(monotonic + s(1), wall + s(600));
        assert_eq!(woken.uptime, s(600));
        assert_eq!(woken.then(monotonic + s(3), wall).uptime, s(602));
    }
}
