//! Refuses the calls that the workers could not keep up with, and no others.
//!
//! A call's shares come a few round trips after it is let in. To refuse all calls while there is a
//! backlog would leave the workers idle that much later. So calls are then let in a little more
//! slowly than they finish.

use std::time::Duration;

use crate::limits::{
    ADMITTED_BURST_MAX, ADMITTED_PERCENT, BACKLOG_DELAY_MAX, BACKLOG_DELAY_TOLERATED,
};

pub struct Throttle {
    /// In hundredths of a call.
    allowance: usize,
}

const ALLOWANCE_MAX: usize = ADMITTED_BURST_MAX * 100;

impl Throttle {
    pub fn new() -> Self {
        Self { allowance: ALLOWANCE_MAX }
    }

    /// Whether to let in a call, given how long the oldest shares have waited.
    pub fn admit(&mut self, backlog_delay: Duration) -> bool {
        if backlog_delay <= BACKLOG_DELAY_TOLERATED {
            return true;
        }
        let is_allowed = backlog_delay <= BACKLOG_DELAY_MAX && self.allowance >= 100;
        if is_allowed {
            self.allowance -= 100;
        }
        is_allowed
    }

    pub fn finished(&mut self, calls: usize) {
        self.allowance = ALLOWANCE_MAX.min(self.allowance + calls * ADMITTED_PERCENT);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn twice_the_load_keeps_the_workers_busy_and_the_backlog_short() {
        const CAPACITY_PER_MS: usize = 4;
        const ORDERING_MS: u64 = 250;
        let (mut throttle, mut shares_at) = (Throttle::new(), VecDeque::new());
        for now in 0..20_000_u64 {
            let delay = now.saturating_sub(*shares_at.front().unwrap_or(&now));
            let calls =
                (0..2 * CAPACITY_PER_MS).filter(|_| throttle.admit(Duration::from_millis(delay)));
            shares_at.extend(calls.map(|_| now + ORDERING_MS));

            let finish = |_: &usize| shares_at.pop_front_if(|at| *at <= now).is_some();
            let finished = (0..CAPACITY_PER_MS).filter(finish).count();
            throttle.finished(finished);
            assert!(finished == CAPACITY_PER_MS || now < ORDERING_MS, "idle at {now}");
            assert!(delay < 2 * ORDERING_MS, "{delay} ms behind at {now}");
        }
    }
}
