//! The certified checkpoints on this guardian's disk, and the pruning that they allow.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use commonware_runtime::Storage;
use commonware_utils::sync::Mutex;
use harbormint_disk::{Partition, Quarantine, whole};
use harbormint_ordering::Handle;
use harbormint_protocol::{Eras, Federation, decode, encode};
use harbormint_store::{Files, Manifest};
use tokio::sync::watch;

use super::{Certified, Checkpoint, epochs::is_void, offers::Offers};
use crate::{
    Error, Runtime,
    lane::checked::Checked,
    limits::CHECKPOINTS_KEPT,
    metrics::{Metrics, show},
    status::Publisher,
};

const PARTITION: Partition = Partition::CHECKPOINTS;

/// A guardian restarts from the newest of these, and replays the blocks after it.
pub(crate) struct CheckpointStore<E: Runtime> {
    pub context: E,
    /// Oldest first.
    pub kept: VecDeque<Certified>,
    pub files: Files<E>,
    pub ordering: Handle<Checked>,
    pub offers: Arc<Mutex<Offers>>,
    pub quarantine: Quarantine,
    pub is_sealed: bool,
    pub is_disk_tight: watch::Receiver<bool>,
    pub monitor: Publisher,
    pub metrics: Arc<Metrics>,
}

/// Reads the checkpoints that are sound, oldest first.
pub(crate) async fn load(
    disk: &impl Storage,
    quarantine: &Quarantine,
    federation: &Federation,
) -> Result<VecDeque<Certified>, Error> {
    load_if(disk, quarantine, |it| is_signed(federation, it)).await
}

fn is_signed(federation: &Federation, certified: &Certified) -> bool {
    federation.under_each_roster().any(|it| certified.verify(&it))
}

async fn load_if(
    disk: &impl Storage,
    quarantine: &Quarantine,
    is_ours: impl Fn(&Certified) -> bool,
) -> Result<VecDeque<Certified>, Error> {
    whole::mend_last_copies(disk, quarantine, PARTITION).await?;
    let mut kept = VecDeque::new();
    for (name, bytes) in whole::read_all(disk, quarantine, PARTITION).await? {
        match decode::<Certified>(&bytes) {
            Ok(certified) if is_ours(&certified) => kept.push_back(certified),
            _ => return Err(Error::ForeignFile(PARTITION.path(&name))),
        }
    }
    Ok(kept)
}

/// The height to start from, if the newest checkpoint's tail is damaged: that of the one before, or 0.
///
/// Peers soon drop a tail. If ours is damaged, the blocks since an earlier state make it again.
/// To take a later checkpoint instead would leave nothing to compare that with.
pub(crate) async fn fallback<E: Runtime>(
    kept: &VecDeque<Certified>,
    files: &Files<E>,
) -> Result<Option<u64>, Error> {
    for (age, Certified { checkpoint, .. }) in kept.iter().rev().enumerate() {
        if files.has_tail(&checkpoint.manifest).await? {
            return Ok((age > 0).then_some(checkpoint.frontier.height()));
        }
    }
    Ok((!kept.is_empty()).then_some(0))
}

/// Moves aside the checkpoints that a restart has voided, or that have another block in the place of
/// a handover's, and the files that only they name.
///
/// Returns the height of the newest that stays.
pub(crate) async fn set_aside_void(
    disk: &impl Storage,
    quarantine: &Quarantine,
    federation: &Federation,
    eras: &Eras,
) -> Result<Option<u64>, Error> {
    let given_up = eras.reverted_rosters(federation);
    let is_ours = |it: &_| given_up.iter().chain([federation]).any(|mint| is_signed(mint, it));
    let all = load_if(disk, quarantine, is_ours).await?.into_iter();
    let (void, valid): (Vec<_>, _) = all.partition(|it| {
        let block = it.checkpoint.frontier.block();
        is_void(eras, &it.endorsement.heading)
            || eras.handover_at(block.height).is_some_and(|it| it.block.0 != block.digest)
    });
    let files = |some: &[Certified]| {
        let files = some.iter().flat_map(|it| it.checkpoint.manifest.files());
        BTreeSet::from_iter(files.map(|file| file.hash.to_vec()))
    };
    let unneeded = &files(&void) - &files(&valid);
    for file in Partition::SEGMENTS.names(disk).await?.iter().filter(|it| unneeded.contains(*it)) {
        quarantine.take(disk, Partition::SEGMENTS, file).await?;
    }
    for certified in &void {
        quarantine.take(disk, PARTITION, &name(certified)).await?;
    }
    Ok(valid.last().map(|it| it.endorsement.heading.height))
}

pub(crate) async fn write(disk: &impl Storage, certified: &Certified) -> Result<(), Error> {
    Ok(whole::write(disk, PARTITION, &name(certified), &encode(certified)).await?)
}

impl<E: Runtime> CheckpointStore<E> {
    /// The epoch of the newest checkpoint.
    pub fn epoch(&self) -> u64 {
        self.kept.back().map_or(0, |certified| certified.checkpoint.epoch)
    }

    /// Whether `later` has the segments of each checkpoint here that is not after it.
    pub fn leads_to(&self, later: &Checkpoint) -> bool {
        let kept = self.kept.iter().map(|kept| &kept.checkpoint);
        kept.filter(|own| own.epoch <= later.epoch)
            .all(|own| later.manifest.segments.starts_with(&own.manifest.segments))
    }

    /// Keeps the checkpoints here and their tails in the quarantine, since `later` could not be
    /// compared with them. Their segments are in `later`, and ordering has seen to the log.
    pub async fn set_aside(&self, disk: &impl Storage, later: &Checkpoint) -> Result<(), Error> {
        let in_use = later.manifest.files();
        for kept in &self.kept {
            let name = name(kept);
            let (blob, len) = PARTITION.open(disk, &name).await?;
            self.quarantine.keep_copy(disk, PARTITION, &name, (&blob, len)).await?;
            if let Some(tail) = kept.checkpoint.manifest.tail.filter(|it| !in_use.contains(it)) {
                self.files.give_up(tail.hash).await?;
            }
        }
        Ok(())
    }

    /// Adds a checkpoint *whose files are on disk*, and drops what is no longer needed.
    pub async fn keep(&mut self, certified: Certified) -> Result<(), Error> {
        // A checkpoint may have been lost, and then nothing says that its files are old ones.
        if self.kept.len() < CHECKPOINTS_KEPT {
            self.files.expect_whole(&certified.checkpoint.manifest);
            self.files.set_aside_strays().await?;
        }
        if certified.checkpoint.epoch > self.epoch() {
            write(&self.context, &certified).await?;
            tracing::debug!(epoch = certified.checkpoint.epoch, "kept a certified checkpoint");
            self.kept.push_back(certified);
        }
        self.show();
        self.prune().await
    }

    /// Drops what was held for peers, without waiting for a checkpoint: under the margin none comes.
    pub async fn make_room(&mut self) -> Result<(), Error> {
        // Until then, a file that no checkpoint here names may be half fetched, or the last copy.
        if self.kept.len() >= CHECKPOINTS_KEPT && self.monitor.lifecycle().may_answer() {
            self.prune().await?;
        }
        Ok(())
    }

    /// The checkpoint before the newest stays with its files and blocks, and so does what
    /// [`Offers`] holds for peers.
    async fn prune(&mut self) -> Result<(), Error> {
        // The operators may yet restart at an earlier block.
        if self.is_sealed {
            return Ok(());
        }
        while self.kept.len() > CHECKPOINTS_KEPT {
            PARTITION.remove(&self.context, &name(&self.kept[0])).await?;
            self.kept.pop_front();
        }
        let log = self.ordering.status().borrow().kept;
        let is_tight = *self.is_disk_tight.borrow();
        let hold = self.offers.lock().renew(&self.kept, log, is_tight, self.context.current());
        if self.kept.len() == CHECKPOINTS_KEPT {
            self.ordering.prune(self.kept[0].checkpoint.frontier.height().min(hold.height));
        }
        let held = Manifest { segments: hold.tails, tail: None };
        let kept = self.kept.iter().map(|kept| kept.checkpoint.manifest.clone());
        let manifests: Vec<_> = kept.chain([held]).collect();
        Ok(self.files.retain(&manifests).await?)
    }

    pub fn show(&self) {
        // The checkpoint comes first, so that no report names a later one than is served.
        let newest = self.kept.back().map(|newest| encode(newest).into());
        self.monitor.show_certified(newest);
        self.monitor.update(|status| status.certified_epoch = self.epoch());
        show(&self.metrics.certified_epoch, self.epoch());
    }
}

/// Big-endian, so that names sort as epochs do.
fn name(certified: &Certified) -> [u8; 8] {
    certified.checkpoint.epoch.to_be_bytes()
}
