//! The guardians' machines, and which of them may be faulty.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::Ipv4Addr,
    num::{NonZeroU64, NonZeroUsize},
    sync::Arc,
    time::Duration,
};

use commonware_runtime::{Supervisor, deterministic};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::{self as guardian, Controls, Misconduct, Phase, Setup, Status};
use harbormint_ordering::Evidence;
use harbormint_protocol::{Dealt, Federation, GuardianId, GuardianKeys};
use harbormint_reserve_server::LocalReserve;
use rand::{Rng, RngExt, seq::IndexedRandom};
use tracing::info;

use super::{
    Log,
    forgetting::Forgetting,
    omissions::Omissions,
    operators::Operators,
    reserve::RemoteReserve,
    runtime::{Context, Image, Machine, MachineId, Network, Stop},
    scenario::{Scenario, addresses},
    workers::Workers,
};
use crate::{
    attackers::{self, Orders, Switches},
    history::Event,
};

/// The first machines are the guardians, as many stand by for their twins, and clients follow.
///
/// A guardian is named by its machine, which is its [join number](Federation::join_numbers).
pub(super) struct Cluster {
    /// As the members know it.
    pub federation: Arc<Federation>,
    /// As a guardian knows it when it starts.
    founded: Federation,
    /// The guardian in each seat.
    pub seated: Vec<GuardianId>,
    /// f, of the smallest roster in the run.
    faulty_max: usize,
    pub network: Arc<Network>,
    pub reserve: RemoteReserve,
    pub omissions: Omissions,
    /// While they restart the mint, no further disk is harmed.
    pub operators: Option<Operators>,
    machines: Vec<Machine>,
    workers: Workers,
    setups: Vec<Setup<RemoteReserve>>,
    backups: Vec<Vec<Image>>,
    /// The disk of a guardian that has never run.
    first_disk: Image,
    /// At most f at a time.
    faulty: BTreeMap<GuardianId, Faultiness>,
    /// Those that have ever been [`Faultiness::Forgetful`].
    forgetful: BTreeSet<GuardianId>,
    forgettings: Vec<Forgetting>,
    /// For each guardian with a twin, the machines that reach the twin instead.
    twins: BTreeMap<GuardianId, BTreeSet<MachineId>>,
    attackers: BTreeMap<GuardianId, Switches>,
    log: Log,
}

/// Whether a guardian must notice that its disk is not what it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Loss {
    /// It must.
    Evident,
    /// The loss may be harmless, or its peers may never have heard of what it lost.
    Subtle,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Faultiness {
    /// It is honest, but its segments may be of no use to others.
    Rotten,
    /// It lost its disk, and has not yet noticed.
    Unaware(Loss),
    /// It noticed, and stops counting toward f once it is live.
    Recovering,
    /// It did not notice. It may vote twice in a view, but must keep every promise to clients.
    Forgetful,
    /// Nothing is expected of it.
    Cheat,
}

const CLIENTS: usize = 2;

impl Cluster {
    /// Makes each guardian's first data folder and starts it. Returns the clients' machines too.
    pub async fn found(
        runtime: &deterministic::Context,
        scenario: &Scenario,
        dealt: &Dealt,
        log: Log,
    ) -> (Self, Vec<Context>) {
        let (federation, n) = (Arc::new(dealt.federation.clone()), scenario.guardians_ever());
        let network = Network::new(runtime.child("network"));
        let local = LocalReserve::new(dealt.reserve.clone(), &federation);
        let reserve = RemoteReserve::new(local, runtime.child("reserve"));
        let ids = 0..(2 * n + CLIENTS) as MachineId;
        ids.clone().for_each(|id| network.set_weather(id, scenario.weather_at(id)));
        let mut machines: Vec<_> = ids.map(|id| Machine::new(runtime, &network, id)).collect();

        let mut rng = runtime.child("disks");
        for machine in &machines {
            let drawn = Duration::from_millis(1 << rng.random_range(0..8));
            let given = scenario.sync_times_max.get(usize::from(machine.id));
            machine.disk.make_erratic(given.copied().unwrap_or(drawn));
            machine.disk.delay_reads(scenario.read_delay);
        }

        for machine in &mut machines[..n] {
            let context = machine.idle().await;
            let folder = guardian::Folder::default();
            let made = guardian::initialize_folder(context, &folder, &federation, None).await;
            made.expect("the disk is sound");
            machine.stop(Stop::PowerCut);
        }
        let first_disk = machines[0].disk.image();
        let mut clients = Vec::new();
        for machine in &mut machines[2 * n..] {
            clients.push(machine.idle().await);
        }

        let first = machines.len() as MachineId;
        let workers = Workers::start(runtime, &network, &federation, &scenario.workers, first);
        let roster = &federation.charter().guardians;
        // One that is added gets its own keys then.
        let setup = |(number, keys): (usize, &GuardianKeys)| Setup {
            folder: guardian::Folder::default(),
            run_file: guardian::RunFile::default(),
            federation: federation.clone(),
            keys: Arc::new(GuardianKeys {
                identity: keys.identity.clone(),
                shares: keys.shares.clone(),
            }),
            reserve: reserve.clone(),
            listen_peers: addresses(number)[0].parse().expect("it is numeric"),
            listen_clients: addresses(number)[1].parse().expect("it is numeric"),
            peers: None,
            cores: NonZeroUsize::new(2).expect("it is not zero"),
            workers: workers.list(roster.get(number)),
            timing: scenario.timing,
            sessions_max: 1024,
            gateways: Vec::new(),
            free_time_per_second: Duration::from_millis(250),
            memory: guardian::Memory {
                index_bytes: scenario.index_bytes,
                ..guardian::Memory::AMPLE
            },
            donate_bytes_per_s: NonZeroU64::new(1 << 20).expect("it is not zero"),
            controls: Controls::new(&federation),
        };
        let setups =
            (0..n).zip(dealt.guardians.iter().cycle()).cycle().take(2 * n).map(setup).collect();
        let (backups, faulty, twins) = (vec![Vec::new(); n], BTreeMap::new(), BTreeMap::new());
        let mut cluster = Self {
            federation,
            founded: dealt.federation.clone(),
            seated: dealt.federation.guardian_ids().collect(),
            faulty_max: scenario.faulty_max(),
            network,
            reserve,
            omissions: Omissions::default(),
            operators: None,
            machines,
            workers,
            setups,
            backups,
            first_disk,
            faulty,
            forgetful: BTreeSet::new(),
            forgettings: Vec::new(),
            twins,
            attackers: BTreeMap::new(),
            log,
        };
        for (&guardian, orders) in &scenario.cheats {
            cluster.mark(guardian, Faultiness::Cheat);
            cluster.attackers.entry(guardian).or_default().obey(orders.clone());
        }
        (0..n as MachineId).for_each(|machine| cluster.start(machine));
        (cluster, clients)
    }

    pub fn machine(&self, id: MachineId) -> &Machine {
        &self.machines[usize::from(id)]
    }

    /// The guardians' machines that are on, twins included.
    pub fn running(&self) -> impl Iterator<Item = MachineId> {
        self.machines[..self.setups.len()].iter().filter(|m| m.is_on()).map(|machine| machine.id)
    }

    /// Every machine, also those that stand by.
    pub fn machines(&self) -> impl Iterator<Item = MachineId> + use<> {
        0..self.machines.len() as MachineId
    }

    /// Every machine that is in use, clients included.
    pub fn everyone(&self) -> impl Iterator<Item = MachineId> {
        self.machines().filter(|&machine| self.is_in_use(machine))
    }

    /// Those on the roster, by their seats.
    pub fn guardians(&self) -> impl Iterator<Item = GuardianId> + use<> {
        self.seated.clone().into_iter()
    }

    /// The guardians that must keep every promise.
    pub fn honest(&self) -> impl Iterator<Item = GuardianId> {
        self.guardians().filter(|id| self.faulty.get(id) != Some(&Faultiness::Cheat))
    }

    /// The guardians that can be made faulty without there being more than f.
    pub fn expendable(&self) -> impl Iterator<Item = GuardianId> {
        let has_room = self.faulty.len() < self.faulty_max && self.operators.is_none();
        self.guardians().filter(move |id| has_room || self.faulty.contains_key(id))
    }

    pub fn setup(&self, guardian: GuardianId) -> &Setup<RemoteReserve> {
        &self.setups[guardian.index()]
    }

    pub fn status(&self, guardian: GuardianId) -> Option<Status> {
        self.machine(guardian.0)
            .is_on()
            .then(|| self.setups[guardian.index()].controls.monitor().status())
    }

    /// Whom the guardian that is furthest ahead takes for the leader.
    pub fn leader(&self) -> Option<MachineId> {
        let statuses = self.guardians().filter_map(|id| self.status(id));
        Some(self.seated.get(statuses.max_by_key(|status| status.height)?.leader?.index())?.0)
    }

    /// Starts the guardian on `id`, unless it is running.
    pub fn start(&mut self, id: MachineId) {
        let index = usize::from(id);
        if self.machines[index].is_on() || !self.is_in_use(id) {
            return;
        }
        self.setups[index].controls = Controls::new(&self.federation);
        self.setups[index].federation = Arc::new(self.founded.clone());
        let setup = self.setups[index].clone();
        let switches =
            self.guardian_on(id).and_then(|guardian| self.attackers.get(&guardian)).cloned();
        let private = (Ipv4Addr::new(127, 0, 0, id), 3).into();
        let omissions = self.omissions.clone();
        self.machines[index].start(move |context| async move {
            let Err(error) = match switches {
                None => match guardian::connect(&context, &setup).await {
                    Ok(channels) => {
                        let channels = omissions.apply(id, channels);
                        guardian::run_on(context.child("clients"), context, setup, channels).await
                    }
                    Err(error) => Err(error),
                },
                Some(switches) => attackers::run(context, setup, switches, private).await,
            };
            error.to_string()
        });
    }

    pub fn stop(&mut self, id: MachineId, how: Stop) {
        self.observe(id);
        let writes = self.machines[usize::from(id)].stop(how);
        if let (Stop::PowerCut, Some(setup)) = (how, self.setups.get(usize::from(id))) {
            setup.run_file.clear().expect("it is in memory");
        }
        if writes > 0 {
            info!(machine = id, writes, "a crash dropped or tore unsynced writes");
        }
    }

    /// Restarts guardians that a failing disk stopped. Any other exit fails the run, even a cheat's.
    pub fn supervise(&mut self) -> Result<(), String> {
        self.run_operators();
        self.workers.tick()?;
        for id in self.machines() {
            self.observe(id);
            if self.is_wrongly_recovering(GuardianId(id)) {
                return Err(format!("guardian {id} took its intact disk for an old one"));
            }
            if self.has_missed_an_evident_loss(GuardianId(id)) {
                return Err(format!("guardian {id} took its old disk for an intact one"));
            }
            let Some(why) = self.machine(id).exit() else { continue };
            // A failing disk is to stop a guardian with a message.
            let is_excused = self.machine(id).disk.has_failed() && !why.starts_with("panicked");
            if !is_excused
                && [guardian::Error::Handover, guardian::Error::Replaced]
                    .iter()
                    .all(|it| why != it.to_string())
            {
                return Err(format!("machine {id} stopped: {why}"));
            }
            info!(machine = id, why, "a guardian stopped, and is restarted");
            self.stop(id, Stop::Kill);
            self.start(id);
        }
        Ok(())
    }

    /// Takes the roster of `next`. The machine of `guardian` goes to a `newcomer`, or else off for good.
    pub fn reseat(
        &mut self,
        next: &Federation,
        guardian: GuardianId,
        newcomer: Option<SigningKey>,
    ) {
        let numbers = next.join_numbers().into_iter().map(|it| GuardianId(it as u8));
        let before = std::mem::replace(&mut self.seated, numbers.collect());
        self.stop(guardian.0, Stop::PowerCut);
        self.faulty.retain(|it, how| *it != guardian || *how == Faultiness::Cheat);
        self.attackers.remove(&guardian);
        let Some(identity) = newcomer else { return info!(%guardian, "a guardian was removed") };
        if before.contains(&guardian) {
            info!(%guardian, "a guardian was replaced");
            self.log.record(Event::LostDisk(guardian));
        } else {
            info!(%guardian, "a guardian was added");
        }
        self.machine(guardian.0).disk.restore(&self.first_disk);
        self.backups[guardian.index()] = vec![self.first_disk.clone()];
        self.setups[guardian.index()].keys = Arc::new(GuardianKeys { identity, shares: [].into() });
        self.start(guardian.0);
    }

    /// Keeps a copy of each guardian's disk.
    pub fn back_up(&mut self) {
        for (backups, machine) in self.backups.iter_mut().zip(&self.machines) {
            backups.push(machine.disk.image());
        }
    }

    /// One of the copies of `guardian`'s disk, if any has been made.
    pub fn backup(&self, guardian: GuardianId, rng: &mut impl Rng) -> Option<Image> {
        self.backups[guardian.index()].choose(rng).cloned()
    }

    /// Leaves `guardian` switched off, with `image` on its disk.
    pub fn lose_disk(&mut self, guardian: GuardianId, image: &Image, loss: Loss) {
        self.stop(guardian.0, Stop::PowerCut);
        self.swap_disk(guardian, image, loss);
    }

    /// Puts `image` on the disk of a guardian that has been stopped.
    pub fn swap_disk(&mut self, guardian: GuardianId, image: &Image, loss: Loss) {
        self.forgettings.iter_mut().for_each(|it| _ = it.witnesses.remove(&guardian));
        if loss == Loss::Subtle {
            let seated = Vec::from_iter(self.guardians().map(|it| (it, &*self.machine(it.0).disk)));
            self.forgettings.extend(Forgetting::new(guardian, image, &seated));
        }
        self.machine(guardian.0).disk.restore(image);
        self.log.record(Event::LostDisk(guardian));
        self.mark(guardian, Faultiness::Unaware(loss));
    }

    /// Leaves `guardian` switched off, with an empty disk that only a signed restart makes up for.
    pub fn wipe(&mut self, guardian: GuardianId) {
        self.lose_disk(guardian, &Image::default(), Loss::Evident);
        self.faulty.remove(&guardian);
    }

    /// From its next start, `guardian`'s files are copies, until it is given its disk back.
    pub fn move_to_another_disk(&mut self, guardian: GuardianId) {
        self.setups[guardian.index()].folder = guardian::Folder::simulated(1);
    }

    /// Undoes [`Self::lose_disk`], given the `image` that the disk had then.
    pub fn give_disk_back(&mut self, guardian: GuardianId, image: &Image) {
        self.stop(guardian.0, Stop::PowerCut);
        self.machine(guardian.0).disk.restore(image);
        self.setups[guardian.index()].folder = guardian::Folder::default();
        self.faulty.remove(&guardian);
    }

    /// Whether every guardian is sound, live and past its first block.
    pub fn is_untroubled(&self) -> bool {
        let is_live =
            |id| self.status(id).is_some_and(|it| it.phase == Phase::Live && it.height > 0);
        self.faulty.is_empty() && self.operators.is_none() && self.guardians().all(is_live)
    }

    /// Damages one of `guardian`'s segments, if it has one, and with it a file of its index.
    pub fn rot(&mut self, guardian: GuardianId) -> bool {
        let disk = &self.machine(guardian.0).disk;
        let is_done = disk.rot(harbormint_store::PARTITION);
        disk.rot(harbormint_disk::Partition::INDEX.name);
        if is_done {
            self.faulty.entry(guardian).or_insert(Faultiness::Rotten);
        }
        is_done
    }

    /// Gives `guardian` a twin with a copy of its disk, unless it has one. The machines in `side`
    /// reach the twin from now on, and the others the original.
    pub fn split(&mut self, guardian: GuardianId, side: BTreeSet<MachineId>) -> MachineId {
        let twin = self.twin_of(guardian);
        if !self.twins.contains_key(&guardian) {
            self.machine(twin).disk.restore(&self.machine(guardian.0).disk.image());
            self.mark(guardian, Faultiness::Cheat);
        }
        self.twins.insert(guardian, side);
        // A peer takes a new connection only when the old one is gone.
        let cuts: BTreeSet<_> = self.twin_cuts().collect();
        self.network.reset(|from, to| cuts.contains(&(from, to)));
        twin
    }

    /// The links that keep each machine away from one of two twins.
    pub fn twin_cuts(&self) -> impl Iterator<Item = (MachineId, MachineId)> {
        self.twins.iter().flat_map(move |(&guardian, side)| {
            self.machines().flat_map(move |other| {
                let hidden =
                    if side.contains(&other) { guardian.0 } else { self.twin_of(guardian) };
                [(other, hidden), (hidden, other)]
            })
        })
    }

    pub fn end_twins(&mut self) {
        for guardian in std::mem::take(&mut self.twins).into_keys() {
            self.stop(self.twin_of(guardian), Stop::Kill);
        }
    }

    /// Calls off all attacks, and logs what they did.
    pub fn end_attacks(&self) {
        for switches in self.attackers.values() {
            switches.obey(Orders::new());
            for (attack, deeds) in switches.deeds() {
                for (deed, times) in deeds {
                    info!(times, "attack: {attack:?} {deed}");
                }
            }
        }
    }

    /// Records every proof that honest guardians hold.
    pub fn record_convictions(&self) {
        let convictions = |id: GuardianId| {
            let Setup { controls, federation, .. } = self.setup(id);
            let numbers = federation.join_numbers();
            let all = controls.monitor().convictions().into_iter();
            all.map(move |it| (GuardianId(numbers[it.guardian.index()] as u8), it))
        };
        let honest = Vec::from_iter(self.honest());
        let is_excused = |culprit, votes: &[_]| {
            let mut own = self.forgettings.iter().filter(|it| it.guardian == culprit);
            self.forgetful.contains(&culprit)
                && own.any(|it| it.excuses(votes, &honest, self.federation.f()))
        };
        for (culprit, conviction) in self.honest().flat_map(convictions) {
            self.log.record(match &*conviction.misconduct {
                Misconduct::Statement(proof) => Event::Proof(proof.clone()),
                Misconduct::Ordering(
                    Evidence::DoubleVote(votes) | Evidence::LaterDoubleVote(_, votes),
                ) if is_excused(culprit, votes) => {
                    info!(guardian = %culprit, "a forgetful guardian voted twice");
                    continue;
                }
                Misconduct::Ordering(_) | Misconduct::Checkpoint(_) | Misconduct::Dealing(_) => {
                    Event::Convicted(culprit)
                }
            });
        }
    }

    /// Follows a guardian that lost its disk on its way back.
    fn observe(&mut self, id: MachineId) {
        let guardian = GuardianId(id);
        let Some(&faultiness) = self.faulty.get(&guardian) else { return };
        let Some(Status { phase, lost_disk, .. }) = self.status(guardian) else { return };
        match (faultiness, phase) {
            (Faultiness::Unaware(_), _) if lost_disk => self.mark(guardian, Faultiness::Recovering),
            (Faultiness::Unaware(Loss::Subtle), Phase::Live) => {
                info!(%guardian, "a loss went unnoticed");
                self.mark(guardian, Faultiness::Forgetful);
            }
            (Faultiness::Recovering, Phase::Live) => {
                info!(%guardian, "a guardian came back from a lost disk");
                self.faulty.remove(&guardian);
            }
            _ => {}
        }
    }

    fn has_missed_an_evident_loss(&self, guardian: GuardianId) -> bool {
        self.faulty.get(&guardian) == Some(&Faultiness::Unaware(Loss::Evident))
            && self.status(guardian).is_some_and(|status| status.phase == Phase::Live)
    }

    /// More than f such mistakes after one power cut would halt the mint for good.
    fn is_wrongly_recovering(&self, guardian: GuardianId) -> bool {
        self.seated.contains(&guardian)
            && self.operators.is_none()
            && self.faulty.get(&guardian).is_none_or(|faultiness| *faultiness == Faultiness::Rotten)
            && self.status(guardian).is_some_and(|status| status.phase == Phase::Recovering)
    }

    fn mark(&mut self, guardian: GuardianId, faultiness: Faultiness) {
        if self.faulty.get(&guardian) != Some(&Faultiness::Cheat) {
            self.faulty.insert(guardian, faultiness);
        }
        if faultiness == Faultiness::Forgetful {
            self.forgetful.insert(guardian);
        }
        if faultiness == Faultiness::Cheat {
            self.log.record(Event::Cheats(guardian));
        }
    }

    fn guardian_on(&self, id: MachineId) -> Option<GuardianId> {
        (usize::from(id) < self.setups.len()).then(|| GuardianId(id % self.backups.len() as u8))
    }

    pub fn twin_of(&self, guardian: GuardianId) -> MachineId {
        guardian.0 + self.backups.len() as MachineId
    }

    fn is_in_use(&self, id: MachineId) -> bool {
        self.guardian_on(id).is_none_or(|guardian| {
            self.seated.contains(&GuardianId(id)) || self.twins.contains_key(&guardian)
        })
    }
}

/// How often [`Cluster::back_up`] is called.
pub(super) const BACKUP_INTERVAL: Duration = Duration::from_millis(700);
