//! Bounds in bytes what waits to be sent to each peer.
//!
//! The network's queue for a peer counts messages. A cheat that asks for large answers and never
//! reads them could fill it with half a gigabyte.

use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::IoBufs;
use harbormint_runtime::SendWindow;

use super::Tariff;
use crate::keys::PeerKey;

/// The sending end of a channel. It drops a message for a peer that has too much waiting.
#[derive(Clone)]
pub struct Outbox<S>(Vec<Route<S>>);

/// The peers that a message may go to now, as far as the channel's quota goes.
pub struct Checked<'a, S: LimitedSender>(Vec<(S::Checked<'a>, &'a SendWindow)>);

#[derive(Clone)]
struct Route<S> {
    peer: PeerKey,
    sender: S,
    room: SendWindow,
}

impl<S: Clone> Outbox<S> {
    /// `peers` are the other guardians.
    pub fn new(sender: S, peers: &[PeerKey], tariff: Tariff) -> Self {
        let route = |peer: &PeerKey| Route {
            peer: peer.clone(),
            sender: sender.clone(),
            room: SendWindow::new(tariff.queue_bytes_max),
        };
        Self(peers.iter().map(route).collect())
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>> LimitedSender for Outbox<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = Checked<'a, S>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Checked<'_, S>, SystemTime> {
        let is_addressed = |route: &&mut Route<S>| match &recipients {
            Recipients::All => true,
            Recipients::Some(peers) => peers.contains(&route.peer),
            Recipients::One(peer) => *peer == route.peer,
        };
        let (mut allowed, mut later) = (Vec::new(), Vec::new());
        for Route { peer, sender, room } in self.0.iter_mut().filter(is_addressed) {
            match sender.check(Recipients::One(peer.clone())) {
                Ok(checked) => allowed.push((checked, &*room)),
                Err(allowed_at) => later.push(allowed_at),
            }
        }
        match later.into_iter().min() {
            Some(allowed_at) if allowed.is_empty() => Err(allowed_at),
            _ => Ok(Checked(allowed)),
        }
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>> CheckedSender for Checked<'_, S> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.0.iter().flat_map(|(checked, _)| checked.recipients()).collect()
    }

    /// The peers share the bytes but not the room, so one that does not read takes only its own.
    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let bytes = message.into().coalesce();
        let sent = self.0.into_iter().filter_map(|(checked, room)| {
            Some(checked.send(room.try_admit(bytes.clone())?, priority))
        });
        sent.max_by_key(|feedback| feedback.accepted()).unwrap_or(Unreliable::Rejected)
    }
}
