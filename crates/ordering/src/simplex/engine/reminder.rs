//! Repeats the newest finalization while no other follows.
//!
//! A guardian's head moves only by a finalization, and it stores no block far above its head. The
//! engine repeats only a finalization of the view just before. So a guardian that has missed the
//! last one, and is then needed for the next, would wait for ever.

use std::time::{Duration, SystemTime};

use commonware_codec::Encode as _;
use commonware_consensus::simplex::types::Certificate;
use commonware_p2p::{Recipients, Sender};

use crate::votes::Finalization;

pub(crate) struct Reminder<S> {
    /// The engine's channel, where a known certificate costs nothing and a false one mutes.
    certificates: S,
    gap: Duration,
    due: SystemTime,
}

impl<S: Sender> Reminder<S> {
    pub fn new(certificates: S, gap: Duration, now: SystemTime) -> Self {
        Self { certificates, gap, due: now + gap }
    }

    /// Notes that a finalization has just been sent to all.
    pub fn postpone(&mut self, now: SystemTime) {
        self.due = now + self.gap;
    }

    pub fn tick(&mut self, newest: Option<&Finalization>, now: SystemTime) {
        if let Some(newest) = newest.filter(|_| now >= self.due) {
            let certificate = Certificate::Finalization(newest.clone());
            self.certificates.send(Recipients::All, certificate.encode(), true);
            self.postpone(now);
        }
    }
}
