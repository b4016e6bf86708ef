//! Scenarios that chance alone draws too seldom. Each once hid a bug, or a planted one.

use std::{collections::BTreeMap, time::Duration};

use clap::ValueEnum;
use harbormint_protocol::{Amount, EpochRules, GuardianId, NoteFee};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Fault, Scenario, runtime::Weather};
use crate::attackers::Attack;

/// A family of scenarios. A seed still decides all that the family leaves open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Ordeal {
    /// Anything.
    #[default]
    Mixed,
    /// A guardian must fetch a segment while a cheat ends epochs, spoils chunks and signs badly.
    BadDonor,
    /// It must fetch a tail and blocks from afar, and the tail changes within a round trip.
    FleetingTail,
    /// Epochs end faster than its disk syncs, and its shares are needed.
    SlowDisk,
    /// As in one of those three, and no checkpoint is certified without its signature.
    Unsigned,
    /// The same for a minute, so that the slow guardian is far behind when the storm ends.
    LongUnsigned,
    /// Two neighbours of seven put forged notes in their lanes, and vouch for each other.
    Forgers,
    /// The same, and the first leader is one of them, while guardians crash all the time.
    ForgersAndCrashes,
    /// Again and again a guardian loses its disk, while links break and views are left open.
    Wiped,
    /// Two of seven guardians run twice, one of each on either side of a partition.
    SplitBrain,
    /// Guardians restart with many blocks to read back from a slow disk, and clients are near.
    SlowReplay,
    /// Again and again, one kind of file hangs at all guardians until they lose power.
    Unsynced,
    /// All restart together, up to f of them from old copies, and one of those is far away.
    Rollback,
    /// All restart together without one of ordering's folders.
    MissingFolder,
    /// More than f go back to copies together, until their true disks are put back.
    Backups,
    /// The same with no pause: all right after a change, or to copies while the reserve is down.
    SuddenBackups,
    /// Operators restart the mint, while guardians crash, links break and old disks come back.
    Eras,
    /// Wall clocks leap by up to a day, again and again. In odd seeds guardians restart as well.
    Leaps,
    /// The first leader shows single guardians false blocks, in a mint that is nearly idle.
    Lures,
    /// f cheats vote only for their own heartbeats, and an honest guardian is far away.
    FarVoter,
    /// One disk is too slow for the others' pace all through a long storm, and others crash.
    SlowVoter,
    /// Messages are lost by their kind, and then every honest guardian is needed.
    Omissions,
    /// Cheats hoard endorsements, and spoil shares, while guardians come and go.
    Hoarded,
    /// Anything, in a mint that takes a fee.
    Fees,
    /// Anything, and the reserve goes back to a backup.
    RestoredReserve,
    /// Anything, and guardians have workers that die, hang and slow down.
    Workers,
    /// Anything, for twice as long, while the keys are rotated.
    Rotations,
    /// The same while guardians are replaced, but for twins and joint rollbacks.
    Replacements,
    /// The same, and guardians are added and removed, with one rotation before at most.
    Resizings,
}

impl Ordeal {
    /// The scenario of `seed` in this family.
    pub fn draw(self, seed: u64) -> Scenario {
        let ms = Duration::from_millis;
        match self {
            Self::Mixed => Scenario::draw(seed),
            Self::Workers => Scenario::draw(seed).with_workers(seed, 1.0),
            Self::Rotations => {
                let usual = Scenario::draw(seed);
                Scenario { storm: usual.storm * 2, actions: usual.actions * 2, ..usual }
                    .with_rotations(seed, 1.0)
            }
            Self::Replacements => {
                let mut scenario = Self::Rotations.draw(seed);
                scenario.faults.retain(|it| !it.keeps_a_copy());
                scenario.faults.push(Fault::CrashOne);
                scenario.reserve_mishaps.clear();
                scenario.with_replacements(seed, 1.0)
            }
            Self::Resizings => {
                let mut scenario = Self::Replacements.draw(seed);
                scenario.n += [0, 1, 0, 2][seed as usize % 4] * usize::from(scenario.n < 7);
                scenario.rotations.truncate(1);
                let mut scenario = scenario.with_replacements(seed, 0.5).with_resizings(seed, 1.0);
                scenario.rotations.drain(..usize::from(!seed.is_multiple_of(3)));
                scenario
            }
            Self::Fees => Scenario { note_fee: NoteFee(Amount(1)), ..Scenario::draw(seed) },
            Self::RestoredReserve => Scenario { starts_calm: true, ..Scenario::draw(seed) }
                .with_restored_reserve(seed, 1.0),
            // If it has missed just one segment, the cheat is the first to be asked for it.
            Self::BadDonor => Scenario { actions: 2, ..hurried(seed) },
            Self::FleetingTail => {
                let mut scenario = hurried(seed);
                scenario.epochs.segment_entries_min = 1 << 20;
                scenario.weather.delay = ms(40);
                scenario.traffic_gap = Some(ms(60));
                scenario
            }
            Self::SlowDisk => {
                let mut scenario = hurried(seed);
                scenario.epochs.segment_entries_min = 8;
                scenario.sync_times_max[3] = ms(128 << (seed % 3));
                scenario.faults = vec![Fault::CrashOne, Fault::Freeze];
                scenario
            }
            Self::Unsigned => {
                let like = [Self::SlowDisk, Self::BadDonor, Self::FleetingTail][seed as usize % 3];
                let mut scenario = like.draw(seed / 3);
                let orders = scenario.cheats.values_mut();
                orders.for_each(|orders| _ = orders.insert(Attack::BadCheckpoints, 1.0));
                scenario
            }
            Self::LongUnsigned => Scenario { storm: ms(60_000), ..Self::Unsigned.draw(seed) },
            Self::Forgers => {
                let forger = |step| GuardianId(((seed + step) % 7) as u8);
                let cheats =
                    [0, 1].map(|step| (forger(step), [(Attack::ForgedBatches, 0.3)].into()));
                Scenario { n: 7, cheats: cheats.into(), ..plain(seed) }
            }
            Self::ForgersAndCrashes => Scenario {
                faults: vec![Fault::CrashOne, Fault::CrashMany, Fault::CrashAll, Fault::CrashLoop],
                fault_gap: ms(700),
                ..Self::Forgers.draw(seed * 7 + seed % 2)
            },
            Self::Wiped => Scenario {
                faults: vec![Fault::EmptyDisk, Fault::EmptyDisk, Fault::BrokenLinks, Fault::Freeze],
                fault_gap: ms(400),
                ..plain(seed)
            },
            Self::SplitBrain => Scenario { n: 7, faults: vec![Fault::SplitBrain], ..plain(seed) },
            Self::Unsynced => Scenario {
                faults: vec![Fault::CrashAllUnsynced],
                fault_gap: ms(2_000),
                ..plain(seed)
            },
            Self::Rollback => {
                let (n, far) = ([4, 7][seed as usize % 2], [50, 200, 700][seed as usize % 3]);
                let mut distances = vec![Duration::ZERO; n];
                distances[0] = ms(far);
                Scenario { n, distances, ..orderly(seed, Fault::EvidentRollback) }
            }
            Self::Leaps => {
                let mut scenario = plain(seed);
                scenario.faults = match seed % 2 {
                    0 => vec![Fault::Resets, Fault::Partition, Fault::Freeze],
                    _ => vec![Fault::CrashOne, Fault::CrashMany, Fault::EmptyDisk, Fault::OldDisk],
                };
                scenario.with_leaps(40, &mut ChaCha8Rng::seed_from_u64(!seed))
            }
            Self::Lures => {
                let attack = [Attack::Juggle, Attack::Appease, Attack::Stuff][seed as usize % 3];
                Scenario {
                    n: [4, 7][seed as usize % 2],
                    cheats: [(GuardianId(1), [(attack, 0.1)].into())].into(),
                    actions: 4,
                    ..orderly(seed, Fault::ClockStep)
                }
            }
            Self::FarVoter => {
                let (n, cheats) = [(4, &[1][..]), (7, &[1, 2])][seed as usize % 2];
                let cheat = |id: &u8| (GuardianId(*id), [(Attack::Abstain, 1.0)].into());
                let mut distances = vec![Duration::ZERO; n];
                distances[3] = ms([500, 1_000, 1_500][seed as usize % 3]);
                let cheats = cheats.iter().map(cheat).collect();
                Scenario { n, cheats, distances, actions: 4, ..orderly(seed, Fault::ClockStep) }
            }
            Self::SlowVoter => Scenario {
                sync_times_max: vec![ms(4), ms(4), ms(4), ms(140)],
                storm: ms(40_000),
                fault_gap: ms(10_000),
                ..orderly(seed, Fault::LongAbsence)
            },
            Self::Omissions => {
                let orders = [Attack::Abstain, Attack::WithholdShares].map(|it| (it, 1.0));
                let cheats = [(GuardianId((seed % 4) as u8), orders.into())].into();
                let faults = vec![Fault::CrashOne, Fault::Freeze];
                Scenario { cheats, faults, fault_gap: ms(2_000), ..plain(seed) }
                    .with_omissions(8, &mut ChaCha8Rng::seed_from_u64(!seed))
            }
            Self::Hoarded => {
                let mut scenario = hurried(seed);
                let orders = [Attack::BadCheckpoints, Attack::WithholdCheckpoints];
                scenario.cheats.values_mut().for_each(|it| it.extend(orders.map(|it| (it, 1.0))));
                (scenario.victim, scenario.fault_gap) = (None, ms(1_500));
                scenario.faults = vec![Fault::CrashOne, Fault::CrashAll, Fault::LongAbsence];
                scenario.with_omissions(2, &mut ChaCha8Rng::seed_from_u64(!seed))
            }
            Self::MissingFolder => orderly(seed, Fault::FolderLostByAll),
            Self::Backups => orderly(seed, Fault::RollbackBeyondF),
            Self::SuddenBackups => {
                orderly(seed, [Fault::SuddenRollback, Fault::CopiesWithoutRows][seed as usize % 2])
            }
            Self::Eras => {
                let troubles = [
                    [Fault::CrashOne, Fault::CrashAll],
                    [Fault::CrashLoop, Fault::CrashAllUnsynced],
                    [Fault::Partition, Fault::ReserveDown],
                    [Fault::OldDisk, Fault::EmptyDisk],
                    [Fault::FullDisk, Fault::FailedSync],
                    [Fault::LostFolder, Fault::LateStarters],
                ];
                let faults = [[Fault::SignedRestart; 2], troubles[seed as usize % 6]].concat();
                let n = [4, 4, 7, 4, 4][seed as usize % 5];
                Scenario {
                    n,
                    faults,
                    storm: ms(20_000),
                    fault_gap: ms(700),
                    actions: 50,
                    ..plain(seed)
                }
            }
            Self::SlowReplay => Scenario {
                epochs: EpochRules {
                    blocks_max: 32,
                    batch_bytes_max: 1 << 20,
                    segment_entries_min: 8,
                },
                weather: Weather { delay: ms(1), ..Weather::default() },
                read_delay: ms(60),
                fault_gap: ms(2_000),
                faults: vec![Fault::CrashOne, Fault::CrashOne, Fault::CrashAll],
                ..plain(seed)
            },
        }
    }

    /// The command that replays `seed`.
    pub fn command(self, seed: u64) -> String {
        let value = self.to_possible_value().expect("none is hidden");
        format!("cargo xtask simulate --ordeal {} --replay {seed}", value.get_name())
    }
}

/// Four honest guardians, whose faults begin once members have notes.
fn plain(seed: u64) -> Scenario {
    Scenario { n: 4, starts_calm: true, cheats: BTreeMap::new(), ..Scenario::draw_even(seed) }
}

/// Nothing but `fault` goes wrong, so guardians have every chance to notice it. It hits guardian 0.
fn orderly(seed: u64, fault: Fault) -> Scenario {
    let ms = Duration::from_millis;
    Scenario {
        sync_times_max: vec![ms(8); 7],
        storm: ms(9_000),
        fault_gap: ms(400),
        faults: vec![fault],
        victim: Some(GuardianId(0)),
        actions: 50,
        ..plain(seed)
    }
}

/// Guardian 0 ends an epoch with nearly every block, and no note is issued without guardian 3.
fn hurried(seed: u64) -> Scenario {
    let ms = Duration::from_millis;
    let orders =
        [(Attack::CancellingShares, 1.0), (Attack::BadSegments, 1.0), (Attack::Replay, 0.002)];
    let mut scenario = Scenario {
        epochs: EpochRules { blocks_max: 2, batch_bytes_max: 1 << 10, segment_entries_min: 1 },
        weather: Weather { delay: ms(10), ..Weather::default() },
        sync_times_max: vec![ms(4); 4],
        storm: ms(6_000),
        fault_gap: ms(500),
        faults: vec![Fault::LongAbsence],
        victim: Some(GuardianId(3)),
        cheats: [(GuardianId(0), orders.into())].into(),
        ..plain(seed)
    };
    scenario.timing.block_gap = ms(20);
    scenario
}
