//! The workload file: who sends what, how fast, and what breaks meanwhile.
//!
//! `workloads/README.md` explains every key.

mod expect;
mod fault;
mod mix;
mod network;
mod workers;

use std::{fs, ops::Range, path::Path, str::FromStr};

use anyhow::{Context, Result, ensure};
use harbormint_protocol::{
    GuardianId,
    limits::{GUARDIANS_MAX, GUARDIANS_MIN, INPUTS_MAX, OUTPUTS_MAX},
};
use serde::{Deserialize, Serialize};

pub use expect::Expect;
pub use fault::{Fault, FaultKind, Role, Victims};
pub use mix::Kind;
pub use network::Network;
pub use workers::Workers;

use super::limits::{FLOOD_PRELOADED_MIN, PRELOADED_KEYSETS_MAX, RATE_MAX, RUN_SECONDS_MAX};
use crate::local::GATEWAYS_MAX;

/// A workload. One that came from [`Workload::read`] or from `parse` has been checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the keys are explained where the files are")]
pub struct Workload {
    pub name: String,
    pub guardians: usize,
    #[serde(default)]
    pub workers: Workers,
    #[serde(default = "default_members")]
    pub members: u64,
    // Gain: the figures are of members as they are. Off, since shared connections load the guardians
    // at a fraction of the gateways' and generators' CPU. Turn it on to measure gateways, or the
    // whole. See journal/real-wallets.md.
    #[serde(default)]
    pub wallets: bool,
    pub gateways: Option<usize>,
    #[serde(default)]
    pub preloaded_spent: u64,
    #[serde(default = "default_keysets")]
    pub preloaded_keysets: usize,
    #[serde(default)]
    pub old_notes: f64,
    pub guardian_memory_mb: Option<u64>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    pub mix: std::collections::BTreeMap<Kind, f64>,
    #[serde(rename = "shape")]
    pub shapes: Vec<Shape>,
    #[serde(default)]
    pub race: Race,
    #[serde(default)]
    pub skew: Skew,
    #[serde(default)]
    pub network: Network,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub expect: Expect,
}

/// A stretch of time with one rate, or one ramp.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub seconds: f64,
    pub rate: f64,
    pub end_rate: Option<f64>,
    #[serde(default = "default_measured")]
    pub measured: bool,
    // Gain: the report has figures for this phase apart, and for the recovery from it. It makes
    // nothing faster. Off, since most phases are meant to be served whole. Turn it on for a phase
    // above the limit. See journal/overload.md.
    #[serde(default)]
    pub burst: bool,
}

/// How many notes a request hands in and asks for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    pub inputs: usize,
    pub outputs: usize,
    #[serde(default = "default_weight")]
    pub weight: f64,
}

/// How one note is spent several times at once.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Race {
    pub contenders: u8,
    pub within_ms: f64,
}

/// Zipf exponents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Skew {
    pub members: f64,
    pub denominations: f64,
    pub guardians: f64,
    pub hot_notes: f64,
}

impl Workload {
    /// Reads and checks a workload file.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || fs::read_to_string(path)?.parse::<Self>();
        read().with_context(|| format!("cannot use the workload {}", path.display()))
    }

    /// Whether any fault may step `guardian`'s wall clock.
    pub(super) fn may_step_clock_of(&self, guardian: GuardianId) -> bool {
        self.faults.iter().any(|fault| fault.clock_step_s().is_some() && fault.may_hit(guardian))
    }

    /// Whether any fault may slow `guardian`'s disk.
    pub(super) fn may_slow_disk_of(&self, guardian: GuardianId) -> bool {
        self.faults.iter().any(|it| it.kind == FaultKind::SlowDisk && it.may_hit(guardian))
    }

    /// Which of so many `gateways` a fault kills or pauses. `None` if it is of another kind or none is left.
    pub(super) fn gateway_hit_by(&self, fault: usize, gateways: usize) -> Option<u8> {
        self.first_free(fault, gateways as u8, |it| {
            matches!(it.kind, FaultKind::KillGateway | FaultKind::PauseGateway)
        })
    }

    /// Of `count` like processes, each fault that `hits` them takes the first which no overlapping
    /// fault before it has. This is the one that `fault` takes.
    fn first_free(&self, fault: usize, count: u8, hits: impl Fn(&Fault) -> bool) -> Option<u8> {
        let mut hit: Vec<Option<u8>> = Vec::new();
        for this in &self.faults[..=fault] {
            let is_taken = |number: &u8| {
                self.faults.iter().zip(&hit).any(|(other, its)| {
                    *its == Some(*number) && other.at_s < this.end_s() && this.at_s < other.end_s()
                })
            };
            hit.push((0..count).find(|number| !is_taken(number)).filter(|_| hits(this)));
        }
        hit[fault]
    }

    /// The same workload, with `rate` throughout every phase.
    pub fn at_rate(mut self, rate: f64) -> Result<Self> {
        for phase in &mut self.phases {
            (phase.rate, phase.end_rate) = (rate, None);
        }
        self.check()?;
        Ok(self)
    }

    /// The same workload, with every rate so many times as high.
    pub fn scaled(mut self, factor: f64) -> Result<Self> {
        for phase in &mut self.phases {
            phase.rate *= factor;
            phase.end_rate = phase.end_rate.map(|rate| rate * factor);
        }
        self.check()?;
        Ok(self)
    }

    /// The same workload, with real wallets over TLS for its members.
    pub fn with_wallets(mut self) -> Self {
        (self.wallets, self.network.tls) = (true, true);
        self
    }

    /// How long the phases last together.
    pub fn seconds(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds).sum()
    }

    /// How many requests arrive on average.
    pub fn requests(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds * phase.rate_at(0.5)).sum()
    }

    /// The highest rate of any phase.
    pub fn peak_rate(&self) -> f64 {
        self.phases.iter().map(Phase::peak_rate).fold(0.0, f64::max)
    }

    /// Each phase, with the seconds that it covers.
    pub(crate) fn timetable(&self) -> impl Iterator<Item = (Range<f64>, Phase)> + '_ {
        self.phases.iter().scan(0.0, |end, phase| {
            let start = std::mem::replace(end, *end + phase.seconds);
            Some((start..*end, *phase))
        })
    }

    /// The stretches that count. Measured phases that follow each other make one stretch.
    pub(crate) fn measured(&self) -> Vec<Range<f64>> {
        self.stretches(|phase| phase.measured)
    }

    /// Those of them in which requests are sent. Only there is silence a stall.
    pub(crate) fn measured_under_load(&self) -> Vec<Range<f64>> {
        self.stretches(|phase| phase.measured && phase.peak_rate() > 0.0)
    }

    /// The stretches that offer more than the mint can do.
    pub(crate) fn bursts(&self) -> Vec<Range<f64>> {
        self.stretches(|phase| phase.burst)
    }

    fn stretches(&self, counts: impl Fn(&Phase) -> bool) -> Vec<Range<f64>> {
        let mut stretches: Vec<Range<f64>> = Vec::new();
        for (span, _) in self.timetable().filter(|(_, phase)| counts(phase)) {
            match stretches.last_mut() {
                Some(last) if last.end == span.start => last.end = span.end,
                _ => stretches.push(span),
            }
        }
        stretches
    }

    /// Whether what happens at this second of the run counts.
    pub(crate) fn is_measured(&self, at_s: f64) -> bool {
        self.timetable().any(|(span, phase)| phase.measured && span.contains(&at_s))
    }

    /// How many of the preloaded notes `guardian` lacks, if it is behind.
    pub(crate) fn missed_by(&self, guardian: GuardianId) -> Option<u64> {
        let behind = self.faults.iter().filter(|fault| fault.kind == FaultKind::Behind);
        behind.filter(|fault| fault.may_hit(guardian)).filter_map(|fault| fault.missed).max()
    }

    /// How often the keys are rotated.
    pub(crate) fn rotations(&self) -> usize {
        self.faults.iter().map(Fault::rotations).sum()
    }

    /// How many of those rotations belong to faults that begin before the one with this number.
    pub(crate) fn rotations_before(&self, number: usize) -> usize {
        let all = self.faults.iter().enumerate();
        let earlier =
            all.filter(|(other, it)| (it.at_s, *other) < (self.faults[number].at_s, number));
        earlier.map(|(_, it)| it.rotations()).sum()
    }

    /// Whether any fault needs strangers.
    pub(crate) fn has_strangers(&self) -> bool {
        self.faults.iter().any(|fault| fault.kind.is_by_strangers())
    }

    /// Whether it loses or queues packets, which proxies cannot imitate.
    pub fn needs_packets(&self) -> bool {
        self.network.loss_percent.is_some()
            || self.network.link_mbit_s.is_some()
            || self.faults.iter().any(|fault| fault.kind == FaultKind::Lossy)
    }

    /// Whether the network or any fault holds up what guardians send their clients.
    pub(crate) fn slows_clients(&self, real_network: bool) -> bool {
        let is_far = self.network.has_far_gateways() && !real_network;
        let delays = |fault: &Fault| fault.delay_ms.is_some() && fault.kind != FaultKind::SlowDisk;
        is_far || self.faults.iter().any(delays)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            (GUARDIANS_MIN..=GUARDIANS_MAX).contains(&self.guardians),
            "`guardians` must be {GUARDIANS_MIN} to {GUARDIANS_MAX}"
        );
        ensure!(
            self.gateways.is_none_or(|count| (1..=GATEWAYS_MAX).contains(&count)),
            "`gateways` must be 1 to {GATEWAYS_MAX}"
        );
        ensure!(self.members > 0, "`members` must be at least 1");
        ensure!(
            (1..=PRELOADED_KEYSETS_MAX).contains(&self.preloaded_keysets),
            "`preloaded_keysets` must be 1 to {PRELOADED_KEYSETS_MAX}"
        );
        ensure!((0.0..=1.0).contains(&self.old_notes), "`old_notes` must be from 0 to 1");
        ensure!(
            self.old_notes == 0.0 || self.preloaded_keysets > 1,
            "`old_notes` needs at least 2 `preloaded_keysets`"
        );
        ensure!(self.race.contenders >= 2, "a race needs at least 2 `contenders`");
        for phase in &self.phases {
            check_numbers("[[phase]]", [phase.seconds, phase.rate, phase.end_rate.unwrap_or(0.0)])?;
        }
        ensure!(
            self.seconds() > 0.0 && self.seconds() <= RUN_SECONDS_MAX,
            "the phases must last more than 0 seconds, and at most {RUN_SECONDS_MAX}"
        );
        ensure!(self.peak_rate() <= RATE_MAX, "a rate may be at most {RATE_MAX}");

        check_weights("[mix]", self.mix.values().copied())?;
        check_weights("[[shape]]", self.shapes.iter().map(|shape| shape.weight))?;
        for Shape { inputs, outputs, .. } in &self.shapes {
            ensure!(
                (1..=INPUTS_MAX).contains(inputs) && (1..=OUTPUTS_MAX).contains(outputs),
                "a shape has 1 to {INPUTS_MAX} `inputs` and 1 to {OUTPUTS_MAX} `outputs`"
            );
        }

        let Skew { members, denominations, guardians, hot_notes } = self.skew;
        check_numbers("[skew]", [members, denominations, guardians, hot_notes])?;
        check_numbers("[race]", [self.race.within_ms])?;
        self.network.check(self.guardians)?;
        for (number, fault) in (1..).zip(&self.faults) {
            fault.check(self).with_context(|| format!("in fault number {number}"))?;
        }
        self.check_workers()?;
        self.expect.check(self)
    }

    fn check_guardians(&self, guardians: &[GuardianId]) -> Result<()> {
        for guardian in guardians {
            ensure!(
                guardian.index() < self.guardians,
                "there is no guardian {guardian}: they are counted from 0"
            );
        }
        Ok(())
    }
}

impl Phase {
    /// The rate when this fraction of the phase has passed.
    pub fn rate_at(&self, fraction: f64) -> f64 {
        self.rate + fraction * (self.end_rate.unwrap_or(self.rate) - self.rate)
    }

    /// The rate at its higher end.
    pub fn peak_rate(&self) -> f64 {
        self.rate.max(self.rate_at(1.0))
    }
}

impl FromStr for Workload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut workload: Self = toml::from_str(text)?;
        if workload.has_strangers() {
            workload.preloaded_spent = workload.preloaded_spent.max(FLOOD_PRELOADED_MIN);
        }
        workload.check()?;
        Ok(workload)
    }
}

impl Default for Race {
    fn default() -> Self {
        Self { contenders: 3, within_ms: 5.0 }
    }
}

/// The upper bound keeps every time within what a `Duration` holds, and every sum finite.
fn check_numbers(table: &str, numbers: impl IntoIterator<Item = f64>) -> Result<()> {
    let fit = numbers.into_iter().all(|number| (0.0..=1e12).contains(&number));
    ensure!(fit, "a number in {table} is negative or far too large");
    Ok(())
}

fn check_weights(table: &str, weights: impl Iterator<Item = f64> + Clone) -> Result<()> {
    ensure!(weights.clone().sum::<f64>() > 0.0, "{table} needs a weight above 0");
    check_numbers(table, weights)
}

fn default_keysets() -> usize {
    1
}

fn default_members() -> u64 {
    1_000_000
}

fn default_measured() -> bool {
    true
}

fn default_weight() -> f64 {
    1.0
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// The least that a file must say, followed by `more`.
    pub(crate) fn minimal(more: &str) -> Result<Workload> {
        let least = "name = 'least'\nguardians = 4\n[[phase]]\nseconds = 10\nrate = 100\n\
                     [[shape]]\ninputs = 2\noutputs = 3\n[mix]\nreissue = 1\n";
        format!("{least}{more}").parse()
    }

    #[test]
    fn every_workload_in_the_repository_is_valid() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let entries = ["", "engines", "floods", "network", "wallets"]
            .map(|it| fs::read_dir(folder.join(it)).unwrap());
        let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
        let files: Vec<_> =
            paths.filter(|path| path.extension().is_some_and(|it| it == "toml")).collect();
        assert!(!files.is_empty());
        for file in files {
            Workload::read(&file).unwrap();
        }
        let readme = fs::read_to_string(folder.join("README.md")).unwrap();
        let example = readme.split("```").find_map(|block| block.strip_prefix("toml")).unwrap();
        example.parse::<Workload>().unwrap();
    }

    #[test]
    fn mistakes_are_named() {
        minimal("").unwrap();
        for (more, complaint) in [
            ("reisue = 1", "reisue"),
            ("race = -1", "[mix]"),
            ("[skew]\nmember = 1", "member"),
            ("[expect]\np99 = 1", "p99"),
            ("[expect]\nburst_served = 1", "`burst`"),
            ("[expect]\nliars = [4]", "no guardian 4"),
            ("[[shape]]\ninputs = 0\noutputs = 1", "inputs"),
            ("[[phase]]\nseconds = 1\nrate = nan", "[[phase]]"),
            ("[[fault]]\nkind = 'kill'\nguardians = [4]", "no guardian 4"),
            ("[[fault]]\nkind = 'kill'\nguardians = 'boss'", "\"leader\""),
            ("[[fault]]\nkind = 'melt'\nguardians = [1]", "melt"),
            ("[network]\nloss_percent = 101", "loss_percent"),
            ("[network]\nlink_mbit_s = 0", "link_mbit_s"),
            ("[network]\ngateway_round_trip_ms = -1", "[network]"),
            ("[network]\nreserve_round_trip_ms = -1", "[network]"),
            ("[network]\nround_trips_ms = []", "4 rows of 4"),
            ("[network]\nround_trips_ms = [[0], [0], [0], [0]]", "4 rows of 4"),
            ("[network]\nround_trips_ms = [[nan]]", "[network]"),
            ("[network]\nround_trips_ms = [[0]]\nround_trip_ms = 1", "not both"),
            ("[network]\nround_trips_ms = [[0,1,1,1], [1,0,1,1], [1,1,0,2], [1,1,1,0]]", "2 to 3"),
            ("[network]\nround_trips_ms = [[0,1,1,1], [1,1,1,1], [1,1,0,1], [1,1,1,0]]", "itself"),
            ("[network]\ngateway_round_trips_ms = [1, 2, 3]", "4 numbers"),
            ("[network]\ngateway_round_trips_ms = [1, 2, 3, -4]", "[network]"),
            ("[network]\ngateway_round_trips_ms = [1]\ngateway_round_trip_ms = 1", "not both"),
            ("[expect]\nminute_p99_ms = -1", "[expect]"),
            ("[[fault]]\nkind = 'restart'", "needs `guardians`"),
            ("[[fault]]\nkind = 'restart'\nguardians = [1]\ndelay_ms = 1", "no `delay_ms`"),
            ("[[fault]]\nkind = 'kill_gateway'\nguardians = [1]", "no `guardians`"),
            ("[[fault]]\nkind = 'pause_reserve'\nguardians = 'leader'", "no `guardians`"),
            ("[[fault]]\nkind = 'slow_disk'\nguardians = [1]", "delay_ms"),
            ("[[fault]]\nkind = 'slow_disk'\nguardians = [1]\ndelay_ms = 0", "delay_ms"),
            ("[[fault]]\nkind = 'slow_cpu'\nguardians = [1]", "cores"),
            ("[[fault]]\nkind = 'slow_cpu'\nguardians = [1]\ncores = 0", "cores"),
            ("[[fault]]\nkind = 'kill'\nguardians = [1]\ncores = 1", "`slow_cpu`"),
            ("[expect]\nburst_answer_p99_ms = 1", "`burst`"),
            ("[[fault]]\nkind = 'lossy'\nguardians = [1]", "loss_percent"),
            ("[[fault]]\nkind = 'lossy'\nguardians = [1]\nloss_percent = nan", "loss_percent"),
            ("[[fault]]\nkind = 'kill'\nguardians = [1]\nloss_percent = 1", "`lossy`"),
            ("[[fault]]\nkind = 'slow'\nguardians = [1]", "delay_ms"),
            ("[[fault]]\nkind = 'behind'\nguardians = [1]\nmissed = 1", "preloaded_spent"),
        ] {
            let error = format!("{:#}", minimal(more).unwrap_err());
            assert!(error.contains(complaint), "{more}: {error}");
        }
    }

    #[test]
    fn faults_that_overlap_kill_different_gateways() {
        let kill = |at_s| format!("[[fault]]\nkind = 'kill_gateway'\nat_s = {at_s}\nfor_s = 3\n");
        let more =
            "[[fault]]\nkind = 'pause_reserve'\n".to_owned() + &[0, 1, 2, 3].map(kill).concat();
        let workload = minimal(&more).unwrap();
        let hit = [0, 1, 2, 3, 4].map(|fault| workload.gateway_hit_by(fault, 2));
        assert_eq!(hit, [None, Some(0), Some(1), None, Some(0)]);
    }

    #[test]
    fn an_unmeasured_phase_may_stand_anywhere() {
        let phase = |measured| format!("[[phase]]\nseconds = 5\nrate = 1\nmeasured = {measured}\n");
        let workload = minimal(&[phase(true), phase(false), phase(true)].concat()).unwrap();
        assert_eq!(workload.measured(), [0.0..15.0, 20.0..25.0]);
        assert!(workload.is_measured(14.9) && !workload.is_measured(15.0));
    }
}
