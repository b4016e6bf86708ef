//! How much of the guardian each kind of client may use at once, so that none crowds out the rest.

use std::sync::Arc;

use commonware_utils::sync::Mutex;
use harbormint_transport::Suspects;
use rand_chacha::ChaCha20Rng;
use tokio::sync::Semaphore;

use crate::{
    Runtime, guardian::Guardian, limits::RESERVE_CALLS_MAX, metrics::Stage, pool::holding,
};

/// How many cores the sessions of each reputation may use between them, and how many their chores.
pub(crate) struct Gates {
    proven: Arc<Semaphore>,
    new: Arc<Semaphore>,
    forgers: Arc<Semaphore>,
    chores: Arc<Semaphore>,
    /// Calls to the reserve on behalf of clients.
    pub reserve: Semaphore,
    /// Where new sessions have been turning out to be forgers.
    pub suspects: Arc<Mutex<Suspects>>,
}

/// What a session's requests, and its address, have shown so far.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reputation {
    Proven,
    New,
    Forger,
}

impl Gates {
    pub fn new(cores: usize) -> Self {
        let gate = |turns| Arc::new(Semaphore::new(turns));
        Self {
            proven: gate(cores.div_ceil(2)),
            new: gate(cores.div_ceil(4)),
            forgers: gate(1),
            chores: gate(cores.div_ceil(3)),
            reserve: Semaphore::new(RESERVE_CALLS_MAX),
            suspects: Arc::default(),
        }
    }

    pub fn of(&self, reputation: Reputation) -> &Arc<Semaphore> {
        match reputation {
            Reputation::Proven => &self.proven,
            Reputation::New => &self.new,
            Reputation::Forger => &self.forgers,
        }
    }
}

impl<E: Runtime> Guardian<E> {
    /// Runs a job that any client can cause for free, and so must not crowd out new requests.
    pub async fn spare<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static,
    ) -> T {
        let turn = self.gates.chores.clone().acquire_owned().await;
        self.pool.run(Stage::Chore, holding(turn, job)).await
    }
}
