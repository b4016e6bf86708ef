//! Sees to it that a witness knows of each block before this guardian answers from it.
//!
//! The witness is its row at the reserve, which outlasts anything that happens to the data folder.
//! But reissues must not rest on the reserve. While that is late, the witness is a new anchor: every
//! backup from before the block is then known for a copy, which only a fresh block opens (`gate.rs`).

use std::{convert::Infallible, sync::Arc};

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use harbormint_disk::{Anchoring, Folder, Origin};
use harbormint_ordering::{Handle, Status};
use harbormint_protocol::{Era, GuardianId};
use harbormint_reserve::Rows;
use tokio::sync::{Mutex as AsyncMutex, Notify, watch};

use crate::{
    Error, Runtime,
    checked::Checked,
    era::Provenance,
    limits::{ANCHOR_INTERVAL, ROW_PATIENCE},
    metrics::{Metrics, show},
};

/// The era in which the folder was anchored, a height that its log had durably reached, and what it
/// counts as until that era ends. Until it is anchored: the era and the height that it has come with, and
/// what it counts as unless its guardian's row vouches for it.
pub(crate) type Anchored = (Era, u64, Provenance);

/// What the reserve says of this guardian.
#[derive(Clone, Copy)]
pub(crate) struct OwnRow {
    /// How far it has come, or 0 if it has no row.
    pub height: u64,
    /// Whether its data folder had an anchor by then.
    pub is_anchored: bool,
}

impl OwnRow {
    pub fn among(rows: &Rows, me: GuardianId) -> Self {
        let is_anchored = rows.of(me).is_some_and(|row| row.anchored.is_some());
        Self { height: rows.height_of(me), is_anchored }
    }
}

/// What a folder of this `origin` is, once its ledger has come to `height` in `era`.
///
/// `own_row` is `None` until the reserve has answered.
pub(crate) fn provenance(
    origin: Origin<Anchored>,
    (era, height): (Era, u64),
    own_row: Option<OwnRow>,
) -> Provenance {
    match origin {
        Origin::Unanchored((_, 0, _)) => Provenance::Blank,
        // An earlier release wrote it. What it has fetched in this run does not count.
        Origin::Unanchored((its_era, brought, otherwise)) => match own_row {
            Some(row) if row.is_anchored || row.height > brought => otherwise,
            Some(row) if row.height > 0 && its_era != era => otherwise,
            Some(_) => Provenance::Original,
            None => Provenance::Blank,
        },
        Origin::Copy => Provenance::Copy,
        Origin::Original((its_era, ..)) if its_era != era => Provenance::Original,
        // Part of the folder may have been put back, without the anchor.
        Origin::Original((_, reached, Provenance::Original)) if reached > height => {
            Provenance::Copy
        }
        Origin::Original((.., provenance)) => provenance,
    }
}

pub(crate) struct Securing<E> {
    context: E,
    era: Era,
    ordering: watch::Receiver<Status>,
    metrics: Arc<Metrics>,
    /// What the anchor said at the start.
    pub origin: Origin<Anchored>,
    /// With the height that it was last renewed at in this run.
    anchor: AsyncMutex<(Anchoring<Anchored>, Option<u64>)>,
    progress: Mutex<Progress>,
    /// A `watch` would wake its tasks in a random order, which no seed repeats.
    progressed: Notify,
}

/// The heights that are `None` have not been set in this run.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// The last block that this guardian has answered from, or waits to.
    pub wanted: Option<u64>,
    /// The row that the reserve has stored.
    pub stored: Option<u64>,
    /// The last block that it may have answered from.
    answered: u64,
    /// The reserve has failed a call or taken too long over one, and has not been prompt since.
    pub is_late: bool,
}

impl<E: Runtime> Securing<E> {
    /// `answered` is the height in the run file.
    pub async fn open(
        context: E,
        folder: &Folder,
        (era, answered): (Era, u64),
        ordering: &Handle<Checked>,
        metrics: Arc<Metrics>,
    ) -> Result<Self, Error> {
        let brought = |otherwise| (era, ordering.recalled_height(), otherwise);
        let has_voted = harbormint_ordering::has_voted(&context).await?;
        let (anchor, ordering) = (
            Anchoring::open(&context, folder, brought(Provenance::Blank)).await?,
            ordering.status(),
        );
        let origin = match anchor.origin()? {
            // The release that wrote it may have served from it again since then.
            Origin::Unanchored((_, 1.., _)) => Origin::Unanchored(brought(Provenance::Copy)),
            // It came empty. To fetch blocks takes no vote, so a gate has opened for it since.
            Origin::Unanchored(_) if has_voted => Origin::Unanchored(brought(Provenance::Blank)),
            origin => origin,
        };
        let anchor = AsyncMutex::new((anchor, None));
        let answered = match origin {
            Origin::Original((its_era, height, _)) if its_era == era => height.max(answered),
            _ => answered,
        };
        let (progress, progressed) = Default::default();
        let securing =
            Self { context, era, ordering, metrics, origin, anchor, progress, progressed };
        securing.update(|it| it.answered = answered);
        Ok(securing)
    }

    /// Returns once this guardian may answer from the block at `height`.
    pub async fn secure(&self, height: u64) -> Result<(), Error> {
        // Before its row, or a crash would leave the true folder looking like an unanchored backup.
        if self.progress().wanted.is_none() {
            self.anchor_at(height).await?;
        }
        self.update(|it| it.wanted = Some(height));
        let is_stored = |it: &Progress| it.stored >= Some(height);
        select! {
            _ = self.until(|it| is_stored(it) || it.is_late) => {},
            // It may have to wait for the call before its own.
            () = self.context.sleep(2 * ROW_PATIENCE) => self.note_lateness(),
        }
        if !is_stored(&self.progress()) {
            self.anchor_at(height).await?;
        }
        self.update(|it| it.answered = height);
        Ok(())
    }

    /// Renews the anchor while the ledger changes, for a reserve that goes back to a backup too.
    pub async fn keep_anchoring(self: Arc<Self>) -> Result<Infallible, Error> {
        let mut anchored = None;
        loop {
            anchored = self.until(|it| it.wanted > anchored).await.wanted;
            self.anchor_at(anchored.unwrap_or_default()).await?;
            self.context.sleep(ANCHOR_INTERVAL).await;
        }
    }

    /// Makes this folder the original of the next era. In this one it stays what it is.
    pub(super) async fn anchor_for_next_era(&self, own_row: OwnRow) -> Result<(), Error> {
        let (anchor, _) = &mut *self.anchor.lock().await;
        let provenance = match anchor.origin()? {
            Origin::Original(_) => return Ok(()),
            _ => provenance(self.origin, (self.era, 0), Some(own_row)),
        };
        Ok(anchor.renew(&self.context, (self.era, 0, provenance)).await?)
    }

    /// Makes this folder the original, unless that has been done since it reached `height`.
    async fn anchor_at(&self, height: u64) -> Result<(), Error> {
        let (anchor, anchored) = &mut *self.anchor.lock().await;
        if *anchored < Some(height) {
            // One renewal does for all the blocks that wait.
            let height = height.max(self.ordering.borrow().delivered_height);
            anchor.renew(&self.context, (self.era, height, Provenance::Original)).await?;
            *anchored = Some(height);
        }
        Ok(())
    }

    /// Notes that the reserve has stored a row, and whether blocks can afford to wait for the next.
    pub(super) fn note_row(&self, height: u64, is_prompt: bool) {
        if is_prompt && self.progress().is_late {
            tracing::info!("the reserve stores this guardian's rows in time again");
        }
        self.update(|it| (it.stored, it.is_late) = (Some(height), it.is_late && !is_prompt));
    }

    /// No block waits for a row from now on, until one is prompt.
    pub(super) fn note_lateness(&self) {
        if !self.progress().is_late {
            tracing::warn!("the reserve is late with this guardian's row: answering without");
        }
        self.update(|it| it.is_late = true);
    }

    pub(super) fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    pub(super) async fn until(&self, is_so: impl Fn(&Progress) -> bool) -> Progress {
        loop {
            let (progressed, progress) = (self.progressed.notified(), self.progress());
            if is_so(&progress) {
                return progress;
            }
            progressed.await;
        }
    }

    fn update(&self, change: impl FnOnce(&mut Progress)) {
        let progress = &mut *self.progress.lock();
        change(progress);
        let unsecured = progress.answered.saturating_sub(progress.stored.unwrap_or_default());
        show(&self.metrics.unsecured_blocks, unsecured);
        self.progressed.notify_waiters();
    }
}
