//! The network among the guardians: commonware's `lookup`, set up to heal fast.
//!
//! A peer is known by its key alone, so it may sit behind a proxy or change its address.
//!
//! Sending never waits. A message is dropped without a word if its peer is not connected, is too
//! far behind, or the channel's quota is used up. So a dead or paused peer cannot hold up the
//! others, and whatever must arrive has to be sent again or fetched.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;

use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager, AddressableTrackedPeers};
use commonware_runtime::{Clock, Metrics, Quota, Resolver, Spawner};
use commonware_utils::ordered::Map;
use harbormint_crypto::ed25519::{PublicKey, SigningKey};
use harbormint_runtime::Overlay;
use rand_core::CryptoRng;

use super::gate::{Gate, alias};
use super::knock::Knocks;
pub use super::links::Links;
use super::watchdog::Watchdog;
use crate::handshake::handshake;
use crate::keys::{self, PeerKey};
use crate::{Error, limits, version};

/// One guardian's view of the network.
#[derive(Clone, Debug)]
pub struct Config {
    /// Names the federation and the purpose. Guardians connect only if theirs are equal.
    pub namespace: Vec<u8>,
    /// This guardian's identity key.
    pub identity: SigningKey,
    /// Where to listen. The started network panics if it cannot.
    pub listen: SocketAddr,
    /// Every guardian's key and `host:port`, this one's included, in any order.
    pub roster: Vec<(PublicKey, String)>,
    /// The same at every guardian. Sending more panics, and receiving more ends the connection.
    pub message_bytes_max: u32,
}

/// A network that has yet to `register` its channels and `start`.
pub type Network<E> = lookup::Network<Gated<E>, Watchdog<E>>;

/// Sends on one channel.
pub type Sender<E> = lookup::Sender<PeerKey, Gated<E>>;

/// Receives on one channel.
pub type Receiver = lookup::Receiver<PeerKey>;

/// Bans a misbehaving peer for a few seconds, as a `commonware_p2p::Blocker`.
///
/// Its peer set calls only the peers that this guardian dials "primary". It is not the roster.
pub type Oracle = lookup::Oracle<PeerKey>;

/// The runtime `E`, with strangers kept from its listener.
type Gated<E> = Overlay<E, E, E, Gate<E>>;

/// Builds the network. Every guardian must register the same channels with the same quotas.
///
/// A channel's inbox holds one burst of its quota for each guardian, which bounds its memory.
pub fn network<E>(context: E, config: Config) -> Result<(Network<E>, Oracle), Error>
where
    E: Spawner + Clock + CryptoRng + commonware_runtime::Network + Resolver + Metrics,
{
    networks(context, config, &Links::default()).map(|[network]| network)
}

/// Builds `N` networks on one port. Each is a *class* of traffic with a connection of its own to
/// each peer, so that no message waits behind one of another class.
///
/// All but the last are for small messages that are no secret, and are compressed.
pub fn networks<E, const N: usize>(
    context: E,
    config: Config,
    links: &Links,
) -> Result<[(Network<E>, Oracle); N], Error>
where
    E: Spawner + Clock + CryptoRng + commonware_runtime::Network + Resolver + Metrics,
{
    let peers = tracked_peers(&config)?;
    for (peer, address) in &config.roster {
        links.readdress(*peer, std::slice::from_ref(address))?;
    }
    let namespace = version::bind(
        &[b"harbormint peers ", config.namespace.as_slice()].concat(),
        version::PEER_VERSION,
    );
    let roster = peers.primary.iter().chain(peers.secondary.iter()).cloned();
    let watchdog = Watchdog {
        clock: Arc::new(context.child("watchdog")),
        handshake: handshake(&config.identity),
        knocks: Arc::new(Knocks::new(&namespace, keys::signer(&config.identity), roster)),
        complaints: Arc::default(),
        class: 0,
        compresses: false,
        links: links.clone(),
    };
    let (knocks, complaints) = (watchdog.knocks.clone(), watchdog.complaints.clone());
    let mut gates =
        Gate::for_classes::<N>(context.child("gate"), knocks, complaints, links.clone());
    let guardians = NonZeroUsize::new(config.roster.len()).ok_or(Error::Roster)?;
    let mut contexts: Vec<_> = (1..N).map(|_| context.child("more")).collect();
    // The first keeps the names of its metrics.
    contexts.push(context);
    Ok(std::array::from_fn(|class| {
        let context = Overlay::new(contexts.pop().expect("there is one for each"));
        let context = context.with_network(gates.next().expect("there is one for each"));
        let watchdog =
            Watchdog { class: class as u8, compresses: class + 1 < N, ..watchdog.clone() };
        let namespace = [&namespace[..], &[class as u8]].concat();
        let settings = settings(&config, guardians, watchdog, namespace);
        let (network, mut oracle) = lookup::Network::new(context, settings);
        oracle.track(0, peers.clone());
        (network, oracle)
    }))
}

fn settings<E: Clock>(
    config: &Config,
    guardians: NonZeroUsize,
    watchdog: Watchdog<E>,
    namespace: Vec<u8>,
) -> lookup::Config<Watchdog<E>> {
    // The gate gives each peer an address of its own, and all peers together cannot reach the total.
    let handshakes = Quota::with_period(limits::REDIAL_INTERVAL).expect("it is not zero");
    let handshakes = handshakes.allow_burst(limits::HANDSHAKE_BURST);
    let handshakes_open = guardians.get() as u32 * limits::HANDSHAKES_OPEN_PER_PEER;
    lookup::Config {
        handshake: watchdog,
        namespace,
        listen: config.listen,
        allow_private_ips: true,
        allow_dns: true,
        bypass_ip_check: true,
        max_message_size: config.message_bytes_max,
        max_peers_per_set: guardians,
        tracked_peer_sets: NonZeroUsize::MIN,
        mailbox_size: limits::PEER_QUEUE_MESSAGES_MAX,
        send_batch_size: limits::WRITE_BATCH_MESSAGES_MAX,
        handshake_timeout: limits::HANDSHAKE_TIMEOUT,
        dial_timeout: limits::DIAL_TIMEOUT,
        // The gate spaces out the later ones.
        peer_connection_cooldown: limits::FIRST_DIALS_INTERVAL,
        dial_frequency: limits::DIAL_SPACING,
        ping_frequency: limits::PING_INTERVAL,
        block_duration: limits::BAN_DURATION,
        max_concurrent_handshakes: NonZeroU32::new(handshakes_open).expect("it is not zero"),
        allowed_handshake_rate_per_ip: handshakes,
        allowed_handshake_rate_per_subnet: handshakes,
    }
}

/// Of each pair, only the guardian with the lower key dials.
///
/// commonware refuses a peer's call while it is calling that peer. If both dialled, and dialled
/// again quickly, they would refuse each other for as long as the network stayed slow.
pub fn dials(caller: &PublicKey, callee: &PublicKey) -> bool {
    caller < callee
}

fn tracked_peers(config: &Config) -> Result<AddressableTrackedPeers<PeerKey>, Error> {
    let me = config.identity.public();
    let mut roster: Vec<_> = config.roster.iter().collect();
    roster.sort();
    let repeated = roster.windows(2).any(|pair| pair[0].0 == pair[1].0);
    if repeated || !roster.iter().any(|(key, _)| *key == me) {
        return Err(Error::Roster);
    }

    let (mut dialled, mut awaited) = (Vec::new(), Vec::new());
    for (number, (key, _)) in roster.into_iter().enumerate() {
        let side = if dials(key, &me) { &mut awaited } else { &mut dialled };
        side.push((keys::to_peer(key)?, Address::Symmetric(alias(number).ok_or(Error::Roster)?)));
    }
    Ok(AddressableTrackedPeers::new(Map::from_iter_dedup(dialled), Map::from_iter_dedup(awaited)))
}
