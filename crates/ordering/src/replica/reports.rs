//! What we tell our peers, and what their reports show of the lanes, the links and the leader.

use std::time::{Duration, SystemTime};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;

use super::{
    Replica,
    lane::{Claim, Lane},
};
use crate::{
    Tip, Validator,
    block::Place,
    limits::ATTESTATIONS_MAX,
    wire::{Ack, Activity, Control, Report},
};

impl<V: Validator, S: Sender<PublicKey = PublicKey>> Replica<V, S> {
    /// Tells every peer where we stand.
    pub fn report(
        &mut self,
        voting: bool,
        complaint: Option<u64>,
        view_cost: Duration,
        activity: Activity,
    ) {
        let attested = self.attested.drain(..self.attested.len().min(ATTESTATIONS_MAX)).collect();
        self.has_news = !self.attested.is_empty();
        // The leader is blamed unless it fetches what we report, so no push may crowd that out.
        let tips = self.reach();
        self.lanes.iter_mut().zip(&tips).for_each(|(lane, tip)| lane.pin(*tip, Claim::Asked));
        let report = Report {
            pruned_height: self.archive.pruned_height(),
            committed_height: self.head().height,
            tips,
            attested,
            voting,
            ready: self.is_ready,
            is_short_of_disk: self.is_short_of_disk,
            is_leaving: self.is_leaving,
            complaint,
            missing: self.peers.missing(),
            full: self.full_lanes(),
            view_ms: view_cost.as_millis().try_into().unwrap_or(u16::MAX),
            backlog_ms: self.flow.recent_backlog().as_millis().try_into().unwrap_or(u16::MAX),
            activity,
            acks: self.pushed.iter().map(Ack::of).collect(),
        };
        self.outbox.send(None, &Control::Report(report));
    }

    /// What we drop we must fetch later. If it came twice, a link with less than twice the room
    /// that the mint needs would never let us catch up.
    fn full_lanes(&self) -> u32 {
        let full = (0..).zip(&self.lanes).filter(|(_, lane)| !lane.takes_pushes());
        full.filter(|_| !self.is_caught_up()).map(|(author, _): (u32, _)| 1 << author).sum()
    }

    /// Whether a batch has been checked since our last report, or a peer has gone or come back.
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// Notes which peers have been silent for `patience`, while a quorum has not.
    /// Idle ones report rarely, and count as heard up to `excused_until`, if there is such a time.
    pub fn call_roll(
        &mut self,
        patience: Duration,
        excused_until: Option<SystemTime>,
        now: SystemTime,
    ) {
        self.has_news |= self.peers.call_roll(patience, excused_until, now);
    }

    /// Whether a batch could be ordered, or a final block is not committed here.
    pub fn has_work(&self) -> bool {
        self.own.awaited().is_some()
            || self.finalized_height() > self.head().height
            || self.reach() != self.head().tips
    }

    /// How far the leader answers for each lane: as far as a quorum could order it, and we too.
    ///
    /// Reports are compared by their places alone. In a forked lane those can stay far ahead for
    /// long, on one losing branch after another, so such a lane counts for nothing.
    ///
    /// Cheats may have vouched to us and not to the leader. So a batch counts only once we have held
    /// it for a leader timeout, in which the leader has had its turn to check it. If the lane came
    /// in a burst, the leader also has the time to bring that over a slow link.
    pub fn owed_by_leader(&self, now: SystemTime) -> Vec<Place> {
        let backlog = self.backlog();
        let due = |(lane, tip): (&Lane<_>, _)| {
            let wait = self.timing.leader_timeout + lane.burst_time() + backlog;
            lane.reach(tip, |_, held| held.is_valid() && held.has_waited(wait, now))
        };
        let ours = Vec::from_iter(self.lanes.iter().zip(&self.head().tips).map(due));
        let lanes = self.lanes.iter().zip(&ours).zip(self.peers.held_by_quorum(&ours));
        let owed = |((lane, ours), held): ((&Lane<_>, &Tip), Place)| {
            let place = held.min(ours.place());
            if Some(place.0) > lane.forked { place } else { Place::default() }
        };
        lanes.map(owed).collect()
    }

    /// Whether the links are so full that our lane should be given nothing more for now.
    pub fn is_congested(&self) -> bool {
        self.flow.is_congested(self.own.unordered_bytes())
    }

    /// Measures the links. To be called many times in a leader timeout.
    pub fn sample_links(&mut self, now: SystemTime) {
        self.flow.tick(self.own.unordered_bytes(), self.peers.view_cost(), now);
    }

    /// How long pushes queue: ours, or those of some honest guardian if that is longer.
    pub fn backlog(&self) -> Duration {
        self.flow.recent_backlog().max(self.peers.backlog())
    }

    /// How far we could order each lane now.
    pub(super) fn reach(&self) -> Vec<Tip> {
        self.lanes.iter().zip(&self.head().tips).map(|(lane, tip)| lane.valid_tip(tip)).collect()
    }

    /// How far a quorum could.
    pub(super) fn held_by_quorum(&self) -> Vec<Place> {
        self.peers.held_by_quorum(&self.reach())
    }
}
