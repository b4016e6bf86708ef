//! What all machines of a run must agree on, and what is each one's own.

use std::{
    collections::BTreeSet,
    fmt,
    net::{IpAddr, Ipv4Addr, ToSocketAddrs},
    path::PathBuf,
    str::FromStr,
};

use anyhow::{Context, Result, bail, ensure};
use harbormint_http2::Http2;
use harbormint_protocol::{Dealt, GuardianId};
use serde::{Deserialize, Serialize};

use super::{
    Packets, Seed, Workload,
    limits::{DRAIN_S, HEALING_S, STRANGERS},
    tls::Tls,
};
use crate::local::{GATEWAYS_MAX, Node, Ports};

/// All that a run's keys, notes and requests follow from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    /// What is run.
    pub workload: Workload,
    /// The root of all that is random.
    pub seed: Seed,
    /// How many load generators share the rate.
    pub generators: u8,
}

/// The host name or IP address of each server. Every server has ports of its own, so hosts may
/// repeat.
#[derive(Clone, Debug)]
pub struct Hosts {
    /// In roster order.
    pub guardians: Vec<String>,
    /// One for each gateway that is to run.
    pub gateways: Vec<String>,
    /// Of the reserve.
    pub reserve: String,
    /// Guardian by guardian. It is empty if the whole run is on one machine.
    pub workers: Vec<String>,
}

/// One machine's share of a run.
#[derive(Clone, Debug)]
pub struct Machine {
    /// The `harbormint` binary.
    pub program: PathBuf,
    /// Whether that [is the first release](super::is_first_release).
    pub is_first_release: bool,
    /// The `harbormint-lab` binary, which plays the guardians that cheat.
    pub lab: PathBuf,
    /// Where all servers are.
    pub hosts: Hosts,
    /// The block of ports, which is the same on every host.
    pub ports: Ports,
    /// What this machine plays.
    pub parts: BTreeSet<Part>,
    /// In here it makes a folder for its data.
    pub work_dir: PathBuf,
    /// Where to keep the record, if it is to be kept.
    pub record: Option<PathBuf>,
    /// Whether the network brings its own delay, loss and limits, so that `[network]` is not imitated.
    pub real_network: bool,
    /// The hosts that this machine has made, if the workload [needs them](Workload::needs_packets).
    pub packets: Option<Packets>,
    /// Whether something other than the workload may cause faults.
    pub outside_faults: bool,
    /// Whether the guardians list the gateways.
    pub lists_gateways: bool,
    /// How many connections each generator opens to the gateways. By default, enough for its rate.
    pub connections: Option<usize>,
    /// Each gateway here is stopped whenever it has used more.
    pub gateway_cores: Option<f64>,
}

/// A role in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Part {
    /// The reserve.
    Reserve,
    /// A guardian, with its end of the links to the others.
    Guardian(GuardianId),
    /// One of a guardian's workers, numbered from 0.
    Worker(GuardianId, u8),
    /// A gateway, numbered from 0.
    Gateway(u8),
    /// A load generator, numbered from 0.
    Generator(u8),
    /// The strangers at one address, numbered from 0. Only a workload with their floods has them.
    Strangers(u8),
}

impl Setup {
    /// Every part of the run.
    pub fn parts(&self, hosts: &Hosts) -> BTreeSet<Part> {
        let guardians = (0..self.workload.guardians as u8).map(GuardianId).map(Part::Guardian);
        let gateways = (0..hosts.gateways.len() as u8).map(Part::Gateway);
        let generators = (0..self.generators).map(Part::Generator);
        let strangers = (0..STRANGERS).filter(|_| self.workload.has_strangers());
        let clients = generators.chain(strangers.map(Part::Strangers));
        let workers = self.workload.all_workers().map(|(id, number)| Part::Worker(id, number));
        guardians.chain(workers).chain(gateways).chain(clients).chain([Part::Reserve]).collect()
    }

    /// The second of the run after which answers no longer count, and all faults end.
    pub(super) fn drained_s(&self) -> f64 {
        self.workload.seconds() + DRAIN_S
    }

    /// By when the mint must answer again, and every guardian be back.
    pub(super) fn healed_s(&self) -> f64 {
        self.drained_s() + HEALING_S.max(self.workload.expect.rejoin_s.unwrap_or(0.0))
    }

    pub(super) fn check(&self, machine: &Machine) -> Result<()> {
        let Machine { hosts, parts, packets, real_network, .. } = machine;
        ensure!(
            !self.workload.needs_packets() || packets.is_some() || *real_network,
            "`loss_percent`, `link_mbit_s` and `lossy` are imitated only on one machine: \
             leave out --parts, or give the machines such a network and pass --real-network"
        );
        if machine.is_first_release {
            super::first_release::check(&self.workload)?;
        }
        let guardians = self.workload.guardians;
        ensure!(hosts.guardians.len() == guardians, "the workload has {guardians} guardians");
        let workers = self.workload.all_workers().count();
        ensure!(
            hosts.workers.len() == workers
                || hosts.workers.is_empty() && *parts == self.parts(hosts),
            "the workload has {workers} workers, whose hosts --worker-hosts must list"
        );
        let gateways = 1..=GATEWAYS_MAX;
        ensure!(gateways.contains(&hosts.gateways.len()), "a run has 1 to {GATEWAYS_MAX} gateways");
        if let Some(count) = self.workload.gateways {
            ensure!(hosts.gateways.len() == count, "the workload has `gateways = {count}`");
        }
        ensure!(
            machine.gateway_cores.is_none_or(|cores| (0.01..=1024.0).contains(&cores)),
            "--gateway-cores must be from 0.01 to 1024"
        );
        ensure!(self.generators > 0, "a run needs a generator");
        let serves = parts.iter().any(|part| matches!(part, Part::Guardian(_) | Part::Gateway(_)));
        let floods = parts.iter().any(|part| part.strangers().is_some());
        ensure!(
            !(serves && floods) || *parts == self.parts(hosts),
            "strangers need a machine with no guardian or gateway, whose address they would share"
        );
        // Preparing takes minutes, and the other machines would wait in vain.
        if parts.iter().filter_map(Part::guardian).any(|it| self.workload.may_step_clock_of(it)) {
            crate::local::find_libfaketime()?;
        }
        if parts.iter().filter_map(Part::guardian).any(|it| self.workload.may_slow_disk_of(it)) {
            crate::local::find_compiler()?;
        }
        match parts.difference(&self.parts(hosts)).next() {
            Some(part) => bail!("this run has no {part}"),
            None => Ok(()),
        }
    }

    /// The federation's keys, and its file with these addresses.
    pub(super) fn deal(&self, Machine { hosts, ports, .. }: &Machine) -> Result<Dealt> {
        let rng = &mut self.seed.rng("keys", ());
        Ok(Dealt::new(self.workload.guardians, rng, |charter| {
            charter.reserve.url = format!("http://{}:{}", hosts.reserve, ports.reserve().port());
            for ((number, guardian), host) in
                (0..).zip(&mut charter.guardians).zip(&hosts.guardians)
            {
                let [peers, clients, http] = ports.guardian(GuardianId(number)).map(|at| at.port());
                guardian.peer_address = format!("{host}:{peers}");
                guardian.client_address = format!("{host}:{clients}");
                guardian.url = format!("http://{host}:{http}");
            }
        })?)
    }
}

impl Hosts {
    /// The IPv4 address of `host`. The servers of a run listen on no other.
    pub(super) fn look_up(host: &str) -> Result<IpAddr> {
        let found =
            (host, 0).to_socket_addrs().ok().and_then(|mut all| all.find(|it| it.is_ipv4()));
        Ok(found.with_context(|| format!("{host} has no IPv4 address"))?.ip())
    }

    /// Everything on this machine.
    pub fn loopback(guardians: usize, gateways: usize) -> Self {
        let here = String::from("127.0.0.1");
        Self {
            guardians: vec![here.clone(); guardians],
            gateways: vec![here.clone(); gateways],
            reserve: here,
            workers: Vec::new(),
        }
    }
}

impl Machine {
    /// Whether wallets can each call from an address of their own, which takes the loopback interface.
    pub(super) fn has_many_addresses(&self) -> bool {
        let is_here = |host: &String| host.parse().is_ok_and(|it: Ipv4Addr| it.is_loopback());
        self.hosts.gateways.iter().all(is_here)
    }

    /// The URL of a gateway, and a new connection to it.
    pub(super) fn gateway(&self, number: usize, tls: Option<&Tls>) -> Result<(String, Http2)> {
        let (host, port) = (&self.hosts.gateways[number], self.ports.gateway(number).port());
        let http = Http2::new(&format!("{host}:{port}"), tls.map(|tls| tls.certificate.der()));
        let scheme = if tls.is_some() { "https" } else { "http" };
        Ok((format!("{scheme}://{host}:{port}"), http.map_err(anyhow::Error::from_boxed)?))
    }
}

impl Part {
    /// Its process. Generators and strangers have none of their own.
    pub(super) fn node(self) -> Option<Node> {
        match self {
            Self::Reserve => Some(Node::Reserve),
            Self::Guardian(id) => Some(Node::Guardian(id)),
            Self::Worker(id, number) => Some(Node::Worker(id, number)),
            Self::Gateway(number) => Some(Node::Gateway(number.into())),
            Self::Generator(_) | Self::Strangers(_) => None,
        }
    }

    pub(super) fn guardian(&self) -> Option<GuardianId> {
        if let Self::Guardian(id) = *self { Some(id) } else { None }
    }

    /// The guardian that it is, or works for.
    pub(super) fn operator(&self) -> Option<GuardianId> {
        if let Self::Guardian(id) | Self::Worker(id, _) = *self { Some(id) } else { None }
    }

    pub(super) fn generator(&self) -> Option<u8> {
        if let Self::Generator(number) = *self { Some(number) } else { None }
    }

    pub(super) fn strangers(&self) -> Option<u8> {
        if let Self::Strangers(number) = *self { Some(number) } else { None }
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reserve => f.write_str("reserve"),
            Self::Guardian(id) => write!(f, "guardian-{id}"),
            Self::Worker(id, number) => write!(f, "worker-{id}-{number}"),
            Self::Gateway(number) => write!(f, "gateway-{number}"),
            Self::Generator(number) => write!(f, "generator-{number}"),
            Self::Strangers(number) => write!(f, "strangers-{number}"),
        }
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbered = || match text.split_once('-')? {
            ("guardian", number) => number.parse().ok().map(GuardianId).map(Self::Guardian),
            ("worker", numbers) => {
                let (id, number) = numbers.split_once('-')?;
                Some(Self::Worker(GuardianId(id.parse().ok()?), number.parse().ok()?))
            }
            ("gateway", number) => number.parse().ok().map(Self::Gateway),
            ("generator", number) => number.parse().ok().map(Self::Generator),
            ("strangers", number) => number.parse().ok().map(Self::Strangers),
            _ => None,
        };
        let part = if text == "reserve" { Some(Self::Reserve) } else { numbered() };
        part.context(
            "a part is `reserve`, `guardian-N`, `worker-N-K`, `gateway-N`, `generator-N` or `strangers-N`",
        )
    }
}

impl From<Part> for String {
    fn from(part: Part) -> Self {
        part.to_string()
    }
}

impl TryFrom<String> for Part {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}
