//! Reads the reserve's rows while the guardian waits at the freshness check, and then keeps its own up to date.
//!
//! [`Recorder`] decides what is sent, and when.

use std::{convert::Infallible, sync::Arc};

use commonware_macros::select;
use futures::{StreamExt, future::try_join, stream::FuturesUnordered};
use harbormint_ordering::{FinalBlock, Handle};
use harbormint_recovery::{
    freshness::{FreshnessSource, Wait},
    recording::{Call, Put, RECORD_REPEAT_INTERVAL, Recorder},
};
use harbormint_reserve::{Error as ReserveError, RecordedTip, RecordedTips, Rejection, TipKeeper};
use tokio::sync::watch;

use super::{history::History, recording::BlockRecorder};
use crate::{
    Error, Monitor, RunFile, Runtime,
    cpu_pool::CpuPool,
    lag::Lag,
    lane::{checked::Checked, unapplied::Unapplied},
    limits::{BOARD_INTERVAL, RESERVE_RETRY_INTERVAL},
    metrics::Stage,
    recovery_io::reserve_cursor::CursorWatch,
    reserve::ask_reserve,
    seat::Seat,
};

pub(crate) struct TipTask<E: Runtime, R> {
    pub context: E,
    pub seat: Arc<Seat>,
    pub monitor: Monitor,
    pub pool: Arc<CpuPool<E>>,
    pub cursor: Arc<CursorWatch<E>>,
    pub unapplied: Unapplied,
    pub lag: Lag,
    pub reserve: R,
    pub ordering: Handle<Checked>,
    pub history: Arc<History<E>>,
    pub recorder: Arc<BlockRecorder<E>>,
    pub run_file: RunFile,
}

/// The valid rows, as the reserve last showed them since the start.
#[derive(Clone)]
pub(crate) struct HeardRows {
    pub rows: Arc<RecordedTips>,
    /// Whether it has answered the call before too. Between the two, each guardian that runs has read
    /// the board, and has reminded the reserve of any later era.
    pub is_repeat: bool,
}

const _: () = assert!(RECORD_REPEAT_INTERVAL.as_millis() >= 2 * BOARD_INTERVAL.as_millis());

/// How a call with a row has ended.
enum Outcome {
    Stored,
    /// The row names none that the reserve has, which are these.
    Rejected(RecordedTips),
    Failed,
}

impl<E: Runtime, R: TipKeeper> TipTask<E, R> {
    pub async fn run(self, heard: watch::Sender<Option<HeardRows>>) -> Result<Infallible, Error> {
        // A call for the rows that hangs must not hold back the first row.
        Ok(try_join(self.read(&heard), self.write(&heard)).await?.1)
    }

    async fn read(&self, heard: &watch::Sender<Option<HeardRows>>) -> Result<(), Error> {
        let Self { context, seat, monitor, .. } = self;
        let (mut last_failure, mut is_repeat) = (None, false);
        while monitor.lifecycle().freshness.is_err() {
            match self.valid_rows().await {
                Ok(rows) => {
                    if rows.is_frozen && rows.era == seat.eras.current() {
                        self.recorder.anchor_for_next_era().await?;
                    }
                    heard.send_replace(Some(HeardRows { rows: Arc::new(rows), is_repeat }));
                    is_repeat = true;
                    context.sleep(RECORD_REPEAT_INTERVAL).await;
                }
                Err(error) => {
                    is_repeat = false;
                    if last_failure.replace(error.clone()).as_ref() != Some(&error) {
                        tracing::info!("cannot read the rows at the reserve: {error}");
                    }
                    context.sleep(RESERVE_RETRY_INTERVAL).await;
                }
            }
        }
        Ok(())
    }

    async fn valid_rows(&self) -> Result<RecordedTips, ReserveError> {
        let mut rows = ask_reserve(&self.context, self.reserve.rows()).await?;
        let federation = self.seat.federation.clone();
        let verify = move |_: &mut _| {
            rows.rows.retain(|it| it.block.era == rows.era && it.verify(&federation));
            rows
        };
        Ok(self.pool.run(Stage::Background, verify).await)
    }

    async fn write(&self, heard: &watch::Sender<Option<HeardRows>>) -> Result<Infallible, Error> {
        let Self { context, lag, monitor, .. } = self;
        let Seat { federation, keys, me, .. } = &*self.seat;
        let ordering = self.ordering.status();
        let mut certificate = match self.ordering.recalled_proof() {
            Some(proof) => proof,
            None => {
                lag.until(|it| it.proof.is_some()).await;
                ordering.borrow().proof.clone().ok_or(Error::Stopped)?
            }
        };
        let mut recorder = Recorder::new(certificate.height());
        self.recorder.until(|it| it.wanted.is_some()).await;
        // After a jump the newest certificate can still be of a block without a key, which no row may name.
        let first_keyed_height = self.history.first_keyed_height().unwrap_or_default();
        if certificate.height() < first_keyed_height {
            lag.until(|it| it.proof.as_ref().is_some_and(|it| it.height() >= first_keyed_height))
                .await;
        }
        let at_the_gate = heard.borrow().clone();
        if let Some(HeardRows { rows, .. }) = at_the_gate
            && self.judge_own(&rows, true).await == Some(Ok(()))
        {
            recorder.adopt(rows.of(*me).map(RecordedTip::id));
        }

        let (mut last_row, mut calls) = (None, FuturesUnordered::new());
        let mut is_report_due = false;
        loop {
            let (now, lifecycle) = (context.current(), monitor.lifecycle());
            let (status, progress) = (ordering.borrow().clone(), self.recorder.progress());
            let newest = status.proof.clone().unwrap_or_else(|| certificate.clone());
            status.vote.iter().cloned().for_each(|vote| recorder.voted(vote));
            recorder.finalized(status.finalized_view, newest.height());
            recorder.want(progress.wanted.unwrap_or_default());

            let is_needed = lifecycle.may_answer() || progress.wanted > recorder.covered_height();
            let is_active = is_needed && lifecycle.halt.is_none();
            if let Some(put) = is_active.then(|| recorder.poll(now, is_report_due)).flatten() {
                is_report_due = false;
                if let Put::New { tip, replaces } = put {
                    if tip.certified_height != certificate.height() {
                        certificate = newest;
                    }
                    let said = (FinalBlock::clone(&certificate), tip.vote, replaces);
                    let row =
                        RecordedTip::sign_successor(&keys.identity, federation.id(), *me, said);
                    recorder.signed(row.id(), tip, now);
                    last_row = Some(row);
                }
                if recorder.take_reconnect() {
                    self.reserve.reconnect();
                }
                calls.push(self.put(recorder.call(now), last_row.clone().expect("one is signed")));
            }
            self.recorder.note_rows(&recorder, now);
            self.unapplied.allow_for_rows(recorder.delay(now));

            let next_ended = async {
                match calls.next().await {
                    Some(ended) => ended,
                    None => std::future::pending().await,
                }
            };
            select! {
                ended = next_ended => self.conclude(&mut recorder, ended).await?,
                () = self.cursor.changed() => is_report_due = true,
                _ = self.recorder.until(|it| it.wanted != progress.wanted) => {},
                () = lag.until(|it| *it != status) => {},
                () = context.sleep_until(recorder.deadline(now)) => {},
            }
        }
    }

    async fn put(&self, call: Call, row: RecordedTip) -> (Call, Outcome) {
        let row = RecordedTip { cursor: self.cursor.report(), ..row };
        let outcome = match ask_reserve(&self.context, self.reserve.record_tip(row)).await {
            Ok(()) => Outcome::Stored,
            Err(ReserveError::Rejected(Rejection::OtherRow)) => {
                self.valid_rows().await.map_or(Outcome::Failed, Outcome::Rejected)
            }
            Err(_) => Outcome::Failed,
        };
        (call, outcome)
    }

    async fn conclude(
        &self,
        recorder: &mut Recorder,
        (call, outcome): (Call, Outcome),
    ) -> Result<(), Error> {
        let now = self.context.current();
        let rows = match outcome {
            Outcome::Stored => {
                recorder.stored(call, now);
                return Ok(());
            }
            Outcome::Rejected(rows) if rows.era == self.seat.eras.current() => rows,
            Outcome::Rejected(_) | Outcome::Failed => {
                recorder.failed(call, now);
                return Ok(());
            }
        };
        let found = rows.of(self.seat.me).map(RecordedTip::id);
        if !recorder.rejected(call, found) {
            return Ok(());
        }
        match self.judge_own(&rows, !recorder.has_named_a_row()).await {
            Some(Ok(())) => recorder.adopt(found),
            None => recorder.failed(call, now),
            Some(Err(wait)) => {
                tracing::error!(
                    "its row at the reserve is not this run's, so it starts again: {wait}"
                );
                // It has vouched for a folder that is behind.
                self.run_file.clear()?;
                return Err(Error::Handover);
            }
        }
        Ok(())
    }

    /// Whether the folder holds this guardian's row. `None` while a damaged segment is fetched again.
    async fn judge_own(&self, rows: &RecordedTips, is_first: bool) -> Option<Result<(), Wait>> {
        let (federation, monitor) = (&self.seat.federation, &self.monitor);
        let rows = self.history.sight_rows(rows).await?;
        let is_outlived =
            is_first && monitor.lifecycle().freshness == Ok(FreshnessSource::FreshBlock);
        Some(rows.own_is_held(federation.n(), is_outlived))
    }
}
