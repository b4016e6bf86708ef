//! Answers the engine's questions as soon as the replica can.
//!
//! A leader that is watched, and has nothing to order, proposes its parent's digest again. Such a *heartbeat* keeps its term and makes
//! no block. It is safe although votes run ahead of certificates: the quorums of two views in a
//! row share an honest guardian, who checked the second proposal against the real first.

use std::time::{Duration, SystemTime};

use commonware_cryptography::{blake3, ed25519::PublicKey};
use commonware_p2p::Sender;

use super::bridge::{Certify, Progress, Propose, Question, Verify};
use crate::{
    Digest, Timing, Validator,
    limits::VIEWS_UNDER_WAY,
    replica::{Awaited, Replica},
    simplex::{
        GENESIS,
        pacemaker::{advance::Advance, lag::Lag},
    },
    votes::{leader_of, term_of},
};

/// The engine asks for one proposal and one verdict at a time.
pub(crate) struct Questions {
    timing: Timing,
    propose: Option<Propose>,
    verify: Option<Verify>,
    /// The engine withdraws these as views are finalized, and asks about one in each term.
    certify: Vec<Certify>,
    /// The view of our last vote for a new block, and that block's height and digest.
    backed: Option<(u64, (u64, Digest))>,
    last_proposal: SystemTime,
    last_block: SystemTime,
    /// The least time between our proposals.
    gap: Duration,
    /// The same while too many of them are open.
    long_gap: Duration,
    /// The last view that the engine has finalized, and the last that it has certified.
    finalized_view: u64,
    certified_view: u64,
    /// Whether we have voted to end this term, and no finalization has overtaken that vote.
    has_quit: bool,
    /// Since when heartbeats have been wanted, if they are.
    watched_since: Option<SystemTime>,
    advance: Advance,
    pub lag: Lag,
}

impl Questions {
    pub fn new(timing: Timing) -> Self {
        let never = SystemTime::UNIX_EPOCH;
        let certify = Vec::new();
        Self {
            timing,
            propose: None,
            verify: None,
            certify,
            backed: None,
            last_proposal: never,
            last_block: never,
            gap: timing.block_gap,
            long_gap: timing.block_gap,
            finalized_view: 0,
            certified_view: 0,
            has_quit: false,
            watched_since: None,
            advance: Advance::default(),
            lag: Lag::default(),
        }
    }

    pub fn add(&mut self, question: Question) {
        match question {
            Question::Propose(propose) => self.propose = Some(propose),
            Question::Verify(verify) => self.verify = Some(verify),
            Question::Certify(certify) => self.certify.push(certify),
        }
    }

    /// The proposal that we are asked to vote for.
    pub fn verifying(&self) -> Option<(u64, Digest)> {
        self.verify.as_ref().map(|verify| (verify.view, verify.digest))
    }

    /// Slows our proposals to what our engine can take, and a quorum whose views take `view_cost`,
    /// but never near the leader timeout.
    pub fn set_pace(&mut self, view_cost: Duration, timeout: Duration) {
        let cost = self.lag.usual_view().max(view_cost);
        self.gap = cost.min(timeout / 2).max(self.timing.block_gap);
        self.long_gap = self.gap.max(timeout * 3 / 4);
    }

    /// Sets whether heartbeats are wanted. The first waits, since a block will most likely do.
    pub fn set_watched(&mut self, is_watched: bool, now: SystemTime) {
        self.watched_since = is_watched.then(|| self.watched_since.unwrap_or(now));
    }

    /// Notes how far the engine has come.
    pub fn follow(&mut self, progress: &Progress, me: u8, now: SystemTime) {
        self.finalized_view = progress.finalized_view();
        self.certified_view = progress.certified_view;
        self.has_quit = progress.has_quit(me, self.finalized_view);
        self.advance.finalized(self.finalized_view, now);
        self.lag.recorded(self.certified_view.max(self.finalized_view), now);
    }

    /// Declines to propose or vote in `term`, upon which the engine votes to end it.
    pub fn refuse(&mut self, term: u64) {
        self.propose.take_if(|propose| term_of(propose.view) == term);
        self.verify.take_if(|verify| term_of(verify.view) == term);
    }

    /// Answers what can be answered. Returns what we proposed, and in which view.
    pub fn answer<V: Validator, S: Sender<PublicKey = PublicKey>>(
        &mut self,
        replica: &mut Replica<V, S>,
        now: SystemTime,
    ) -> Option<(u64, Digest)> {
        if let Some(verify) = self.verify.take().filter(|verify| !verify.reply.is_closed()) {
            match self.verdict(&verify, replica) {
                Some(verdict) => drop(verify.reply.send(verdict)),
                None => self.verify = Some(verify),
            }
        }

        self.certify.retain(|certify| !certify.reply.is_closed());
        for certify in std::mem::take(&mut self.certify) {
            match certification(&certify.digest, replica, now) {
                Some(verdict) => {
                    self.lag.answered(certify.view, now);
                    let _ = certify.reply.send(verdict);
                }
                None => self.certify.push(certify),
            }
        }

        // A leader that is far behind hands over at once.
        let wanted = |propose: &Propose| !propose.reply.is_closed() && replica.is_caught_up();
        let propose = self.propose.take().filter(wanted)?;
        let Some(digest) = self.next_proposal(&propose, replica, now) else {
            self.propose = Some(propose);
            return None;
        };
        self.last_proposal = now;
        self.advance.proposed(propose.view, now);
        let _ = propose.reply.send(blake3::Digest(digest));
        Some((propose.view, digest))
    }

    /// When a proposal may fall due without any other event.
    pub fn deadline(&self, now: SystemTime) -> Option<SystemTime> {
        let block = self.earliest(self.propose.as_ref()?.view)?;
        if block > now { Some(block) } else { self.heartbeat_due() }
    }

    fn heartbeat_due(&self) -> Option<SystemTime> {
        let first = self.watched_since? + self.timing.heartbeat;
        Some(first.max(self.last_proposal + self.timing.heartbeat.max(self.gap)))
    }

    /// The blocks that the open questions hang on.
    pub fn awaited(&self, guardians: usize) -> Vec<Awaited> {
        let certify = self.certify.iter().map(|it| (it.view, it.digest, true));
        let verify = self.verify.iter().map(|it| (it.view, it.digest, false));
        let propose = self.propose.iter().map(|it| (it.view, it.parent, false));
        let awaited = |(view, digest, vouched)| Awaited {
            digest,
            holder: leader_of(term_of(view), guardians),
            vouched,
        };
        certify.chain(verify).chain(propose).filter(|it| it.1 != GENESIS).map(awaited).collect()
    }

    /// Whether to vote for a proposal, if we can tell yet.
    ///
    /// A block that we vote for is written to the log. An honest leader's blocks form one chain,
    /// so in each term we vote along only one. Or a cheat could fill our disk with rivals.
    fn verdict<V: Validator, S: Sender<PublicKey = PublicKey>>(
        &mut self,
        &Verify { view, parent, digest, .. }: &Verify,
        replica: &mut Replica<V, S>,
    ) -> Option<bool> {
        if digest == parent {
            return Some(true);
        }
        let parent = block_of(parent, replica);
        if let Some((last, block)) = self.backed
            && last < view
            && term_of(last) == term_of(view)
            && !replica.follows(parent, block)?
        {
            return Some(false);
        }
        let is_valid = replica.verify(&parent, &digest)?;
        if is_valid && let Some((height, _)) = replica.locate(&digest) {
            self.backed = self.backed.max(Some((view, (height, digest))));
        }
        Some(is_valid)
    }

    /// When we may propose for `view`, unless the engine has to come further first.
    ///
    /// Proposals may be open only because votes are slow to reach us. If we stopped, the voters would
    /// run out of views and time out. So we go on, as slowly as they allow, until we give up the term.
    fn earliest(&self, view: u64) -> Option<SystemTime> {
        if self.is_too_far_ahead(view) {
            (!self.has_quit).then(|| self.last_proposal + self.long_gap)
        } else {
            Some(self.last_block + self.gap)
        }
    }

    /// Whether so many of our proposals are open that one for `view` may only lengthen a queue.
    ///
    /// A slow voter works through them in turn, and the term is lost if that takes too long. But
    /// once the view before is certified, the leader timeout runs, and we must not wait.
    fn is_too_far_ahead(&self, view: u64) -> bool {
        let oldest = view.saturating_sub(VIEWS_UNDER_WAY.into());
        oldest > self.finalized_view
            && term_of(oldest) == term_of(view)
            && view > self.certified_view + 1
    }

    fn next_proposal<V: Validator, S: Sender<PublicKey = PublicKey>>(
        &mut self,
        &Propose { view, parent, .. }: &Propose,
        replica: &mut Replica<V, S>,
        now: SystemTime,
    ) -> Option<Digest> {
        if now < self.earliest(view)? {
            return None;
        }
        if let Some(block) = replica.propose(&block_of(parent, replica), self.advance.at(view), now)
        {
            self.last_block = now;
            return Some(block);
        }
        (now >= self.heartbeat_due()?).then_some(parent)
    }
}

/// Whether to vote to finalize a notarized block, if we can tell yet.
fn certification<V: Validator, S: Sender<PublicKey = PublicKey>>(
    digest: &Digest,
    replica: &mut Replica<V, S>,
    now: SystemTime,
) -> Option<bool> {
    if *digest == GENESIS {
        return Some(true);
    }
    let is_stored = replica.store(digest);
    replica.judge(digest, now).filter(|is_valid| is_stored || !is_valid)
}

/// The block that a proposal with this parent builds on.
fn block_of<V: Validator, S: Sender<PublicKey = PublicKey>>(
    parent: Digest,
    replica: &Replica<V, S>,
) -> Digest {
    if parent == GENESIS { replica.head().digest } else { parent }
}
