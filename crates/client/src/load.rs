//! How long work queues at one guardian, and on the way to it.
//!
//! A busy gateway keeps one [`Query::Load`] under way in each session. The answer says how long work
//! waits for the guardian's cores. The question also stands in every queue that requests and their
//! shares stand in, so a round trip far over its recent least tells a full link from a long one.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use harbormint_protocol::Query;

use crate::{
    limits::{LOAD_INTERVAL, RETRANSMISSION_ALLOWED, ROUND_TRIPS_KEPT},
    pace::since,
};

/// For one session.
#[derive(Default)]
pub struct Load {
    /// When the last question was sent, and whether it has been answered.
    last: Option<(SystemTime, bool)>,
    /// Newest first.
    round_trips: VecDeque<Duration>,
    /// The guardian's last answer.
    wait: Duration,
}

impl Load {
    /// The next question, if it is time for one.
    pub fn ask(&mut self, now: SystemTime) -> Option<Query> {
        let is_due = |(at, is_answered)| is_answered && since(at, now) >= LOAD_INTERVAL;
        self.last.is_none_or(is_due).then(|| {
            self.last = Some((now, false));
            Query::Load
        })
    }

    pub fn hear(&mut self, wait: Duration, now: SystemTime) {
        if let Some((at, is_answered @ false)) = &mut self.last {
            (*is_answered, self.wait) = (true, wait);
            self.round_trips.truncate(ROUND_TRIPS_KEPT - 1);
            self.round_trips.push_front(since(*at, now));
        }
    }

    pub fn queue_delay(&self, now: SystemTime) -> Duration {
        let (Some(least), Some((at, is_answered))) = (self.round_trips.iter().min(), self.last)
        else {
            return Duration::ZERO;
        };
        let under_way = if is_answered { Duration::ZERO } else { since(at, now) };
        let round_trip = self.round_trips[0].max(under_way);
        self.wait + round_trip.saturating_sub(*least + RETRANSMISSION_ALLOWED)
    }
}
