//! Causes the workload's faults, by the clock.
//!
//! Every machine follows all of them, since each holds its own end of the links and each generator
//! must know who is away. It touches only its own processes.

use std::{collections::BTreeSet, fs, thread::JoinHandle};

use anyhow::{Context, Result};
use harbormint_protocol::GuardianId;

use super::{Servers, rot};
use crate::{
    attackers::Orders,
    bench::{
        folder::copy_data,
        links::Trouble,
        progress::say,
        results::{Rejoin, Struck},
        workload::{Fault, FaultKind, Role, Victims},
    },
    local::{Cheats, Node},
};

impl Servers<'_> {
    /// Begins and ends the faults whose time has come. Those that are over already are skipped,
    /// which happens when a machine is itself restarted in the middle of a run.
    pub(super) fn follow_faults(&mut self, now_s: f64, is_healing: bool) -> Result<()> {
        let mut has_changed = false;
        for (number, fault) in self.setup.workload.faults.iter().enumerate() {
            let is_due = !is_healing && now_s >= fault.start_s();
            let is_over = is_healing || now_s >= fault.end_s();
            // A guardian that is behind is first started by the end of its fault, however late.
            let is_current = self.joined_s <= fault.end_s() || fault.kind == FaultKind::Behind;
            if is_due && is_current && !self.seen.faults.contains_key(&number) {
                self.begin(number, fault, now_s)?;
                has_changed = true;
            }
            let is_seated = self.replacing.get(&number).is_some_and(JoinHandle::is_finished);
            if let Some(replacing) = is_seated.then(|| self.replacing.remove(&number)).flatten() {
                replacing.join().expect("it does not panic")?;
                // They know the guardian by the leaver's key.
                for (guardian, worker) in self.setup.workload.all_workers() {
                    if self.seen.faults[&number].guardians.contains(&guardian) {
                        self.processes.local.kill(Node::Worker(guardian, worker))?;
                    }
                }
            }
            if (is_over || is_seated) && self.active.remove(&number) {
                if let Some(trouble) = self.links.end(number) {
                    self.seen.effects.insert(number, trouble.packets_affected());
                }
                self.end_flood(number)?;
                self.end_slowness(number)?;
                self.seen.faults.entry(number).and_modify(|struck| struck.end_s = now_s);
                has_changed = true;
            }
        }
        if has_changed {
            self.watch.set_faults(self.seen.faults.values().cloned().collect());
            self.reconcile(now_s)?;
            self.reconcile_workers()?;
            self.reconcile_gateways()?;
            self.reconcile_reserve()?;
        }
        Ok(())
    }

    /// Copies the data of every guardian whose disk will be stale, one after another. So one's copy
    /// can hold a vote that the voter's own lacks.
    ///
    /// If all go back together, that would give them away before they reach the gate. They are then
    /// copied at one instant.
    pub(super) fn keep_stale_disks(&mut self) -> Result<()> {
        let faults = &self.setup.workload.faults;
        let mut guardians = Vec::from_iter(self.processes.local.federation().guardian_ids());
        guardians.retain(|&guardian| {
            self.processes.is_here(guardian)
                && faults.iter().any(|it| it.kind == FaultKind::StaleDisk && it.may_hit(guardian))
                && !self.folder.stale(guardian).exists()
        });
        let n = self.processes.local.federation().n();
        let hits_all = |fault: &Fault| {
            fault.kind == FaultKind::StaleDisk
                && matches!(&fault.guardians, Victims::Listed(listed) if listed.len() == n)
        };
        let at_once = if faults.iter().any(hits_all) { n } else { 1 };
        guardians.chunks(at_once).try_for_each(|it| self.copy_at_one_instant(it))
    }

    fn copy_at_one_instant(&mut self, guardians: &[GuardianId]) -> Result<()> {
        guardians.iter().try_for_each(|it| self.processes.set_paused(*it, true))?;
        for node in guardians.iter().copied().map(Node::Guardian) {
            if self.processes.local.pid(node).is_some() {
                self.processes.local.wait_until_paused(node)?;
            }
        }
        for &guardian in guardians {
            let data = self.folder.layout().data(Node::Guardian(guardian));
            copy_data(&data, &self.folder.stale(guardian))?;
        }
        guardians.iter().try_for_each(|it| self.processes.set_paused(*it, false))
    }

    /// Slows the guardians of each `stale_disk` that has a delay, until that fault begins.
    pub(super) fn slow_stale_guardians(&self) {
        for (number, fault) in self.setup.workload.faults.iter().enumerate() {
            if let Some((guardians, delay)) = fault.delay_before()
                && self.joined_s <= fault.start_s()
            {
                self.links.begin(number, Trouble::Slow(guardians.to_vec(), delay));
            }
        }
    }

    fn begin(&mut self, number: usize, fault: &Fault, now_s: f64) -> Result<()> {
        let mut candidates = self.processes.local.federation().guardian_ids();
        let guardians = match &fault.guardians {
            Victims::Listed(listed) => BTreeSet::from_iter(listed.clone()).into_iter().collect(),
            Victims::Role(_) if fault.kind == FaultKind::Behind => {
                Vec::from_iter(candidates.find(|guardian| fault.may_hit(*guardian)))
            }
            Victims::Role(Role::Leader) => Vec::from_iter(self.watch.leader_or_any()),
            Victims::Role(Role::LeaderAndNext) => {
                let n = self.setup.workload.guardians as u8;
                let pair = |leader: GuardianId| vec![leader, GuardianId((leader.0 + 1) % n)];
                self.watch.leader_or_any().map(pair).unwrap_or_default()
            }
        };
        match fault.kind {
            FaultKind::Kill | FaultKind::Behind => self.processes.kill(&guardians)?,
            FaultKind::Restart => {
                let stopped = self.processes.terminate(&guardians)?;
                self.seen.effects.insert(number, stopped as u64);
            }
            FaultKind::WipeDisk | FaultKind::StaleDisk => {
                self.processes.kill(&guardians)?;
                self.links.end(number);
                for &guardian in guardians.iter().filter(|g| self.processes.is_here(**g)) {
                    let replaced = self.replace_disk(number, fault.kind, guardian);
                    replaced
                        .with_context(|| format!("cannot replace guardian {guardian}'s data"))?;
                }
            }
            FaultKind::Replace => {
                self.processes.kill(&guardians)?;
                self.replacing.insert(number, self.replace(number, &guardians)?);
            }
            FaultKind::AddGuardian => self.add_guardian(number)?,
            FaultKind::Rot => {
                self.processes.kill(&guardians)?;
                for &guardian in guardians.iter().filter(|g| self.processes.is_here(**g)) {
                    let data = self.folder.layout().data(Node::Guardian(guardian));
                    let mut rng = self.setup.seed.rng("rot", (number as u64, guardian));
                    let (file, bit) = rot::flip_a_bit(&data, &mut rng)
                        .with_context(|| format!("cannot rot guardian {guardian}'s data"))?;
                    say(format!("flipped bit {bit} of guardian {guardian}'s {}", file.display()));
                }
            }
            FaultKind::Partition => self.links.begin(number, Trouble::Partition(guardians.clone())),
            FaultKind::Slow => {
                let delay = fault.delay().unwrap_or_default();
                self.links.begin(number, Trouble::Slow(guardians.clone(), delay));
            }
            FaultKind::Lossy => {
                let (guardians, percent) = (guardians.clone(), fault.loss_percent.unwrap_or(0.0));
                let exposure = Default::default();
                self.links.begin(number, Trouble::Lossy { guardians, percent, exposure });
            }
            FaultKind::RotateKeys if self.joined_s <= fault.at_s => self.order_rotation(number),
            FaultKind::RotateKeys | FaultKind::FloodReads | FaultKind::FloodCollects => {}
            FaultKind::KillWorker | FaultKind::PauseWorker => {}
            FaultKind::KillGateway | FaultKind::PauseGateway | FaultKind::PauseReserve => {}
            FaultKind::SlowCpu | FaultKind::SlowDisk => {}
            FaultKind::Pause | FaultKind::ClockStep | FaultKind::Cheat(_) => {}
        }
        if fault.kind.kills() {
            // A way back that is cut short has taken at least this long.
            let cut = self.seen.rejoins.iter_mut().filter(|r| guardians.contains(&r.guardian));
            cut.for_each(|rejoin| _ = rejoin.rejoined_s.get_or_insert(now_s));
        }
        let struck = Struck {
            kind: fault.kind,
            away: fault.takes_away(),
            guardians,
            start_s: now_s,
            end_s: Struck::LASTING,
        };
        self.seen.faults.insert(number, struck);
        self.active.insert(number);
        self.begin_slowness(number)?;
        self.begin_flood(number)
    }

    /// The faults that last now and hit `guardian`.
    pub(super) fn faults_of(&self, guardian: GuardianId) -> impl Iterator<Item = &Fault> {
        let is_own = move |number: &&usize| self.seen.faults[*number].guardians.contains(&guardian);
        self.active.iter().filter(is_own).map(|number| &self.setup.workload.faults[*number])
    }

    fn replace_disk(&self, number: usize, kind: FaultKind, guardian: GuardianId) -> Result<()> {
        let data = self.folder.layout().data(Node::Guardian(guardian));
        fs::rename(&data, self.folder.discarded(number, guardian))?;
        match kind {
            FaultKind::StaleDisk => Ok(copy_data(&self.folder.stale(guardian), &data)?),
            _ => Ok(fs::create_dir(&data)?),
        }
    }

    /// Faults may overlap, so a guardian runs, or is awake, only when none says otherwise.
    fn reconcile(&mut self, now_s: f64) -> Result<()> {
        for guardian in self.processes.local.federation().guardian_ids() {
            let (mut kinds, mut orders) = (Vec::new(), Orders::new());
            for fault in self.faults_of(guardian) {
                kinds.push(fault.kind);
                if let FaultKind::Cheat(attack) = fault.kind {
                    orders.insert(attack, fault.share);
                }
            }
            if self.processes.is_here(guardian) {
                self.processes.local.cheat(guardian, &orders)?;
                self.set_clock(guardian)?;
                self.set_disk(guardian)?;
            }
            if !kinds.iter().any(|kind| kind.kills())
                && self.processes.start(Node::Guardian(guardian))?
            {
                self.seen.rejoins.push(Rejoin { guardian, restarted_s: now_s, rejoined_s: None });
            }
            self.processes.set_paused(guardian, kinds.contains(&FaultKind::Pause))?;
            self.set_cores(guardian)?;
        }
        Ok(())
    }
}
