//! This machine's servers: started, stopped, frozen, throttled and metered.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use harbormint_client::gateway::Http;
use harbormint_http2::Http2;
use harbormint_protocol::GuardianId;
use reqwest::{Method, header::HeaderMap};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::{
    runtime::{Builder, Runtime},
    time::timeout,
};

use super::{meter::Meter, throttle::Throttle};
use crate::{
    bench::{
        Machine, Packets, Setup,
        limits::{FAULT_TICK, POLL_TIMEOUT, STOPPING},
        links::Site,
        results::Usage,
        tls::Tls,
    },
    local::{Local, Node},
};

/// Every operation leaves alone what is on another machine, or is in that state already.
pub struct Processes {
    pub local: Local,
    pub packets: Option<Packets>,
    /// The ways to the gateways, which may speak only TLS.
    gateways: BTreeMap<Node, Http2>,
    gateway_cores: Option<f64>,
    runtime: Runtime,
    meters: BTreeMap<Node, Meter>,
    paused: BTreeSet<Node>,
    throttles: BTreeMap<Node, Throttle>,
    is_measuring: bool,
}

impl Processes {
    pub fn new(mut local: Local, setup: &Setup, machine: &Machine) -> Result<Self> {
        let meters = machine.parts.iter().filter_map(|it| Some((it.node()?, Meter::new(*it))));
        let meters: BTreeMap<_, _> = meters.collect();
        let (tls, mut gateways) = (Tls::of(setup, &machine.hosts)?, BTreeMap::new());
        for &node in meters.keys() {
            let Node::Gateway(number) = node else { continue };
            gateways.insert(node, machine.gateway(number, tls.as_ref())?.1);
            if let Some(tls) = &tls {
                let flags = tls.install(local.layout().root())?;
                local.command_line(node).extend(flags);
            }
        }
        Ok(Self {
            local,
            packets: machine.packets.clone(),
            gateways,
            gateway_cores: machine.gateway_cores,
            runtime: Builder::new_multi_thread().worker_threads(1).enable_all().build()?,
            meters,
            paused: BTreeSet::new(),
            throttles: BTreeMap::new(),
            is_measuring: false,
        })
    }

    /// The body of a successful answer to `GET path`.
    pub fn get(&self, node: Node, path: &'static str) -> Option<String> {
        let Some(gateway) = self.gateways.get(&node) else {
            return self.beside(node, |local| local.get(node, path)).ok();
        };
        let call = gateway.call(Method::GET, path, HeaderMap::new(), Bytes::new());
        let response =
            self.runtime.block_on(async { timeout(POLL_TIMEOUT, call).await.ok()?.ok() })?;
        String::from_utf8(response.body.into()).ok().filter(|_| response.status == 200)
    }

    /// Runs `ask` on the host of `node`, since [`Local`] looks for every server on its own host.
    pub fn beside<T: Send>(
        &self,
        node: Node,
        ask: impl FnOnce(&Local) -> Result<T> + Send,
    ) -> Result<T> {
        Site::Server(node).run(self.packets.as_ref(), || ask(&self.local))
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.meters.keys().copied().collect()
    }

    pub fn is_here(&self, guardian: GuardianId) -> bool {
        self.meters.contains_key(&Node::Guardian(guardian))
    }

    /// Whether `guardian` runs on this machine, and is not paused.
    pub fn is_awake(&self, guardian: GuardianId) -> bool {
        let node = Node::Guardian(guardian);
        self.local.pid(node).is_some() && !self.paused.contains(&node)
    }

    /// Returns whether it had to be started.
    pub fn start(&mut self, node: Node) -> Result<bool> {
        let Some(meter) = self.meters.get_mut(&node) else { return Ok(false) };
        if self.local.pid(node).is_some() {
            return Ok(false);
        }
        meter.restart();
        Site::Server(node).run(self.packets.as_ref(), || self.local.start(node))?;
        self.hold_gateway(node).map(|()| true)
    }

    fn hold_gateway(&mut self, node: Node) -> Result<()> {
        let cores = self.gateway_cores.filter(|_| matches!(node, Node::Gateway(_)));
        cores.map_or(Ok(()), |_| self.set_cores(node, cores))
    }

    /// Ends them at the same moment.
    pub fn kill(&mut self, guardians: &[GuardianId]) -> Result<()> {
        guardians.iter().for_each(|guardian| self.read_meter(Node::Guardian(*guardian)));
        // Waiting for a large process to be gone takes a while, in which the others must not act.
        guardians.iter().try_for_each(|guardian| self.set_paused(*guardian, true))?;
        guardians.iter().try_for_each(|guardian| self.kill_node(Node::Guardian(*guardian)))
    }

    /// Sends them SIGTERM, and waits until they have ended. Returns how many were running here.
    pub fn terminate(&mut self, guardians: &[GuardianId]) -> Result<usize> {
        self.local.check_running()?;
        let nodes = guardians.iter().copied().map(Node::Guardian);
        let running: BTreeMap<_, _> = nodes.filter_map(|it| Some((it, self.pid(it)?))).collect();
        for &node in running.keys() {
            self.set_cores(node, None)?;
            self.read_meter(node);
            self.set_node_paused(node, false)?;
        }
        running.values().try_for_each(|pid| kill_process(*pid, Signal::TERM))?;
        for (node, pid) in &running {
            wait_until_terminated(*pid).context(*node)?;
        }
        for node in self.local.take_ended() {
            ensure!(running.contains_key(&node), "{node} has ended by itself");
        }
        Ok(running.len())
    }

    /// Lets `node` use only so many cores, until it ends or is paused.
    pub fn set_cores(&mut self, node: Node, cores: Option<f64>) -> Result<()> {
        let pid = self.pid(node).filter(|_| !self.paused.contains(&node));
        self.throttles.entry(node).or_default().set(pid.zip(cores))
    }

    /// How often `node` has had to wait for its cores.
    pub fn times_throttled(&self, node: Node) -> u64 {
        self.throttles.get(&node).map_or(0, Throttle::stops)
    }

    fn pid(&self, node: Node) -> Option<Pid> {
        Pid::from_raw(self.local.pid(node)?.cast_signed())
    }

    pub fn kill_node(&mut self, node: Node) -> Result<()> {
        if self.local.pid(node).is_none() {
            return Ok(());
        }
        self.set_cores(node, None)?;
        self.read_meter(node);
        self.paused.remove(&node);
        self.local.kill(node)
    }

    pub fn set_paused(&mut self, guardian: GuardianId, paused: bool) -> Result<()> {
        self.set_node_paused(Node::Guardian(guardian), paused)
    }

    pub fn set_node_paused(&mut self, node: Node, paused: bool) -> Result<()> {
        match self.local.pid(node) {
            Some(_) if paused && self.paused.insert(node) => {
                // A throttle would wake it.
                self.set_cores(node, None)?;
                self.local.begin_pause(node)
            }
            Some(_) if !paused && self.paused.remove(&node) => {
                self.local.resume(node)?;
                self.hold_gateway(node)
            }
            _ => Ok(()),
        }
    }

    /// Says whether CPU time counts from now on.
    pub fn set_measuring(&mut self, is_measuring: bool) {
        if is_measuring != self.is_measuring {
            self.nodes().into_iter().for_each(|node| self.read_meter(node));
            self.is_measuring = is_measuring;
        }
    }

    pub fn usage(&mut self) -> Vec<Usage> {
        self.nodes().into_iter().for_each(|node| self.read_meter(node));
        let usage = |(node, meter): (&Node, &Meter)| meter.usage(&self.local.layout().log(*node));
        self.meters.iter().map(usage).collect()
    }

    fn read_meter(&mut self, node: Node) {
        let pid = self.local.pid(node);
        let has_metrics = matches!(node, Node::Guardian(_) | Node::Gateway(_));
        let can_tell = pid.is_some() && has_metrics && !self.paused.contains(&node);
        let metrics = can_tell.then(|| self.get(node, "/metrics")).flatten();
        let Some(meter) = self.meters.get_mut(&node) else { return };
        if let Some(packets) = self.packets.as_ref().filter(|_| !matches!(node, Node::Worker(..))) {
            meter.read_link(packets.bytes(node), self.is_measuring);
        }
        if let Some(pid) = pid {
            meter.read(pid, metrics.as_deref(), self.is_measuring);
        }
    }
}

/// Leaves the process for its owner to reap.
fn wait_until_terminated(pid: Pid) -> Result<()> {
    let began = Instant::now();
    let look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    loop {
        if let Some(end) = waitid(WaitId::Pid(pid), look)? {
            let is_clean = end.exit_status() == Some(0)
                || end.terminating_signal() == Some(Signal::TERM.as_raw());
            ensure!(is_clean, "it crashed after SIGTERM");
            return Ok(());
        }
        ensure!(began.elapsed() < STOPPING, "it still runs {} s after SIGTERM", STOPPING.as_secs());
        thread::sleep(FAULT_TICK);
    }
}
