//! Learns of a seal or a new era, saves it, and brings the data folder into line at the next start.

use std::{convert::Infallible, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_macros::select;
use harbormint_disk::{Partition, Quarantine, Register};
use harbormint_ordering::{self as ordering, BlockRef};
use harbormint_protocol::{Eras, Federation};
use harbormint_recovery::folder::{Run, RunNote};
use harbormint_reserve::Board;
use tokio::sync::{mpsc, watch};

use crate::{
    Error, RunFile, Runtime, checkpoint::store, limits::BOARD_INTERVAL, recovery_io::lost_history,
    reserve::ask_reserve, seat::Seat,
};

/// The era of a data folder.
pub(crate) struct EraFile {
    register: Register<Saved>,
    run_file: RunFile,
    pub eras: Eras,
    /// See [`Inventory::answered_height`](super::Inventory::answered_height).
    pub answered_height: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Saved {
    eras: Eras,
    /// What the run file said when the era was sealed.
    answered_height: u64,
    /// Set while the other files are still those of an earlier era.
    handover: Option<Handover>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Handover {
    /// The last block of that era.
    height: u64,
    /// See [`ordering::hand_over`].
    is_new_voter: bool,
}

impl EraFile {
    /// Reads it, and finishes any handover. No checkpoint, segment or vote may be open yet.
    pub async fn open(
        context: &impl Runtime,
        quarantine: &Quarantine,
        federation: &Federation,
        run_file: &RunFile,
    ) -> Result<Self, Error> {
        let mut register = Register::open(context, quarantine, Partition::STATE, "era").await?;
        let Saved { eras, answered_height, handover } =
            register.get().map_err(Error::EraLost)?.cloned().unwrap_or_default();
        let note = run_file.read()?;
        match note.and_then(|note| note.at_start(&eras)) {
            now if now == note => {}
            Some(now) => run_file.write(now)?,
            None => run_file.clear()?,
        }
        if let Some(Handover { height, is_new_voter }) = handover {
            store::set_aside_void(context, quarantine, federation, &eras).await?;
            lost_history::end_halt_before(context, quarantine, eras.start()).await?;
            ordering::hand_over(context.child("handover"), quarantine, height, is_new_voter)
                .await?;
            register
                .set(context, Saved { eras: eras.clone(), answered_height, handover: None })
                .await?;
            tracing::info!(
                era = eras.restarts().count(),
                height,
                "the data folder is in a new era"
            );
        }
        let answered_height =
            run_file.read()?.and_then(|it| it.answered_height()).unwrap_or(answered_height);
        Ok(Self { register, run_file: run_file.clone(), eras, answered_height })
    }

    /// Ends with [`Error::Handover`] once the reserve, a peer or an operator has shown a later step.
    pub async fn follow<E: Runtime>(
        mut self,
        context: E,
        seat: Arc<Seat>,
        page: watch::Sender<Eras>,
        reserve: impl Board,
        ordering: watch::Receiver<ordering::Status>,
        mut shown: mpsc::Receiver<Eras>,
    ) -> Result<Infallible, Error> {
        page.send_modify(|known| _ = known.gather(&seat.eras, &seat.federation));
        let mut handed_in = page.subscribe();
        let handed_in = async {
            let later = handed_in.wait_for(|it| it.extends(&seat.eras, &seat.federation));
            later.await.map(|it| it.clone()).map_err(|_| Error::Stopped)
        };
        let eras = select! {
            eras = handed_in => eras?,
            eras = from_reserve(&context, &seat, reserve, &self.run_file) => eras?,
            eras = shown.recv() => eras.ok_or(Error::Stopped)?,
        };
        // A folder that is older than the new era is at worst a backup, which the probe notices. An
        // empty one that never saw the seal alone may replace a folder that has voted in the new era.
        let is_new_voter = self.eras.is_sealed() || !ordering.borrow().lost_disk;
        let end = eras.restarts().find(|restart| restart.previous == self.eras.current());
        let handover = end.map(|end| Handover { height: end.height, is_new_voter });
        let (era, sealed) = (eras.restarts().count(), eras.is_sealed());
        let note = self.run_file.read()?.filter(|it| it.era == eras.current());
        let answered_height = note.and_then(|it| it.answered_height()).unwrap_or(0);
        self.register.set(&context, Saved { eras, answered_height, handover }).await?;
        tracing::warn!(era, sealed, "the operators have ended or begun an era: starting again");
        Err(Error::Handover)
    }
}

/// Returns once the reserve is ahead of this guardian, and reminds it whenever it is behind.
async fn from_reserve<E: Runtime>(
    context: &E,
    seat: &Seat,
    reserve: impl Board,
    run_file: &RunFile,
) -> Result<Eras, Error> {
    let Seat { federation, eras: ours, .. } = seat;
    loop {
        match ask_reserve(context, reserve.minutes()).await.map(|it| (it.eras, it.run)) {
            Ok((theirs, _)) if theirs.extends(ours, federation) => return Ok(theirs),
            Ok((theirs, _)) if ours.extends(&theirs, federation) => {
                // The next round finds out whether that has worked.
                let _ = ask_reserve(context, reserve.remind(ours.clone())).await;
            }
            Ok((theirs, _)) if !theirs.agrees_with(ours) => {
                tracing::error!(
                    "the reserve names another restart than this guardian has followed"
                );
            }
            Ok((_, reserve_run)) if ours.is_sealed() => {
                let (era, run) = (ours.current(), Run::Sealed { reserve_run });
                // A note of a later era shows that this folder is a backup.
                if run_file.read()?.is_none_or(|it| it.era == era) {
                    run_file.write(RunNote { era, block: BlockRef::default(), run })?;
                }
            }
            _ => {}
        }
        context.sleep(BOARD_INTERVAL).await;
    }
}
