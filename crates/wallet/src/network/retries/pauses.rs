//! How long a wallet stays away after a try that has failed.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use crate::limits::{
    BACKOFF_MS_MAX, BROKEN_PAUSE_MS, BUSY_PAUSE_GROWTH, BUSY_PAUSE_MS_MAX, LAST_TRY_MS,
    RETRY_DELAY_MS, ROUTE_TIMEOUT_MS,
};

/// Members who were turned away together must not come back together. But one member's questions
/// should, so that they share a connection again. So each member draws its lengths once.
#[derive(Clone, Default)]
pub(super) struct Pauses(RandomState);

impl Pauses {
    /// Before any route is tried after a "try later", which follows so many earlier `refusals`.
    ///
    /// Promise 7: the hint may be a lie. So the first costs no more than silence would, and all of them
    /// together leave time for every route that is `untried`.
    pub fn when_busy(
        &self,
        hint: Duration,
        refusals: i32,
        untried: usize,
        time_left: Duration,
    ) -> Duration {
        // Nor does a pause far outlast the overload so far, which may end at any moment.
        let believed_ms = ROUTE_TIMEOUT_MS as f64 * BUSY_PAUSE_GROWTH.powi(refusals);
        let believed = Duration::from_millis(BUSY_PAUSE_MS_MAX.min(believed_ms as u64));
        let asked_for = self.up_to(hint.saturating_mul(2).min(believed), refusals);
        let pause = asked_for.max(self.backoff(refusals, time_left));
        match untried {
            0 => pause,
            _ => pause.min(self.up_to(time_left / (untried as u32 + 1), refusals)),
        }
    }

    /// Before any route is tried after a call that broke off, and that `took` so long.
    ///
    /// A call that fails at once has cost no gateway anything, so it costs the member no time.
    pub fn when_broken(&self, took: Duration, breaks: i32) -> Duration {
        self.up_to(took.min(doubled(BROKEN_PAUSE_MS, breaks)), breaks)
    }

    /// Before the same route is tried, on which so many calls have broken off.
    pub fn of_route(&self, breaks: i32, time_left: Duration) -> Duration {
        self.backoff(breaks, time_left).max(Duration::from_millis(RETRY_DELAY_MS))
    }

    /// Repeats thin out whatever the gateways ask for, but one comes just in time for an answer.
    fn backoff(&self, count: i32, time_left: Duration) -> Duration {
        let pause = self.up_to(doubled(RETRY_DELAY_MS, count), count);
        let until_last = time_left.saturating_sub(Duration::from_millis(LAST_TRY_MS));
        if until_last < Duration::from_millis(RETRY_DELAY_MS) {
            pause
        } else {
            pause.min(until_last)
        }
    }

    fn up_to(&self, longest: Duration, count: i32) -> Duration {
        longest.mul_f64(0.5 + (self.0.hash_one(count) % 1_000) as f64 / 2_000.0)
    }
}

fn doubled(first_ms: u64, times: i32) -> Duration {
    Duration::from_millis(BACKOFF_MS_MAX.min((first_ms as f64 * 2f64.powi(times)) as u64))
}
