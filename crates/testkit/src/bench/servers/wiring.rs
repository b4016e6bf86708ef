//! Puts proxies around this machine's guardians, but only where the workload needs them.
//!
//! A connection between guardians is delayed and cut on the dialer's machine. A guardian's cap is
//! kept on its own, which also has the proxy for its clients.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use harbormint_protocol::GuardianId;

use super::{Servers, links::End};
use crate::{bench::workload::Network, local::Node};

/// Places in [`Ports::guardian`](crate::local::Ports::guardian).
const PEERS_PORT: usize = 0;
const CLIENTS_PORT: usize = 1;

impl Servers<'_> {
    pub(super) fn wire(&mut self, guardian: GuardianId, network: Network) -> Result<()> {
        let (workload, is_capped) = (&self.setup.workload, network.link_mbit_s.is_some());
        if workload.hinders_peers(network) {
            self.proxy_dials(guardian, is_capped)?;
        }
        if is_capped {
            self.proxy_port(guardian, PEERS_PORT, End::Proxy)?;
        }
        if workload.hinders_clients(network) {
            self.proxy_port(guardian, CLIENTS_PORT, End::Client)?;
        }
        Ok(())
    }

    /// Has `guardian` dial each of its peers through a proxy.
    fn proxy_dials(&mut self, guardian: GuardianId, is_capped: bool) -> Result<()> {
        let roster = &self.processes.local.federation().charter().guardians;
        let mut proxies = Vec::new();
        for (peer, entry) in (0..).map(GuardianId).zip(roster) {
            // This proxy keeps the cap of a peer on the same machine, so it skips the peer's own.
            let address = match is_capped && self.processes.is_here(peer) {
                true => self.spare_ports.guardian(peer)[PEERS_PORT].to_string(),
                false => entry.peer_address.clone(),
            };
            let anywhere = (Ipv4Addr::LOCALHOST, 0).into();
            proxies.push(self.proxy(anywhere, End::Guardian(guardian), peer, address)?.to_string());
        }
        let flag = ["--peers".into(), proxies.join(",").into()];
        self.processes.local.command_line(Node::Guardian(guardian)).extend(flag);
        Ok(())
    }

    /// Moves one of `guardian`'s ports aside, and puts a proxy where `dialer` expects it.
    fn proxy_port(&mut self, guardian: GuardianId, port: usize, dialer: End) -> Result<()> {
        let public = self.processes.local.ports().guardian(guardian)[port];
        let hidden = self.spare_ports.guardian(guardian)[port].to_string();
        for argument in self.processes.local.command_line(Node::Guardian(guardian)) {
            if *argument == *public.to_string() {
                *argument = hidden.clone().into();
            }
        }
        self.proxy(public, dialer, guardian, hidden).map(drop)
    }

    fn proxy(
        &self,
        at: SocketAddr,
        dialer: End,
        target: GuardianId,
        address: String,
    ) -> Result<SocketAddr> {
        let _runtime = self.runtimes[target.index() % self.runtimes.len()].enter();
        Ok(self.links.proxy(at, dialer, target, address)?)
    }
}
