//! Threads for slow checks that are no worker's job, such as proofs and certificates. They are kept
//! apart from the threads that vote and talk.

use std::{num::NonZeroUsize, sync::Arc};

use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use tokio::sync::{Mutex, mpsc, oneshot};

use crate::{
    Runtime,
    metrics::{Metrics, Stage},
};

/// Runs jobs in the order of their coming. Each caller bounds how many it has waiting.
pub(crate) struct CpuPool<E> {
    context: E,
    metrics: Arc<Metrics>,
    jobs: mpsc::UnboundedSender<Job>,
}

type Job = Box<dyn FnOnce(&mut ChaCha20Rng) + Send>;

impl<E: Runtime> CpuPool<E> {
    pub fn new(context: E, metrics: Arc<Metrics>, cores: NonZeroUsize) -> Self {
        let (jobs, waiting) = mpsc::unbounded_channel::<Job>();
        let waiting = Arc::new(Mutex::new(waiting));
        for _ in 0..cores.get().div_ceil(2) {
            let waiting = waiting.clone();
            context.child("thread").dedicated().spawn(|mut context| async move {
                loop {
                    let Some(job) = waiting.lock().await.recv().await else { return };
                    job(&mut ChaCha20Rng::from_rng(&mut context));
                }
            });
        }
        Self { context, metrics, jobs }
    }

    /// Runs `job` with secret randomness. Never returns if the guardian is stopping.
    pub async fn run<T: Send + 'static>(
        &self,
        stage: Stage,
        job: impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static,
    ) -> T {
        let (metrics, (sender, result)) = (self.metrics.clone(), oneshot::channel());
        let _ = self.jobs.send(Box::new(move |rng| {
            if !sender.is_closed() {
                let _ = sender.send(metrics.charge(stage, || job(rng)));
            }
        }));
        match self.metrics.time(stage, &self.context, result).await {
            Ok(result) => result,
            Err(_) => std::future::pending().await,
        }
    }
}
