//! The one task that changes the state. It applies blocks, ends epochs, catches up when it is far
//! behind, and keeps the [`Lifecycle`] up to date.

use std::{
    convert::Infallible,
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_p2p::Sender;
use futures::FutureExt;
use harbormint_ordering::{BlockRef, Events, Frontier, Handle, Role};
use harbormint_protocol::{Digest, GuardianId, Motion, Restart, Seating};
use harbormint_recovery::permissions::Permissions;
use tokio::sync::{mpsc, watch};

use super::{applier::Applier, catch_up::CatchUp};
use crate::{
    Checkpoint, Error, Misconduct, Phase, Runtime,
    amend::Staging,
    apply::{BegunBlock, Step, Steps, announce::Decided},
    checkpoint::epochs,
    evidence::EvidencePool,
    lag::Lag,
    lane::{checked::Checked, spread::Admitted},
    limits::{
        FOLLOW_INTERVAL, JUMP_BLOCKS_MIN, JUMP_EPOCHS_MIN, JUMP_POSITIONS_MIN, JUMP_TIMEOUT,
        LIVE_LAG_BLOCKS_MAX, OFFER_TIMEOUT,
    },
    metrics::show,
    recovery_io::{
        era::pledge::Pledge,
        freshness::{check::FreshnessCheck, history::History},
        lost_history::LostHistory,
    },
    status::Lifecycle,
};

/// The stages that the follower drives, or takes its facts from.
pub(crate) struct Stages<E: Runtime, S: Sender> {
    pub catch_up: CatchUp<E, S>,
    pub freshness: FreshnessCheck<E>,
    pub pledge: Pledge,
    pub history: Arc<History<E>>,
    pub lost_history: Arc<LostHistory<E>>,
    pub evidence: Arc<EvidencePool<E>>,
    pub lag: Lag,
    pub lane: mpsc::Sender<Admitted>,
    pub staging: Staging,
    pub announcer: mpsc::Sender<Decided>,
    /// Takes the motion that this guardian is to approve.
    pub due_handover: watch::Sender<Option<Motion>>,
}

struct Follower<E: Runtime, S: Sender> {
    applier: Arc<Applier<E>>,
    catch_up: CatchUp<E, S>,
    handle: Handle<Checked>,
    announcer: mpsc::Sender<Decided>,
    ordering: watch::Receiver<harbormint_ordering::Status>,
    live: watch::Sender<bool>,
    due_handover: watch::Sender<Option<Motion>>,
    freshness: FreshnessCheck<E>,
    pledge: Pledge,
    history: Arc<History<E>>,
    lost_history: Arc<LostHistory<E>>,
    evidence: Arc<EvidencePool<E>>,
    lane: mpsc::Sender<Admitted>,
    /// Whether this run has put the entry in its lane at which the block keys begin.
    has_asked_for_keys: bool,
    place: Place,
    /// No later block has changed more than the reserve cursor. It is all that the witnesses need to know of.
    last_change: BlockRef,
    /// How far the blocks on this disk led on from its checkpoint at the start.
    recalled_height: u64,
    /// Every block that this disk remembers has been applied.
    replayed: bool,
    /// Since when a certified checkpoint has been ahead, and no block has come.
    stuck_since: Option<SystemTime>,
    /// The height of a checkpoint that was several epochs ahead, and when the blocks must reach it.
    chase: Option<(u64, SystemTime)>,
    /// How long they get. It doubles while jumps leave us behind again, as on a slow disk.
    chase_timeout: Duration,
    /// Until when the blocks get their turn, because no peer sent the newest checkpoint.
    blocks_until: Option<SystemTime>,
    /// How long peers get for that.
    offer_timeout: Duration,
    /// The height that would have made us live a while ago, and how far behind it we were then.
    goal: Option<(u64, u64)>,
}

/// How far the state goes. All of it follows from the blocks, so epochs end alike everywhere.
struct Place {
    height: u64,
    epoch: u64,
    epoch_blocks: u64,
    epoch_batch_bytes: u64,
}

pub(crate) async fn run<E: Runtime, S: Sender>(
    stages: Stages<E, S>,
    events: Events<Checked>,
    ordering: Handle<Checked>,

    live: watch::Sender<bool>,
) -> Result<Infallible, Error> {
    let Stages {
        catch_up,
        freshness,
        pledge,
        history,
        lost_history,
        evidence,
        lag,
        lane,
        staging,
        announcer,
        due_handover,
    } = stages;
    let applier = catch_up.applier.clone();
    let checkpoint = catch_up.restore().await?;
    let mut follower = Follower {
        place: Place::after(&checkpoint),
        last_change: checkpoint.frontier.block(),
        applier: applier.clone(),
        catch_up,
        ordering: ordering.status(),
        recalled_height: ordering.recalled_height(),
        history,
        freshness,
        pledge,
        lost_history: lost_history.clone(),
        evidence,
        lane,
        has_asked_for_keys: false,
        handle: ordering,
        announcer,
        live,
        due_handover,
        replayed: false,
        stuck_since: None,
        chase: None,
        chase_timeout: JUMP_TIMEOUT,
        blocks_until: None,
        offer_timeout: OFFER_TIMEOUT,
        goal: None,
    };
    follower.freshness.begin();
    follower.history.extend(follower.last_change, checkpoint.books.first_keyed_height());
    let roles = follower.ordering.clone();
    // Only a block or a halt changes anything for a guardian that is live.
    let pause = async |is_live: bool| {
        if !is_live {
            let role = roles.borrow().role;
            return select! {
                () = applier.context.sleep(FOLLOW_INTERVAL) => {},
                () = lag.until(|it| it.role != role) => {},
            };
        }
        select! {
            () = lag.pause(&applier.context, FOLLOW_INTERVAL) => {},
            () = lost_history.halted() => {},
        }
    };
    let mut steps = Steps::new(events);
    let mut tick = pin!(pause(false));
    loop {
        follower.show();
        if staging.is_due(&applier.monitor.amendments().programs) {
            tracing::info!(
                height = follower.place.height,
                "this is the last block of this program"
            );
            return Err(Error::Switch);
        }
        select! {
            () = &mut tick => {
                follower.take_stock().await?;
                tick.set(pause(*follower.live.borrow() && follower.newcomer().is_none()));
            },
            step = steps.next(&applier) => follower.handle(step?).await?,
        }
    }
}

impl<E: Runtime, S: Sender> Follower<E, S> {
    async fn handle(&mut self, step: Step) -> Result<(), Error> {
        match step {
            // It was queued before we jumped over it.
            Step::Block(block) if block.frontier.height() <= self.place.height => {}
            // The era has ended, so later blocks are void.
            Step::Block(_) if self.newcomer().is_some() => {}
            Step::Block(block) => {
                self.apply(block).await?;
                // Members may be waiting for this guardian, and this is the block that it waits for.
                if self.ordering.borrow().fresh_height == Some(self.place.height) {
                    self.take_stock().await?;
                }
            }
            Step::Replayed => self.replayed = true,
            Step::Evidence(evidence) => self.evidence.accuse(Misconduct::Ordering(evidence)),
        }
        Ok(())
    }

    async fn apply(&mut self, block: BegunBlock) -> Result<(), Error> {
        assert_eq!(block.frontier.height(), self.place.height + 1, "blocks come without gaps");
        let id = block.frontier.block();
        if *self.live.borrow() {
            self.keep_pledge(id.height).await?;
        }
        if !block.only_moves_the_cursor {
            self.last_change = id;
            if *self.live.borrow() {
                // Answers leave while the block is being applied.
                self.freshness.tell_sources(id).await?;
            }
        }
        let roster = self.ledger_roster();
        block.stretches.apply(&self.applier, &self.announcer).await?;
        let first_keyed_height = {
            let state = &mut *self.applier.state.write().await;
            for key in state.books.end_block(id) {
                state.store.insert(key, &[]);
            }
            state.books.first_keyed_height()
        };
        self.history.extend(id, first_keyed_height);
        self.stuck_since = None;

        let (place, rules) = (&mut self.place, self.applier.seat.federation.charter().epochs);
        place.height += 1;
        place.epoch_blocks += 1;
        place.epoch_batch_bytes += block.bytes;
        if place.epoch_blocks >= rules.blocks_max
            || place.epoch_batch_bytes >= rules.batch_bytes_max
            || self.ledger_roster() > roster
        {
            self.end_epoch(block.frontier).await?;
        }
        Ok(())
    }

    /// No answer may rest on the block at `height` before this has returned.
    async fn keep_pledge(&mut self, height: u64) -> Result<(), Error> {
        let Applier { seat, monitor, .. } = &*self.applier;
        let era = seat.eras.restarts().count() as u32;
        if monitor.amendments().replacements.may_have_ended(era) {
            let final_height = self.ordering.borrow().delivered_height;
            self.pledge.keep(height, final_height).await?;
        }
        Ok(())
    }

    fn ledger_roster(&self) -> u32 {
        self.applier.monitor.amendments().chain.roster_number()
    }

    /// Whom the ledger has seated, if this era's roster lacks them.
    fn newcomer(&self) -> Option<Seating> {
        let Applier { seat, monitor, .. } = &*self.applier;
        monitor.amendments().chain.seatings().nth(seat.federation.roster_number() as usize).cloned()
    }

    /// The end of this era, once the block that seats a newcomer has a certified checkpoint.
    ///
    /// The new roster takes no batch that the leaver has signed. So those who are behind need that
    /// checkpoint, and only the old roster is sure to be able to certify it.
    fn handover(&self) -> Option<Motion> {
        let Applier { seat, monitor, .. } = &*self.applier;
        let (ledger, certified_epoch) = monitor.read(|it| (it.mark, it.certified_epoch));
        let seating = self.newcomer().filter(|_| certified_epoch >= self.place.epoch)?;
        let (previous, last) = (seat.eras.current(), self.history.last());
        let (height, block) = (last.height, Digest(last.digest));
        let end = Restart { previous, height, block, ledger, writes_off: false, amendments: None };
        Some(Motion::Handover(end, seating.into()))
    }

    /// Freezes the state. Writing and signing it go on beside the next blocks.
    async fn end_epoch(&mut self, frontier: Frontier) -> Result<(), Error> {
        let epoch = epochs::next(&self.applier.seat.eras, self.place.epoch, frontier.height());
        self.place =
            Place { height: frontier.height(), epoch, epoch_blocks: 0, epoch_batch_bytes: 0 };
        let (books, manifest) = {
            let mut state = self.applier.state.write().await;
            let rules = self.applier.seat.federation.charter().epochs;
            let seal = state.store.tail_entries() >= rules.segment_entries_min;
            if seal {
                tracing::debug!(epoch, "sealing a segment");
            }
            (state.books.clone(), state.store.snapshot(seal))
        };
        books.check()?;
        let snapshot =
            async move { Ok(Checkpoint { epoch, frontier, books, manifest: manifest.await? }) };
        self.catch_up.desk.snapshots.send(snapshot.boxed()).await.map_err(|_| Error::Stopped)
    }

    async fn take_stock(&mut self) -> Result<(), Error> {
        self.freshness.try_to_open(self.last_change).await?;
        if self.is_far_behind() {
            self.enter(Phase::CatchingUp { done_bytes: 0, total_bytes: 0, seconds_left: None })
                .await?;
            if let Some(checkpoint) = self.catch_up.run(None, self.offer_timeout).await? {
                self.place = Place::after(&checkpoint);
                self.last_change = checkpoint.frontier.block();
                self.history.extend(self.last_change, checkpoint.books.first_keyed_height());
            } else {
                self.blocks_until = Some(self.applier.context.current() + self.offer_timeout);
                self.offer_timeout *= 2;
            }
            (self.stuck_since, self.goal) = (None, None);
        }
        self.show();
        let inventory = self.freshness.inventory().await;
        self.applier.monitor.show_inventory(inventory);
        let progress = match self.progress() {
            // An answer needs a row, and a row of a block without a key could not be compared with
            // any ledger that has pruned that block. After a power cut it would keep the mint closed.
            Phase::Live if self.history.first_keyed_height().is_none() => {
                Phase::Following { blocks_behind: 1 }
            }
            progress => progress,
        };
        self.enter(progress).await
    }

    /// Whether to fetch the newest checkpoint rather than apply the blocks up to it.
    ///
    /// Our own blocks come first. They may be the last copy of a history that the checkpoint lacks,
    /// and only applying them makes the files of the checkpoints that we have signed.
    fn is_far_behind(&mut self) -> bool {
        // A halted guardian follows the others only to help with a restart.
        let is_halted = self.lost_history.halt().is_some() && !self.applier.seat.eras.is_sealed();
        if self.place.height < self.recalled_height || is_halted {
            return false;
        }
        let newest = self.catch_up.desk.newest().map(|newest| newest.heading);
        let Some(newest) = newest.filter(|newest| newest.height > self.place.height) else {
            (self.chase_timeout, self.offer_timeout) = (JUMP_TIMEOUT, OFFER_TIMEOUT);
            return false;
        };
        let position = self.applier.monitor.read(|status| status.mark.position);
        let now = self.applier.context.current();
        let needs_jump = self.ordering.borrow().needs_jump;
        if !needs_jump && self.blocks_until.is_some_and(|until| now < until) {
            return false;
        }
        self.chase.take_if(|(height, _)| *height <= self.place.height);
        // Epochs may be so short that a jump itself takes several, so they alone are no reason.
        if newest.epoch >= self.place.epoch + JUMP_EPOCHS_MIN {
            self.chase.get_or_insert((newest.height, now + self.chase_timeout));
        }
        if self.chase.take_if(|(_, deadline)| now >= *deadline).is_some() {
            self.chase_timeout *= 2;
            return true;
        }
        needs_jump
            || (newest.position.0.saturating_sub(position.0) >= JUMP_POSITIONS_MIN
                && newest.height - self.place.height >= JUMP_BLOCKS_MIN)
            || now >= *self.stuck_since.get_or_insert(now) + JUMP_TIMEOUT
    }

    /// Promises 3 and 8: a guardian answers only when it is past all that it ever signed.
    ///
    /// Its disk cannot say how far that is, since a disk can be old without any sign of it. So at
    /// every start it waits for a block that was made after that start. Being close to the peers as
    /// well only spares clients a wait, so a guardian that keeps pace but comes no closer answers
    /// too: its shares may be needed.
    fn progress(&mut self) -> Phase {
        let ordering = self.ordering.borrow().clone();
        if self.applier.monitor.lifecycle().may_testify() {
            return Phase::Live;
        }
        if !self.replayed {
            return Phase::Starting;
        }
        if ordering.role != Role::Voting {
            return Phase::Probing;
        }
        let (desk, federation) = (&self.catch_up.desk, &self.applier.seat.federation);
        let Some(peers) = desk.peers_height(federation.f(), federation.t()) else {
            return Phase::Probing;
        };
        let certified = desk.newest().map_or(0, |newest| newest.heading.height);
        let close = certified.max(peers.saturating_sub(LIVE_LAG_BLOCKS_MAX));
        let Some(fresh) = ordering.fresh_height else {
            return match ordering.finalized_height.max(close).saturating_sub(self.place.height) {
                0 => Phase::Probing,
                blocks_behind => Phase::Following { blocks_behind },
            };
        };
        let needed = fresh.max(close);
        let blocks_behind = needed.saturating_sub(self.place.height);
        let reached = self.goal.take_if(|(height, _)| *height <= self.place.height);
        if blocks_behind == 0
            || reached.is_some_and(|(_, behind_then)| blocks_behind >= behind_then)
        {
            return Phase::Live;
        }
        self.goal.get_or_insert((needed, blocks_behind));
        Phase::Following { blocks_behind }
    }

    /// The one place where a guardian gains or loses the right to vote, answer or pay.
    async fn enter(&mut self, progress: Phase) -> Result<(), Error> {
        let (applier, lost_history) = (self.applier.clone(), self.lost_history.clone());
        let Applier { cursor, monitor, metrics, .. } = &*applier;
        let role = self.ordering.borrow().role;
        let handover = self.handover();
        let mut permissions = Permissions {
            is_handing_over: handover.is_some(),
            freshness: self.freshness.verdict,
            is_caught_up: role == Role::Voting && progress == Phase::Live,
            payouts: lost_history.comparison(),
            was_answering: *self.live.borrow(),
            halt: lost_history.halt(),
        };
        if permissions.may_vote() {
            self.handle.open();
            self.ask_for_block_keys();
        }
        if permissions.may_answer() && !permissions.was_answering {
            self.keep_pledge(self.place.height).await?;
            self.freshness.tell_sources(self.last_change).await?;
            (permissions.payouts, permissions.halt) =
                (lost_history.comparison(), lost_history.halt());
        }
        if permissions.halt.is_some() {
            self.freshness.halt()?;
        }
        let is_live = permissions.may_answer();
        monitor.enter(Lifecycle { permissions, role, progress });
        if self.live.send_if_modified(|live| std::mem::replace(live, is_live) != is_live) {
            cursor.became_known();
        }
        show(&metrics.live, u8::from(is_live));
        // Only now, so that no t of the old roster still answer when the new one begins.
        if handover.is_some() && self.due_handover.borrow().is_none() {
            self.handle.halt();
            self.due_handover.send_replace(handover);
        }
        Ok(())
    }

    /// Has the block keys begin, unless they have.
    fn ask_for_block_keys(&mut self) {
        self.has_asked_for_keys = self.has_asked_for_keys
            || self.history.first_keyed_height().is_some()
            || self.lane.try_send(Admitted::block_keys()).is_ok();
    }

    fn show(&self) {
        let harbormint_ordering::Status { leader, lost_disk, .. } = *self.ordering.borrow();
        self.applier.monitor.update(|status| {
            (status.height, status.epoch) = (self.place.height, self.place.epoch);
            (status.leader, status.lost_disk) = (leader.map(GuardianId), lost_disk);
        });
    }
}

impl Place {
    fn after(checkpoint: &Checkpoint) -> Self {
        Self {
            height: checkpoint.frontier.height(),
            epoch: checkpoint.epoch,
            epoch_blocks: 0,
            epoch_batch_bytes: 0,
        }
    }
}
