//! The cores that do curve arithmetic, kept apart from the threads that vote and talk.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use commonware_utils::sync::Mutex;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use tokio::sync::Semaphore;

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
    cores: Arc<Semaphore>,
    /// How long the job that started last had waited.
    wait: Mutex<Duration>,
}

impl<E: Runtime> Pool<E> {
    pub fn new(context: E, metrics: Arc<Metrics>, size: NonZeroUsize) -> Self {
        let cores = Arc::new(Semaphore::new(size.get()));
        Self { context, metrics, size: size.get(), cores, wait: Mutex::default() }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// Whether more work would only make the admitted work late.
    pub fn is_overloaded(&self) -> bool {
        self.cores.available_permits() == 0 && *self.wait.lock() > POOL_WAIT_MAX
    }

    /// Runs `job` with fresh, secret randomness. Never returns if the guardian is stopping.
    pub async fn run<T: Send + 'static>(
        &self,
        stage: Stage,
        job: impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static,
    ) -> T {
        let (since, _queued) = (self.context.current(), self.metrics.enqueue(stage));
        let core = self.cores.clone().acquire_owned().await.expect("the pool is never closed");
        *self.wait.lock() = self.context.current().duration_since(since).unwrap_or_default();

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
