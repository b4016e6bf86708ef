//! A batch that is known to be valid, and the work on it that is kept until its block comes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::SystemTime,
};

use harbormint_protocol::VerifiedEntry;

use crate::{
    lane::unapplied::Counted,
    metrics::{Metrics, Queued, Stage},
    sign::Drafts,
};

#[derive(Clone)]
pub(crate) struct Checked {
    pub entries: Arc<[VerifiedEntry]>,
    pub drafts: Arc<Drafts>,
    pub since: SystemTime,
    _queued: Arc<Queued>,
    /// For a batch of our own: it and its requests, counted until it is applied or lost.
    pub unapplied: Option<Arc<(Counted, Vec<Waiting>)>>,
}

/// Counts towards a backlog until it is dropped. Ordering may lose interest at any moment.
pub(crate) struct Waiting(Arc<AtomicUsize>, usize);

impl Checked {
    pub fn new(
        (entries, drafts): (Vec<VerifiedEntry>, Drafts),
        since: SystemTime,
        metrics: &Metrics,
    ) -> Self {
        Self {
            entries: entries.into(),
            drafts: Arc::new(drafts),
            since,
            _queued: Arc::new(metrics.enqueue(Stage::Order)),
            unapplied: None,
        }
    }
}

impl Waiting {
    pub fn new(backlog: &Arc<AtomicUsize>, bytes: usize) -> Self {
        backlog.fetch_add(bytes, Relaxed);
        Self(backlog.clone(), bytes)
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}
