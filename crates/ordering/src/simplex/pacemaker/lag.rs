//! Measures how slow our own engine is, which no other guardian can influence.
//!
//! The engine fsyncs several times for each view, one after the other. On a slow disk it cannot keep
//! the usual pace, and the guardians would blame one leader after another for it.

use std::time::{Duration, SystemTime};

use crate::elapsed;

/// The time from our answer to a certification until the engine has fsynced it.
#[derive(Default)]
pub(crate) struct Lag {
    timed: Option<(u64, SystemTime)>,
    mean: Duration,
    peak: Duration,
}

impl Lag {
    pub fn answered(&mut self, view: u64, now: SystemTime) {
        self.timed.get_or_insert((view, now));
    }

    /// Notes that the engine has fsynced a certification or finalization of `view`.
    pub fn recorded(&mut self, view: u64, now: SystemTime) {
        if let Some((_, answered)) = self.timed.take_if(|(timed, _)| *timed <= view) {
            let lag = elapsed(answered, now);
            self.mean = (self.mean * 3 + lag) / 4;
            self.peak = lag.max(self.peak * 15 / 16);
        }
    }

    /// What a view usually costs. Proposing faster would only build a queue.
    pub fn usual_view(&self) -> Duration {
        self.mean * 3
    }

    /// What a view has cost at worst lately, at the leader and then here.
    pub fn slow_view(&self) -> Duration {
        self.peak * 8
    }

    /// The same for a peer, of which only the `usual` cost is known.
    pub fn slow_view_of(usual: Duration) -> Duration {
        usual * 8 / 3
    }
}
