//! Begins and ends the strangers' floods, and counts what they and the cheats have done.

use std::collections::BTreeMap;

use anyhow::Result;
use harbormint_protocol::Federation;

use super::Servers;
use crate::{
    bench::{
        Machine, Setup,
        results::{Struck, Traffic},
        strangers::{Flood, Strangers},
        workload::FaultKind,
    },
    local::Cheats,
};

/// The floods that last now, by the fault's number.
pub struct Floods {
    strangers: Option<Strangers>,
    by_strangers: BTreeMap<usize, Flood>,
    /// What a fault's cheats on this machine had done before it began.
    sent_before: BTreeMap<usize, u64>,
}

impl Floods {
    pub fn new(setup: &Setup, machine: &Machine, federation: &Federation) -> Result<Self> {
        let is_here = machine.parts.iter().any(|part| part.strangers().is_some());
        let strangers =
            is_here.then(|| Strangers::start(setup, machine, federation)).transpose()?;
        Ok(Self { strangers, by_strangers: BTreeMap::new(), sent_before: BTreeMap::new() })
    }
}

impl Servers<'_> {
    /// Does nothing unless the fault that has just begun is a flood or a cheat.
    pub(super) fn begin_flood(&mut self, number: usize) -> Result<()> {
        let (fault, struck) = (&self.setup.workload.faults[number], &self.seen.faults[&number]);
        match &self.floods.strangers {
            Some(strangers) if fault.kind.is_by_strangers() => {
                self.floods.by_strangers.insert(number, strangers.flood(fault, &struck.guardians));
            }
            _ if fault.kind.is_flood() || fault.kind.is_dishonest() => {
                let sent = self.sent_by_cheats(struck)?;
                self.floods.sent_before.insert(number, sent);
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn end_flood(&mut self, number: usize) -> Result<()> {
        if let Some(flood) = self.floods.by_strangers.remove(&number) {
            self.seen.floods.insert(number, flood.end());
        }
        if let Some(before) = self.floods.sent_before.remove(&number) {
            let sent = self.sent_by_cheats(&self.seen.faults[&number])?.saturating_sub(before);
            if self.seen.faults[&number].kind.is_flood() {
                self.seen.floods.insert(number, Traffic { sent, ..Traffic::default() });
            }
            self.seen.effects.insert(number, sent);
        }
        Ok(())
    }

    fn sent_by_cheats(&self, struck: &Struck) -> Result<u64> {
        let FaultKind::Cheat(attack) = struck.kind else { return Ok(0) };
        let sent = |cheat: &_| {
            let deeds = self.processes.local.deeds(*cheat)?.remove(&attack).unwrap_or_default();
            Ok(deeds.values().sum::<u64>())
        };
        struck.guardians.iter().map(sent).sum()
    }
}
