//! The emulated network: TCP proxies that delay, cut and cap what guardians send and receive, so
//! that no guardian needs a switch for it. No packet is ever lost.
//!
//! This file decides what happens to a byte, `cap` is a link of limited rate, and `proxy` moves the bytes.

mod cap;
mod proxy;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use harbormint_protocol::GuardianId;
use tokio::sync::watch;

use self::cap::Cap;
use crate::bench::workload::Network;

/// The state of this machine's links. Clones share it.
#[derive(Clone)]
pub struct Links {
    network: Network,
    /// Of the guardians on this machine, if their links are capped.
    caps: Arc<BTreeMap<GuardianId, Duplex>>,
    /// By the number of the fault that caused them.
    troubles: Arc<watch::Sender<BTreeMap<usize, Trouble>>>,
}

/// What a fault does to the links.
pub enum Trouble {
    /// These guardians reach each other and clients, but no other guardian.
    Partition(Vec<GuardianId>),
    /// All that these guardians send takes this much longer.
    Slow(Vec<GuardianId>, Duration),
}

/// One end of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Guardian(GuardianId),
    /// A gateway, a racer or a stranger.
    Client,
    /// The proxy of a guardian on another machine. It delays and cuts both directions itself.
    Proxy,
}

/// One guardian's link. Each direction has the whole rate.
struct Duplex {
    sent: Cap,
    received: Cap,
}

impl Links {
    /// `here` are the guardians on this machine.
    pub fn new(network: Network, here: impl IntoIterator<Item = GuardianId>) -> Self {
        let duplex = |mbit_s| Duplex { sent: Cap::new(mbit_s), received: Cap::new(mbit_s) };
        let caps = here.into_iter().filter_map(|id| Some((id, duplex(network.link_mbit_s?))));
        Self { network, caps: Arc::new(caps.collect()), troubles: Arc::default() }
    }

    pub fn begin(&self, fault: usize, trouble: Trouble) {
        self.troubles.send_modify(|troubles| drop(troubles.insert(fault, trouble)));
    }

    pub fn end(&self, fault: usize) {
        self.troubles.send_modify(|troubles| drop(troubles.remove(&fault)));
    }

    /// The caps on this machine that a byte from `from` to `to` must pass.
    fn caps(&self, from: End, to: End) -> Vec<&Cap> {
        let link = |end| if let End::Guardian(id) = end { self.caps.get(&id) } else { None };
        let (sent, received) = (link(from).map(|it| &it.sent), link(to).map(|it| &it.received));
        sent.into_iter().chain(received).collect()
    }

    /// How long a byte that leaves now is under way, if it meets no queue.
    ///
    /// A client's whole round trip is put on the way back. That only shifts all clients' clocks
    /// alike, and the proxy need not hold what thousands of strangers send without end.
    fn delay(&self, from: End, to: End) -> Duration {
        let Network { round_trip_ms, gateway_round_trip_ms, jitter_ms, .. } = self.network;
        let End::Guardian(sender) = from else { return Duration::ZERO };
        let jitter_ms = rand::random::<f64>() * jitter_ms;
        let delay_ms = match to {
            End::Guardian(_) => (round_trip_ms + jitter_ms) / 2.0,
            End::Client if gateway_round_trip_ms > 0.0 => gateway_round_trip_ms + jitter_ms,
            End::Client => 0.0,
            End::Proxy => return Duration::ZERO,
        };
        let slowness: Duration = self.troubles.borrow().values().map(|t| t.delay(sender)).sum();
        Duration::from_secs_f64(delay_ms / 1000.0) + slowness
    }
}

impl Trouble {
    fn cuts(&self, from: End, to: End) -> bool {
        let (Self::Partition(side), End::Guardian(from), End::Guardian(to)) = (self, from, to)
        else {
            return false;
        };
        side.contains(&from) != side.contains(&to)
    }

    fn delay(&self, sender: GuardianId) -> Duration {
        match self {
            Self::Slow(slow, delay) if slow.contains(&sender) => *delay,
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests;
