//! Watches the votes go by, for two things that the engine does not do.
//!
//! It keeps each peer's newest votes, to show a peer with an old disk what it has forgotten. And it
//! catches a leader that proposes one block to some and another to the rest: whoever sees a vote for
//! a rival block sends that voter the proposal that it got itself.
//!
//! No signature is checked here. Those who act on a vote check it.

use std::{collections::VecDeque, num::NonZeroUsize, sync::Arc};

use bytes::Bytes;
use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::Viewable as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use commonware_utils::sync::Mutex;

use super::votes::{Vote, leader_of, term_of};
use crate::{Evidence, limits::LOOSE_BLOCKS_MAX, network::Federation};

#[derive(Clone)]
pub(super) struct Witness {
    federation: Arc<Federation>,
    peers: Arc<Mutex<Vec<Seen>>>,
}

#[derive(Clone, Default)]
struct Seen {
    /// One of each kind.
    newest: [Option<Vote>; 3],
    /// Its latest votes to notarize as the leader.
    proposals: VecDeque<Vote>,
    /// A proposal to show it, because it voted for another.
    dispute: Option<Vote>,
}

impl Witness {
    pub fn new(federation: Arc<Federation>) -> Self {
        let peers = Arc::new(Mutex::new(vec![Seen::default(); federation.size()]));
        Self { federation, peers }
    }

    pub fn newest_votes(&self, peer: u8) -> Vec<Vec<u8>> {
        let peers = self.peers.lock();
        peers[usize::from(peer)].newest.iter().flatten().map(|it| it.encode().to_vec()).collect()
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
        let kind = match vote {
            Vote::Notarize(_) if self.leader(&vote) == peer => {
                seen.proposals.push_back(vote.clone());
                if seen.proposals.len() > LOOSE_BLOCKS_MAX {
                    seen.proposals.pop_front();
                }
                0
            }
            Vote::Notarize(_) => {
                seen.dispute = rival.or(seen.dispute.take());
                0
            }
            Vote::Nullify(_) => 1,
            Vote::Finalize(_) => 2,
        };
        if seen.newest[kind].as_ref().is_none_or(|newest| newest.view() < vote.view()) {
            seen.newest[kind] = Some(vote);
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
        leader_of(term_of(vote.view().get()), self.federation.size())
    }
}

/// The vote channel, with a witness on it.
pub(super) struct Witnessed<R>(pub R, pub Witness);

impl<R: std::fmt::Debug> std::fmt::Debug for Witnessed<R> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Witnessed<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let (key, bytes) = self.0.recv().await?;
        if let Some(peer) = self.1.federation.peer(&key)
            && let Ok(vote) = Vote::decode(bytes.clone())
        {
            self.1.observe(peer, vote);
        }
        Ok((key, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.0.capacity()
    }
}
