//! Tells a full link from a long one, by how far a session's round trip exceeds its recent least.
//!
//! A guardian can say that it is busy, but not that its session with us is. So a busy gateway keeps
//! one empty read under way, which stands in every queue that requests and their shares stand in.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{Nonce, Query, Statement};

use crate::limits::{QUEUE_DELAY_TOLERATED, ROUND_TRIP_INTERVAL, ROUND_TRIPS_KEPT, since};

const NONCE: Nonce = Nonce([1; 32]);

/// For one session.
#[derive(Default)]
pub struct QueueDelay {
    /// When the last read was sent, and whether it has been answered.
    last: Option<(SystemTime, bool)>,
    /// Newest first.
    round_trips: VecDeque<Duration>,
}

impl QueueDelay {
    /// The next read, if it is time for one.
    pub fn ask(&mut self, now: SystemTime) -> Option<Query> {
        let is_due = |(at, is_answered)| is_answered && since(at, now) >= ROUND_TRIP_INTERVAL;
        self.last.is_none_or(is_due).then(|| {
            self.last = Some((now, false));
            Query::Check { nonce: NONCE, serials: Vec::new() }
        })
    }

    pub fn hear(&mut self, statement: &Statement, now: SystemTime) {
        if matches!(statement, Statement::Checked(it) if it.nonce == NONCE && it.items.is_empty())
            && let Some((at, is_answered @ false)) = &mut self.last
        {
            *is_answered = true;
            self.round_trips.truncate(ROUND_TRIPS_KEPT - 1);
            self.round_trips.push_front(since(*at, now));
        }
    }

    pub fn is_too_long(&self, now: SystemTime) -> bool {
        let (Some(least), Some((at, is_answered))) = (self.round_trips.iter().min(), self.last)
        else {
            return false;
        };
        let under_way = if is_answered { Duration::ZERO } else { since(at, now) };
        self.round_trips[0].max(under_way) > *least + QUEUE_DELAY_TOLERATED
    }
}
