//! Faults that test what a guardian makes of its disk at a start.
//!
//! When all restart together, nobody remembers anything but what is on the disks, and whom a
//! guardian hears first is down to who starts first.

use std::time::Duration;

use futures::FutureExt;
use harbormint_protocol::{GuardianId, Position};
use harbormint_reserve::TipKeeper;
use rand::{RngExt, seq::IteratorRandom};
use tracing::info;

use super::{
    cluster::{Cluster, Loss},
    faults::{Fault, Step, Storm},
    runtime::{Image, MachineId, Stop},
    scenario::pick,
};

/// A copy of this age is from before things that the peers have heard and saved, on any link.
pub(super) const EVIDENT_AGE: Duration = Duration::from_millis(2_500);

/// By then whatever a disk held of a request under way has been applied.
const SETTLED_AGE: Duration = Duration::from_millis(500);

/// Long enough for those that started first to be answering, if they are going to.
const LATE: Duration = Duration::from_secs(3);

/// Sets of folders without which no guardian can know what it has voted for or applied.
const VITAL_FOLDERS: [&[&str]; 4] = [
    &["ordering-log", "ordering-synced"],
    &["ordering-log"],
    &["ordering-votes"],
    &["ordering-standing"],
];

impl Storm<'_> {
    /// Stops all at one instant. Up to f start late, and the rest at once.
    pub fn restart_all(&mut self, cluster: &mut Cluster) {
        let how = pick(&mut self.rng, &[Stop::Kill, Stop::PowerCut]);
        cluster.running().collect::<Vec<_>>().into_iter().for_each(|id| cluster.stop(id, how));
        self.agenda.retain(|(_, step)| !matches!(step, Step::Start(_)));

        let count = self.rng.random_range(0..=cluster.federation.f());
        let late = cluster.guardians().map(|it| it.0).sample(&mut self.rng, count);
        for machine in 0..2 * self.scenario.guardians_ever() as MachineId {
            let soon = Duration::from_millis(self.rng.random_range(0..100));
            self.later(if late.contains(&machine) { LATE } else { soon }, Step::Start(machine));
        }
    }

    /// Copies the disks of `victim` and of up to f-1 others, to put them back at this `age`.
    ///
    /// Another guardian may be stopped meanwhile, so that it sees nothing of what they forget.
    pub fn copy_disks(
        &mut self,
        cluster: &mut Cluster,
        victim: MachineId,
        age: Duration,
        loss: Loss,
    ) {
        let others = cluster.federation.guardian_ids().filter(|id| id.0 != victim);
        let mut others = others.sample(&mut self.rng, cluster.federation.f());
        if let Some(absent) = others.pop().filter(|_| self.rng.random()) {
            self.crash(cluster, absent.0, Stop::Kill, age + LATE);
        }
        let copied = [GuardianId(victim)].into_iter().chain(others);
        let copies = copied.map(|id| (id, cluster.machine(id.0).disk.image())).collect();
        self.later(age, Step::RollBack(copies, loss));
    }

    /// Restarts all, and as many from `copies` as may be faulty.
    pub fn roll_back(
        &mut self,
        cluster: &mut Cluster,
        copies: Vec<(GuardianId, Image)>,
        loss: Loss,
    ) {
        self.restart_all(cluster);
        for (guardian, image) in copies {
            if cluster.expendable().any(|id| id == guardian) {
                info!(%guardian, "a disk was rolled back in a joint restart");
                cluster.lose_disk(guardian, &image, loss);
            }
        }
    }

    /// Copies the disks of f+1 to n guardians, to put them back later.
    pub fn copy_more_than_f(&mut self, cluster: &Cluster, fault: Fault) {
        let (n, f) = (cluster.federation.n(), cluster.federation.f());
        // So young an image is not noticed, and may rightly catch up from a guardian that is spared.
        let count =
            if fault == Fault::SuddenRollback { n } else { self.rng.random_range(f + 1..=n) };
        let copied = cluster.federation.guardian_ids().sample(&mut self.rng, count);
        let copies = copied.into_iter().map(|id| (id, cluster.machine(id.0).disk.image()));
        let copies = copies.collect();
        match fault {
            Fault::SuddenRollback => self.later(SETTLED_AGE, Step::RollBackAtOnce(copies, None)),
            Fault::CopiesWithoutRows => {
                cluster.reserve.set_reachable(false);
                let age = self.rng.random_range(Duration::ZERO..EVIDENT_AGE);
                self.later(age, Step::PutCopiesBack(copies));
                self.later(age, Step::ReserveUp);
            }
            _ => self.later(EVIDENT_AGE, Step::RollBackBeyondF(copies, None)),
        }
    }

    /// Cuts the power and puts `images` back, in the instant in which a ledger gets `past` a position.
    pub fn roll_back_at_once(
        &mut self,
        cluster: &mut Cluster,
        images: Vec<(GuardianId, Image)>,
        past: Option<Position>,
    ) {
        let furthest =
            cluster.honest().filter_map(|id| Some(cluster.status(id)?.mark.position)).max();
        if furthest <= past.or(furthest) {
            return self.later(Duration::ZERO, Step::RollBackAtOnce(images, past.or(furthest)));
        }
        self.swap_for_a_while(cluster, images, Stop::PowerCut);
    }

    /// Reboots guardians on `copies` of their files.
    pub fn put_copies_back(&mut self, cluster: &mut Cluster, copies: Vec<(GuardianId, Image)>) {
        copies.iter().for_each(|(guardian, _)| cluster.move_to_another_disk(*guardian));
        self.swap_for_a_while(cluster, copies, Stop::PowerCut);
    }

    /// Restarts guardians from `copies`, with or without a reboot, once a row is `above` a height.
    pub fn roll_back_beyond_f(
        &mut self,
        cluster: &mut Cluster,
        copies: Vec<(GuardianId, Image)>,
        above: Option<u64>,
    ) {
        let heights = cluster.honest().filter_map(|id| Some(cluster.status(id)?.height));
        let above = above.or(heights.max());
        let rows = cluster.reserve.local.rows().now_or_never().and_then(Result::ok);
        if rows.expect("it is local").rows.iter().all(|row| Some(row.block.height()) <= above) {
            return self.later(Duration::ZERO, Step::RollBackBeyondF(copies, above));
        }
        let how = pick(&mut self.rng, &[Stop::Kill, Stop::PowerCut]);
        self.swap_for_a_while(cluster, copies, how);
    }

    fn swap_for_a_while(
        &mut self,
        cluster: &mut Cluster,
        copies: Vec<(GuardianId, Image)>,
        how: Stop,
    ) {
        info!(guardians = copies.len(), "more than f disks were rolled back");
        for (guardian, copy) in copies {
            cluster.stop(guardian.0, how);
            let true_disk = cluster.machine(guardian.0).disk.image();
            cluster.swap_disk(guardian, &copy, Loss::Evident);
            self.later(Duration::ZERO, Step::Start(guardian.0));
            self.later(LATE, Step::GiveDiskBack(guardian, true_disk));
        }
    }

    /// Switches `guardian` off, and returns its disk with one folder missing or as it once was.
    pub fn without_a_folder(
        &mut self,
        cluster: &mut Cluster,
        guardian: GuardianId,
    ) -> Option<Image> {
        let folder =
            cluster.machine(guardian.0).disk.partitions().into_iter().choose(&mut self.rng)?;
        let old = cluster.backup(guardian, &mut self.rng).filter(|_| self.rng.random());
        if self.rng.random() {
            self.restart_all(cluster);
        }
        cluster.stop(guardian.0, Stop::PowerCut);
        info!(%guardian, is_old = old.is_some(), "a guardian lost its folder {folder}");
        let image = cluster.machine(guardian.0).disk.image();
        Some(image.with_partition_of(&old.unwrap_or_default(), &folder))
    }

    /// Beyond f the mint may halt, but it must not answer as if nothing were missing.
    pub fn lose_folder_everywhere(&mut self, cluster: &mut Cluster) {
        let folders = pick(&mut self.rng, &VITAL_FOLDERS);
        for guardian in cluster.federation.guardian_ids() {
            cluster.stop(guardian.0, Stop::Kill);
            let whole = cluster.machine(guardian.0).disk.image();
            let without =
                |image: Image, folder: &&str| image.with_partition_of(&Image::default(), folder);
            cluster.lose_disk(
                guardian,
                &folders.iter().fold(whole.clone(), without),
                Loss::Evident,
            );
            self.later(Duration::ZERO, Step::Start(guardian.0));
            self.later(LATE, Step::GiveDiskBack(guardian, whole));
        }
    }
}
