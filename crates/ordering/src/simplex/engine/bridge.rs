//! Carries the engine's calls over to the driver's task.

use std::sync::Arc;

use commonware_actor::Feedback;
use commonware_codec::{DecodeExt as _, Encode};
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable as _,
    simplex::{
        Plan,
        scheme::ed25519::Scheme,
        types::{Activity, Attributable as _, Context},
    },
    types::Round,
};
use commonware_cryptography::{blake3, ed25519::PublicKey};
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::{NZUsize, channel::ring, ordered::Set, sync::Mutex};
use harbormint_transport::policer::Muter;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::{
    Digest, Evidence,
    votes::{Finalization, Vote, term_of},
};

/// What the engine wants to know. It drops its end of `reply` when it no longer does.
pub(crate) enum Question {
    Propose(Propose),
    Verify(Verify),
    Certify(Certify),
}

pub(crate) struct Propose {
    pub view: u64,
    pub parent: Digest,
    pub reply: oneshot::Sender<blake3::Digest>,
}

pub(crate) struct Verify {
    pub view: u64,
    pub parent: Digest,
    pub digest: Digest,
    pub reply: oneshot::Sender<bool>,
}

pub(crate) struct Certify {
    pub view: u64,
    pub digest: Digest,
    pub reply: oneshot::Sender<bool>,
}

/// How far the engine has come. Only the latest matters.
#[derive(Clone)]
pub(crate) struct Progress {
    pub term: u64,
    /// The last view whose certification the engine has fsynced.
    pub certified_view: u64,
    /// The last view whose finalization the engine has fsynced at this boot.
    pub journaled_view: u64,
    /// The last view that each guardian has voted to nullify, by its own unchecked word.
    pub nullified_views: Vec<u64>,
    pub finalization: Option<Finalization>,
    /// A verified finalization that the engine may not have come to yet.
    pub overheard: Option<Finalization>,
    /// Whether the engine has fallen far behind that, and not drawn level since.
    pub is_leaping: bool,
    /// The view and block of our last vote to finalize.
    pub own_finalize: Option<(u64, Digest)>,
}

impl Progress {
    pub fn newest(&self) -> Option<&Finalization> {
        self.finalization.iter().chain(&self.overheard).max_by_key(|it| it.view())
    }

    pub fn finalized_view(&self) -> u64 {
        self.finalization.as_ref().map_or(0, |finalization| finalization.view().get())
    }

    /// Whether `guardian` has voted to end this term, in a view beyond `above`.
    pub fn has_quit(&self, guardian: u8, above: u64) -> bool {
        let view = self.nullified_views[usize::from(guardian)];
        view > above && term_of(view) == self.term
    }
}

#[derive(Clone)]
pub(crate) struct Bridge {
    pub questions: mpsc::Sender<Question>,
    pub progress: watch::Sender<Progress>,
    /// Signals each new finalization. A watch would wake its waiters in an order that no seed fixes.
    pub advanced: Arc<Notify>,
    /// Not yet verified.
    pub evidence: mpsc::Sender<Evidence>,
    /// The engine starts from this view's finalization, and reports only that one before its fsync.
    pub floor_view: u64,
}

impl Bridge {
    /// Takes a finalization that has been verified.
    pub fn finalized(&self, finalization: Finalization) {
        self.progress.send_if_modified(|progress| {
            let view = finalization.view().get();
            let is_news = view > progress.finalized_view();
            if is_news {
                progress.term = progress.term.max(term_of(view + 1));
                progress.finalization = Some(finalization);
                progress.is_leaping &= progress.newest().is_some_and(|it| it.view().get() > view);
            }
            is_news
        });
        self.advanced.notify_waiters();
    }

    async fn ask<T>(
        &self,
        question: impl FnOnce(oneshot::Sender<T>) -> Question,
    ) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        // If the driver has ended, the engine is about to.
        let _ = self.questions.send(question(reply)).await;
        answer
    }

    /// The engine keeps the two votes private, but encodes them one after the other.
    fn accuse<A, B>(&self, conflict: &impl Encode, first: fn(A) -> Vote, second: fn(B) -> Vote)
    where
        (A, B): commonware_codec::Read<Cfg = ((), ())>,
    {
        if let Ok((a, b)) = <(A, B)>::decode(conflict.encode()) {
            let votes = [first(a).encode(), second(b).encode()];
            let _ = self.evidence.try_send(Evidence::DoubleVote(votes));
        }
    }
}

impl Automaton for Bridge {
    type Context = Context<blake3::Digest, PublicKey>;
    type Digest = blake3::Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Self::Digest> {
        let (view, parent) = (context.view().get(), context.parent.1.0);
        self.ask(|reply| Question::Propose(Propose { view, parent, reply })).await
    }

    async fn verify(
        &mut self,
        context: Self::Context,
        digest: Self::Digest,
    ) -> oneshot::Receiver<bool> {
        let (view, parent, digest) = (context.view().get(), context.parent.1.0, digest.0);
        self.ask(|reply| Question::Verify(Verify { view, parent, digest, reply })).await
    }
}

impl CertifiableAutomaton for Bridge {
    async fn certify(&mut self, round: Round, digest: Self::Digest) -> oneshot::Receiver<bool> {
        let (view, digest) = (round.view().get(), digest.0);
        self.ask(|reply| Question::Certify(Certify { view, digest, reply })).await
    }
}

impl Relay for Bridge {
    type Digest = blake3::Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// A block is sent out as it is made, which is sooner than this.
    fn broadcast(&mut self, _: Self::Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Bridge {
    type Activity = Activity<Scheme, blake3::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match activity {
            Activity::Finalization(finalization) => {
                let view = finalization.view().get();
                self.finalized(finalization);
                self.progress.send_if_modified(|progress| {
                    let is_news = view > self.floor_view.max(progress.journaled_view);
                    is_news.then(|| progress.journaled_view = view).is_some()
                });
            }
            Activity::Certification(notarization) => {
                let view = notarization.view().get();
                self.progress.send_modify(|progress| progress.certified_view = view);
            }
            Activity::Nullify(vote) => self.progress.send_modify(|progress| {
                let last = &mut progress.nullified_views[usize::from(vote.signer())];
                *last = vote.view().get().max(*last);
            }),
            Activity::Nullification(nullification) => {
                let term = term_of(nullification.view().get()) + 1;
                self.progress.send_modify(|progress| progress.term = progress.term.max(term));
            }
            Activity::ConflictingNotarize(two) => self.accuse(&two, Vote::Notarize, Vote::Notarize),
            Activity::ConflictingFinalize(two) => self.accuse(&two, Vote::Finalize, Vote::Finalize),
            Activity::NullifyFinalize(two) => self.accuse(&two, Vote::Nullify, Vote::Finalize),
            _ => {}
        }
        Feedback::Ok
    }
}

/// Stands in for the network's list of banned peers.
///
/// A peer that the engine would ban is only muted: it may be repaired, and needed for the quorum.
/// The list is of the peers that are down instead. The engine asks a random unlisted peer for each
/// certificate that it lacks, and would otherwise wait out a timeout for every dead one that it picks.
#[derive(Clone)]
pub(crate) struct Absentees {
    /// For the engine's votes, certificates and resolver.
    muters: [Muter; 3],
    roll: Arc<Mutex<Roll>>,
}

#[derive(Default)]
struct Roll {
    absent: Set<PublicKey>,
    subscriber: Option<ring::Sender<Set<PublicKey>>>,
}

impl Absentees {
    pub fn new(muters: [Muter; 3]) -> Self {
        Self { muters, roll: Arc::default() }
    }

    /// Whether the engine hears neither proposals nor votes of `guardian` for now.
    pub fn is_muted(&self, guardian: u8) -> bool {
        let [votes, ..] = &self.muters;
        votes.is_muted(guardian.into())
    }

    pub fn set(&self, absent: Set<PublicKey>) {
        let mut roll = self.roll.lock();
        if roll.absent != absent {
            roll.absent = absent.clone();
            if let Some(subscriber) = &roll.subscriber {
                subscriber.send_lossy(absent);
            }
        }
    }
}

impl Blocker for Absentees {
    type PublicKey = PublicKey;

    /// The engine takes a vote only from its signer, and passes on only certificates that it has
    /// verified. So the peer that it blames is at fault. It does not say on which channel.
    fn block(&mut self, peer: PublicKey) -> Feedback {
        for muter in &self.muters {
            muter.mute(&peer, "a false or contradictory vote or certificate");
        }
        Feedback::Ok
    }

    /// Only the engine's resolver subscribes, once.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (subscriber, subscription) = ring::channel(NZUsize!(1));
        let mut roll = self.roll.lock();
        subscriber.send_lossy(roll.absent.clone());
        roll.subscriber = Some(subscriber);
        subscription
    }
}
