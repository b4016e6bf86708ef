//! This machine's servers: started, stopped, frozen and metered.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use harbormint_protocol::GuardianId;

use super::meter::Meter;
use crate::{
    bench::{Machine, Packets, links::Site, results::Usage},
    local::{Local, Node},
};

/// Every operation leaves alone what is on another machine, or is in that state already.
pub struct Processes {
    pub local: Local,
    pub packets: Option<Packets>,
    meters: BTreeMap<Node, Meter>,
    paused: BTreeSet<Node>,
    is_measuring: bool,
}

impl Processes {
    pub fn new(local: Local, Machine { parts, packets, .. }: &Machine) -> Self {
        let meters = parts.iter().filter_map(|part| Some((part.node()?, Meter::new(*part))));
        Self {
            local,
            packets: packets.clone(),
            meters: meters.collect(),
            paused: BTreeSet::new(),
            is_measuring: false,
        }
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
        Site::Server(node).run(self.packets.as_ref(), || self.local.start(node)).map(|()| true)
    }

    /// Ends them at the same moment.
    pub fn kill(&mut self, guardians: &[GuardianId]) -> Result<()> {
        guardians.iter().for_each(|guardian| self.read_meter(Node::Guardian(*guardian)));
        // Waiting for a large process to be gone takes a while, in which the others must not act.
        guardians.iter().try_for_each(|guardian| self.set_paused(*guardian, true))?;
        for node in guardians.iter().copied().map(Node::Guardian) {
            if self.local.pid(node).is_some() {
                self.paused.remove(&node);
                self.local.kill(node)?;
            }
        }
        Ok(())
    }

    pub fn set_paused(&mut self, guardian: GuardianId, paused: bool) -> Result<()> {
        let node = Node::Guardian(guardian);
        match self.local.pid(node) {
            Some(_) if paused && self.paused.insert(node) => self.local.pause(node),
            Some(_) if !paused && self.paused.remove(&node) => self.local.resume(node),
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
        let Some(meter) = self.meters.get_mut(&node) else { return };
        if let Some(packets) = &self.packets {
            meter.read_link(packets.bytes(node), self.is_measuring);
        }
        let Some(pid) = self.local.pid(node) else { return };
        let can_tell = node != Node::Reserve && !self.paused.contains(&node);
        let metrics = can_tell.then(|| self.local.get(node, "/metrics").ok()).flatten();
        meter.read(pid, metrics.as_deref(), self.is_measuring);
    }
}
