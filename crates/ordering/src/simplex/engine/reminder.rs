//! Repeats the newest finalization, and this guardian's votes after it, while no other follows.
//!
//! A guardian's head moves only by a finalization, and it stores no block far above its head. The
//! engine repeats only a finalization of the view just before. So a guardian that has missed the
//! last one, and is then needed for the next, would wait for ever.
//!
//! The engine gets over a lost vote by its timeouts. Once those have grown long, that would keep
//! the mint closed for a minute after its network has healed.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_codec::Encode as _;
use commonware_consensus::simplex::types::Certificate;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::IoBuf;
use commonware_utils::sync::Mutex;

use crate::{limits::OPTIMISTIC_VIEWS, votes::Finalization};

/// Votes are repeated after this many of the shortest timeouts.
const VOTES_GAP_TIMEOUTS: u32 = 8;
/// A view has three kinds of vote.
const VOTES_KEPT: usize = 3 * (OPTIMISTIC_VIEWS as usize + 1);

pub(crate) struct Reminder<S> {
    /// The engine's channels, where a known message costs nothing and a false one mutes.
    certificates: S,
    votes: S,
    sent: SentVotes,
    gap: Duration,
    due: SystemTime,
    votes_due: SystemTime,
}

/// The newest votes that have left this guardian, with their views.
#[derive(Clone, Default)]
pub(crate) struct SentVotes(Arc<Mutex<VecDeque<(u64, IoBuf)>>>);

impl SentVotes {
    pub fn add(&self, view: u64, vote: IoBuf) {
        let mut sent = self.0.lock();
        if sent.iter().all(|(_, earlier)| earlier.as_ref() != vote.as_ref()) {
            if sent.len() == VOTES_KEPT {
                sent.pop_front();
            }
            sent.push_back((view, vote));
        }
    }
}

impl<S: Sender> Reminder<S> {
    pub fn new(
        (certificates, votes): (S, S),
        sent: SentVotes,
        gap: Duration,
        now: SystemTime,
    ) -> Self {
        Self { certificates, votes, sent, gap, due: now + gap, votes_due: now }
    }

    /// Notes that a finalization has just been sent to all.
    pub fn postpone(&mut self, now: SystemTime) {
        (self.due, self.votes_due) = (now + self.gap, now + self.gap * VOTES_GAP_TIMEOUTS);
    }

    pub fn tick(&mut self, newest: Option<&Finalization>, now: SystemTime) {
        if let Some(newest) = newest.filter(|_| now >= self.due) {
            let certificate = Certificate::Finalization(newest.clone());
            self.certificates.send(Recipients::All, certificate.encode(), true);
            self.due = now + self.gap;
        }
    }

    /// Does nothing while the leader `timeout` in force is no longer than the gap between repeats.
    pub fn repeat_votes(&mut self, finalized_view: u64, timeout: Duration, now: SystemTime) {
        let gap = self.gap * VOTES_GAP_TIMEOUTS;
        if now >= self.votes_due && timeout > gap {
            for (_, vote) in self.sent.0.lock().iter().filter(|(view, _)| *view > finalized_view) {
                self.votes.send(Recipients::All, vote.clone(), true);
            }
            self.votes_due = now + gap;
        }
    }
}
