//! Decides which files stay, which are removed, and which are moved aside.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::{File, Files};
use crate::{Error, Hash, Manifest, Runtime, SegmentRef};

impl<E: Runtime> Files<E> {
    /// Says that the files of `manifest` have been complete on this disk. From now on, one that
    /// does not match its hash is damaged, and not unfinished.
    pub fn expect_whole(&self, manifest: &Manifest) {
        for SegmentRef { hash, .. } in manifest.files() {
            self.0.strays.lock().remove(&hash);
            self.file(hash).was_whole.store(true, Ordering::Relaxed);
        }
    }

    /// Moves aside the files that were here at the start, and that have been neither
    /// [expected](Self::expect_whole) nor written since. A caller that has lost a manifest must do
    /// this before it calls [`Files::retain`], which would take that manifest's files for old ones.
    pub async fn set_aside_strays(&self) -> Result<(), Error> {
        self.offload(|files| async move {
            let strays = files.0.strays.lock().clone();
            for file in strays.into_iter().map(|hash| files.file(hash)) {
                let mut disk = file.disk.lock().await;
                if files.0.strays.lock().remove(&file.hash) {
                    *file.segment.lock() = None;
                    files.set_aside(&file, &mut disk).await?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Moves aside a file that no store is using, if it has been complete on this disk.
    pub async fn give_up(&self, hash: Hash) -> Result<(), Error> {
        self.offload(|files| async move {
            let file = files.file(hash);
            let mut disk = file.disk.lock().await;
            if file.was_whole.load(Ordering::Relaxed) {
                *file.segment.lock() = None;
                files.set_aside(&file, &mut disk).await?;
            }
            Ok(())
        })
        .await
    }

    /// Removes the files that none of `manifests` names.
    ///
    /// It spares an open store's segments, the files of a running fetch, and whatever snapshots
    /// wrote after the newest file named, so it cannot race with a snapshot on its way to the
    /// caller. To keep the work of a fetch that has ended or was cut short, name its manifest.
    pub async fn retain(&self, manifests: &[Manifest]) -> Result<(), Error> {
        let mut kept: BTreeSet<_> =
            manifests.iter().flat_map(Manifest::files).map(|f| f.hash).collect();
        let mut doomed = Vec::new();
        {
            let (files, mut unclaimed) = (self.0.files.lock(), self.0.unclaimed.lock());
            if let Some(newest) = unclaimed.iter().rposition(|hash| kept.contains(hash)) {
                unclaimed.drain(..=newest);
            }
            kept.extend(unclaimed.iter());
            for file in files.values().filter(|file| !kept.contains(&file.hash)) {
                // Peers drop old tails too. A repair would ask for ever, and hold on to the file.
                self.clear_damage(file);
                if Arc::strong_count(file) == 1
                    && let Ok(disk) = file.disk.clone().try_lock_owned()
                {
                    // This frees only memory.
                    *file.segment.lock() = None;
                    doomed.push((file.clone(), disk));
                }
            }
        }
        self.offload(|files| async move {
            for (file, mut disk) in doomed {
                files.remove(&file, &mut disk).await?;
                files.clear_damage(&file);
                let mut known = files.0.files.lock();
                // Unless someone has asked for it meanwhile, only the map and this loop hold it.
                if Arc::strong_count(&file) == 2 {
                    known.remove(&file.hash);
                }
            }
            Ok(())
        })
        .await
    }

    /// Whether a file that was written before is still sound. If so, it counts as written again.
    pub(crate) fn reuse(&self, hash: Hash) -> bool {
        self.is_sound(&self.spare(hash))
    }

    /// Keeps [`Files::retain`] from a file until it is told of this one or a later one.
    pub(super) fn spare(&self, hash: Hash) -> Arc<File<E>> {
        let file = self.file(hash);
        self.0.strays.lock().remove(&hash);
        let mut unclaimed = self.0.unclaimed.lock();
        unclaimed.retain(|other| *other != hash);
        unclaimed.push(hash);
        file
    }
}
