//! A wide-area network on one Linux machine, in which real packets are delayed, lost and queued.
//!
//! Each [`Host`] is a network namespace with the kernel's own TCP and UDP, an MTU of 1,500 bytes and
//! only CUBIC, as an ordinary user has on most systems. Its only device is a TUN, from which a thread carries IPv4 packets to the other hosts:
//!
//! ```text
//! sender ─▶ its uplink's queue ─▶ loss ─▶ delay ─▶ the receiver's downlink's queue ─▶ receiver
//! ```
//!
//! No route leads out, and the machine's own network is not touched. The namespaces have no names,
//! so each ends with the last process that uses it. This crate knows nothing of the mint.

mod forwarder;
mod host;
mod link;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
use commonware_utils::sync::Mutex;
use serde::{Deserialize, Serialize};

pub use self::host::{Host, address, claim_rights};
use self::{forwarder::Forwarder, link::Link};

/// Hosts, numbered from 0, and the paths between them. Dropping it ends the forwarding.
pub struct Wan {
    hosts: Arc<[Host]>,
    forwarders: Vec<Arc<Mutex<Forwarder>>>,
    threads: Vec<JoinHandle<()>>,
    is_over: Arc<AtomicBool>,
}

/// What happens to packets from one host to another. By default, nothing.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// How long each is under way.
    pub delay: Duration,
    /// A random extra of up to this much. No packet overtakes another.
    pub jitter: Duration,
    /// The chance, from 0 to 1, that a packet is lost.
    pub loss: f64,
    /// Whether packets are spared both hosts' links, and are left out of their [`Counts`].
    pub is_out_of_band: bool,
    /// Counts the packets that meet this `loss`.
    pub exposure: Option<Arc<Exposure>>,
}

/// What one setting of [`Conditions::loss`] has done, on any number of paths.
#[derive(Debug, Default)]
pub struct Exposure {
    /// Packets that got through.
    pub passed: AtomicU64,
    /// Packets that did not.
    pub lost: AtomicU64,
}

/// What became of packets.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// All that were sent.
    pub sent: u64,
    /// Those that [`Conditions::loss`] took.
    pub lost: u64,
    /// Those that found a link's queue full.
    pub overflowed: u64,
    /// Those that this machine was too busy to carry within 10 ms of their time.
    pub late: u64,
    /// Those that it was too busy to carry at all.
    pub missed: u64,
}

impl Wan {
    /// Makes one host for each of `links_mbit_s`: the most that it sends, and that it receives.
    ///
    /// Without root, call [`claim_rights`] first.
    pub fn new(links_mbit_s: impl IntoIterator<Item = Option<f64>>) -> Result<Self> {
        let hosts = links_mbit_s.into_iter().enumerate();
        let hosts = hosts.map(|(number, mbit_s)| Host::new(number, Link::new(mbit_s)));
        let hosts: Arc<[Host]> = hosts.collect::<Result<_>>().context(host::REQUIREMENTS)?;
        let (forwarders, threads, is_over) = Default::default();
        let mut wan = Self { hosts, forwarders, threads, is_over };
        for number in 0..wan.hosts.len() {
            let forwarder = Arc::new(Mutex::new(Forwarder::new(wan.hosts.clone(), number)));
            wan.forwarders.push(forwarder.clone());
            let is_over = wan.is_over.clone();
            let thread = thread::Builder::new().name("wan".into());
            wan.threads.push(thread.spawn(move || forwarder::run(&forwarder, &is_over))?);
        }
        Ok(wan)
    }

    /// Lets sockets that connect from now on ask for another congestion control than CUBIC.
    pub fn allow_bbr(&self) -> Result<()> {
        let mut hosts = self.hosts.iter().enumerate();
        hosts.try_for_each(|(number, host)| host.run(|| host::set_route(number, "cubic")))
    }

    /// Has all UDP packets dropped from now on, as by a firewall, or no longer.
    pub fn block_udp(&self, is_blocked: bool) {
        self.lose_udp(is_blocked.into());
    }

    /// Has this share of all UDP packets dropped from now on, as by a firewall that throttles them.
    pub fn lose_udp(&self, share: f64) {
        self.forwarders.iter().for_each(|it| it.lock().udp_loss = share);
    }

    /// Has longer UDP packets dropped in silence from now on, as by a tunnel that fits only TCP to its MTU.
    pub fn narrow_udp(&self, bytes_max: usize) {
        self.forwarders.iter().for_each(|it| it.lock().udp_bytes_max = bytes_max);
    }

    /// One of the hosts.
    pub fn host(&self, number: usize) -> &Host {
        &self.hosts[number]
    }

    /// Sets the conditions for the packets that are sent from now on, in one direction.
    pub fn set(&self, from: usize, to: usize, conditions: Conditions) {
        self.forwarders[from].lock().set(to, conditions);
    }

    /// The bytes that a host has sent and received, with their IP headers.
    pub fn bytes(&self, number: usize) -> [u64; 2] {
        let Host { uplink, downlink, .. } = &self.hosts[number];
        [uplink, downlink].map(|link| link.lock().bytes)
    }

    /// Of all hosts together.
    pub fn counts(&self) -> Result<Counts> {
        let mut all = Counts::default();
        for (host, forwarder) in self.hosts.iter().zip(&self.forwarders) {
            let Counts { sent, lost, overflowed, late, missed } = forwarder.lock().counts;
            let unread = host.unread_packets()?;
            all.sent += sent + unread;
            all.lost += lost;
            all.overflowed += overflowed;
            all.late += late;
            all.missed += missed + unread;
        }
        Ok(all)
    }
}

impl Drop for Wan {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
