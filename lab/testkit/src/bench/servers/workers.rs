//! The guardians' workers, and the faults that hit them.

use anyhow::Result;
use harbormint_protocol::GuardianId;

use super::Servers;
use crate::{bench::workload::FaultKind, local::Node};

impl Servers<'_> {
    /// Has a worker dial its guardian past any proxy, since their link is perfect.
    pub(super) fn aim_worker(
        &mut self,
        worker: Node,
        guardian: GuardianId,
        host: &str,
        is_proxied: bool,
    ) {
        let address = self.address_for_workers(guardian, host, is_proxied);
        self.processes.local.command_line(worker).extend(["--address".into(), address.into()]);
    }

    pub fn address_for_workers(
        &self,
        guardian: GuardianId,
        host: &str,
        is_proxied: bool,
    ) -> String {
        let ports = if is_proxied { &self.spare_ports } else { self.processes.local.ports() };
        format!("{host}:{}", ports.guardian(guardian)[1].port())
    }

    /// Whether each guardian that runs here has all its workers.
    pub(super) fn have_workers_joined(&self) -> bool {
        let has_all = |guardian: GuardianId| {
            let line = format!("_workers_connected {}", self.setup.workload.workers_of(guardian));
            let metrics = self.processes.get(Node::Guardian(guardian), "/metrics");
            metrics.is_some_and(|it| it.lines().any(|it| it.ends_with(&line)))
        };
        let guardians = self.processes.local.federation().guardian_ids();
        guardians
            .filter(|it| self.setup.workload.workers_of(*it) > 0 && self.processes.is_awake(*it))
            .all(has_all)
    }

    /// Kills, pauses, starts and wakes this machine's workers, as the faults that last now say.
    pub(super) fn reconcile_workers(&mut self) -> Result<()> {
        for node in self.processes.nodes() {
            let Node::Worker(guardian, number) = node else { continue };
            let workload = &self.setup.workload;
            let hits = |fault: &&usize| {
                self.seen.faults[*fault].guardians.contains(&guardian)
                    && workload.worker_hit_by(**fault, guardian) == Some(number)
            };
            let fault = self.active.iter().find(hits).copied();
            if let Some(fault) = fault.filter(|_| self.processes.local.pid(node).is_some()) {
                self.seen.effects.insert(fault, 1);
            }
            match fault.map(|fault| workload.faults[fault].kind) {
                Some(FaultKind::KillWorker) => self.processes.kill_node(node)?,
                kind => {
                    self.processes.start(node)?;
                    self.processes.set_node_paused(node, kind.is_some())?;
                }
            }
        }
        Ok(())
    }
}
