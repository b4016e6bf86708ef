//! The ledger's amendments, for tasks that wait for them to change.

use std::sync::Arc;

use commonware_utils::sync::Mutex;
use harbormint_ledger::Amendments;
use tokio::sync::{Notify, futures::Notified};

/// Not a `watch`, which wakes its receivers in random order: a simulated run could not be replayed.
#[derive(Default)]
pub(crate) struct Shown {
    amendments: Mutex<Arc<Amendments>>,
    changed: Notify,
}

impl Shown {
    pub fn get(&self) -> Arc<Amendments> {
        self.amendments.lock().clone()
    }

    pub fn are(&self, amendments: &Arc<Amendments>) -> bool {
        Arc::ptr_eq(&self.amendments.lock(), amendments)
    }

    pub(super) fn set(&self, amendments: &Arc<Amendments>) {
        *self.amendments.lock() = amendments.clone();
        self.wake();
    }

    /// Has those who wait look again, as after the process has learnt of amendments from elsewhere.
    pub fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// Ready once they are set, or [`Self::wake`] is called, at any time after this call.
    pub fn changed(&self) -> Notified<'_> {
        self.changed.notified()
    }

    pub async fn until(&self, holds: impl Fn(&Arc<Amendments>) -> bool) -> Arc<Amendments> {
        loop {
            let (changed, amendments) = (self.changed(), self.get());
            if holds(&amendments) {
                return amendments;
            }
            changed.await;
        }
    }
}
