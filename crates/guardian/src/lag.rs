//! Tells work that the mint has long since done without this guardian.
//!
//! A guardian that was away for a few seconds finds all that it missed still waiting for it. To
//! verify and sign that as if it were new would take longer than the absence did, and meanwhile the
//! mint could bear one fault less.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use commonware_macros::select;
use commonware_runtime::Clock;
use harbormint_ordering::{Handle, Status};
use tokio::sync::{Notify, watch};

use crate::limits::{QUIET_INTERVALS, STALE_BLOCKS};

/// Ordering's word on what is final, which f guardians cannot raise.
#[derive(Clone, Default)]
pub(crate) struct Lag(Arc<OnceLock<(watch::Receiver<Status>, Arc<Notify>)>>);

impl Lag {
    /// Until then nothing is stale.
    pub fn attach<C>(&self, ordering: &Handle<C>) {
        self.0.get_or_init(|| (ordering.status(), ordering.woken()));
    }

    /// Whether the block at `height` is far below what is final.
    pub fn is_stale(&self, height: u64) -> bool {
        self.holds(|status| status.finalized_height > height + STALE_BLOCKS)
    }

    /// Waits until it is.
    pub async fn until_stale(&self, height: u64) {
        self.until(|status| status.finalized_height > height + STALE_BLOCKS).await;
    }

    /// Waits until ordering's status passes `test`.
    pub async fn until(&self, test: impl Fn(&Status) -> bool) {
        let Some((_, woken)) = self.0.get() else { return std::future::pending().await };
        loop {
            let changed = woken.notified();
            if self.holds(&test) {
                return;
            }
            changed.await;
        }
    }

    /// Whether the blocks that come to be applied now are stale.
    pub fn is_behind(&self) -> bool {
        self.holds(|status| status.finalized_height > status.delivered_height + STALE_BLOCKS)
    }

    /// Whether ordering waits for a checkpoint to be certified.
    pub fn is_window_full(&self) -> bool {
        self.holds(|status| status.is_window_full)
    }

    /// Whether our lane has as much under way as the links will carry soon.
    pub fn is_congested(&self) -> bool {
        self.holds(|status| status.is_congested)
    }

    /// Sleeps for `interval`. While the mint is quiet it sleeps on, for [`QUIET_INTERVALS`] in all.
    ///
    /// It is for a task that polls for what only blocks can bring about.
    pub async fn pause(&self, clock: &impl Clock, interval: Duration) {
        let since = clock.current();
        if self.holds(|status| status.is_quiet) {
            select! {
                () = self.until(|status| !status.is_quiet) => {},
                () = clock.sleep(interval * QUIET_INTERVALS) => return,
            }
        }
        clock.sleep_until(since + interval).await;
    }

    fn holds(&self, test: impl FnOnce(&Status) -> bool) -> bool {
        self.0.get().is_some_and(|(ordering, _)| test(&ordering.borrow()))
    }
}
