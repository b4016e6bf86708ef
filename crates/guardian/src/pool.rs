//! The cores that do curve arithmetic, kept apart from the threads that vote and talk.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    Runtime,
    limits::POOL_WAIT_MAX,
    metrics::{Metrics, Stage},
};

/// Runs jobs in the order that they come, as many at once as there are cores.
pub(crate) struct Pool<E> {
    context: E,
    metrics: Arc<Metrics>,
    size: usize,
    cores: Line,
    /// A large block brings hundreds of signing jobs at once. They join the line for the cores only
    /// a few at a time: verifying must not wait behind them, or the votes come late, the leader is
    /// blamed, and the next block is larger still.
    signing: Line,
}

struct Line {
    turns: Arc<Semaphore>,
    /// How long the job that got a turn last had waited for it.
    wait: Mutex<Duration>,
}

impl<E: Runtime> Pool<E> {
    pub fn new(context: E, metrics: Arc<Metrics>, size: NonZeroUsize) -> Self {
        let size = size.get();
        Self { context, metrics, size, cores: Line::new(size), signing: Line::new(size) }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// Whether more work would only make the admitted work late.
    pub fn is_overloaded(&self) -> bool {
        self.cores.wait().max(self.signing.wait()) > POOL_WAIT_MAX
    }

    /// How far signing is behind.
    pub fn signing_wait(&self) -> Duration {
        self.signing.wait()
    }

    /// Runs `job` with fresh, secret randomness. Never returns if the guardian is stopping.
    pub async fn run<T: Send + 'static>(
        &self,
        stage: Stage,
        job: impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static,
    ) -> T {
        let (since, _queued) = (self.context.current(), self.metrics.enqueue(stage));
        let _turn = match stage {
            Stage::Sign => Some(self.signing.turn(&self.context).await),
            _ => None,
        };
        let core = self.cores.turn(&self.context).await;

        let metrics = self.metrics.clone();
        let task = self.context.child("job").shared(true).spawn(move |mut context| async move {
            let _core = core;
            metrics.charge(stage, || job(&mut ChaCha20Rng::from_rng(&mut context)))
        });
        let Ok(result) = task.await else { return std::future::pending().await };
        self.metrics.observe(stage, since, self.context.current());
        result
    }
}

impl Line {
    fn new(turns: usize) -> Self {
        Self { turns: Arc::new(Semaphore::new(turns)), wait: Mutex::default() }
    }

    async fn turn(&self, clock: &impl Clock) -> OwnedSemaphorePermit {
        let since = clock.current();
        let turn = self.turns.clone().acquire_owned().await.expect("a line is never closed");
        *self.wait.lock() = clock.current().duration_since(since).unwrap_or_default();
        turn
    }

    fn wait(&self) -> Duration {
        if self.turns.available_permits() == 0 { *self.wait.lock() } else { Duration::ZERO }
    }
}

/// `job`, keeping `turn` until it ends. A job runs on even if the client who caused it hangs up.
pub(crate) fn holding<T>(
    turn: impl Send + 'static,
    job: impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static,
) -> impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static {
    move |rng| {
        let _turn = turn;
        job(rng)
    }
}
