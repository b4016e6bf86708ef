//! Watches the votes go by, to catch a leader that proposes one block to some and another to the
//! rest. Whoever sees a vote for a rival block sends that voter the proposal that it got itself.
//!
//! No signature is checked here. Those who act on a vote check it.

use std::{collections::VecDeque, num::NonZeroUsize, sync::Arc};

use bytes::Bytes;
use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::Viewable as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use commonware_utils::sync::Mutex;

use super::recovery::last_signed::LastSigned;
use crate::{
    Digest, Evidence,
    limits::LOOSE_BLOCKS_MAX,
    network::Roster,
    votes::{Vote, leader_of, term_of},
};

#[derive(Clone)]
pub(super) struct EquivocationDetector {
    roster: Arc<Roster>,
    peers: Arc<Mutex<Vec<Seen>>>,
}

#[derive(Clone, Default)]
struct Seen {
    /// Its latest votes to notarize as the leader.
    proposals: VecDeque<Vote>,
    /// The view and block of its latest vote to notarize another's proposal.
    backed: Option<(u64, Digest)>,
    /// A proposal to show it, because it voted for another.
    dispute: Option<Vote>,
}

impl EquivocationDetector {
    pub fn new(roster: Arc<Roster>) -> Self {
        let peers = Arc::new(Mutex::new(vec![Seen::default(); roster.size()]));
        Self { roster, peers }
    }

    /// The view and block of `peer`'s latest vote for another's proposal.
    pub fn backed_by(&self, peer: u8) -> Option<(u64, Digest)> {
        self.peers.lock()[usize::from(peer)].backed
    }

    /// A leader's proposal that `peer` should see.
    pub fn take_dispute(&self, peer: u8) -> Option<Vec<u8>> {
        self.peers.lock()[usize::from(peer)].dispute.take().map(|vote| vote.encode().to_vec())
    }

    /// Sets a proposal that a peer shows us beside the one that we got.
    pub fn compare(&self, shown: Bytes) -> Option<Evidence> {
        let ours = self.rival(&self.peers.lock(), &Vote::decode(shown.clone()).ok()?)?;
        Some(Evidence::DoubleVote([ours.encode(), shown]))
    }

    fn observe(&self, peer: u8, vote: Vote) {
        let mut peers = self.peers.lock();
        let rival = self.rival(&peers, &vote);
        let seen = &mut peers[usize::from(peer)];
        match vote {
            Vote::Notarize(_) if self.leader(&vote) == peer => {
                seen.proposals.push_back(vote);
                if seen.proposals.len() > LOOSE_BLOCKS_MAX {
                    seen.proposals.pop_front();
                }
            }
            Vote::Notarize(vote) => {
                seen.backed = seen.backed.max(Some((vote.view().get(), vote.proposal.payload.0)));
                seen.dispute = rival.or(seen.dispute.take());
            }
            Vote::Nullify(_) | Vote::Finalize(_) => {}
        }
    }

    /// The leader's proposal to us, if `vote` is to notarize something else in the same view.
    fn rival(&self, peers: &[Seen], vote: &Vote) -> Option<Vote> {
        let Vote::Notarize(theirs) = vote else { return None };
        let proposals = &peers[usize::from(self.leader(vote))].proposals;
        let ours = proposals.iter().rfind(|ours| ours.view() == vote.view())?;
        matches!(ours, Vote::Notarize(ours) if ours.proposal != theirs.proposal)
            .then(|| ours.clone())
    }

    fn leader(&self, vote: &Vote) -> u8 {
        leader_of(term_of(vote.view().get()), self.roster.size())
    }
}

/// The vote channel, with those that watch it.
pub(super) struct Inspected<R>(pub R, pub EquivocationDetector, pub LastSigned);

impl<R: std::fmt::Debug> std::fmt::Debug for Inspected<R> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Inspected<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let (key, bytes) = self.0.recv().await?;
        if let Some(peer) = self.1.roster.peer(&key)
            && let Ok(vote) = Vote::decode(bytes.clone())
        {
            self.2.note_vote(peer, &vote, bytes.as_ref());
            self.1.observe(peer, vote);
        }
        Ok((key, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.0.capacity()
    }
}
