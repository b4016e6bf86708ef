//! A network that delays, loses and partitions, and that records every vote sent.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::DecodeExt as _;
use commonware_consensus::Viewable as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_macros::select;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{
    Clock as _, IoBuf, IoBufs, Spawner as _, Supervisor as _, deterministic::Context,
};
use commonware_utils::sync::{Mutex, MutexGuard};
use rand::RngExt as _;
use tokio::sync::{Notify, mpsc};

use crate::{CHANNEL_COUNT, Channels, MESSAGE_BYTES_MAX, Vote, split_era_tag};

pub const VOTES: usize = 0;
pub const CERTIFICATES: usize = 1;
pub const RESOLVER: usize = 2;
pub const BULK: usize = 3;
pub const CONTROL: usize = 4;

/// `from` and `to` are nodes. Twins are two nodes that are one guardian.
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub channel: usize,
    pub bytes: Bytes,
}

type Queue = mpsc::Sender<Message<PublicKey>>;

#[derive(Clone)]
pub struct Network(Arc<(Mutex<Links>, Notify)>);

pub struct Links {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss: f64,
    /// Pairs of nodes where the first cannot reach the second.
    pub cut: BTreeSet<(usize, usize)>,
    /// Pairs where the first's packets to the second wait until then, as TCP makes them after a loss.
    pub held: BTreeMap<(usize, usize), SystemTime>,
    /// Nodes whose packets take so much longer.
    pub far: BTreeMap<usize, Duration>,
    /// Nodes whose link takes so long to bring a MiB of bulk data.
    pub narrow: BTreeMap<usize, Duration>,
    /// Whether votes and all else take their turn on such a link too.
    pub narrow_for_all: bool,
    /// Pairs whose connection takes so long to carry a MiB, as TCP does at a steady loss.
    pub thin: BTreeMap<(usize, usize), Duration>,
    /// Whether small messages pass the bulk data on such a connection. They take its time even so.
    pub votes_pass: bool,
    /// Bulk messages to these nodes keep their senders' room while they are here, as behind a full socket.
    pub unsent: BTreeMap<usize, Vec<IoBuf>>,
    /// May alter a packet, or return false to drop it.
    pub tamper: Box<dyn FnMut(&mut Packet) -> bool + Send>,
    /// Every different vote, by the node that sent it and its view.
    pub votes: BTreeMap<(usize, u64), BTreeSet<Bytes>>,
    context: Context,
    nodes: BTreeMap<usize, (PublicKey, Vec<Queue>)>,
    in_flight: BTreeMap<(SystemTime, u64), Packet>,
    busy_until: BTreeMap<usize, SystemTime>,
    thin_busy_until: BTreeMap<(usize, usize), SystemTime>,
    sent: u64,
}

impl Network {
    pub fn start(context: Context, delay: Duration) -> Self {
        let links = Links {
            delay,
            jitter: Duration::from_millis(1),
            loss: 0.0,
            cut: BTreeSet::new(),
            held: BTreeMap::new(),
            far: BTreeMap::new(),
            narrow: BTreeMap::new(),
            narrow_for_all: false,
            tamper: Box::new(|_| true),
            votes: BTreeMap::new(),
            context: context.child("links"),
            nodes: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            busy_until: BTreeMap::new(),
            thin: BTreeMap::new(),
            votes_pass: false,
            unsent: BTreeMap::new(),
            thin_busy_until: BTreeMap::new(),
            sent: 0,
        };
        let network = Self(Arc::new((Mutex::new(links), Notify::new())));
        let carrier = network.clone();
        context.spawn(|context| async move {
            loop {
                let next = carrier.links().deliver(context.current());
                select! {
                    () = carrier.0.1.notified() => {},
                    () = context.sleep_until(next) => {},
                }
            }
        });
        network
    }

    pub fn links(&self) -> MutexGuard<'_, Links> {
        self.0.0.lock()
    }

    pub fn connect(&self, node: usize, key: PublicKey) -> Channels<Port, Inlet> {
        let mut queues = Vec::new();
        let channels = std::array::from_fn::<_, CHANNEL_COUNT, _>(|channel| {
            let (queue, inlet) = mpsc::channel(1024);
            queues.push(queue);
            (self.port(node, channel), Inlet(inlet))
        });
        self.links().nodes.insert(node, (key, queues));
        channels
    }

    pub fn port(&self, node: usize, channel: usize) -> Port {
        Port { network: self.clone(), node, channel, recipients: Recipients::All }
    }
}

impl Links {
    /// Drops those packets on their way for which `is_lost`.
    pub fn recall(&mut self, is_lost: impl Fn(&Packet) -> bool) {
        self.in_flight.retain(|_, packet| !is_lost(packet));
    }

    /// Returns when to call again.
    fn deliver(&mut self, now: SystemTime) -> SystemTime {
        while let Some(first) = self.in_flight.first_entry() {
            if first.key().0 > now {
                return first.key().0;
            }
            let Packet { from, to, channel, bytes } = first.remove();
            let _ =
                self.nodes[&to].1[channel].try_send((self.nodes[&from].0.clone(), bytes.into()));
        }
        now + Duration::from_secs(1)
    }

    fn send(&mut self, mut packet: Packet) {
        if !self.cut.contains(&(packet.from, packet.to))
            && !self.context.random_bool(self.loss)
            && (self.tamper)(&mut packet)
        {
            let jitter = self.context.random_range(0..=self.jitter.as_millis() as u64);
            let (now, held) = (self.context.current(), self.held.get(&(packet.from, packet.to)));
            let mut departure = held.map_or(now, |until| now.max(*until));
            let queues = self.narrow_for_all || packet.channel == BULK;
            if let Some(per_mib) = self.narrow.get(&packet.to).filter(|_| queues) {
                let busy_until = self.busy_until.entry(packet.to).or_insert(now);
                let takes = *per_mib * packet.bytes.len() as u32 / (1 << 20);
                departure = departure.max(*busy_until) + takes;
                *busy_until = departure;
            }
            if let Some(per_mib) = self.thin.get(&(packet.from, packet.to)) {
                let busy_until =
                    self.thin_busy_until.entry((packet.from, packet.to)).or_insert(now);
                let takes = *per_mib * packet.bytes.len() as u32 / (1 << 20);
                *busy_until = departure.max(*busy_until) + takes;
                let passes = self.votes_pass && packet.channel != BULK;
                departure = if passes { departure + takes } else { *busy_until };
            }
            let delay = self.delay + self.far.get(&packet.from).copied().unwrap_or_default();
            let arrival = departure + delay + Duration::from_millis(jitter);
            self.sent += 1;
            self.in_flight.insert((arrival, self.sent), packet);
        }
    }
}

#[derive(Clone)]
pub struct Port {
    network: Network,
    node: usize,
    channel: usize,
    recipients: Recipients<PublicKey>,
}

impl LimitedSender for Port {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        Ok(Self { recipients, ..self.clone() })
    }
}

impl CheckedSender for Port {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        match &self.recipients {
            Recipients::All => self.network.links().nodes.values().map(|it| it.0.clone()).collect(),
            Recipients::Some(keys) => keys.clone(),
            Recipients::One(key) => vec![key.clone()],
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let message = message.into().coalesce();
        // As a socket does, so that the sender has its room back while the bytes travel.
        let bytes = Bytes::copy_from_slice(message.as_ref());
        assert!(bytes.len() <= MESSAGE_BYTES_MAX);
        let (recipients, from, channel) = (self.recipients(), self.node, self.channel);
        let mut links = self.network.links();
        if channel == VOTES {
            let vote = bytes.slice_ref(split_era_tag(&bytes).1);
            let view = Vote::decode(vote.clone()).unwrap().view().get();
            links.votes.entry((from, view)).or_default().insert(vote);
        }
        let own = &links.nodes[&from].0;
        let nodes =
            links.nodes.iter().filter(|(_, (key, _))| key != own && recipients.contains(key));
        for to in nodes.map(|(node, _)| *node).collect::<Vec<_>>() {
            if let Some(unsent) = links.unsent.get_mut(&to).filter(|_| channel == BULK) {
                unsent.push(message.clone());
            }
            links.send(Packet { from, to, channel, bytes: bytes.clone() });
        }
        self.network.0.1.notify_one();
        Unreliable::new(Feedback::Ok)
    }
}

#[derive(Debug)]
pub struct Inlet(mpsc::Receiver<Message<PublicKey>>);

impl Receiver for Inlet {
    type Error = std::io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> std::io::Result<Message<PublicKey>> {
        self.0.recv().await.ok_or(std::io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::new(self.0.max_capacity()).unwrap()
    }
}
