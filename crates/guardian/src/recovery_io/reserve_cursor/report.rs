//! Tells the reserve how far the ledger has pinned its journal. The reserve answers members only then.
//!
//! A report travels with this guardian's row. It names the reserve's run, which a long poll brings,
//! together with the length of journal that verdicts wait for.

use std::{convert::Infallible, sync::Arc};

use commonware_macros::select;
use harbormint_reserve::{Cursor, CursorReport, Reserve, limits::AWAITED_HOLD};

use super::CursorWatch;
use crate::{
    Error, Runtime,
    limits::{CURSOR_MOVE_GAP, RESERVE_RETRY_INTERVAL},
};

pub(crate) async fn run<E: Runtime>(
    cursor: Arc<CursorWatch<E>>,
    reserve: impl Reserve,
) -> Result<Infallible, Error> {
    let (clock, signals) = (&cursor.context, &cursor.signals);
    let mut known = None;
    loop {
        let awaited = select! {
            awaited = reserve.awaited(known) => awaited.ok(),
            // A machine that loses power closes no connection.
            () = clock.sleep(3 * AWAITED_HOLD) => None,
        };
        let Some(awaited) = awaited else {
            clock.sleep(RESERVE_RETRY_INTERVAL).await;
            continue;
        };
        let before = signals.reserve_run.lock().replace((awaited.run, awaited.uptime_ms));
        if before.map(|(run, _)| run) != Some(awaited.run) {
            signals.is_report_due.notify_one();
            signals.has_new_run.notify_one();
        }
        if known.replace(awaited).map(|it| (it.run, it.length))
            != Some((awaited.run, awaited.length))
        {
            signals.want(awaited.length);
        }
        clock.sleep(CURSOR_MOVE_GAP).await;
    }
}

impl<E: Runtime> CursorWatch<E> {
    /// A report is an answer, so a ledger that may have gone back gives none.
    pub fn report(&self) -> Option<CursorReport> {
        // The run is read first, so the rest is no older than that moment of it.
        let (run, uptime_ms) = (*self.signals.reserve_run.lock())?;
        self.monitor.lifecycle().may_answer().then_some(())?;
        let (mint, pin) = (self.seat.federation.id(), self.monitor.read(|status| status.pin));
        let amendments = self.monitor.amendments().chain.head(mint);
        let cursor = Cursor { run, uptime_ms, era: self.seat.eras.current(), pin, amendments };
        Some(CursorReport::sign(&self.seat.keys.identity, mint, self.seat.me, cursor))
    }

    /// The guardian has begun to answer, so its next row can carry a report.
    pub fn became_known(&self) {
        self.signals.is_report_due.notify_one();
    }

    /// Returns if the reserve cursor or the reserve's run has changed since it last returned. It is for one task.
    pub async fn changed(&self) {
        self.signals.is_report_due.notified().await;
    }
}
