//! Keeps the votes that come just before this guardian may vote.
//!
//! After a handover or a power cut all guardians begin within moments of each other. A vote to
//! notarize is sent only once, so an engine that missed the first ones would cost the leader its term.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroUsize,
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use commonware_runtime::IoBuf;

use crate::limits::OPTIMISTIC_VIEWS;

/// Of each peer: its votes to notarize and to finalize, in all the views that can be open.
const VOTES_KEPT: usize = 2 * OPTIMISTIC_VIEWS as usize;

/// A channel that first yields what it has been told to keep. To the engine that is only a delay.
#[derive(Debug)]
pub(super) struct Early<R> {
    receiver: R,
    kept: BTreeMap<PublicKey, VecDeque<IoBuf>>,
}

impl<R: Receiver<PublicKey = PublicKey>> Early<R> {
    pub fn new(receiver: R) -> Self {
        Self { receiver, kept: BTreeMap::new() }
    }

    /// Waits for a vote, and keeps it at the cost of its sender's oldest. Cancelling loses nothing.
    pub async fn keep_next(&mut self) -> Result<(), R::Error> {
        let (peer, vote) = self.receiver.recv().await?;
        let kept = self.kept.entry(peer).or_default();
        if kept.len() == VOTES_KEPT {
            kept.pop_front();
        }
        kept.push_back(vote);
        Ok(())
    }
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Early<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let next = |(peer, votes): (&PublicKey, &mut VecDeque<_>)| {
            votes.pop_front().map(|vote| (peer.clone(), vote))
        };
        if let Some(message) = self.kept.iter_mut().find_map(next) {
            return Ok(message);
        }
        self.kept.clear();
        self.receiver.recv().await
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}
