//! Learns of a seal or a new era, saves it, and brings the data folder into line at the next start.

use std::{convert::Infallible, pin::pin, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_macros::select;
use harbormint_checkpoint::SetAside;
use harbormint_disk::{Folder, Partition, Quarantine, Register};
use harbormint_ordering::{self as ordering, BlockRef};
use harbormint_protocol::{Approval, Eras, Federation, GuardianKeys, Motion, trailing};
use harbormint_recovery::folder::{Run, RunNote};
use harbormint_reserve::{Board, Minutes};
use tokio::sync::{mpsc, watch};

use super::old_log::{Parting, loses_blocks};
use crate::{
    Error, Monitor, RunFile, Runtime,
    checkpoint::store,
    limits::{BOARD_INTERVAL, HANDOVER_INTERVAL, RESERVE_RETRY_INTERVAL},
    recovery_io::{folder, lost_history},
    reserve::{ask_reserve, keep_asking_reserve},
    seat::Seat,
};

const FILE: &str = "era";

/// The era of a data folder.
pub(crate) struct EraFile {
    register: Register<Saved>,
    run_file: RunFile,
    pub eras: Eras,
    /// See [`Inventory::answered_height`](super::Inventory::answered_height).
    pub answered_height: u64,
    /// See [`Inventory::set_aside`](super::Inventory::set_aside).
    pub set_aside: Option<SetAside>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Saved {
    eras: Eras,
    /// What the run file said when the era was sealed.
    answered_height: u64,
    /// Set while the other files are still those of an earlier era.
    handover: Option<Handover>,
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    set_aside: Option<SetAside>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Handover {
    /// The last block of that era.
    height: u64,
    /// See [`ordering::hand_over`].
    is_new_voter: bool,
}

/// Gives the federation the roster of the data folder's era. A newcomer whose folder is of none in
/// which it has its seat first waits for the reserve to show one, or else the other guardians. A leaver asks
/// the reserve once.
pub(crate) async fn enter(
    context: &impl Runtime,
    (federation, keys): (&Federation, &GuardianKeys),
    data: &Folder,
    (reserve, handed_in): (&impl Board, &watch::Sender<Eras>),
) -> Result<(), Error> {
    let quarantine = data.quarantine();
    let open = async || {
        folder::claim(context, data, federation, async {}).await?;
        Ok::<_, Error>(Register::<Saved>::open(context, &quarantine, Partition::STATE, FILE).await?)
    };
    let mut eras = Eras::default();
    // A folder of the first release has no such file, and must not be touched yet.
    if Partition::STATE.names(context).await?.iter().any(|it| it.starts_with(FILE.as_bytes())) {
        eras = saved(&open().await?).eras;
    }
    federation.enter(&eras).then_some(()).ok_or(Error::ForeignFolder)?;

    let is_seated = |roster: &Federation| roster.find(&keys.identity.public()).is_some();
    if is_seated(federation) {
        return Ok(());
    }
    tracing::info!("asking the reserve for the era in which this guardian has its seat");
    if federation.under_each_roster().any(|it| is_seated(&it)) {
        // The operators may have gone back to an era from before it left.
        let later =
            ask_reserve(context, reserve.minutes()).await.map_err(|_| Error::Replaced)?.eras;
        let is_back =
            later.extends(&eras, federation) && later.seats(&keys.identity.public(), federation);
        (is_back && federation.enter(&later)).then_some(()).ok_or(Error::Replaced)?;
        folder::occupy(context, data, keys).await?;
        let mut register = open().await?;
        let before = saved(&register);
        let height =
            before.handover.map(|it| it.height).into_iter().chain(later.kept_height(&eras));
        // This may be a backup, and another folder may have voted since the restart.
        let handover = height.min().map(|height| Handover { height, is_new_voter: false });
        return Ok(register.set(context, Saved { eras: later, handover, ..before }).await?);
    }
    while !federation.under_each_roster().any(|it| is_seated(&it)) {
        let minutes = ask_reserve(context, reserve.minutes()).await.ok();
        let shown = minutes.map_or_else(|| handed_in.borrow().clone(), |it| it.eras);
        match Some(shown).filter(|it| it.extends(&eras, federation)) {
            Some(later) if federation.enter(&later) => eras = later,
            _ => context.sleep(RESERVE_RETRY_INTERVAL).await,
        }
    }
    is_seated(federation).then_some(()).ok_or(Error::Replaced)?;
    let mut register = open().await?;
    // The folder must be this guardian's own before the handover touches it.
    folder::occupy(context, data, keys).await?;
    // Only the folder that `setup join` has made can say that this guardian has never voted.
    let is_new_voter = !Partition::STANDING.names(context).await?.is_empty();
    let handover = Some(Handover { height: 0, is_new_voter });
    Ok(register.set(context, Saved { eras, handover, ..Saved::default() }).await?)
}

/// With both copies damaged the file counts as missing, and the eras are learnt again.
fn saved(register: &Register<Saved>) -> Saved {
    let saved = register.get().inspect_err(|error| tracing::warn!("{error}: learning it again"));
    saved.ok().flatten().cloned().unwrap_or_default()
}

impl EraFile {
    /// Reads it, and finishes any handover. No checkpoint, segment or vote may be open yet.
    pub async fn open(
        context: &impl Runtime,
        quarantine: &Quarantine,
        federation: &Federation,
        run_file: &RunFile,
    ) -> Result<Self, Error> {
        let mut register = Register::open(context, quarantine, Partition::STATE, FILE).await?;
        let Saved { eras, answered_height, handover, mut set_aside } = saved(&register);
        let note = run_file.read()?;
        match note.and_then(|note| note.at_start(&eras)) {
            now if now == note => {}
            Some(now) => run_file.write(now)?,
            None => run_file.clear()?,
        }
        if let Some(Handover { height, is_new_voter }) = handover {
            let checkpoint_height =
                store::set_aside_void(context, quarantine, federation, &eras).await?;
            let restart = eras.last_restart_since(height);
            if let Some(last) = restart.filter(|_| !eras.is_reverted()) {
                let start = eras.start_at(last.height.saturating_add(1));
                lost_history::end_halt_before(context, quarantine, start).await?;
            }
            let ended = eras.handover_at(height);
            let was_open = |era| note.is_some_and(|it| it.era == era && it.has_been_open());
            let parting = Parting {
                height,
                handover_block: ended.map(|it| it.block.0),
                was_open: ended.is_some_and(|it| was_open(it.previous)),
                checkpoint_height: checkpoint_height.unwrap_or(0),
                is_restarted: restart.is_some() || eras.is_reverted(),
                is_resized: eras.has_resized_since(height),
            };
            let mut log = None;
            if !parting.is_routine() {
                log = ordering::look_at_log(context.child("old_log"), quarantine, height).await?;
            }
            let fate = parting.fate(log);
            let mut now = Saved { eras: eras.clone(), answered_height, handover, set_aside };
            // The blocks that a reversion takes away are of the eras that it has given up.
            if let Some((last, _)) =
                log.filter(|it| loses_blocks(fate, it.0) && !eras.is_reverted())
            {
                let era = eras.number_at(height) as u32;
                set_aside = set_aside.max(Some(SetAside { era, height: last }));
                now.set_aside = set_aside;
                register.set(context, now.clone()).await?;
            }
            let kept = (fate, parting.is_restarted);
            ordering::hand_over(context.child("handover"), quarantine, kept, is_new_voter).await?;
            register.set(context, Saved { handover: None, ..now }).await?;
            tracing::info!(
                era = eras.restarts().count(),
                height,
                "the data folder is in a new era"
            );
        }
        let answered_height =
            run_file.read()?.and_then(|it| it.answered_height()).unwrap_or(answered_height);
        Ok(Self { register, run_file: run_file.clone(), eras, answered_height, set_aside })
    }

    /// For a folder with a checkpoint that no known roster has signed: it may have lost this file.
    ///
    /// Ends with [`Error::Handover`] once the reserve or `page` shows a later era. It returns if the
    /// reserve has none.
    pub async fn seek_later(
        &mut self,
        context: &impl Runtime,
        federation: &Federation,
        (reserve, page): (&impl Board, &watch::Sender<Eras>),
    ) -> Result<(), Error> {
        tracing::warn!("asking whether a later roster has signed a checkpoint in the data folder");
        let eras = loop {
            if let Ok(Minutes { eras, .. }) = ask_reserve(context, reserve.minutes()).await {
                break eras;
            }
            let shown = page.borrow().clone();
            if shown.extends(&self.eras, federation) {
                break shown;
            }
            context.sleep(RESERVE_RETRY_INTERVAL).await;
        };
        let height = eras.kept_height(&self.eras).filter(|_| eras.extends(&self.eras, federation));
        let Some(height) = height else { return Ok(()) };
        // The folder has been in a later era, and may have voted there.
        let handover = Some(Handover { height, is_new_voter: false });
        let saved = Saved { eras, answered_height: 0, handover, set_aside: self.set_aside };
        self.register.set(context, saved).await?;
        tracing::warn!("the data folder had lost its era, which others have shown: starting again");
        Err(Error::Handover)
    }

    /// Ends with [`Error::Handover`] once the reserve, a peer or an operator has shown a later step.
    pub async fn follow<E: Runtime>(
        mut self,
        context: E,
        seat: Arc<Seat>,
        (page, gateways): (watch::Sender<Eras>, watch::Sender<Eras>),
        reserve: impl Board,
        (ordering, monitor): (watch::Receiver<ordering::Status>, Monitor),
        (mut shown, handover): (mpsc::Receiver<Eras>, watch::Receiver<Option<Motion>>),
    ) -> Result<Infallible, Error> {
        page.send_modify(|known| _ = known.gather(&seat.eras, &seat.federation));
        let mut handed_in = page.subscribe();
        let handed_in = async {
            let later = handed_in.wait_for(|it| it.extends(&seat.eras, &seat.federation));
            later.await.map(|it| it.clone()).map_err(|_| Error::Stopped)
        };
        let eras = select! {
            eras = handed_in => eras?,
            eras = from_reserve(&context, &seat, reserve, &self.run_file, handover) => eras?,
            stopped = until_outdated(&seat, gateways, &self.run_file) => return stopped,
            eras = shown.recv() => eras.ok_or(Error::Stopped)?,
        };
        // A folder that is older than the new era is at worst a backup, which the probe notices. An
        // empty one that never saw the seal alone may replace a folder that has voted in the new era,
        // unless it has since passed the freshness check in this one.
        let is_new_voter = self.eras.is_sealed()
            || !ordering.borrow().lost_disk
            || monitor.lifecycle().may_testify();
        let handover = eras.kept_height(&self.eras).map(|height| Handover { height, is_new_voter });
        let (era, sealed) = (eras.restarts().count(), eras.is_sealed());
        let note = self.run_file.read()?.filter(|it| it.era == eras.current());
        let answered_height = note.and_then(|it| it.answered_height()).unwrap_or(0);
        let saved = Saved { eras, answered_height, handover, set_aside: self.set_aside };
        self.register.set(&context, saved).await?;
        tracing::warn!(era, sealed, "the operators have ended or begun an era: starting again");
        Err(Error::Handover)
    }
}

/// Ends with [`Error::Handover`] once a gateway has shown an open guardian that its era was handed over.
///
/// The guardian may only lag, and then soon hears of that from its peers or the reserve. Or all of those
/// run from disk images, and have the only ledger that is left. So it stays in its era, in which
/// operators can restart that ledger as it is, and its run file keeps it closed.
async fn until_outdated(
    seat: &Seat,
    gateways: watch::Sender<Eras>,
    run_file: &RunFile,
) -> Result<Infallible, Error> {
    let Seat { eras, federation, .. } = seat;
    gateways.send_modify(|known| _ = known.gather(eras, federation));
    let mut shown = gateways.subscribe();
    let has_later_roster = |it: &Eras| {
        it.roster_number_at(u64::MAX) > eras.roster_number_at(u64::MAX)
            && it.extends(eras, federation)
    };
    let is_open = |it: RunNote| it.era == eras.current() && matches!(it.run, Run::Open(_));
    loop {
        // Anyone can post here. A mere seal must not have every original folder pass for a copy.
        let is_later = has_later_roster(&shown.borrow_and_update());
        if is_later && run_file.read()?.is_some_and(is_open) {
            run_file.update(|note| note.run = Run::Outdated)?;
            tracing::warn!("a gateway knows of a change of guardians that this data folder lacks");
            return Err(Error::Handover);
        }
        shown.changed().await.map_err(|_| Error::Stopped)?;
    }
}

/// Returns once the reserve is ahead of this guardian, and reminds it whenever it is behind.
async fn from_reserve<E: Runtime>(
    context: &E,
    seat: &Seat,
    reserve: impl Board,
    run_file: &RunFile,
    mut handover: watch::Receiver<Option<Motion>>,
) -> Result<Eras, Error> {
    let Seat { federation, eras: ours, .. } = seat;
    let mut last_seen = None;
    loop {
        let due = handover.borrow_and_update().clone();
        // The mint waits, so this goes by the board as it was. If that has changed, the next round tries again.
        if let (Some(board), Some(motion)) = (&last_seen, &due)
            && let Some(approval) = approval(seat, board, motion)
            && ask_reserve(context, reserve.approve(approval)).await.is_ok()
        {
            tracing::info!("the ledger has seated a newcomer: approving the handover");
        }
        let minutes = keep_asking_reserve(context, || reserve.minutes()).await;
        last_seen = minutes.clone().ok();
        match minutes.map(|it| (it.eras, it.run)) {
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
                if run_file.read()?.is_none_or(|it| it.era == era && it.run != Run::Outdated) {
                    run_file.write(RunNote { era, block: BlockRef::default(), run })?;
                }
            }
            _ => {}
        }
        let mut pause =
            pin!(context.sleep(if due.is_some() { HANDOVER_INTERVAL } else { BOARD_INTERVAL }));
        select! {
            // Without a sender the guardian is stopping, and the stage that failed says why.
            changed = handover.changed() => if changed.is_err() { pause.await },
            () = &mut pause => {},
        }
    }
}

/// This guardian's approval of `handover`, unless the board has it.
fn approval(seat: &Seat, minutes: &Minutes, handover: &Motion) -> Option<Approval> {
    let Seat { federation, keys, me, .. } = seat;
    // Its operator may be replacing a lost reserve, which must come first.
    let stands = |it: &Approval| match &it.motion {
        Some(motion @ Motion::ReplaceReserve(_)) => minutes.eras.allows(motion),
        motion => motion.as_ref() == Some(handover),
    };
    let is_due = minutes.eras.allows(handover) && !minutes.approval_of(*me).is_some_and(stands);
    is_due.then(|| minutes.next_approval(federation, keys, Some(handover.clone())))?
}
