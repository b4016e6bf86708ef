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
    Runtime,
    guardian::Guardian,
    metrics::{Queued, Stage},
    serve::sign::Drafts,
};

#[derive(Clone)]
pub(crate) struct Checked {
    pub entries: Arc<[VerifiedEntry]>,
    pub drafts: Arc<Drafts>,
    pub since: SystemTime,
    _queued: Arc<Queued>,
    /// For a batch of our own: its bytes and its redemptions, counted until it is applied or lost.
    pub unapplied: Arc<[Waiting]>,
}

/// Counts towards a backlog until it is dropped. Ordering may lose interest at any moment.
pub(crate) struct Waiting(Arc<AtomicUsize>, usize);

impl Checked {
    pub fn new<E: Runtime>(
        guardian: &Arc<Guardian<E>>,
        author: u8,
        entries: Vec<VerifiedEntry>,
    ) -> Self {
        Self {
            drafts: Arc::new(Drafts::start(guardian, author, &entries)),
            entries: entries.into(),
            since: guardian.context.current(),
            _queued: Arc::new(guardian.metrics.enqueue(Stage::Order)),
            unapplied: Arc::new([]),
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
