//! Gives each server of a run a host of its own, on a network that carries real packets.

use std::{fmt, net::Ipv4Addr, sync::Arc};

use anyhow::Result;
use harbormint_protocol::GuardianId;
use harbormint_wan::{Conditions, Counts, Host, Wan, address};

use super::{End, Model};
use crate::{
    bench::{Hosts, Workload, results::Bytes},
    local::Node,
};

/// Clones share the network, which ends with the last of them.
#[derive(Clone)]
pub struct Packets {
    wan: Arc<Wan>,
    /// By the number of their host.
    sites: Arc<[Site]>,
}

/// What one host runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    /// The process of a guardian, a gateway or the reserve.
    Server(Node),
    /// Racers and strangers, who call guardians as gateways do.
    DirectClients,
    /// The members, and the benchmark's own questions to the servers.
    Members,
}

impl Packets {
    /// Makes the hosts, and moves this thread for good to the one that has the members.
    pub fn new(workload: &Workload, gateways: usize) -> Result<Self> {
        let guardians = (0..workload.guardians as u8).map(GuardianId).map(Node::Guardian);
        let nodes = guardians.chain((0..gateways).map(Node::Gateway)).chain([Node::Reserve]);
        let sites: Arc<[_]> =
            nodes.map(Site::Server).chain([Site::DirectClients, Site::Members]).collect();
        let links = sites.iter().map(|site| site.guardian().and(workload.network.link_mbit_s));
        let packets = Self { wan: Arc::new(Wan::new(links)?), sites };
        packets.host(Site::Members).enter()?;
        Ok(packets)
    }

    /// The network itself.
    pub fn wan(&self) -> &Wan {
        &self.wan
    }

    /// The servers' addresses.
    pub fn hosts(&self) -> Hosts {
        let mut hosts = Hosts {
            guardians: Vec::new(),
            gateways: Vec::new(),
            reserve: String::new(),
            workers: Vec::new(),
        };
        for site in self.sites.iter() {
            let address = self.address(*site, 0).to_string();
            match site {
                Site::Server(Node::Guardian(_)) => hosts.guardians.push(address),
                Site::Server(Node::Gateway(_)) => hosts.gateways.push(address),
                Site::Server(Node::Reserve) => hosts.reserve = address,
                Site::Server(Node::Worker(..)) | Site::DirectClients | Site::Members => {}
            }
        }
        hosts
    }

    pub(crate) fn address(&self, site: Site, nth: u8) -> Ipv4Addr {
        address(self.number(site), nth)
    }

    pub(crate) fn host(&self, site: Site) -> &Host {
        self.wan.host(self.number(site))
    }

    /// What has crossed a server's link.
    pub(crate) fn bytes(&self, node: Node) -> Bytes {
        let [sent, received] = self.wan.bytes(self.number(Site::Server(node)));
        Bytes { sent: sent as f64, received: received as f64 }
    }

    pub(crate) fn counts(&self) -> Result<Counts> {
        self.wan.counts()
    }

    pub(super) fn follow(&self, model: &Model) {
        for (sender, from) in self.sites.iter().enumerate() {
            for (receiver, to) in self.sites.iter().enumerate() {
                self.wan.set(sender, receiver, conditions(model, *from, *to));
            }
        }
    }

    /// A worker shares its guardian's host.
    fn number(&self, site: Site) -> usize {
        if let Site::Server(Node::Worker(guardian, _)) = site {
            return self.number(Site::Server(Node::Guardian(guardian)));
        }
        self.sites.iter().position(|it| *it == site).expect("every part has a host")
    }
}

impl Site {
    /// Does `work` on this site's host, or just here if the run has no real packets.
    pub fn run<T: Send>(
        self,
        packets: Option<&Packets>,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        match packets {
            Some(packets) => packets.host(self).run(work),
            None => work(),
        }
    }

    fn end(self) -> End {
        match self {
            Self::Server(Node::Guardian(id)) => End::Guardian(id),
            Self::Server(Node::Reserve) => End::Reserve,
            _ => End::Client,
        }
    }

    fn guardian(self) -> Option<GuardianId> {
        if let Self::Server(Node::Guardian(id)) = self { Some(id) } else { None }
    }
}

impl fmt::Debug for Packets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.sites.fmt(f)
    }
}

fn conditions(model: &Model, from: Site, to: Site) -> Conditions {
    if [from, to].contains(&Site::Members) && from.guardian().or(to.guardian()).is_some() {
        // Watching a guardian must neither use up its link nor fail with it.
        Conditions { is_out_of_band: true, ..Conditions::default() }
    } else {
        model.conditions(from.end(), to.end())
    }
}
