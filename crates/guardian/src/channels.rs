//! The channels to the other guardians, and what a peer may send on each.

use std::collections::BTreeMap;

use commonware_macros::select;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::Clock;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_ordering::{self as ordering, Timing, wire::Control};
use harbormint_protocol::{Federation, Guardian, encode};
use harbormint_reserve::Board;
use harbormint_store::transfer;
use harbormint_transport::{
    keys::{self, PeerKey},
    peers,
    policer::{Inbox, Outbox, Policer, Tariff},
};
use tracing::info;

use crate::{
    Error, Memory, Runtime, Setup, checkpoint::wire, limits::TRANSFER_QUEUE_BYTES_MAX, recovery_io,
};

/// A peer that is silent for this many heartbeats no longer counts as upgraded.
const SILENT_HEARTBEATS_MAX: u32 = 5;

/// The donor paces its own answers, and a chunk is hashed only if it was asked for.
const TRANSFER_TARIFF: Tariff = Tariff {
    quota: transfer::QUOTA,
    message_bytes_max: transfer::MESSAGE_BYTES_MAX as usize,
    queue_bytes_max: TRANSFER_QUEUE_BYTES_MAX,
    price: Tariff::FREE,
};

/// Two guardians have a connection for each of these, so that no vote waits behind a batch.
#[derive(Clone, Copy)]
pub enum Class {
    /// Votes, and all else that is small and urgent.
    Votes,
    /// Batches, checkpoints and segments.
    Bulk,
}

/// A guardian's channels to its peers.
pub struct Channels<S, R> {
    /// Lanes and votes.
    pub ordering: ordering::Channels<S, R>,
    /// Signatures on checkpoints.
    pub checkpoints: (S, R),
    /// Segment files.
    pub transfer: (S, R),
    /// Questions about receipts that may have been lost.
    pub receipts: (S, R),
}

fn tariffs(guardians: usize, memory: Memory) -> [Tariff; ordering::limits::CHANNEL_COUNT] {
    ordering::tariffs(guardians, memory.lane_window_bytes(guardians))
}

/// Each guardian's key, and where to dial it. `overrides` go by [join numbers](Federation::join_numbers).
pub fn addresses(
    federation: &Federation,
    overrides: Option<&[String]>,
) -> Vec<(PublicKey, String)> {
    let roster = federation.join_numbers().into_iter().zip(federation.roster());
    let address = |(number, it): (usize, Guardian)| {
        (it.identity, overrides.and_then(|all| all.get(number).cloned()).unwrap_or(it.peer_address))
    };
    roster.map(address).collect()
}

/// Dials each guardian that an amendment moves at its new address too.
fn follow_moves<E: Runtime, R>(context: &E, setup: &Setup<R>) {
    let (federation, overridden) =
        (setup.federation.clone(), setup.peers.as_ref().map_or(0, Vec::len));
    let (ledger, links) =
        (setup.controls.monitor().shown_amendments().clone(), setup.controls.links.clone());
    context.child("moves").spawn(move |_| async move {
        loop {
            let changed = ledger.changed();
            federation.follow(&ledger.get().chain.0);
            let seats = federation.guardian_ids().zip(federation.join_numbers());
            let listed = seats.filter(|(_, number)| *number >= overridden);
            for sites in listed.map(|(seat, _)| federation.sites(seat)) {
                let addresses = Vec::from_iter(sites.iter().map(|it| it.peer_address.clone()));
                if let Err(error) = links.readdress(sites[0].identity, &addresses) {
                    tracing::warn!(%error, "a guardian has moved to an address that cannot be dialled");
                }
            }
            changed.await;
        }
    });
}

/// Starts the network among the guardians of the data folder's era. A newcomer first waits for its seat.
pub async fn connect<E: Runtime, R: Board>(
    context: &E,
    setup: &Setup<R>,
) -> Result<Channels<Outbox<peers::Sender<E>>, peers::Receiver>, Error> {
    let who = (&*setup.federation, &*setup.keys);
    let sources = (&setup.reserve, &setup.controls.eras);
    recovery_io::era::handover::enter(context, who, &setup.folder, sources).await?;
    let config = peers::Config {
        namespace: setup.federation.id().0.to_vec(),
        identity: setup.keys.identity.clone(),
        listen: setup.listen_peers,
        roster: addresses(&setup.federation, setup.peers.as_deref()),
        message_bytes_max: (ordering::MESSAGE_BYTES_MAX as u32).max(transfer::MESSAGE_BYTES_MAX),
    };
    let networks = peers::networks(context.child("peers"), config, &setup.controls.links)?;
    let mut networks: [_; 2] = networks.map(|(network, _)| network);
    follow_moves(context, setup);
    let me = keys::to_peer(&setup.keys.identity.public())?;
    let others: Vec<_> = harbormint_ordering::roster(&setup.federation)?
        .into_iter()
        .filter(|it| *it != me)
        .collect();
    let mut numbers = 0..;
    let mut register = |tariff: Tariff, class: Class| {
        let number = numbers.next().expect("it has no end");
        let (sender, receiver) = networks[class as usize].register(number, tariff.quota);
        (Outbox::new(sender, &others, tariff), receiver)
    };
    let channels = Channels {
        ordering: tariffs(setup.federation.n(), setup.memory).map(|tariff| {
            let carries_batches = tariff.message_bytes_max == ordering::MESSAGE_BYTES_MAX;
            register(tariff, if carries_batches { Class::Bulk } else { Class::Votes })
        }),
        checkpoints: register(wire::TARIFF, Class::Bulk),
        transfer: register(TRANSFER_TARIFF, Class::Bulk),
        receipts: register(recovery_io::peers::TARIFF, Class::Votes),
    };
    networks.into_iter().for_each(|network| drop(network.start()));
    Ok(channels)
}

impl<S, R: Receiver<PublicKey = PeerKey>> Channels<S, R> {
    /// Puts every channel behind one policer.
    pub(crate) fn guard(
        self,
        context: &impl Runtime,
        roster: &[PeerKey],
        memory: Memory,
    ) -> Channels<S, Inbox> {
        let policer = Policer::new(context.child("policer"), roster.to_vec());
        let guard = |(sender, receiver), tariff| {
            (sender, policer.guard(context.child("policer"), tariff, receiver))
        };
        let mut tariffs = tariffs(roster.len(), memory).into_iter();
        Channels {
            ordering: self.ordering.map(|it| guard(it, tariffs.next().expect("one for each"))),
            checkpoints: guard(self.checkpoints, wire::TARIFF),
            transfer: guard(self.transfer, TRANSFER_TARIFF),
            receipts: guard(self.receipts, recovery_io::peers::TARIFF),
        }
    }
}

impl<S: Sender<PublicKey = PeerKey>> Channels<S, Inbox> {
    /// Waits until `needed` guardians run this version at once, this one included. No other can connect.
    ///
    /// It uses ordering's channel for small messages, where running peers report all the time.
    pub(crate) async fn hear_quorum(&mut self, clock: &impl Clock, needed: usize) {
        let [.., (sender, inbox)] = &mut self.ordering;
        let heartbeat = Timing::default().heartbeat;
        let call = async {
            loop {
                sender.send(Recipients::All, encode(&Control::Probe(0)), false);
                clock.sleep(heartbeat).await;
            }
        };
        let listen = async {
            let (mut last_heard, mut shown) = (BTreeMap::new(), 0);
            while last_heard.len() + 1 < needed {
                let upgraded = last_heard.len() + 1;
                if std::mem::replace(&mut shown, upgraded) != upgraded {
                    info!(
                        upgraded,
                        needed,
                        "waiting for a quorum of this version before it upgrades its data folder"
                    );
                }
                select! {
                    received = inbox.recv() => match received {
                        Ok((peer, _)) => _ = last_heard.insert(peer, clock.current()),
                        Err(_) => return std::future::pending().await,
                    },
                    () = clock.sleep(heartbeat) => {},
                }
                // One that has fallen silent may have gone back to the old program.
                last_heard
                    .retain(|_, at| clock.current() < *at + heartbeat * SILENT_HEARTBEATS_MAX);
            }
        };
        select! {
            () = call => {},
            () = listen => {},
        }
    }
}
