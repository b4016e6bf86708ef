//! Where the peers are, and the connections to trusted parties: it lets those use QUIC, and keeps
//! them for `harbormint status`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use commonware_p2p::Ingress;
use commonware_utils::sync::Mutex;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_runtime::{Link, LinkReport, Trust};

use crate::keys::{self, PeerKey};
use crate::limits::CLIENT_LINKS_SHOWN_MAX;
use crate::{Error, address};

/// A guardian's real connections. Clones share them.
#[derive(Clone, Default)]
pub struct Links {
    /// The newest with each peer in each class.
    peers: Arc<Mutex<BTreeMap<(PublicKey, u8), Link>>>,
    clients: Arc<Mutex<Vec<Link>>>,
    addresses: Arc<Mutex<BTreeMap<PublicKey, Vec<Ingress>>>>,
}

impl Links {
    /// From now on `peer` is dialled at all of these. A connection that is open stays.
    pub fn readdress(&self, peer: PublicKey, addresses: &[String]) -> Result<(), Error> {
        let parsed = addresses.iter().map(|it| address::parse(it)).collect::<Result<_, _>>()?;
        self.addresses.lock().insert(peer, parsed);
        Ok(())
    }

    /// Where the guardian with this number is dialled. Guardians are numbered in the order of their keys.
    pub(crate) fn addresses(&self, guardian: usize) -> Vec<Ingress> {
        self.addresses.lock().values().nth(guardian).cloned().unwrap_or_default()
    }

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
