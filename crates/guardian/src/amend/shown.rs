//! The ledger's amendments, for tasks that wait for them to change.

use std::sync::Arc;

use commonware_utils::sync::Mutex;
use harbormint_ledger::Amendments;
use tokio::sync::Notify;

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

    /// Wakes nobody unless they have changed.
    pub fn set(&self, amendments: &Arc<Amendments>) {
        let before = std::mem::replace(&mut *self.amendments.lock(), amendments.clone());
        if !Arc::ptr_eq(&before, amendments) {
            self.changed.notify_waiters();
        }
    }

    pub async fn until(&self, holds: impl Fn(&Arc<Amendments>) -> bool) -> Arc<Amendments> {
        loop {
            let (changed, amendments) = (self.changed.notified(), self.get());
            if holds(&amendments) {
                return amendments;
            }
            changed.await;
        }
    }
}
