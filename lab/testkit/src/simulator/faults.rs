//! The storm: faults at random times, each undone a little later.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use harbormint_protocol::{GuardianId, Position};
use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tracing::info;

use super::{
    cluster::{Cluster, Loss},
    restarts::EVIDENT_AGE,
    runtime::{DiskFault, Image, MachineId, Stop, Weather},
    scenario::{Leap, Scenario, pick},
};

/// A kind of fault. Those from [`Self::RottenSegment`] on count toward f. The rest may hit all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// One guardian is killed or loses power.
    CrashOne,
    /// The leader does.
    CrashLeader,
    /// Any number do at one instant.
    CrashMany,
    /// All lose power at one instant.
    CrashAll,
    /// At every guardian, syncs of one kind of file hang until all lose power. Whatever does not
    /// wait for such a sync gets well ahead of it.
    CrashAllUnsynced,
    /// One loses power again and again while it starts.
    CrashLoop,
    /// One is away for so long that its peers prune what it lacks.
    LongAbsence,
    /// One is frozen.
    Freeze,
    /// Machines are split into two sides.
    Partition,
    /// One side hears the other, and is not heard.
    OneWayPartition,
    /// Links are cut at random, so that who reaches whom is not transitive.
    BrokenLinks,
    /// Connections are reset, with messages on their way.
    Resets,
    /// Some machines' packets are slow, or often lost.
    BadWeather,
    /// Every packet takes up to five seconds.
    LongDelay,
    /// A wall clock is set forward or back by a few seconds.
    ClockStep,
    /// The reserve does not answer.
    ReserveDown,
    /// A disk is full.
    FullDisk,
    /// A sync fails.
    FailedSync,
    /// A bit flips in a segment.
    RottenSegment,
    /// A guardian restarts with nothing but its keys.
    EmptyDisk,
    /// A guardian restarts from a backup.
    OldDisk,
    /// One key runs on two machines, each of which reaches some of the others.
    Twin,
    /// One folder of a guardian's is missing or old when it restarts.
    LostFolder,
    /// All stop at one instant, and up to f start much later than the rest.
    LateStarters,
    /// The same, and up to f start from copies that were made a while before.
    JointRollback,
    /// The same in a mint with no other trouble, where each of those must notice.
    EvidentRollback,
    /// All start without one of ordering's folders. None may answer until it is put back.
    FolderLostByAll,
    /// More than f go back to copies that lack a secured block. None of them may answer until its
    /// true disk is back.
    RollbackBeyondF,
    /// All go back to disk images as soon as one of them has applied a change that those lack.
    SuddenRollback,
    /// The reserve goes down, and then more than f go back to backups that were made of files.
    CopiesWithoutRows,
    /// Up to all disks but one are lost, and t operators seal the era and begin another.
    SignedRestart,
    /// f keys run twice, and the rest are split for good: t machines on one side, and all others
    /// on the other. With any quorum short of t, both sides can go on. It needs all f to itself.
    SplitBrain,
}

/// Causes faults, and remembers how to undo them.
pub(super) struct Storm<'a> {
    pub scenario: &'a Scenario,
    pub rng: ChaCha8Rng,
    now: Duration,
    next_fault: Duration,
    pub agenda: Vec<(Duration, Step)>,
    /// Directions that are cut, each until some time.
    cuts: BTreeMap<(MachineId, MachineId), Duration>,
}

pub(super) enum Step {
    RollBack(Vec<(GuardianId, Image)>, Loss),
    /// Once a row is above the height, which is that of the ledger when the step is first taken.
    RollBackBeyondF(Vec<(GuardianId, Image)>, Option<u64>),
    /// Once a ledger is past the position, which is the furthest when the step is first taken.
    RollBackAtOnce(Vec<(GuardianId, Image)>, Option<Position>),
    PutCopiesBack(Vec<(GuardianId, Image)>),
    GiveDiskBack(GuardianId, Image),
    Start(MachineId),
    Crash(MachineId, Duration),
    Thaw(MachineId),
    FairWeather(MachineId),
    FreeSpace(MachineId),
    ReserveUp,
    Recut,
}

impl Fault {
    /// Every kind that can be mixed with the others.
    pub const ALL: [Self; 22] = [
        Self::CrashOne,
        Self::CrashLeader,
        Self::CrashMany,
        Self::CrashAll,
        Self::CrashAllUnsynced,
        Self::CrashLoop,
        Self::LongAbsence,
        Self::Freeze,
        Self::Partition,
        Self::OneWayPartition,
        Self::BrokenLinks,
        Self::Resets,
        Self::BadWeather,
        Self::LongDelay,
        Self::ClockStep,
        Self::ReserveDown,
        Self::FullDisk,
        Self::FailedSync,
        Self::RottenSegment,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::Twin,
    ];

    /// The kinds that test what a guardian makes of its disk at a start. They can be mixed in too.
    pub const RESTARTS: [Self; 3] = [Self::LostFolder, Self::LateStarters, Self::JointRollback];

    pub(super) fn needs_backups(&self) -> bool {
        matches!(self, Self::OldDisk | Self::LostFolder)
    }

    /// Whether it holds on to a guardian's disk or keys, which may be a leaver's when it uses them.
    pub(super) fn keeps_a_copy(&self) -> bool {
        matches!(self, Self::Twin | Self::JointRollback)
    }
}

impl<'a> Storm<'a> {
    pub fn new(scenario: &'a Scenario, mut rng: ChaCha8Rng) -> Self {
        let next_fault = rng.random_range(Duration::ZERO..scenario.fault_gap * 2);
        Self {
            scenario,
            rng,
            now: Duration::ZERO,
            next_fault,
            agenda: Vec::new(),
            cuts: BTreeMap::new(),
        }
    }

    /// Does what is due by `now`.
    pub fn advance(&mut self, cluster: &mut Cluster, now: Duration) {
        let since = std::mem::replace(&mut self.now, now);
        for Leap { machine, by_ms, .. } in
            self.scenario.leaps.iter().filter(|leap| (since..now).contains(&leap.at))
        {
            let everyone: Vec<_> = cluster.everyone().collect();
            let machine = everyone[machine % everyone.len()];
            cluster.machine(machine).step_clock(*by_ms);
            info!(machine, by_ms, "a wall clock leapt");
        }
        cluster.omissions.set(&self.scenario.omissions, now);
        let due: Vec<_> = self.agenda.extract_if(.., |(at, _)| *at <= now).collect();
        due.into_iter().for_each(|(_, step)| self.take(cluster, step));
        if now >= self.next_fault {
            self.next_fault =
                now + self.rng.random_range(Duration::ZERO..self.scenario.fault_gap * 2);
            let fault = pick(&mut self.rng, &self.scenario.faults);
            if let Some(machine) = self.cause(cluster, fault) {
                info!(machine, "fault: {fault:?}");
            }
        }
    }

    /// Undoes all faults.
    pub fn heal(mut self, cluster: &mut Cluster) {
        info!("healed");
        self.cuts.clear();
        cluster.omissions.set(&[], self.now);
        cluster.end_twins();
        for (_, step) in std::mem::take(&mut self.agenda) {
            match step {
                Step::Crash(machine, _) => {
                    cluster.stop(machine, Stop::PowerCut);
                    cluster.start(machine);
                }
                Step::RollBack(..)
                | Step::RollBackBeyondF(..)
                | Step::RollBackAtOnce(..)
                | Step::PutCopiesBack(..) => {}
                step => self.take(cluster, step),
            }
        }
        for machine in cluster.everyone() {
            cluster.machine(machine).disk.set_fault(None);
        }
        self.recut(cluster);
    }

    /// Returns a machine that was hit, or `None` if the fault could not be caused now.
    fn cause(&mut self, cluster: &mut Cluster, fault: Fault) -> Option<MachineId> {
        let rng = &mut self.rng;
        let is_target =
            |machine: &MachineId| self.scenario.victim.is_none_or(|id| id.0 == *machine);
        let mut victim = cluster.running().filter(is_target).choose(rng)?;
        let how = pick(rng, &[Stop::Kill, Stop::PowerCut, Stop::PowerCut]);
        let lasting = Duration::from_millis(pick(rng, &[100, 600, 2_000, 4_000]));
        let lasting = rng.random_range(lasting / 4..lasting);
        let everyone: Vec<_> = cluster.everyone().collect();
        let some: BTreeSet<_> = everyone.iter().copied().filter(|_| rng.random()).collect();
        let pairs = everyone.iter().flat_map(|&a| everyone.iter().map(move |&b| (a, b)));
        match fault {
            Fault::CrashOne => self.crash(cluster, victim, how, lasting),
            Fault::CrashLeader => {
                victim = cluster.leader()?;
                self.crash(cluster, victim, how, lasting);
            }
            Fault::CrashMany | Fault::CrashAll => {
                let is_all = fault == Fault::CrashAll;
                let hit: Vec<_> =
                    cluster.running().filter(|m| is_all || some.contains(m)).collect();
                for machine in hit {
                    let lasting = self.rng.random_range(lasting / 2..lasting);
                    self.crash(
                        cluster,
                        machine,
                        if is_all { Stop::PowerCut } else { how },
                        lasting,
                    );
                }
            }
            Fault::CrashAllUnsynced => {
                let partition =
                    cluster.machine(victim).disk.partitions().into_iter().choose(rng)?;
                for machine in cluster.running() {
                    cluster.machine(machine).disk.hang(&partition);
                    self.later(Duration::from_millis(800), Step::Crash(machine, lasting / 4));
                }
            }
            Fault::CrashLoop => {
                let mut at = Duration::ZERO;
                for _ in 0..4 {
                    self.later(at, Step::Crash(victim, Duration::ZERO));
                    at += Duration::from_millis(self.rng.random_range(20..400));
                }
            }
            Fault::LongAbsence => self.crash(cluster, victim, how, self.scenario.storm * 2 / 3),
            Fault::Freeze => {
                cluster.machine(victim).freeze(true);
                self.later(lasting, Step::Thaw(victim));
            }
            Fault::Partition => {
                self.cut(
                    cluster,
                    pairs.filter(|(a, b)| some.contains(a) != some.contains(b)),
                    lasting,
                );
            }
            Fault::OneWayPartition => {
                self.cut(
                    cluster,
                    pairs.filter(|(a, b)| some.contains(a) && !some.contains(b)),
                    lasting,
                );
            }
            Fault::BrokenLinks => {
                let broken: Vec<_> = pairs.filter(|_| rng.random_bool(0.2)).collect();
                self.cut(cluster, broken.into_iter(), lasting * 3);
            }
            Fault::Resets => cluster.network.reset(|_, _| rng.random_bool(0.3)),
            Fault::BadWeather => {
                let delay = Duration::from_millis(rng.random_range(1..400));
                let weather = Weather { delay, jitter: delay, loss: pick(rng, &[0.0, 0.05, 0.3]) };
                self.spoil(cluster, some.into_iter(), weather, lasting);
            }
            Fault::LongDelay => {
                let delay = Duration::from_millis(rng.random_range(500..5_000));
                self.spoil(
                    cluster,
                    everyone.iter().copied(),
                    Weather { delay, ..Weather::default() },
                    lasting,
                );
            }
            Fault::ClockStep => {
                victim = pick(rng, &everyone);
                cluster.machine(victim).step_clock(rng.random_range(-3_000..3_000));
            }
            Fault::ReserveDown => {
                cluster.reserve.set_reachable(false);
                self.later(lasting, Step::ReserveUp);
            }
            Fault::FullDisk => {
                cluster.machine(victim).disk.set_fault(Some(DiskFault::Full));
                self.later(lasting, Step::FreeSpace(victim));
            }
            Fault::FailedSync => {
                cluster.machine(victim).disk.set_fault(Some(DiskFault::FailedSync))
            }
            Fault::RottenSegment
            | Fault::EmptyDisk
            | Fault::OldDisk
            | Fault::LostFolder
            | Fault::Twin => {
                let leader = cluster.expendable().find(|id| Some(id.0) == cluster.leader());
                let guardian =
                    leader.filter(|_| rng.random()).or(cluster.expendable().choose(rng))?;
                victim = guardian.0;
                self.harm(cluster, fault, guardian, lasting)?;
            }
            Fault::LateStarters => self.restart_all(cluster),
            Fault::JointRollback => self.copy_disks(cluster, victim, lasting, Loss::Subtle),
            Fault::EvidentRollback => {
                (self.agenda.is_empty() && cluster.is_untroubled()).then_some(())?;
                self.copy_disks(cluster, victim, EVIDENT_AGE + lasting / 4, Loss::Evident);
            }
            Fault::FolderLostByAll => {
                (self.agenda.is_empty() && cluster.is_untroubled()).then_some(())?;
                self.lose_folder_everywhere(cluster);
            }
            Fault::RollbackBeyondF | Fault::SuddenRollback | Fault::CopiesWithoutRows => {
                (self.agenda.is_empty() && cluster.is_untroubled()).then_some(())?;
                self.copy_more_than_f(cluster, fault);
            }
            Fault::SignedRestart => {
                cluster.is_untroubled().then_some(())?;
                self.begin_restart(cluster);
            }
            Fault::SplitBrain => self.split_brain(cluster)?,
        }
        Some(victim)
    }

    fn split_brain(&mut self, cluster: &mut Cluster) -> Option<()> {
        let mut ids: Vec<_> = cluster.federation.guardian_ids().collect();
        (cluster.honest().count() == ids.len()).then_some(())?;
        ids.shuffle(&mut self.rng);
        let (f, t) = (cluster.federation.f(), cluster.federation.t());
        let (doubled, many, few) = (&ids[..f], &ids[f..t], &ids[t..]);
        // The twins go with the many, since they vote only once t-1 peers have answered them.
        let twins: Vec<_> = doubled.iter().map(|&guardian| cluster.twin_of(guardian)).collect();
        let client = cluster.machines().last();
        let side: BTreeSet<_> =
            many.iter().map(|id| id.0).chain(twins.clone()).chain(client).collect();
        doubled.iter().for_each(|&guardian| _ = cluster.split(guardian, side.clone()));
        let links = many.iter().flat_map(|a| few.iter().flat_map(|b| [(a.0, b.0), (b.0, a.0)]));
        self.cut(cluster, links, self.scenario.storm);
        twins.into_iter().for_each(|twin| cluster.start(twin));
        Some(())
    }

    fn harm(
        &mut self,
        cluster: &mut Cluster,
        fault: Fault,
        guardian: GuardianId,
        lasting: Duration,
    ) -> Option<()> {
        match fault {
            _ if self.awaits_restart(cluster) => return None,
            Fault::RottenSegment => cluster.rot(guardian).then_some(())?,
            Fault::Twin => {
                // A twin votes only once most of its peers have answered it.
                let side = cluster.machines().filter(|_| self.rng.random_bool(0.65)).collect();
                let twin = cluster.split(guardian, side);
                self.recut(cluster);
                cluster.start(twin);
            }
            _ => {
                let (image, loss) = match fault {
                    Fault::EmptyDisk => (Image::default(), Loss::Evident),
                    Fault::OldDisk => (cluster.backup(guardian, &mut self.rng)?, Loss::Subtle),
                    _ => (self.without_a_folder(cluster, guardian)?, Loss::Subtle),
                };
                cluster.lose_disk(guardian, &image, loss);
                self.later(lasting / 4, Step::Start(guardian.0));
            }
        }
        Some(())
    }

    fn take(&mut self, cluster: &mut Cluster, step: Step) {
        match step {
            Step::Start(machine) => cluster.start(machine),
            Step::RollBack(copies, loss) => self.roll_back(cluster, copies, loss),
            Step::RollBackBeyondF(copies, above) => self.roll_back_beyond_f(cluster, copies, above),
            Step::RollBackAtOnce(copies, past) => self.roll_back_at_once(cluster, copies, past),
            Step::PutCopiesBack(copies) => self.put_copies_back(cluster, copies),
            Step::GiveDiskBack(guardian, image) => {
                cluster.give_disk_back(guardian, &image);
                cluster.start(guardian.0);
            }
            Step::Crash(machine, lasting) => self.crash(cluster, machine, Stop::PowerCut, lasting),
            Step::Thaw(machine) => cluster.machine(machine).freeze(false),
            Step::FairWeather(machine) => {
                cluster.network.set_weather(machine, self.scenario.weather_at(machine))
            }
            Step::FreeSpace(machine) => cluster.machine(machine).disk.set_fault(None),
            Step::ReserveUp => cluster.reserve.set_reachable(true),
            Step::Recut => self.recut(cluster),
        }
    }

    pub fn crash(
        &mut self,
        cluster: &mut Cluster,
        machine: MachineId,
        how: Stop,
        lasting: Duration,
    ) {
        cluster.stop(machine, how);
        self.later(lasting, Step::Start(machine));
    }

    fn spoil(
        &mut self,
        cluster: &Cluster,
        machines: impl Iterator<Item = MachineId>,
        weather: Weather,
        lasting: Duration,
    ) {
        for machine in machines {
            cluster.network.set_weather(machine, weather);
            self.later(lasting, Step::FairWeather(machine));
        }
    }

    fn cut(
        &mut self,
        cluster: &Cluster,
        links: impl Iterator<Item = (MachineId, MachineId)>,
        lasting: Duration,
    ) {
        self.cuts.extend(links.map(|link| (link, self.now + lasting)));
        self.later(lasting, Step::Recut);
        self.recut(cluster);
    }

    fn recut(&mut self, cluster: &Cluster) {
        self.cuts.retain(|_, until| *until > self.now);
        cluster.network.set_cuts(self.cuts.keys().copied().chain(cluster.twin_cuts()).collect());
    }

    pub fn later(&mut self, after: Duration, step: Step) {
        self.agenda.push((self.now + after, step));
    }
}
