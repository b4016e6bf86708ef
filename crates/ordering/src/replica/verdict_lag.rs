//! How long a lane's batches wait for their attestations, which decides when to propose them.
//!
//! Only the second vote on a block needs its batches' verdicts. So a leader proposes a batch ahead
//! of its attestations, if they are due by then. If they come later, the whole block waits, and
//! the other lanes with it. An author can bring that about, so each lane pays for such waits out of a budget.

use std::time::{Duration, SystemTime};

use crate::{elapsed, limits::VIEW_TIMEOUTS};

/// The estimate rises at once, and falls by one part in this many of the time that passes.
const DECAY_ONE_IN: u32 = 4;
/// In the long run, overdue batches of a lane hold votes up for one part in this many of the time.
const HOLD_UP_ONE_IN: u32 = 20;
/// For how long a lane is not proposed ahead, once it has had a view time out.
const SUSPENSION: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub(super) struct VerdictLag {
    /// A batch that has no verdict by then is overdue.
    timeout: Duration,
    /// A decaying peak of the age of the oldest unattested batch.
    estimate: Duration,
    /// For how long overdue batches have held votes up, less what time has made good.
    debt: Duration,
    /// Whether one has done so since `observed_at`.
    is_holding_up: bool,
    observed_at: SystemTime,
}

impl VerdictLag {
    pub fn new(timeout: Duration, now: SystemTime) -> Self {
        let (estimate, debt) = Default::default();
        Self { timeout, estimate, debt, is_holding_up: false, observed_at: now }
    }

    /// Notes the age of the oldest batch that lacks its attestations, which is zero if none does.
    pub fn observe(&mut self, age: Duration, now: SystemTime) {
        let passed = elapsed(std::mem::replace(&mut self.observed_at, now), now);
        let age = age.min(self.timeout * VIEW_TIMEOUTS);
        self.estimate = self.estimate.saturating_sub(passed / DECAY_ONE_IN).max(age);
        self.debt = match std::mem::take(&mut self.is_holding_up) {
            true => self.debt + passed.min(self.timeout),
            false => self.debt.saturating_sub(passed / HOLD_UP_ONE_IN),
        };
    }

    /// Notes that a vote waits for the verdict on a batch of this `age`.
    pub fn hold_up(&mut self, age: Duration) {
        self.is_holding_up |= age >= self.timeout;
        if age >= self.timeout * VIEW_TIMEOUTS {
            self.debt = self.timeout + SUSPENSION / HOLD_UP_ONE_IN;
        }
    }

    /// Whether to count on it that a batch of this `age` will be attested `within` so long.
    pub fn is_due(&self, age: Duration, within: Duration) -> bool {
        !within.is_zero() && age + within >= self.estimate && age.max(self.debt) < self.timeout
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WITHIN: Duration = ms(80);

    const fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    fn at(milliseconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + ms(milliseconds)
    }

    #[test]
    fn a_batch_is_held_back_by_as_much_as_its_lane_is_late() {
        let mut lag = VerdictLag::new(ms(250), at(0));
        lag.observe(ms(70), at(70));
        assert!(lag.is_due(ms(0), WITHIN) && !lag.is_due(ms(70), ms(0)));
        lag.observe(ms(200), at(200));
        let is_due = [119, 120, 249, 250].map(|age| lag.is_due(ms(age), WITHIN));
        assert_eq!(is_due, [false, true, true, false]);
        lag.observe(ms(0), at(400));
        assert!(!lag.is_due(ms(69), WITHIN) && lag.is_due(ms(70), WITHIN));
    }

    /// Whenever its next batch would be proposed at once, the cheat has the verdict come very late.
    #[test]
    fn overdue_batches_hold_votes_up_for_a_twentieth_of_the_time_at_most() {
        let (mut lag, mut age, mut held_up) = (VerdictLag::new(ms(250), at(0)), 0, 0);
        for now in (0..100_000).step_by(25) {
            age = if age > 0 || lag.is_due(ms(0), WITHIN) { (age + 25) % 500 } else { 0 };
            held_up += if age >= 250 { 25 } else { 0 };
            lag.hold_up(ms(age));
            lag.observe(ms(age), at(now));
        }
        assert!((4000..5500).contains(&held_up), "{held_up} ms");
    }

    #[test]
    fn an_outage_is_soon_forgotten_and_a_lost_view_is_not() {
        let mut lag = VerdictLag::new(ms(250), at(0));
        lag.observe(ms(60_000), at(60_000));
        lag.observe(ms(0), at(62_000));
        assert!(lag.is_due(ms(0), WITHIN));
        lag.hold_up(ms(500));
        lag.observe(ms(500), at(62_000));
        lag.observe(ms(0), at(361_000));
        assert!(!lag.is_due(ms(0), WITHIN));
        lag.observe(ms(0), at(363_000));
        assert!(lag.is_due(ms(0), WITHIN));
    }
}
