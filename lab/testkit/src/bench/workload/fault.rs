//! What breaks during a run.

use std::{collections::BTreeSet, fmt, time::Duration};

use anyhow::{Result, ensure};
use harbormint_protocol::GuardianId;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, value::StrDeserializer},
};

use super::{Workload, check_numbers, network::check_loss};
use crate::{attackers::Attack, bench::limits::RUN_SECONDS_MAX};

/// One `[[fault]]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(default)]
    pub at_s: f64,
    #[serde(default = "whole_run")]
    pub for_s: f64,
    #[serde(default = "nobody")]
    pub guardians: Victims,
    pub kind: FaultKind,
    #[serde(default = "every_request")]
    pub share: f64,
    pub delay_ms: Option<f64>,
    pub loss_percent: Option<f64>,
    pub missed: Option<u64>,
    pub step_s: Option<f64>,
    pub cores: Option<f64>,
}

/// Whom a fault hits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a list of guardians' numbers, \"leader\" or \"leader_and_next\"")]
pub enum Victims {
    Listed(Vec<GuardianId>),
    Role(Role),
}

/// A guardian that is known only when the fault begins.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    /// The leader, and the guardian that would lead after it.
    LeaderAndNext,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", remote = "Self")]
pub enum FaultKind {
    Kill,
    Restart,
    Pause,
    KillGateway,
    PauseGateway,
    PauseReserve,
    KillWorker,
    PauseWorker,
    Partition,
    Slow,
    SlowCpu,
    SlowDisk,
    Lossy,
    ClockStep,
    WipeDisk,
    StaleDisk,
    Rot,
    Behind,
    FloodReads,
    FloodCollects,
    RotateKeys,
    Replace,
    AddGuardian,
    #[serde(untagged)]
    Cheat(Attack),
}

impl Fault {
    /// When it begins. A guardian that is behind is off before the run starts.
    pub fn start_s(&self) -> f64 {
        if self.kind == FaultKind::Behind { 0.0 } else { self.at_s }
    }

    /// When it ends, unless the run ends first.
    pub fn end_s(&self) -> f64 {
        self.at_s + self.for_s
    }

    /// Whom it slows from the start of the run until it begins, and by how much.
    pub fn delay_before(&self) -> Option<(&[GuardianId], Duration)> {
        match (self.kind, &self.guardians) {
            (FaultKind::StaleDisk, Victims::Listed(listed)) => Some((listed, self.delay()?)),
            _ => None,
        }
    }

    pub fn delay(&self) -> Option<Duration> {
        self.delay_ms.map(|ms| Duration::from_secs_f64(ms / 1000.0))
    }

    /// How far it steps wall clocks, if that is its kind.
    pub fn clock_step_s(&self) -> Option<f64> {
        self.step_s.filter(|_| self.kind == FaultKind::ClockStep)
    }

    /// Whether its victims count as away while it lasts, whatever they say of themselves.
    pub fn takes_away(&self) -> bool {
        self.kind.kills() || self.kind == FaultKind::Pause || self.loss_percent == Some(100.0)
    }

    /// Whether it can hit `guardian`.
    pub fn may_hit(&self, guardian: GuardianId) -> bool {
        match &self.guardians {
            Victims::Listed(listed) => listed.contains(&guardian),
            // Before the start nobody leads, so any guardian will do.
            Victims::Role(_) if self.kind == FaultKind::Behind => guardian == GuardianId(0),
            Victims::Role(_) => true,
        }
    }

    /// How often it has the keys rotated.
    pub(super) fn rotations(&self) -> usize {
        match (self.kind, &self.guardians) {
            (FaultKind::RotateKeys | FaultKind::AddGuardian, _) => 1,
            (FaultKind::Replace, Victims::Listed(seats)) => BTreeSet::from_iter(seats).len(),
            _ => 0,
        }
    }

    pub(super) fn check(&self, workload: &Workload) -> Result<()> {
        check_numbers("[[fault]]", [self.at_s, self.for_s, self.delay_ms.unwrap_or(0.0)])?;
        ensure!((0.0..=1.0).contains(&self.share), "`share` must be from 0 to 1");
        if let Victims::Listed(listed) = &self.guardians {
            workload.check_guardians(listed)?;
        }
        let kind = self.kind;
        match kind {
            FaultKind::RotateKeys => {}
            FaultKind::Replace => {
                ensure!(self.rotations() > 0, "`replace` needs a list of `guardians`")
            }
            FaultKind::KillGateway
            | FaultKind::PauseGateway
            | FaultKind::PauseReserve
            | FaultKind::AddGuardian => {
                ensure!(self.guardians == nobody(), "`{kind}` takes no `guardians`");
            }
            _ => ensure!(self.guardians != nobody(), "it needs `guardians`"),
        }
        ensure!(
            self.cores.is_some() == (kind == FaultKind::SlowCpu),
            "`slow_cpu` needs `cores`, and no other kind takes it"
        );
        ensure!(
            self.cores.is_none_or(|cores| (0.001..=1e6).contains(&cores)),
            "`cores` must be from 0.001 to 1e6"
        );
        check_loss(self.loss_percent)?;
        ensure!(
            self.loss_percent.is_some() == (self.kind == FaultKind::Lossy),
            "`lossy` needs `loss_percent`, and no other kind takes it"
        );
        match self.kind {
            FaultKind::Slow => ensure!(self.delay_ms.is_some(), "`slow` needs `delay_ms`"),
            FaultKind::SlowDisk => {
                ensure!(
                    self.delay_ms >= Some(0.001),
                    "`slow_disk` needs `delay_ms`, of at least 0.001"
                );
            }
            FaultKind::Restart
            | FaultKind::KillGateway
            | FaultKind::PauseGateway
            | FaultKind::PauseReserve
            | FaultKind::SlowCpu => {
                ensure!(self.delay_ms.is_none(), "`{kind}` takes no `delay_ms`");
            }
            FaultKind::StaleDisk => ensure!(
                self.delay_ms.is_none() || self.delay_before().is_some(),
                "`stale_disk` with `delay_ms` needs a list of guardians"
            ),
            FaultKind::ClockStep => ensure!(
                self.step_s.is_some_and(|step_s| (0.01..=1e9).contains(&step_s.abs())),
                "`clock_step` needs `step_s`, from 0.01 to 1e9 either way"
            ),
            FaultKind::Behind => ensure!(
                self.missed.is_some_and(|missed| missed <= workload.preloaded_spent),
                "`behind` needs `missed`, which can be at most `preloaded_spent`"
            ),
            _ => {}
        }
        Ok(())
    }
}

impl FaultKind {
    /// Whether the guardian's process is gone while it lasts.
    pub fn kills(self) -> bool {
        matches!(
            self,
            Self::Kill
                | Self::Restart
                | Self::WipeDisk
                | Self::StaleDisk
                | Self::Rot
                | Self::Behind
                | Self::Replace
        )
    }

    /// Whether it hits one worker of each of its guardians, and not the guardian.
    pub fn hits_workers(self) -> bool {
        matches!(self, Self::KillWorker | Self::PauseWorker)
    }

    /// Whether it slows its guardians' machines.
    pub fn slows_machines(self) -> bool {
        matches!(self, Self::SlowCpu | Self::SlowDisk)
    }

    /// Whether strangers cause it, from outside the federation.
    pub fn is_by_strangers(self) -> bool {
        matches!(self, Self::FloodReads | Self::FloodCollects)
    }

    /// Whether it is a flood that fails the run if it sends nothing.
    pub fn is_flood(self) -> bool {
        self.is_by_strangers()
            || matches!(self, Self::Cheat(it) if Attack::SATURATING.contains(&it))
    }

    /// Whether its effects are counted, so that the run fails if it has none.
    pub fn must_act(self) -> bool {
        self.hits_workers()
            || self.slows_machines()
            || matches!(
                self,
                Self::Restart | Self::KillGateway | Self::PauseGateway | Self::PauseReserve
            )
            || matches!(self, Self::Lossy | Self::Cheat(Attack::WithholdVerdicts))
    }

    /// Whether it takes a guardian that cheats.
    pub fn is_dishonest(self) -> bool {
        matches!(self, Self::Cheat(_))
    }
}

impl Serialize for FaultKind {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// As derived, but an error names the kind that is unknown.
impl<'de> Deserialize<'de> for FaultKind {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = String::deserialize(deserializer)?;
        Self::deserialize(StrDeserializer::<D::Error>::new(&name))
            .map_err(|_| Error::custom(format!("there is no kind of fault `{name}`")))
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

fn nobody() -> Victims {
    Victims::Listed(Vec::new())
}

fn whole_run() -> f64 {
    2.0 * RUN_SECONDS_MAX
}

fn every_request() -> f64 {
    1.0
}
