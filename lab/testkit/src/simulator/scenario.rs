//! What a seed decides before its run begins.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use harbormint_ordering::Timing;
use harbormint_protocol::{Dealt, EpochRules, GuardianId, NoteFee, encode, limits::GUARDIANS_MIN};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    faults::Fault,
    keeper::ReserveMishap,
    omissions::Omission,
    runtime::{MachineId, SlowLink, Weather},
};
use crate::attackers::{Attack, Orders};

/// One run's federation, network, load and kinds of fault.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// How many guardians there are at first.
    pub n: usize,
    /// Tiny, so that every run seals, checkpoints and prunes.
    pub epochs: EpochRules,
    /// The memory of each guardian's index. With little, it builds and merges files at every seal.
    pub index_bytes: u64,
    /// What each new note costs.
    pub note_fee: NoteFee,
    /// The guardians' timeouts.
    pub timing: Timing,
    /// The network between faults.
    pub weather: Weather,
    /// How much longer each guardian's packets take than `weather` says. It may be empty.
    pub distances: Vec<Duration>,
    /// How long a sync takes on each guardian's disk. If there are none, chance decides.
    pub sync_times_max: Vec<Duration>,
    /// What each read of a disk takes on top of the usual.
    pub read_delay: Duration,
    /// Whether faults wait until members have notes. If not, they hit the very first blocks.
    pub starts_calm: bool,
    /// How long faults go on.
    pub storm: Duration,
    /// The mean time between them.
    pub fault_gap: Duration,
    /// Leaving kinds out lets the rest reach states that a mix of all would keep disturbing.
    pub faults: Vec<Fault>,
    /// Large steps of wall clocks, on top of those faults.
    pub leaps: Vec<Leap>,
    /// Messages that are lost by their kind, on top of those faults too.
    pub omissions: Vec<Omission>,
    /// Links that are slow or full for a while, also on top.
    pub slow_links: Vec<SlowLink>,
    /// What happens to the reserve's folder, and when from the start of the storm.
    pub reserve_mishaps: Vec<(Duration, ReserveMishap)>,
    /// The guardian that is hit by faults which pick one at random, if it is always the same.
    pub victim: Option<GuardianId>,
    /// How many things members do during the storm.
    pub actions: u32,
    /// The time between deposits that keep the ledger changing after the storm, until those end.
    pub traffic_gap: Option<Duration>,
    /// The guardian of each worker.
    pub workers: Vec<GuardianId>,
    /// When operators order new keys, from the start of the storm, and how they change the roster with that.
    pub rotations: Vec<(Duration, Option<RosterChange>)>,
    /// The guardians that cheat, at most f. They go on until every honest guardian is live again.
    pub cheats: BTreeMap<GuardianId, Orders>,
}

/// A change of the roster. Leavers are named by the seat that they then have.
#[derive(Clone, Copy, Debug)]
pub enum RosterChange {
    /// A newcomer takes the seat and its machine.
    Replace(GuardianId),
    /// A further guardian comes, on this machine.
    Add(GuardianId),
    /// The seat's guardian leaves, and its machine is switched off.
    Remove(GuardianId),
}

/// A machine's wall clock is set forward or back by up to a day.
#[derive(Clone, Copy, Debug)]
pub struct Leap {
    /// When, from the start of the storm.
    pub at: Duration,
    /// Which of the machines that are in use then, modulo their number.
    pub machine: usize,
    /// How far.
    pub by_ms: i64,
}

const DAY_MS: i64 = 86_400_000;

const EPOCHS: [EpochRules; 3] = [
    EpochRules { blocks_max: 2, batch_bytes_max: 4 << 10, segment_entries_min: 1 },
    EpochRules { blocks_max: 5, batch_bytes_max: 2 << 10, segment_entries_min: 8 },
    EpochRules { blocks_max: 12, batch_bytes_max: 8 << 10, segment_entries_min: 4 },
];

impl Scenario {
    /// The scenario of `seed`.
    pub fn draw(seed: u64) -> Self {
        let mut scenario = Self::draw_even(seed);
        // A stream of its own, so that a seed's other choices stay as they were without these.
        let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
        scenario.faults.extend(Fault::RESTARTS.into_iter().filter(|_| rng.random_bool(0.25)));
        if rng.random() {
            let distance = |_| Duration::from_millis(pick(rng, &[0, 0, 0, 10, 50, 50, 300]));
            scenario.distances = (0..scenario.n).map(distance).collect();
        }
        let leaps = pick(rng, &[0, 0, 2, 12]);
        scenario
            .with_leaps(leaps, rng)
            .with_stalls(seed)
            .with_hindrances(seed)
            .with_slow_links(seed)
            .with_little_memory(seed, 0.3)
            .with_restored_reserve(seed, 0.1)
            .with_workers(seed, 0.2)
            .with_rotations(seed, 0.1)
            .with_replacements(seed, 0.4)
            .with_resizings(seed, 0.3)
    }

    /// The same, with this `chance` that guardians are then added or removed, if the keys are rotated
    /// and no fault is in the way of that.
    pub(super) fn with_resizings(mut self, seed: u64, chance: f64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(51);
        let Some(&(mut at, _)) = self.rotations.last() else { return self };
        if !self.may_change_roster() || !rng.random_bool(chance) {
            return self;
        }
        let mut n = self.n;
        for _ in 0..rng.random_range(1..=2) {
            let may_shrink = n > GUARDIANS_MIN && (n - 2) / 3 >= self.cheats.len();
            let change = if may_shrink && rng.random_bool(0.6) {
                n -= 1;
                RosterChange::Remove(GuardianId(rng.random_range(0..=n as u8)))
            } else {
                n += 1;
                RosterChange::Add(GuardianId(self.guardians_ever() as u8))
            };
            at = rng.random_range(at..=(at + self.storm) / 2);
            self.rotations.push((at, Some(change)));
        }
        self
    }

    /// The founders, and those that are added.
    pub(super) fn guardians_ever(&self) -> usize {
        let is_added = |it: &&(_, _)| matches!(it.1, Some(RosterChange::Add(_)));
        self.n + self.rotations.iter().filter(is_added).count()
    }

    /// How many faulty guardians the smallest of its rosters bears.
    pub(super) fn faulty_max(&self) -> usize {
        let sizes = self.rotations.iter().scan(self.n, |n, (_, change)| {
            match change {
                Some(RosterChange::Add(_)) => *n += 1,
                Some(RosterChange::Remove(_)) => *n -= 1,
                Some(RosterChange::Replace(_)) | None => {}
            }
            Some(*n)
        });
        (sizes.fold(self.n, usize::min) - 1) / 3
    }

    fn may_change_roster(&self) -> bool {
        !self.faults.iter().any(Fault::keeps_a_copy) && self.reserve_mishaps.is_empty()
    }

    /// The same, with this `chance` that each rotation replaces a guardian, if no fault is in the way of that.
    pub(super) fn with_replacements(mut self, seed: u64, chance: f64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(50);
        if self.may_change_roster() {
            for (_, change) in &mut self.rotations {
                let leaver =
                    rng.random_bool(chance).then(|| GuardianId(rng.random_range(0..self.n as u8)));
                *change = leaver.map(RosterChange::Replace);
            }
        }
        self
    }

    /// The same, with this `chance` that the keys are rotated once or twice.
    pub(super) fn with_rotations(mut self, seed: u64, chance: f64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(47);
        if rng.random_bool(chance) {
            let latest = [self.storm / 4, self.storm].into_iter().take(rng.random_range(1..=2));
            self.rotations =
                latest.map(|end| (rng.random_range(Duration::ZERO..end), None)).collect();
        }
        self
    }

    /// The same, with this `chance` that the first four guardians have a few workers among them.
    pub(super) fn with_workers(mut self, seed: u64, chance: f64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(45);
        if rng.random_bool(chance) {
            let count = rng.random_range(2..7);
            self.workers = (0..count).map(|_| GuardianId(rng.random_range(0..4))).collect();
        }
        self
    }

    /// The same, with this `chance` of a reserve that goes back to a backup once or twice.
    pub(super) fn with_restored_reserve(mut self, seed: u64, chance: f64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(7);
        if self.starts_calm && rng.random_bool(chance) {
            let count = rng.random_range(1..=2);
            self.reserve_mishaps = ReserveMishap::draw(rng, count, self.storm);
        }
        self
    }

    /// The same, with this `chance` of an index that is all in files, and has small filters or none.
    pub(super) fn with_little_memory(mut self, seed: u64, chance: f64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(46);
        if rng.random_bool(chance) {
            self.index_bytes = pick(rng, &[0, 10_000]);
        }
        self
    }

    /// The same, perhaps with messages lost by their kind, false certificates and hoarding.
    fn with_hindrances(mut self, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(2);
        for orders in self.cheats.values_mut() {
            if rng.random_bool(0.1) {
                orders.insert(Attack::FloodCertificates, 0.01);
            }
            // It has something to hoard only while an honest guardian is away.
            if rng.random_bool(0.15) {
                orders.insert(Attack::BadCheckpoints, 1.0);
                self.faults.extend([Fault::LongAbsence, Fault::CrashOne].repeat(2));
            }
        }
        self.with_omissions(pick(rng, &[0, 0, 0, 2, 8]), rng)
    }

    /// The same, perhaps with a stretch in which some guardians' links are slow, or all are.
    fn with_slow_links(mut self, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(9);
        for _ in 0..pick(rng, &[0, 0, 0, 1, 2]) {
            let start = rng.random_range(Duration::ZERO..self.storm / 2);
            let during = start..start + rng.random_range(self.storm / 4..self.storm / 2);
            let bytes_per_s = pick(rng, &[2_000, 10_000, 50_000, 250_000]);
            let share = pick(rng, &[0.3, 1.0]);
            let link = |machine| SlowLink { machine, during: during.clone(), bytes_per_s };
            let machines = (0..self.n as MachineId).filter(|_| rng.random_bool(share));
            self.slow_links.extend(machines.map(link));
        }
        self
    }

    /// The same with `count` omissions, at any time in the storm.
    pub(super) fn with_omissions(self, count: usize, rng: &mut ChaCha8Rng) -> Self {
        let omissions = (0..count).map(|_| Omission::draw(rng, self.n, self.storm)).collect();
        Self { omissions, ..self }
    }

    /// The same, perhaps with a slow disk, a long storm and attacks on ordering's progress.
    fn with_stalls(mut self, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let ms = Duration::from_millis;
        if rng.random_bool(0.1) {
            self.sync_times_max = vec![ms(4); self.n];
            self.sync_times_max[rng.random_range(0..self.n)] = ms(pick(rng, &[40, 140]));
        }
        if rng.random_bool(0.04) {
            (self.storm, self.fault_gap) = (self.storm * 5, self.fault_gap * 2);
        }
        for orders in self.cheats.values_mut() {
            if rng.random_bool(0.3) {
                orders.insert(pick(rng, &Attack::STALLING), 0.1);
            }
        }
        self
    }

    /// The same with `count` leaps of wall clocks, at any time in the storm.
    pub(super) fn with_leaps(self, count: usize, rng: &mut ChaCha8Rng) -> Self {
        let leap = |_| {
            let any = rng.random_range(-DAY_MS..DAY_MS);
            Leap {
                at: rng.random_range(Duration::ZERO..self.storm),
                machine: rng.random::<u16>().into(),
                by_ms: pick(rng, &[-DAY_MS, DAY_MS, any, any / 1_000]),
            }
        };
        Self { leaps: (0..count).map(leap).collect(), ..self }
    }

    /// The same with all links alike, and without leaps or the [`Fault::RESTARTS`].
    pub(super) fn draw_even(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let ms = Duration::from_millis;
        let delay = ms(pick(rng, &[1, 10, 40, 40]));
        let share_of_kinds = pick(rng, &[0.15, 0.4, 1.0]);
        let mut faults: Vec<_> =
            Fault::ALL.into_iter().filter(|_| rng.random_bool(share_of_kinds)).collect();
        faults.push(pick(rng, &Fault::ALL));
        // A run's cost grows with the square of this.
        let n = pick(rng, &[4, 4, 4, 4, 4, 4, 5, 7]);
        Self {
            n,
            epochs: pick(rng, &EPOCHS),
            index_bytes: harbormint_guardian::Memory::AMPLE.index_bytes,
            note_fee: NoteFee::default(),
            timing: Timing { block_gap: ms(pick(rng, &[20, 50, 100])), ..Timing::default() },
            weather: Weather {
                delay,
                jitter: delay * pick(rng, &[0, 1, 4]) / 4,
                loss: pick(rng, &[0.0, 0.0, 0.002]),
            },
            distances: Vec::new(),
            sync_times_max: Vec::new(),
            read_delay: Duration::ZERO,
            starts_calm: rng.random_bool(0.9),
            storm: ms(rng.random_range(4_000..12_000)),
            fault_gap: ms(pick(rng, &[400, 1_000, 1_000, 2_000])),
            faults,
            leaps: Vec::new(),
            omissions: Vec::new(),
            slow_links: Vec::new(),
            reserve_mishaps: Vec::new(),
            victim: None,
            actions: rng.random_range(15..35),
            traffic_gap: None,
            workers: Vec::new(),
            rotations: Vec::new(),
            cheats: draw_cheats(rng, n),
        }
    }

    /// What becomes of `machine`'s packets between faults.
    pub(super) fn weather_at(&self, machine: MachineId) -> Weather {
        let distance = self.distances.get(usize::from(machine)).copied().unwrap_or_default();
        Weather { delay: self.weather.delay + distance, ..self.weather }
    }

    /// The federation's keys. Dealing takes longer than many a run, so runs share them.
    pub fn keys(&self) -> Arc<Dealt> {
        static DEALT: Mutex<BTreeMap<Vec<u8>, Arc<Dealt>>> = Mutex::new(BTreeMap::new());
        let deal = || {
            let dealt = Dealt::new(self.n, &mut ChaCha8Rng::seed_from_u64(0), |charter| {
                charter.epochs = self.epochs;
                charter.note_fee = self.note_fee;
                for (number, guardian) in charter.guardians.iter_mut().enumerate() {
                    [guardian.peer_address, guardian.client_address] = addresses(number);
                }
            });
            Arc::new(dealt.expect("the size is allowed"))
        };
        let mut known = DEALT.lock().unwrap_or_else(PoisonError::into_inner);
        known.entry(encode(&(self.n, self.epochs, self.note_fee))).or_insert_with(deal).clone()
    }
}

/// Where the guardian on this machine listens for peers, and for clients.
pub(super) fn addresses(machine: usize) -> [String; 2] {
    [1, 2].map(|port| format!("10.0.{machine}.1:{port}"))
}

fn draw_cheats(rng: &mut ChaCha8Rng, n: usize) -> BTreeMap<GuardianId, Orders> {
    let mut cheats = BTreeMap::new();
    // Each one takes the place of a lost disk or a twin, which need runs of their own.
    while cheats.len() < (n - 1) / 3 && rng.random_bool(0.4) {
        let attacks = (0..rng.random_range(1..=3)).map(|_| match pick(rng, &Attack::ALL) {
            // Even at this size, verifying what these send takes as long as twenty other runs.
            attack @ (Attack::Flood | Attack::Replay) => (attack, 0.01),
            attack => (attack, pick(rng, &[0.3, 1.0, 1.0])),
        });
        let orders = attacks.collect();
        cheats.insert(GuardianId(rng.random_range(0..n as u8)), orders);
    }
    cheats
}

/// One of `options`, of which there must be some.
pub(super) fn pick<T: Clone>(rng: &mut impl rand::Rng, options: &[T]) -> T {
    options.choose(rng).expect("there is something to choose").clone()
}
