//! Ends a term as soon as it is lost, without waiting for the engine's timeouts.
//!
//! It acts on an eventually perfect failure detector (Chandra and Toueg, 1996), whose suspicions are
//! the peers that [`Peers`] finds missing. The fetcher, the verifiers and the leader use the same.
//!
//! The engine's timeouts must cover a whole view, with its fetches and fsyncs. But every guardian reports
//! to every other many times a second, whatever the engine does, so a death shows much sooner.
//!
//! This only makes a timeout fire early, which is always safe. What takes care is not to do it
//! alone: a guardian that has voted to end a term does not help to finalize, until the others have
//! finalized without it. So a leader counts as dead only when a quorum says that it is silent.
//! The exception is one that we have muted. It goes on reporting, but we cannot vote for it anyway.

use std::time::{Duration, SystemTime};

use harbormint_crypto::Committee;

use crate::{
    limits::VIEW_TIMEOUTS,
    network::Roster,
    replica::Peers,
    simplex::engine::bridge::Progress,
    votes::{leader_of, term_of},
};

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// The term, and the last view that we had left, when we last gave up.
    given_up: (u64, u64),
}

impl FailureDetector {
    /// Whether the engine should give up on its view now. It says so once for each view.
    ///
    /// `timeout` is the leader timeout now in force.
    pub fn gives_up(
        &mut self,
        roster: &Roster,
        progress: &Progress,
        peers: &Peers,
        is_muted: impl Fn(u8) -> bool,
        timeout: Duration,
        now: SystemTime,
    ) -> bool {
        let (term, finalized, size) = (progress.term, progress.finalized_view(), roster.size());
        let left = finalized.max(progress.certified_view);
        let has_quit = |guardian: &u8, above: u64| progress.has_quit(*guardian, above);
        let quitters = roster.guardians().filter(|it| has_quit(it, finalized)).count();
        // With a quorum of quitters, the engine may be in the next term by now, and must keep that.
        if self.given_up == (term, left)
            || has_quit(&roster.me, left)
            || quitters >= Committee::of(size).quorum()
        {
            return false;
        }

        let is_up = |guardian: u8| guardian == roster.me || peers.is_up(guardian, timeout, now);
        let leader = leader_of(term, size);
        let is_dead = peers.is_missed_by_quorum(leader) || is_muted(leader);
        // The first leader is given time to boot.
        let is_new = term > 1 && term_of(left) < term;
        let cannot_begin = is_new && !is_up(leader) && peers.quorum_is_up(timeout, now);
        // Cheats may have quit, so a short silence that only we hear must not complete the count.
        let is_gone = |it: u8| {
            peers.is_missed_by_quorum(it)
                || it != roster.me && !peers.is_up(it, timeout * VIEW_TIMEOUTS, now)
        };
        let is_out = |it: &u8| has_quit(it, finalized) || is_gone(*it) || is_muted(*it);
        let cannot_finalize = quitters > 0
            && roster.guardians().filter(is_out).count() > Committee::of(size).faults();

        let is_lost = is_dead || cannot_begin || cannot_finalize;
        if is_lost {
            self.given_up = (term, left);
        }
        is_lost
    }
}
