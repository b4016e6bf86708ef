//! What the parts of a run have seen. Each writes a small file, and the files add up.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use harbormint_protocol::GuardianId;
use harbormint_steps::Step;
use harbormint_wan::Counts;
use serde::{Deserialize, Serialize};

use super::{Part, Setup, load::Tally, vitals::Vitals, workload::FaultKind};
use crate::{attackers::Deeds, history::Verdict};

/// The raw findings of some parts of a run, of which a [`Report`](super::Report) is made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Results {
    pub(super) setup: Setup,
    /// The parts that have reported, and those that have not.
    pub(super) present: BTreeSet<Part>,
    pub(super) absent: BTreeSet<Part>,
    pub(super) clients: ClientResults,
    pub(super) servers: ServerResults,
}

/// What load generators have seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientResults {
    pub tally: Tally,
    /// Those that members noticed. The history checker may find more.
    pub wrong_answers: u64,
    /// Requests that had no final answer even after healing.
    pub never_answered: u64,
    /// The first few wrong answers, and whatever else fails the run.
    pub failures: Vec<String>,
    pub blames: Vec<Blame>,
    /// What the history checker says of the records.
    pub history: Option<Verdict>,
    /// New notes that were unblinded, verified and spent after the run.
    pub notes_respent: u64,
    /// How many of each flooding cheat's redemptions the reserve has paid.
    pub flood_payouts: BTreeMap<GuardianId, u64>,
    /// What each gateway sent to and received from members, in measured phases.
    pub gateway_bytes: BTreeMap<Part, Bytes>,
    /// What the generators' processes used then.
    pub generator_cpu_s: f64,
    /// Whether each real wallet called from an address of its own.
    pub has_own_addresses: bool,
}

/// What the machines that run guardians, gateways and the reserve have seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerResults {
    pub usage: Vec<Usage>,
    /// By the fault's number.
    pub faults: BTreeMap<usize, Struck>,
    /// What each cheat did.
    pub deeds: BTreeMap<GuardianId, Deeds>,
    /// When each cheat first sent a client a lie, noticed or not.
    pub first_lies_s: BTreeMap<GuardianId, f64>,
    /// What each flood sent and got, by the fault's number.
    pub floods: BTreeMap<usize, Traffic>,
    /// How many packets, processes or syncs a fault affected, or deeds a cheat did, by the fault's number.
    pub effects: BTreeMap<usize, u64>,
    /// Whether the `lossy` faults were left to whoever runs the real network.
    pub is_loss_external: bool,
    pub packets: Option<Counts>,
    pub rejoins: Vec<Rejoin>,
    pub passages: Vec<Passage>,
    /// Of every machine, also one that only generates load.
    pub machines: Vec<Vitals>,
    pub failures: Vec<String>,
}

/// A valid proof against a guardian.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Blame {
    pub guardian: GuardianId,
    /// When a client received the lie, if that client says so.
    pub lied_at_s: Option<f64>,
    pub proved_at_s: f64,
}

/// What one process has used, over all its restarts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub part: Part,
    /// In measured phases.
    pub cpu_s: f64,
    /// Of that, what a guardian's own metrics put down to each stage.
    pub stage_cpu_s: BTreeMap<String, f64>,
    /// The most that it ever held.
    pub rss_mb: f64,
    /// The pages that its look-ups read in measured phases, from the page cache or the disk.
    pub page_reads: f64,
    /// All that the system read from a disk for it then, the scrub and read-ahead included.
    pub disk_read_bytes: f64,
    /// The requests that a guardian and its workers verified then.
    pub verifications: f64,
    /// The most that it had when a measured stretch began or ended. Nearly all are connections.
    pub open_files: usize,
    /// What it wrote to and read from its sockets in measured phases, but for HTTP.
    pub bytes: Bytes,
    /// With real packets, all that crossed its link meanwhile, with headers and retransmissions.
    pub link_bytes: Option<Bytes>,
    /// A guardian's curve back end.
    pub curve: Option<String>,
}

/// Traffic, as a server sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bytes {
    pub sent: f64,
    pub received: f64,
}

/// A fault as it happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Struck {
    pub kind: FaultKind,
    pub guardians: Vec<GuardianId>,
    /// Whether it stopped them, or cut them off from everyone.
    pub away: bool,
    pub start_s: f64,
    pub end_s: f64,
}

/// What one flood sent and got. Of a cheat's flood, only `sent` is known.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// A stranger's frames, a cheat's redemptions, or the copies of its votes and certificates.
    pub sent: u64,
    pub sent_bytes: u64,
    pub replies: u64,
    pub reply_bytes: u64,
    /// Handshakes that were completed. One that is thrown out and comes back counts again.
    pub sessions: u64,
    /// Those in which a guardian said "spent" or gave shares, which shows that the aim is true.
    pub sessions_served: u64,
}

/// A guardian's way back from a restart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rejoin {
    pub guardian: GuardianId,
    pub restarted_s: f64,
    /// `None` if it never got there.
    pub rejoined_s: Option<f64>,
}

/// A traced request or block has passed a step.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Passage {
    pub at_s: f64,
    /// At which guardian or gateway.
    pub part: Part,
    pub step: Step,
    pub subject: u64,
}

impl Results {
    /// Reads what [`Self::write`] wrote.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read the results in {}", path.display()))
    }

    /// Writes them as JSON.
    pub fn write(&self, path: &Path) -> Result<()> {
        let written = fs::write(path, serde_json::to_vec(self)?);
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Adds the results of other parts of the same run.
    pub fn merge(mut self, other: Self) -> Result<Self> {
        ensure!(self.setup == other.setup, "these results are not of one workload, rate and seed");
        ensure!(self.present.is_disjoint(&other.present), "a part's results are given twice");
        self.present.extend(other.present);
        self.absent.extend(other.absent);
        self.absent.retain(|part| !self.present.contains(part));
        self.clients.merge(other.clients);
        self.servers.merge(other.servers);
        Ok(self)
    }

    /// What these parts saw that fails the run, whatever the others saw.
    pub fn failures(&self) -> Vec<String> {
        let ClientResults { never_answered, failures, .. } = &self.clients;
        let counts = [
            (*never_answered, "requests without an answer even after healing"),
            (self.clients.all_wrong_answers(), "wrong answers"),
        ];
        let counts = counts.iter().filter(|(count, _)| *count > 0);
        let counts = counts.map(|(count, what)| format!("{what}: {count}"));
        counts.chain(failures.iter().chain(&self.servers.failures).cloned()).collect()
    }
}

impl ClientResults {
    pub fn all_wrong_answers(&self) -> u64 {
        self.wrong_answers + self.history.as_ref().map_or(0, Verdict::wrong_answers)
    }

    pub fn merge(&mut self, other: Self) {
        self.tally.merge(&other.tally);
        self.wrong_answers += other.wrong_answers;
        self.never_answered += other.never_answered;
        self.failures.extend(other.failures);
        self.blames.extend(other.blames);
        self.history = self.history.take().into_iter().chain(other.history).reduce(Verdict::merge);
        self.notes_respent += other.notes_respent;
        self.generator_cpu_s += other.generator_cpu_s;
        self.has_own_addresses |= other.has_own_addresses;
        self.flood_payouts.extend(other.flood_payouts);
        for (gateway, theirs) in other.gateway_bytes {
            self.gateway_bytes.entry(gateway).or_default().add(theirs);
        }
    }
}

impl Usage {
    pub fn none(part: Part) -> Self {
        let (cpu_s, stage_cpu_s, rss_mb, open_files, bytes, link_bytes, curve) = Default::default();
        let (page_reads, disk_read_bytes, verifications) = Default::default();
        Self {
            part,
            cpu_s,
            stage_cpu_s,
            rss_mb,
            page_reads,
            disk_read_bytes,
            verifications,
            open_files,
            bytes,
            link_bytes,
            curve,
        }
    }
}

impl Bytes {
    pub fn add(&mut self, other: Self) {
        self.sent += other.sent;
        self.received += other.received;
    }

    /// Moves the `last` reading of a counter to `now`, and adds the difference if it `counts`.
    pub fn advance(&mut self, last: &mut Self, now: Self, counts: bool) {
        let last = std::mem::replace(last, now);
        if counts {
            self.add(Self { sent: now.sent - last.sent, received: now.received - last.received });
        }
    }
}

impl Traffic {
    pub fn add(&mut self, other: Self) {
        self.sent += other.sent;
        self.sent_bytes += other.sent_bytes;
        self.replies += other.replies;
        self.reply_bytes += other.reply_bytes;
        self.sessions += other.sessions;
        self.sessions_served += other.sessions_served;
    }
}

impl Struck {
    /// The end of a fault that has not ended yet.
    pub const LASTING: f64 = f64::MAX;
}

impl ServerResults {
    fn merge(&mut self, other: Self) {
        self.usage.extend(other.usage);
        self.usage.sort_by_key(|usage| usage.part);
        self.deeds.extend(other.deeds);
        self.first_lies_s.extend(other.first_lies_s);
        for (number, theirs) in other.floods {
            self.floods.entry(number).or_default().add(theirs);
        }
        for (number, theirs) in other.effects {
            *self.effects.entry(number).or_default() += theirs;
        }
        self.is_loss_external |= other.is_loss_external;
        self.rejoins.extend(other.rejoins);
        self.passages.extend(other.passages);
        self.machines.extend(other.machines);
        self.machines.sort_by(|a, b| a.parts.cmp(&b.parts));
        self.failures.extend(other.failures);
        for (number, theirs) in other.faults {
            // Each machine finds the leader for itself. If they differ, it was another workload.
            if self.faults.entry(number).or_insert(theirs.clone()).guardians != theirs.guardians {
                let number = number + 1;
                self.failures.push(format!("the machines disagree on whom fault {number} hit"));
            }
        }
    }
}
