//! Sees to it that a witness knows of each block before this guardian answers from it.
//!
//! The witness is its row at the reserve, which outlasts anything that happens to the data folder.
//! But reissues must not rest on the reserve. While that is late, the witness is a new anchor: every
//! backup from before the block is then known for a copy, which only a fresh block opens.

use std::{convert::Infallible, sync::Arc, time::SystemTime};

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use harbormint_disk::{Anchoring, Folder};
use harbormint_ordering::{Handle, Status};
use harbormint_protocol::Era;
use harbormint_recovery::{
    folder::{AnchorNote, Occasion},
    recording::{RECORD_TIMEOUT, Recorder},
};
use tokio::sync::{Mutex as AsyncMutex, Notify, watch};

use crate::{
    Error, Runtime,
    lane::checked::Checked,
    limits::ANCHOR_INTERVAL,
    metrics::{Metrics, show},
};

pub(crate) struct BlockRecorder<E> {
    context: E,
    era: Era,
    ordering: watch::Receiver<Status>,
    metrics: Arc<Metrics>,
    /// What the anchor said at the start, unless the folder is a copy.
    pub first_note: Option<AnchorNote>,
    /// With the height that it was last renewed at in this run.
    anchor: AsyncMutex<(Anchoring<AnchorNote>, Option<u64>)>,
    progress: Mutex<Progress>,
    /// A `watch` would wake its tasks in a random order, which no seed repeats.
    progressed: Notify,
}

/// The heights that are `None` have not been set in this run.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// The last block that this guardian has answered from, or waits to.
    pub wanted: Option<u64>,
    /// How far its row at the reserve lets it answer.
    covered: Option<u64>,
    /// The last block that it may have answered from.
    answered: u64,
    /// Whether answers leave without a row.
    is_late: bool,
}

impl<E: Runtime> BlockRecorder<E> {
    /// `answered` is the height in the run file.
    pub async fn open(
        context: E,
        folder: &Folder,
        (era, answered): (Era, u64),
        ordering: &Handle<Checked>,
        metrics: Arc<Metrics>,
    ) -> Result<Self, Error> {
        let is_empty =
            ordering.recalled_height() == 0 && !harbormint_ordering::has_voted(&context).await?;
        let occasion = if is_empty { Occasion::CameEmpty } else { Occasion::Inherited };
        let anchor =
            Anchoring::open(&context, folder, AnchorNote { era, height: 0, occasion }).await?;
        let (first_note, ordering) = (anchor.note()?, ordering.status());
        let anchored = first_note.filter(|it| it.era == era).map_or(0, |it| it.height);
        let (anchor, (progress, progressed)) =
            (AsyncMutex::new((anchor, None)), Default::default());
        let recorder =
            Self { context, era, ordering, metrics, first_note, anchor, progress, progressed };
        recorder.update(|it| it.answered = answered.max(anchored));
        Ok(recorder)
    }

    /// Returns once this guardian may answer from the block at `height`.
    pub async fn secure(&self, height: u64) -> Result<(), Error> {
        self.update(|it| it.wanted = Some(height));
        let is_covered = |it: &Progress| it.covered >= Some(height);
        select! {
            _ = self.until(|it| is_covered(it) || it.is_late) => {},
            // After a jump there may be no certificate to send until the next block.
            () = self.context.sleep(3 * RECORD_TIMEOUT) => {},
        }
        if !is_covered(&self.progress()) {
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
    pub(super) async fn anchor_for_next_era(&self) -> Result<(), Error> {
        let (anchor, _) = &mut *self.anchor.lock().await;
        if let Some(note) = AnchorNote::for_next_era(anchor.note()?, self.era) {
            anchor.renew(&self.context, note).await?;
        }
        Ok(())
    }

    /// Makes this folder the original, unless that has been done since it reached `height`.
    pub(super) async fn anchor_at(&self, height: u64) -> Result<(), Error> {
        let (anchor, anchored) = &mut *self.anchor.lock().await;
        if *anchored < Some(height) {
            // One renewal does for all the blocks that wait.
            let height = height.max(self.ordering.borrow().delivered_height);
            anchor
                .renew(
                    &self.context,
                    AnchorNote { era: self.era, height, occasion: Occasion::Opened },
                )
                .await?;
            *anchored = Some(height);
        }
        Ok(())
    }

    /// Takes over what the reserve has stored, and whether blocks can afford to wait for it.
    pub(super) fn note_rows(&self, recorder: &Recorder, now: SystemTime) {
        show(&self.metrics.row_delay_ms, recorder.delay(now).as_millis());
        let (covered, is_late) = (recorder.covered_height(), recorder.is_late(now));
        let before = self.progress();
        match (before.is_late, is_late) {
            (false, true) => {
                tracing::warn!("the reserve is late with this guardian's row: answering without")
            }
            (true, false) => {
                tracing::info!("the reserve stores this guardian's rows in time again")
            }
            _ if before.covered == covered => return,
            _ => {}
        }
        self.update(|it| (it.covered, it.is_late) = (covered, is_late));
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
        let unsecured = progress.answered.saturating_sub(progress.covered.unwrap_or_default());
        show(&self.metrics.unsecured_blocks, unsecured);
        self.progressed.notify_waiters();
    }
}
