//! The rules of readiness, in two steps.
//!
//! First a guardian looks for an [`Obstacle`] of its own. It has none if it is live, hears a quorum
//! that votes or sees its batches ordered all the same, and no work has waited [`STALL_TIMEOUT`]
//! without any of it getting done. The work is its own batches and the blocks that are final, so no
//! f cheats can invent it or hide it. It tells its peers the result. Then it counts: ordering works
//! if t guardians have no obstacle.
//!
//! So n-f sound guardians read as working whatever the rest say. If ordering stops, every honest
//! guardian meets an obstacle, and f liars are not t. Whether a guardian can sign never depends on
//! a peer's result, so an outage cannot keep itself alive.
//!
//! No guardian sees another's shares, so none can tell that the mint is open. Only a gateway can.
//!
//! A guardian that only turns new requests away still signs those that its peers admit, so they
//! count it. But it cannot tell whether any of them admits, and does not say that ordering works.

use std::time::SystemTime;

use harbormint_ordering::Heard;
use harbormint_protocol::Position;

use crate::{
    Census, Obstacle, Outage, Readiness,
    limits::{PEER_LAG_BLOCKS_MAX, PEER_SILENCE_MAX, STALL_TIMEOUT},
};

/// What a guardian sees at one moment.
pub(super) struct Observation {
    pub is_live: bool,
    pub is_voting: bool,
    /// The oldest of its own batches that is not ordered.
    pub awaited_batch: Option<u64>,
    /// When the last one was.
    pub ordered_at: Option<SystemTime>,
    pub is_window_full: bool,
    pub is_disk_stuck: bool,
    pub is_short_of_disk: bool,
    /// Whether a new request would be turned away, for any shortage.
    pub is_turning_away: bool,
    pub is_keyset_closed: bool,
    pub finalized_height: u64,
    /// The last block applied, and the position, which moves within a long block too.
    pub applied: (u64, Position),
    /// The last report of each peer that has made one.
    pub peers: Vec<Heard>,
}

/// Turns a series of observations into verdicts.
pub(super) struct Judge {
    guardians: usize,
    quorum: usize,
    started: SystemTime,
    ordering: Queue<u64>,
    certifying: Queue<()>,
    applying: Queue<(u64, Position)>,
    admitting: Queue<Position>,
}

/// What is first in a queue of work, and since when. A long queue that moves is no stall.
struct Queue<T>(Option<(T, SystemTime)>);

impl Judge {
    pub fn new(guardians: usize, quorum: usize, now: SystemTime) -> Self {
        let (ordering, certifying, applying) = (Queue(None), Queue(None), Queue(None));
        Self {
            guardians,
            quorum,
            started: now,
            ordering,
            certifying,
            applying,
            admitting: Queue(None),
        }
    }

    pub fn observe(&mut self, seen: &Observation, now: SystemTime) -> Readiness {
        let Self { guardians, quorum, .. } = *self;
        let age = |since| now.duration_since(since).unwrap_or_default();
        let heard = seen.peers.iter().filter(|peer| age(peer.at) <= PEER_SILENCE_MAX);
        let voters = heard.clone().filter(|peer| peer.voting);
        let voting = voters.clone().count() + usize::from(seen.is_voting);

        // Each ordered batch shows a quorum of voters, some of which may be behind a cut link.
        let is_ordering = seen.ordered_at.is_some_and(|at| age(at) <= STALL_TIMEOUT);
        let unheard = if is_ordering { quorum.saturating_sub(voting) } else { 0 };
        let has_quorum = voting + unheard >= quorum;

        // A gateway believes that requests are admitted only if more than f guardians say so. Fewer
        // must then admit none, or it would be unready while the mint serves. Neither f liars nor
        // silence can make a guardian stop.
        let faults = guardians - quorum;
        let short = heard.clone().filter(|peer| peer.is_short_of_disk).count();
        let roomy = voters.clone().filter(|peer| peer.ready && !peer.is_short_of_disk).count() + 1;
        let is_room_scarce = short > faults && roomy <= faults;

        let unapplied = (seen.applied.0 < seen.finalized_height).then_some(seen.applied);
        let is_apply_stalled = self.applying.is_stalled(unapplied, now);
        let is_order_stalled = self.ordering.is_stalled(seen.awaited_batch, now);
        let is_paused = self.certifying.is_stalled(seen.is_window_full.then_some(()), now);
        let is_shut =
            self.admitting.is_stalled(seen.is_turning_away.then_some(seen.applied.1), now);
        let ahead = heard.clone().filter(|peer| peer.height > seen.applied.0 + PEER_LAG_BLOCKS_MAX);
        let obstacle = if !(seen.is_live && seen.is_voting) {
            Some(Obstacle::NotLive)
        } else if is_apply_stalled {
            Some(Obstacle::NotApplying)
        } else if !has_quorum {
            Some(Obstacle::NoQuorum)
        } else if is_paused {
            Some(Obstacle::WindowFull)
        } else if is_order_stalled {
            Some(Obstacle::NotOrdered)
        } else if seen.is_disk_stuck {
            Some(Obstacle::DiskStuck)
        } else if ahead.count() > faults {
            Some(Obstacle::Behind)
        } else if seen.is_short_of_disk {
            Some(Obstacle::ShortOfDisk)
        } else if is_room_scarce {
            Some(Obstacle::PeersShortOfDisk)
        } else {
            is_shut.then_some(Obstacle::TurningAway)
        };

        let signs = Obstacle::lets_sign(obstacle);
        let ready = voters.filter(|peer| peer.ready).count() + usize::from(signs);
        let census = Census { guardians, heard: heard.count() + 1, voting, ready, quorum };
        let outage = if seen.is_keyset_closed {
            Some(Outage::KeysetClosed)
        } else if ready + unheard >= quorum {
            (signs && obstacle.is_some()).then_some(Outage::Unknown)
        } else if age(self.started) < PEER_SILENCE_MAX || census.is_isolated() {
            Some(Outage::Unknown)
        } else if !has_quorum {
            Some(Outage::NoQuorum)
        } else if is_paused {
            Some(Outage::NotCertifying)
        } else if obstacle == Some(Obstacle::NotOrdered) {
            Some(Outage::NotOrdering)
        } else {
            Some(Outage::TooFewReady)
        };
        Readiness { obstacle, outage, census }
    }
}

impl<T: PartialEq> Queue<T> {
    fn is_stalled(&mut self, first: Option<T>, now: SystemTime) -> bool {
        if self.0.as_ref().map(|(known, _)| known) != first.as_ref() {
            self.0 = first.map(|first| (first, now));
        }
        self.0.as_ref().is_some_and(|(_, since)| now >= *since + STALL_TIMEOUT)
    }
}
