//! What a guardian sees of ordering while it runs: a handle to call and a stream of events.

use std::{
    sync::{Arc, OnceLock},
    time::SystemTime,
};

use bytes::Bytes;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc, watch};

use crate::{
    AppendError, Digest, Error, Evidence, FinalBlock, FinalizeVote, Frontier, LastVotes,
    limits::PAYLOAD_BYTES_MAX,
};

/// Feeds and steers ordering. `C` is the validator's [`Checked`](crate::Validator::Checked).
#[derive(Clone)]
pub struct Handle<C> {
    pub(crate) appends: mpsc::Sender<(Bytes, C, u32)>,
    pub(crate) wishes: watch::Sender<Wishes>,
    pub(crate) status: watch::Receiver<Status>,
    pub(crate) heard: watch::Receiver<Vec<Option<Heard>>>,
    pub(crate) woken: Arc<Notify>,
    pub(crate) first_height: u64,
    pub(crate) recalled_height: u64,
    pub(crate) recalled_proof: Option<Arc<FinalBlock>>,
    pub(crate) recalled_votes: Arc<RecalledVotes>,
    pub(crate) vote_hook: VoteHook,
}

/// This guardian's votes, as its journal had them at the start.
pub(crate) struct RecalledVotes {
    pub last: LastVotes,
    /// The view and block of each vote to finalize.
    pub finalized: Vec<(u64, Digest)>,
}

impl<C> Handle<C> {
    /// Puts a payload that the caller has validated in this guardian's lane.
    ///
    /// Waits while the lane is too far ahead of finality. The batch is ordered unless this
    /// guardian stops first. Around a [`jump`](Self::jump) it may be ordered twice.
    ///
    /// The guardians in `avoided`, which has a bit for each, are named to verify it only if too few others can.
    pub async fn append(
        &self,
        payload: Bytes,
        checked: C,
        avoided: u32,
    ) -> Result<(), AppendError> {
        if payload.is_empty() || payload.len() > PAYLOAD_BYTES_MAX {
            return Err(AppendError::Size(payload.len()));
        }
        self.appends.send((payload, checked, avoided)).await.map_err(|_| AppendError::Stopped)
    }

    /// Lets ordering sign votes and milestones, once its probe or its recovery has ended too.
    ///
    /// Until then it only fetches, serves and delivers final blocks, answers probes, and sends the
    /// empty batch that leads to [`Status::fresh_height`].
    pub fn open(&self) {
        self.wishes.send_if_modified(|wishes| !std::mem::replace(&mut wishes.is_open, true));
    }

    /// Has `hook` called with each vote, once the journal has it. The vote leaves only if that
    /// returns true. The first hook stays.
    pub fn before_each_vote(&self, hook: impl Fn(LastVotes) -> bool + Send + Sync + 'static) {
        self.vote_hook.get_or_init(|| Box::new(hook));
    }

    /// Stops the engine for the rest of this run. Ordering signs no more votes or milestones, and
    /// follows no finalization but those given to [`Self::reach`]. It still serves its blocks.
    pub fn halt(&self) {
        self.wishes.send_if_modified(|wishes| !std::mem::replace(&mut wishes.is_halted, true));
    }

    /// Whether `votes` can no longer be contradicted: the journal had them at the start, or their
    /// views are final.
    pub fn accounts_for(&self, votes: LastVotes) -> bool {
        let decided = LastVotes::up_to(self.status.borrow().finalized_view);
        self.recalled_votes.last.merge(decided).includes(votes)
    }

    /// Whether the journal had this very vote at the start.
    pub fn recalls(&self, vote: FinalizeVote) -> bool {
        self.recalled_votes.finalized.contains(&(vote.view, vote.block.digest))
    }

    /// Says that the federation has never had a ledger, so that an empty disk has lost nothing.
    pub fn begin_anew(&self) {
        self.wishes.send_if_modified(|wishes| !std::mem::replace(&mut wishes.is_new, true));
    }

    /// Has the blocks up to `block` fetched and delivered, if it is valid and we do not vote yet.
    pub fn reach(&self, block: &FinalBlock) {
        self.wishes.send_if_modified(|wishes| {
            let is_news = wishes.reach.as_deref() != Some(block);
            is_news.then(|| wishes.reach = Some(Arc::new(block.clone()))).is_some()
        });
    }

    /// Lets blocks up to `height` be deleted. No later start may use a frontier below it.
    pub fn prune(&self, height: u64) {
        self.wishes.send_modify(|wishes| wishes.prune = wishes.prune.max(height));
    }

    /// Moves the [`Window`](crate::Window) up to a certified checkpoint at `height`.
    pub fn slide_window(&self, height: u64) {
        self.wishes.send_modify(|wishes| wishes.certified = wishes.certified.max(height));
    }

    /// Carries on from a certified checkpoint's frontier, unless ordering is past it already.
    ///
    /// Blocks up to the frontier may still be queued in [`Events`], and the caller skips them. Those
    /// above it come without gaps. No later start may use a frontier below this one.
    pub fn jump(&self, frontier: Frontier) {
        self.wishes.send_modify(|wishes| {
            if wishes.jump.as_ref().is_none_or(|earlier| earlier.height < frontier.height) {
                wishes.jump = Some(frontier);
            }
        });
    }

    /// Sets what peers see as this guardian's [`Heard::ready`].
    pub fn set_ready(&self, ready: bool) {
        self.wishes.send_if_modified(|wishes| std::mem::replace(&mut wishes.ready, ready) != ready);
    }

    /// Sets what peers see as this guardian's [`Heard::is_short_of_disk`].
    pub fn set_short_of_disk(&self, is_short: bool) {
        self.wishes.send_if_modified(|wishes| {
            std::mem::replace(&mut wishes.is_short_of_disk, is_short) != is_short
        });
    }

    /// Tells the peers that this guardian is about to stop, for the rest of this run. They end any term
    /// that it leads, and check batches in its place. It goes on voting.
    pub fn leave(&self) {
        self.wishes.send_if_modified(|wishes| !std::mem::replace(&mut wishes.is_leaving, true));
    }

    /// The height after which [`Events`] begins.
    pub fn first_height(&self) -> u64 {
        self.first_height
    }

    /// The height up to which [`Events`] replays this guardian's own log, with no peer's help.
    pub fn recalled_height(&self) -> u64 {
        self.recalled_height
    }

    /// The highest certificate that its log had at the start.
    pub fn recalled_proof(&self) -> Option<Arc<FinalBlock>> {
        self.recalled_proof.clone()
    }

    /// What ordering is doing, now and as it changes.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// Notifies its waiters whenever the status changes, in the order in which they came. A `watch`
    /// wakes its receivers in random order, with which a simulated run could not be replayed.
    pub fn woken(&self) -> Arc<Notify> {
        self.woken.clone()
    }

    /// What each guardian last reported, in roster order. It is for showing, not for deciding.
    pub fn heard(&self) -> watch::Receiver<Vec<Option<Heard>>> {
        self.heard.clone()
    }
}

/// What ordering is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Whether this guardian votes.
    pub role: Role,
    /// Whether it has had to recover, or to replace its log, since this start.
    pub lost_disk: bool,
    /// The guardian that proposes blocks now, as far as we know.
    pub leader: Option<u8>,
    /// The height of the last block put in [`Events`], or jumped over.
    pub delivered_height: u64,
    /// The greatest height known to be final.
    pub finalized_height: u64,
    /// The highest certificate in the log. Every block is delivered with one at or above it fsynced.
    ///
    /// It may be lower only after a jump, or in a log that an earlier release has written.
    pub proof: Option<Arc<FinalBlock>>,
    /// The height of a final block that was made after this start, once we have come to one.
    ///
    /// It is above every block that was final before, whatever has happened to this guardian's disk.
    pub fresh_height: Option<u64>,
    /// Whether, before we voted, such a block was delivered and so many views passed that every vote
    /// from before this start is in a view that is over.
    pub has_outlived_votes: bool,
    /// Our last vote to finalize a block that [matters](crate::Validator::matters). It is fsynced.
    pub vote: Option<FinalizeVote>,
    /// The view of the newest finalization that we know of.
    pub finalized_view: u64,
    /// The sequence number of this guardian's oldest batch that is not ordered, if there is one.
    /// When a peer's batch is overdue we make one, so that a halt shows here at every guardian.
    pub awaited: Option<u64>,
    /// When one of its batches was last ordered. While it hears no quorum it makes one each second.
    pub ordered_at: Option<SystemTime>,
    /// Peers no longer hold the next block that we need. Only [`Handle::jump`] helps.
    pub needs_jump: bool,
    /// We vote for no new block until [`Handle::slide_window`] makes room.
    pub is_window_full: bool,
    /// Our lane is as far ahead of a quorum as the links carry in a fraction of a second. The caller
    /// should turn work away. This changes many times a second under overload.
    pub is_congested: bool,
    /// Nothing has waited to be ordered for a while, here or at any peer, so there are no views.
    pub is_quiet: bool,
    /// The blocks that have not been pruned.
    pub kept: Extent,
}

/// A peer's last report. It is only that peer's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heard {
    /// When it came.
    pub at: SystemTime,
    /// The height of the peer's last committed block.
    pub height: u64,
    /// Whether the peer votes.
    pub voting: bool,
    /// What the peer last gave to [`Handle::set_ready`].
    pub ready: bool,
    /// What it last gave to [`Handle::set_short_of_disk`].
    pub is_short_of_disk: bool,
}

/// The size of a run of blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// How many there are.
    pub blocks: u64,
    /// How much of the log they span.
    pub bytes: u64,
}

/// Whether a guardian can trust its disk to remember its votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is asking its peers whether they hold anything from it that its disk does not.
    Probing,
    /// They have shown it nothing of the kind. It follows, and waits for [`Handle::open`].
    Waiting,
    /// Its disk was empty or old. It follows, and must neither vote nor answer.
    Recovering,
    /// It votes. It may answer once it has come to [`Status::fresh_height`].
    Voting,
}

/// The bounded stream of what ordering has decided. Ordering goes on while its reader stalls.
pub struct Events<C> {
    pub(crate) queue: mpsc::Receiver<Undelivered<C>>,
    pub(crate) failure: watch::Receiver<Error>,
}

impl<C> Events<C> {
    /// The next event, or why there will be no more. Cancelling the wait loses nothing.
    pub async fn recv(&mut self) -> Result<Event<C>, Error> {
        if let Some((event, _room)) = self.queue.recv().await {
            return Ok(event);
        }
        // The queue can close a moment before the reason is known.
        while self.failure.changed().await.is_ok() {}
        Err(self.failure.borrow().clone())
    }
}

/// Something that ordering has decided.
#[derive(Debug)]
pub enum Event<C> {
    /// The next block. It is final, and fsynced here.
    Block(Block<C>),
    /// Every block that was delivered before this start has been delivered again. Comes once.
    Replayed,
    /// A guardian signed something that an honest one never would.
    Evidence(Evidence),
}

/// A final block with the batches that it orders.
#[derive(Clone, Debug)]
pub struct Block<C> {
    /// Where the chain stands after this block.
    pub frontier: Frontier,
    /// In the order to apply them. There may be none.
    pub batches: Vec<Batch<C>>,
}

/// An ordered batch. It is valid.
#[derive(Clone, Debug)]
pub struct Batch<C> {
    /// The guardian whose lane it came in.
    pub author: u8,
    /// What the author appended.
    pub payload: Bytes,
    /// `None` if it was read from disk, or a quorum vouched for it before our validator did.
    pub checked: Option<C>,
}

/// The requests where only the latest counts, so that making one never waits.
#[derive(Clone, Default)]
pub(crate) struct Wishes {
    pub prune: u64,
    pub certified: u64,
    pub is_short_of_disk: bool,
    pub ready: bool,
    pub jump: Option<Frontier>,
    pub is_open: bool,
    pub is_halted: bool,
    pub is_leaving: bool,
    pub is_new: bool,
    pub reach: Option<Arc<FinalBlock>>,
}

/// An event, and the room that its batches take until the guardian has it.
pub(crate) type Undelivered<C> = (Event<C>, Option<OwnedSemaphorePermit>);

/// See [`Handle::before_each_vote`](crate::Handle::before_each_vote).
pub(crate) type VoteHook = Arc<OnceLock<Box<dyn Fn(LastVotes) -> bool + Send + Sync>>>;
