//! The `slow_cpu` and `slow_disk` faults, and how often they held a guardian up.

use anyhow::Result;
use harbormint_protocol::GuardianId;

use super::Servers;
use crate::{
    bench::workload::{Fault, FaultKind},
    local::{Node, SlowDisk},
};

impl Servers<'_> {
    /// Gives `guardian` a disk that can be slowed, if any fault may do that.
    pub(super) fn prepare_disk(&mut self, guardian: GuardianId) -> Result<()> {
        if self.setup.workload.may_slow_disk_of(guardian) {
            let disk = self.disk(guardian).expect("it is here, and may be slowed");
            disk.install(self.processes.local.launch(Node::Guardian(guardian)))?;
        }
        Ok(())
    }

    /// Delays `guardian`'s syncs by what the faults that last now add up to.
    pub(super) fn set_disk(&self, guardian: GuardianId) -> Result<()> {
        let slowing = self.faults_of(guardian).filter(|fault| fault.kind == FaultKind::SlowDisk);
        let delay = slowing.filter_map(Fault::delay).sum();
        self.disk(guardian).map_or(Ok(()), |disk| disk.set_delay(delay))
    }

    /// Holds `guardian` to the fewest cores that a fault allows it now.
    pub(super) fn set_cores(&mut self, guardian: GuardianId) -> Result<()> {
        let cores = self.faults_of(guardian).filter_map(|fault| fault.cores).reduce(f64::min);
        self.processes.set_cores(Node::Guardian(guardian), cores)
    }

    /// Does nothing unless the fault that has just begun is one of these two.
    pub(super) fn begin_slowness(&mut self, number: usize) -> Result<()> {
        if self.seen.faults[&number].kind.slows_machines() {
            self.holdups_before.insert(number, self.holdups(number)?);
        }
        Ok(())
    }

    pub(super) fn end_slowness(&mut self, number: usize) -> Result<()> {
        if let Some(before) = self.holdups_before.remove(&number) {
            self.seen.effects.insert(number, self.holdups(number)? - before);
        }
        Ok(())
    }

    /// How often a fault's guardians on this machine have waited for what it slows.
    fn holdups(&self, number: usize) -> Result<u64> {
        let fault = &self.seen.faults[&number];
        let of = |&guardian: &GuardianId| match fault.kind {
            FaultKind::SlowDisk => self.disk(guardian).map_or(Ok(0), |disk| disk.delayed_syncs()),
            _ => Ok(self.processes.times_throttled(Node::Guardian(guardian))),
        };
        fault.guardians.iter().map(of).sum()
    }

    fn disk(&self, guardian: GuardianId) -> Option<SlowDisk> {
        let has_one =
            self.processes.is_here(guardian) && self.setup.workload.may_slow_disk_of(guardian);
        let name = format!("{}-disk", Node::Guardian(guardian));
        has_one.then(|| SlowDisk::new(self.folder.layout().root().join(name)))
    }
}
