//! What the steps of the pipeline share.

use std::sync::{Arc, atomic::AtomicUsize};

use commonware_utils::sync::Mutex;
use harbormint_protocol::{
    Bulletin, Federation, GuardianId, GuardianKeys, Header, OpenBulletin, Statement,
};
use tokio::sync::{RwLock, Semaphore, mpsc};

use crate::{
    Conviction, Monitor, Runtime, admit::Staked, gates::Gates, lag::Lag, metrics::Metrics,
    pool::Pool, sign::DraftBudget, spread::Admitted, state::State, watches::Watches,
};

pub(crate) struct Guardian<E: Runtime> {
    pub context: E,
    pub federation: Arc<Federation>,
    pub keys: Arc<GuardianKeys>,
    pub me: GuardianId,
    /// Only the task in `follow.rs` writes to it.
    pub state: RwLock<State<E>>,
    pub watches: Mutex<Watches>,
    pub lag: Lag,
    pub pool: Pool<E>,
    pub gates: Gates,
    pub shared_batches: mpsc::Sender<Staked>,
    pub draft_budget: DraftBudget,
    pub sign_jobs: Arc<Semaphore>,
    pub lane: mpsc::Sender<Admitted>,
    pub unapplied_bytes: Arc<AtomicUsize>,
    /// Bounded by there being one conviction for each guardian and offence.
    pub docket: mpsc::UnboundedSender<Conviction>,
    pub monitor: Monitor,
    pub metrics: Arc<Metrics>,
}

impl<E: Runtime> Guardian<E> {
    /// Puts this guardian's name to `statements`.
    pub fn attest(&self, statements: Vec<Statement>) -> OpenBulletin {
        let header = Header { guardian: self.me, mark: self.monitor.read(|status| status.mark) };
        Bulletin::sign(&self.keys.identity, self.federation.id(), header, statements)
    }
}
