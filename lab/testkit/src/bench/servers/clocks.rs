//! The `clock_step` fault: sets guardians' wall clocks, and makes sure that they saw it.

use anyhow::{Result, bail};
use harbormint_protocol::GuardianId;

use super::Servers;
use crate::local::{FakeClocks, Node};

impl Servers<'_> {
    /// Has `guardian` run under libfaketime, if any fault may step its clock.
    pub(super) fn prepare_clock(&mut self, guardian: GuardianId) -> Result<()> {
        if self.setup.workload.may_step_clock_of(guardian) {
            self.processes.local.fake_clock(Node::Guardian(guardian))?;
        }
        Ok(())
    }

    /// Sets `guardian`'s clock to what the steps that last now add up to.
    pub(super) fn set_clock(&self, guardian: GuardianId) -> Result<()> {
        self.processes.local.set_clock(Node::Guardian(guardian), self.ahead_s(guardian))
    }

    /// Asks the guardians that have yet to show a step which lasts now.
    pub(super) fn confirm_steps(&mut self) {
        for (number, guardian) in self.unconfirmed_steps() {
            let (node, ahead_s) = (Node::Guardian(guardian), self.ahead_s(guardian));
            if self.active.contains(&number)
                && self.processes.is_awake(guardian)
                && self
                    .processes
                    .beside(node, |it| it.is_clock_ahead_by(node, ahead_s))
                    .unwrap_or(false)
            {
                self.confirmed_steps.insert((number, guardian));
            }
        }
    }

    /// Fails if a step has done nothing.
    pub(super) fn check_steps(&self) -> Result<()> {
        if let Some((_, guardian)) = self.unconfirmed_steps().first() {
            bail!("`clock_step` did nothing: guardian {guardian} never showed the stepped time");
        }
        Ok(())
    }

    fn unconfirmed_steps(&self) -> Vec<(usize, GuardianId)> {
        let faults = &self.setup.workload.faults;
        let steps =
            self.seen.faults.iter().filter(|(number, _)| faults[**number].clock_step_s().is_some());
        steps
            .flat_map(|(number, step)| step.guardians.iter().map(|guardian| (*number, *guardian)))
            .filter(|step| self.processes.is_here(step.1) && !self.confirmed_steps.contains(step))
            .collect()
    }

    fn ahead_s(&self, guardian: GuardianId) -> f64 {
        self.faults_of(guardian).filter_map(|fault| fault.clock_step_s()).sum()
    }
}
