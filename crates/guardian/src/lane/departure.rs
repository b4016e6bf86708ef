//! Hands a guardian's duties to its peers before it stops, so that no member waits for a timeout.
//!
//! It admits no more requests, sees those in its lane applied, and has any term that it leads ended.
//! Meanwhile it votes and signs as ever. To stop at any moment is still safe, and only slower.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use commonware_runtime::Clock;
use harbormint_ordering::Handle;
use harbormint_protocol::GuardianId;
use tokio::sync::Notify;

use super::checked::{Checked, Waiting};
use crate::{Error, Monitor, limits::FOLLOW_INTERVAL};

/// How far a guardian has come with leaving.
#[derive(Default)]
pub struct Departure {
    has_begun: AtomicBool,
    begun: Notify,
    is_complete: AtomicBool,
    /// The requests that were let in, and are neither applied nor rejected.
    requests: Arc<AtomicUsize>,
}

impl Departure {
    /// Has the guardian hand over. That cannot be undone in this run.
    pub fn begin(&self) {
        self.has_begun.store(true, Relaxed);
        self.begun.notify_one();
    }

    /// Whether nothing depends on the guardian any more. Without a quorum that may never be so.
    pub fn is_complete(&self) -> bool {
        self.is_complete.load(Relaxed)
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.has_begun.load(Relaxed)
    }

    /// Has the departure wait for a request, until the result is dropped.
    pub(crate) fn wait_for_request(&self) -> Waiting {
        Waiting::new(&self.requests, 1)
    }
}

pub(crate) async fn run(
    clock: impl Clock,
    departure: Arc<Departure>,
    me: GuardianId,
    monitor: Monitor,
    ordering: Handle<Checked>,
) -> Result<Infallible, Error> {
    departure.begun.notified().await;
    ordering.leave();
    loop {
        clock.sleep(FOLLOW_INTERVAL).await;
        let leads = monitor.read(|status| status.leader == Some(me));
        departure.is_complete.store(!leads && departure.requests.load(Relaxed) == 0, Relaxed);
    }
}
