//! The faults that hit the gateways and the reserve.

use anyhow::Result;

use super::Servers;
use crate::{bench::workload::FaultKind, local::Node};

impl Servers<'_> {
    /// Kills, pauses and starts this machine's gateways, as the faults that last now say.
    pub(super) fn reconcile_gateways(&mut self) -> Result<()> {
        let (workload, gateways) = (&self.setup.workload, self.gateways);
        for number in 0..gateways {
            let node = Node::Gateway(number);
            let hits = |fault| workload.gateway_hit_by(fault, gateways) == Some(number as u8);
            let [is_killed, is_paused] =
                [FaultKind::KillGateway, FaultKind::PauseGateway].map(|kind| {
                    self.note_hits(node, |it| hits(it) && workload.faults[it].kind == kind)
                });
            self.processes.set_node_paused(node, is_paused)?;
            match is_killed {
                true => self.processes.kill_node(node)?,
                false => _ = self.processes.start(node)?,
            }
        }
        Ok(())
    }

    /// Pauses and wakes the reserve, if it is on this machine.
    pub(super) fn reconcile_reserve(&mut self) -> Result<()> {
        let faults = &self.setup.workload.faults;
        let hits = |fault: usize| faults[fault].kind == FaultKind::PauseReserve;
        let is_hit = self.note_hits(Node::Reserve, hits);
        self.processes.set_node_paused(Node::Reserve, is_hit)
    }

    /// Whether any fault that lasts now `hits` the node. If that runs here, they have had an effect.
    fn note_hits(&mut self, node: Node, hits: impl Fn(usize) -> bool) -> bool {
        let faults: Vec<_> = self.active.iter().copied().filter(|fault| hits(*fault)).collect();
        if self.processes.nodes().contains(&node) {
            self.seen.effects.extend(faults.iter().map(|fault| (*fault, 1)));
        }
        !faults.is_empty()
    }
}
