//! Feeds the pacemaker, and acts on what it says: when to rest, how long to wait, whom to replace.

use std::time::{Duration, SystemTime};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;
use commonware_utils::ordered::Set;
use tracing::{info, warn};

use super::Driver;
use crate::{
    Digest, Role, Runtime, Validator,
    limits::{QUIET_REPORT_GAP, VIEW_TIMEOUTS, VIEWS_UNDER_WAY},
    simplex::pacemaker::{
        complaints::{ComplaintTimeout, Complaints},
        lag::Lag,
    },
    votes::term_of,
};

impl<E: Runtime, V: Validator, S: Sender<PublicKey = PublicKey>> Driver<E, V, S> {
    pub(super) fn begin_term(&mut self) {
        let leader = self.leader();
        info!(term = self.progress.term, leader, "a new term begins");
        self.metrics.leader_changes.inc();
        self.complaints = Complaints::new(self.roster.size());
        self.backlog.begin_term();
        self.replica.sweep();
    }

    /// Wakes up, or comes to rest.
    pub(super) fn review_activity(&mut self, now: SystemTime) {
        let (progress, finalized) = (&self.progress, self.progress.finalized_view());
        let is_waiting = self.standing.role() != Role::Voting
            || term_of(finalized) < progress.term
            || progress.has_quit(self.roster.me, finalized)
            || self.is_leader_leaving()
            || self.replica.has_work();
        let (peers, timeout) = (self.replica.peers().activity(now), self.timeouts.leader());
        if self.quiescence.update(is_waiting, peers, timeout, now) {
            self.beat(now);
        }
        self.questions.set_watched(!self.quiescence.is_quiet(), now);
    }

    pub(super) fn detect_failures(&mut self, now: SystemTime) {
        let heartbeat = self.timing.heartbeat * self.timeouts.network_slowdown();
        self.replica.call_roll(heartbeat * 3 / 2, self.quiescence.excused_until(heartbeat), now);
        let (peers, timeout) = (self.replica.peers(), self.timeouts.leader());
        let is_muted = |guardian| self.absentees.is_muted(guardian);
        if self.standing.role() == Role::Voting
            && self.failure_detector.gives_up(
                &self.roster,
                &self.progress,
                peers,
                is_muted,
                timeout,
                now,
            )
        {
            self.dial.skip(self.timing.leader_timeout * VIEW_TIMEOUTS);
        }
    }

    pub(super) fn note_proposal(&mut self, view: u64, digest: &Digest, now: SystemTime) {
        self.timeouts.proposed(view, now);
        self.complaints.heard();
        if let Some((_, tips)) = self.replica.locate(digest)
            && term_of(view) == self.progress.term
        {
            self.complaints.proposed(tips, self.patience(), now);
        }
    }

    /// Adjusts the timeouts, judges the leader, and tells the peers.
    pub(super) fn review_leader(&mut self, passed: Duration, now: SystemTime) {
        let (term, timeout) = (self.progress.term, self.timeouts.leader());
        let is_voting = self.standing.role() == Role::Voting;
        let peers = self.replica.peers();
        let quorum_is_up = is_voting && peers.quorum_is_up(self.timing.leader_timeout, now);
        // A leader that was quiet has a timeout in which to hear that we have woken.
        let is_timed = self.quiescence.excused_until(timeout).is_some_and(|until| until < now);
        if !is_timed {
            self.timeouts.rest(now);
        }
        let silence = self.timeouts.uncounted(now);
        if is_voting && !quorum_is_up && peers.quorum_is_up(silence, now) {
            self.timeouts.heard_by_turns(now);
        }
        self.timeouts.fit_links(self.replica.backlog());
        let slow_view = self.questions.lag.slow_view().max(Lag::slow_view_of(peers.view_cost()));
        self.timeouts.tick(quorum_is_up, slow_view, now);
        // A cheat may report that it is quick, and not vote. What it really takes shows as a queue.
        self.questions.set_pace(peers.view_cost().max(self.queued()), timeout);
        self.dial.set_slowdown(is_timed.then(|| self.timeouts.slowdown()));
        let keys = self.roster.guardians().zip(&self.roster.keys);
        let absent = keys.filter(|(peer, _)| !peers.is_up(*peer, timeout, now));
        self.absentees.set(Set::from_iter_dedup(absent.map(|(_, key)| key.clone())));

        let before = (self.complaints.is_complaining(), self.complaints.is_deposed());
        let excused = if self.replica.is_window_full() { passed } else { Duration::ZERO };
        self.complaints.excuse(excused);
        if is_voting && self.replica.is_caught_up() {
            // A slow disk has raised the slowdown already.
            let allowance = self.timing.heartbeat * 3 / 2 * self.timeouts.slowdown();
            self.complaints.waited(
                if is_timed { passed } else { Duration::ZERO },
                allowance,
                timeout,
            );
            let (held, ordered) = (self.replica.owed_by_leader(now), &self.replica.head().tips);
            let patience = self.patience();
            self.backlog.update(passed - excused, &held, ordered);
            self.complaints.ordered(ordered, patience, now);
            self.complaints.held(&held, patience, now);
            self.complaints.uncommitted(self.backlog.longest_in_term(), patience);
            let ordinary = peers.view_cost() * 2 + self.timing.block_gap;
            let excess = peers.view_cost_of(self.leader()).saturating_sub(ordinary);
            self.complaints.outpaced(passed, excess, self.timing.leader_timeout);
        }
        let is_leader_leaving = self.is_leader_leaving();
        if is_leader_leaving {
            self.complaints.join();
        }
        self.complaints.tally(peers.reports().filter(|it| it.complaint == Some(term)).count());
        if self.complaints.is_deposed() && !before.1 && !is_leader_leaving {
            warn!(
                term,
                leader = self.leader(),
                "ending a term whose leader leaves batches waiting"
            );
        }

        let gap =
            if self.quiescence.is_quiet() { QUIET_REPORT_GAP } else { self.timing.heartbeat / 2 };
        let is_due = !(self.last_beat..self.last_beat + gap).contains(&now);
        if is_due || self.complaints.is_complaining() != before.0 {
            self.beat(now);
        }
    }

    fn is_leader_leaving(&self) -> bool {
        match self.leader() {
            leader if leader == self.roster.me => self.wishes.is_leaving,
            leader => self.replica.peers().report(leader).is_some_and(|it| it.is_leaving),
        }
    }

    fn patience(&self) -> ComplaintTimeout {
        let (peers, timeout) = (self.replica.peers(), self.timeouts.leader());
        // The leader keeps the quorum's pace. Cheats may have told it that they are slow, and us
        // that they are quick, so that it waits for any one slow disk. That is for half a timeout
        // at most, of which a quarter is allowed anyway.
        let excused = peers.dearest_view(self.leader()).min(timeout / 4);
        // It also waits for its open proposals. They take three hops, of which we see the last two.
        let pace = peers.view_cost().max(self.queued() * 3 / 2).min(timeout / 2).max(excused);
        ComplaintTimeout { timeout, slow_view: self.questions.lag.slow_view().max(pace) }
    }

    /// The gap between proposals that those still open call for, as of the last tick.
    fn queued(&self) -> Duration {
        self.timeouts.longest_under_way(self.progress.term, self.last_tick) / VIEWS_UNDER_WAY
    }
}
