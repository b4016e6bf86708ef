//! Lets trusted parties' connections use QUIC, and keeps them for `harbormint status`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use commonware_utils::sync::Mutex;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_runtime::{Link, LinkReport, Trust};

use crate::keys::{self, PeerKey};
use crate::limits::CLIENT_LINKS_SHOWN_MAX;

/// A guardian's real connections. Clones share them.
#[derive(Clone, Default)]
pub struct Links {
    /// The newest with each peer in each class.
    peers: Arc<Mutex<BTreeMap<(PublicKey, u8), Link>>>,
    clients: Arc<Mutex<Vec<Link>>>,
}

impl Links {
    /// How one connection with a peer is doing, if it is open.
    pub fn peer(&self, peer: PublicKey, class: u8) -> Option<LinkReport> {
        let link = self.peers.lock().get(&(peer, class)).cloned();
        link?.report()
    }

    /// The oldest open connections of the clients that have been [added](Self::add_client).
    pub fn clients(&self) -> Vec<(SocketAddr, LinkReport)> {
        let links = self.clients.lock().clone();
        links.iter().filter_map(|link| Some((link.remote(), link.report()?))).collect()
    }

    /// Lets a client use QUIC, unless it may already.
    pub fn add_client(&self, link: &Link, trust: Trust) {
        if link.allow_quic(trust) {
            let mut clients = self.clients.lock();
            clients.retain(|link| !link.is_closed());
            clients.push(link.clone());
            clients.truncate(CLIENT_LINKS_SHOWN_MAX);
        }
    }

    /// The peer has proved its key.
    pub(crate) fn add_peer(&self, peer: PeerKey, class: u8, link: Option<Link>) {
        if let Some(link) = link {
            link.allow_quic(Trust::Known);
            self.peers.lock().insert((keys::from_peer(&peer), class), link);
        }
    }
}
