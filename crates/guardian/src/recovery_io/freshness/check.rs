//! Holds the witnesses against the data folder until one opens the freshness check, and then keeps them informed.
//!
//! The rules are [`harbormint_recovery::freshness`].

use std::{sync::Arc, time::SystemTime};

use harbormint_checkpoint::SetAside;
use harbormint_ordering::{BlockRef, Handle, Role};
use harbormint_protocol::Digest;
use harbormint_recovery::{
    folder::{Folder, Run, RunNote},
    freshness::{self, FreshnessSource, Observations, Peer, Wait},
    permissions::{Comparison, Permissions},
};
use harbormint_reserve::RecordedTips;
use tokio::sync::watch;

use super::{
    history::History, recorded_tips::HeardRows, recording::BlockRecorder, roll_call::RollCall,
};
use crate::{
    Error, Monitor, RunFile, Runtime,
    lane::checked::Checked,
    limits::STALL_TIMEOUT,
    recovery_io::{era::Inventory, lost_history::LostHistory},
    seat::Seat,
};

/// What is known of this guardian's past outside its data folder.
pub(crate) struct FreshnessSources<E: Runtime> {
    pub history: Arc<History<E>>,
    pub lost_history: Arc<LostHistory<E>>,
    pub roll_call: Arc<RollCall<E>>,
    pub recorder: Arc<BlockRecorder<E>>,
    pub run_file: RunFile,
    /// What that said at the start, or before a seal emptied it.
    pub answered_height: u64,
    pub set_aside: Option<SetAside>,
    pub rows: watch::Receiver<Option<HeardRows>>,
}

pub(crate) struct FreshnessCheck<E: Runtime> {
    context: E,
    seat: Arc<Seat>,
    monitor: Monitor,
    ordering: Handle<Checked>,
    sources: FreshnessSources<E>,
    /// Once open, the freshness check stays open for this run.
    pub verdict: Result<FreshnessSource, Wait>,
    holds_frozen_rows: bool,
    /// The newest view that is final, and since when it has been.
    newest_view: (u64, SystemTime),
}

impl<E: Runtime> FreshnessCheck<E> {
    pub fn new(
        context: E,
        seat: Arc<Seat>,
        monitor: Monitor,
        ordering: Handle<Checked>,
        sources: FreshnessSources<E>,
    ) -> Self {
        let (verdict, newest_view) = (Permissions::AT_START.freshness, (0, context.current()));
        Self {
            context,
            seat,
            monitor,
            ordering,
            sources,
            verdict,
            holds_frozen_rows: false,
            newest_view,
        }
    }

    /// The ledger is loaded. From now on the run file learns of each vote before it is sent.
    pub fn begin(&mut self) {
        let run_file = self.sources.run_file.clone();
        self.ordering.before_each_vote(move |vote| run_file.note_vote(vote));
        self.newest_view.1 = self.context.current();
    }

    /// Asks the witnesses, until one has opened the freshness check. No later block than `last_change` matters.
    pub async fn try_to_open(&mut self, last_change: BlockRef) -> Result<(), Error> {
        // Nothing is signed during the probe anyway, and the reserve may answer meanwhile.
        if self.verdict.is_ok() || self.ordering.status().borrow().role == Role::Probing {
            return Ok(());
        }
        // Once the reserve has helped to open the freshness check, answering must not need it a second time.
        let has_payouts = self.sources.lost_history.comparison() > Comparison::Asking;
        let heard = self.sources.rows.borrow().clone().filter(|_| has_payouts);
        let note = self.sources.run_file.read()?;
        let Some(seen) = self.observe(note, heard.as_ref()).await else { return Ok(()) };
        let rows = heard.map(|it| it.rows);
        if seen.is_new_mint() {
            self.ordering.begin_anew();
        }
        let era = self.seat.eras.current();
        self.holds_frozen_rows = rows.as_ref().is_some_and(|it| it.is_frozen && it.era == era)
            && seen.rows.as_ref().is_some_and(|it| it.are_contained(seen.n))
            && seen.era_start.is_none_or(|it| it.fit.is_held());
        let verdict = seen.judge();
        match verdict {
            Ok(witness) => self.open(witness, note, last_change).await?,
            Err(Wait::Halt) => {}
            Err(_) => self.fetch_highest(rows.as_deref()),
        }
        self.verdict = verdict;
        Ok(())
    }

    /// `None` while a damaged segment is fetched again.
    async fn observe(
        &mut self,
        note: Option<RunNote>,
        heard: Option<&HeardRows>,
    ) -> Option<Observations> {
        let Seat { eras, federation, .. } = &*self.seat;
        let FreshnessSources { history, lost_history, roll_call, .. } = &self.sources;
        let (status, now) = (self.ordering.status().borrow().clone(), self.context.current());
        if status.finalized_view > self.newest_view.0 {
            self.newest_view = (status.finalized_view, now);
        }
        let run_file = match note {
            None => freshness::RunFile::Empty,
            Some(RunNote { run: Run::Confirmed, .. }) => freshness::RunFile::Confirmed,
            Some(RunNote { run: Run::Open(votes), era, block }) if era == eras.current() => {
                let has_votes = self.ordering.accounts_for(votes);
                freshness::RunFile::Open { block: history.sight(block).await?, has_votes }
            }
            Some(_) => freshness::RunFile::LaterEra,
        };
        let mut peers = Vec::new();
        for (is_open, highest) in roll_call.heard().peers.into_values() {
            peers.push(Peer { is_open, fit: history.sight(highest).await?.fit });
        }
        let era_start = match eras.restarts().last() {
            Some(it) => {
                Some(history.sight(BlockRef { height: it.height, digest: it.block.0 }).await?)
            }
            None => None,
        };
        let height = history.last().height;
        Some(Observations {
            n: federation.n(),
            is_sealed: eras.is_sealed(),
            is_halted: lost_history.halt().is_some(),
            folder: self.folder(),
            is_empty: height == 0,
            has_lost_votes: status.role == Role::Recovering,
            has_outlived_votes: status.has_outlived_votes
                && status.fresh_height.is_some_and(|it| it <= height),
            is_stalled: now >= self.newest_view.1 + STALL_TIMEOUT,
            era_start,
            run_file,
            rows: match heard {
                Some(heard) => Some(history.sight_rows(&heard.rows).await?),
                None => None,
            },
            has_awaited_reminders: heard.is_some_and(|it| it.is_repeat),
            peers,
        })
    }

    /// After a power cut, only a row or one peer may know that a block is final.
    fn fetch_highest(&self, rows: Option<&RecordedTips>) {
        let shown = self.sources.roll_call.heard().proof;
        let blocks = rows.iter().flat_map(|it| &it.rows).map(|row| &row.block);
        let highest = blocks.chain(shown.as_deref()).max_by_key(|block| block.height());
        if let Some(block) = highest.filter(|it| it.height() > self.sources.history.last().height) {
            self.ordering.reach(block);
        }
    }

    /// Makes this folder the original, and this machine its witness, before the first vote.
    async fn open(
        &self,
        witness: FreshnessSource,
        note: Option<RunNote>,
        last_change: BlockRef,
    ) -> Result<(), Error> {
        let height = self.sources.history.last().height;
        self.sources.recorder.anchor_at(height).await?;
        let fresh =
            RunNote { era: self.seat.eras.current(), block: last_change, run: Run::default() };
        let kept = note.filter(|_| witness == FreshnessSource::RunFile);
        self.sources.run_file.write(kept.unwrap_or(fresh))?;
        tracing::info!(height, "{witness} has opened the gate");
        Ok(())
    }

    /// No answer may rest on `block` before this has returned.
    pub async fn tell_sources(&self, block: BlockRef) -> Result<(), Error> {
        self.sources.run_file.update(|note| note.block = block)?;
        self.sources.recorder.secure(block.height).await
    }

    /// Stops voting for good. The votes so far are of a history that is known to be wrong, so they
    /// must not keep the true folder waiting when it is put back.
    pub fn halt(&self) -> Result<(), Error> {
        self.ordering.halt();
        let run_file = &self.sources.run_file;
        if let Some(note @ RunNote { run: Run::Open(_), .. }) = run_file.read()? {
            run_file.write(RunNote { run: Run::default(), ..note })?;
        }
        Ok(())
    }

    /// `None` until every block that an earlier run may have answered from is applied again.
    pub async fn inventory(&self) -> Option<Inventory> {
        let eras = &self.seat.eras;
        let last = self.sources.history.last();
        (last.height >= self.ordering.recalled_height()).then_some(())?;
        Some(Inventory {
            era: eras.current(),
            is_sealed: eras.is_sealed(),
            height: last.height,
            block: Digest(last.digest),
            ledger: self.monitor.mark(),
            answered_height: self.sources.answered_height,
            holds_rows: self.holds_frozen_rows,
            halted_for: self.sources.lost_history.receipt_still_lost().await,
            provenance: self.folder().provenance(),
            set_aside: self.sources.set_aside.filter(|it| it.height > last.height),
        })
    }

    fn folder(&self) -> Folder {
        if self.verdict.is_ok() {
            return Folder::Original;
        }
        let FreshnessSources { recorder, history, run_file, .. } = &self.sources;
        if run_file.read().is_ok_and(|note| note.is_some_and(|it| it.run == Run::Outdated)) {
            return Folder::Copy;
        }
        Folder::of(recorder.first_note, self.seat.eras.current(), history.last().height)
    }
}
