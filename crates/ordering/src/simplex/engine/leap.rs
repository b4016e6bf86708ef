//! Has an engine that is far behind leap to the newest finalization, one leap at a time.
//!
//! Each view that the engine touches costs it a file. Given every vote and certificate, a slow one
//! would always have several leaps queued, and must work them off just when two others have died.

use std::{collections::VecDeque, fmt, future::pending, num::NonZeroUsize};

use commonware_codec::Encode as _;
use commonware_consensus::{Viewable as _, simplex::types::Certificate};
use commonware_cryptography::ed25519::PublicKey;
use commonware_macros::select;
use commonware_p2p::{Message, Receiver};
use commonware_runtime::IoBuf;

use super::bridge::Bridge;

/// One of the engine's channels. It withholds messages while the engine is leaping, and drops those
/// that a finalization has overtaken.
pub(crate) struct Leaping<R, F> {
    receiver: R,
    bridge: Bridge,
    view_of: F,
    /// On the channel for certificates: the view that the engine was last told to leap to.
    told_view: Option<u64>,
    /// With their views, which nobody has checked.
    withheld: VecDeque<(u64, Message<PublicKey>)>,
}

impl<R: Receiver, F> Leaping<R, F> {
    pub fn votes(receiver: R, bridge: Bridge, view_of: F) -> Self {
        Self { receiver, bridge, view_of, told_view: None, withheld: VecDeque::new() }
    }

    pub fn certificates(receiver: R, bridge: Bridge, view_of: F) -> Self {
        Self { told_view: Some(0), ..Self::votes(receiver, bridge, view_of) }
    }
}

impl<R: Receiver<PublicKey = PublicKey>, F: Fn(IoBuf) -> Option<u64>> Leaping<R, F> {
    /// The next message that the engine may have.
    fn release(&mut self) -> Option<Message<PublicKey>> {
        let progress = self.bridge.progress.borrow();
        let reached = progress.finalized_view();
        let ahead = progress.overheard.as_ref().filter(|_| progress.is_leaping);
        if let Some(finalization) = ahead {
            let view = finalization.view().get();
            if let Some(told) = self.told_view.as_mut().filter(|told| **told <= reached)
                && let Some((_, (peer, _))) = self.withheld.back()
            {
                *told = view;
                let leap = Certificate::Finalization(finalization.clone()).encode();
                return Some((peer.clone(), leap.into()));
            }
            // One of that very view stays, so that its sender can be named with the next leap.
            self.withheld.retain(|(other, _)| *other >= view);
        }
        let is_due = ahead.is_none() || self.withheld.len() >= self.receiver.capacity().get();
        self.withheld.pop_front_if(|_| is_due).map(|(_, message)| message)
    }
}

impl<R, F> Receiver for Leaping<R, F>
where
    R: Receiver<PublicKey = PublicKey>,
    F: Fn(IoBuf) -> Option<u64> + Send + 'static,
{
    type Error = R::Error;
    type PublicKey = PublicKey;

    /// Cancelling the wait loses nothing.
    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        loop {
            let advanced = self.bridge.advanced.clone().notified_owned();
            if let Some(message) = self.release() {
                return Ok(message);
            }
            let is_empty = self.withheld.is_empty();
            let has_moved = async { if is_empty { pending().await } else { advanced.await } };
            let message = select! {
                () = has_moved => continue,
                message = self.receiver.recv() => message?,
            };
            let waits = !is_empty || self.bridge.progress.borrow().is_leaping;
            match waits.then(|| (self.view_of)(message.1.clone())).flatten() {
                Some(view) => self.withheld.push_back((view, message)),
                None => return Ok(message),
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}

impl<R: fmt::Debug, F> fmt::Debug for Leaping<R, F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.receiver.fmt(formatter)
    }
}
