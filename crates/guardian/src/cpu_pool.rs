//! The threads that do curve arithmetic, kept apart from those that vote and talk.

use std::{
    collections::VecDeque,
    num::NonZeroUsize,
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use commonware_utils::sync::Mutex;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use tokio::sync::{Semaphore, oneshot};

use crate::{
    Runtime,
    limits::{POOL_WAIT_MAX, SIGNING_OVERTAKEN_MAX},
    metrics::{Metrics, Stage},
};

/// Runs as many jobs at once as there are cores. Each caller bounds how many it has waiting.
pub(crate) struct CpuPool<E> {
    context: E,
    metrics: Arc<Metrics>,
    size: usize,
    /// The workers own it. Jobs hold the guardian, which would otherwise outlive its own run.
    shared: Weak<Shared>,
}

struct Shared {
    lines: Mutex<Lines>,
    /// A permit for each job that waits.
    waiting: Semaphore,
}

#[derive(Default)]
struct Lines {
    signing: VecDeque<Job>,
    others: VecDeque<Job>,
    /// How many other jobs have gone first since the last signing job.
    overtaken: usize,
}

struct Job {
    since: SystemTime,
    work: Box<dyn FnOnce(&mut ChaCha20Rng) + Send>,
}

impl<E: Runtime> CpuPool<E> {
    pub fn new(context: E, metrics: Arc<Metrics>, size: NonZeroUsize) -> Self {
        let shared = Arc::new(Shared { lines: Mutex::default(), waiting: Semaphore::new(0) });
        for _ in 0..size.get() {
            let shared = shared.clone();
            context.child("worker").dedicated().spawn(|mut context| async move {
                let mut rng = ChaCha20Rng::from_rng(&mut context);
                while let Ok(permit) = shared.waiting.acquire().await {
                    permit.forget();
                    let job = shared.lines.lock().next().expect("each permit has a job");
                    (job.work)(&mut rng);
                }
            });
        }
        Self { context, metrics, size: size.get(), shared: Arc::downgrade(&shared) }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// Whether more work would only make the admitted work late.
    pub fn is_overloaded(&self) -> bool {
        self.longest_wait() > POOL_WAIT_MAX
    }

    /// How long the oldest job has waited for a core.
    pub fn longest_wait(&self) -> Duration {
        self.wait(|lines| &lines.others).max(self.signing_wait())
    }

    /// How far signing is behind.
    pub fn signing_wait(&self) -> Duration {
        self.wait(|lines| &lines.signing)
    }

    /// Runs `job` with secret randomness. Never returns if the guardian is stopping.
    pub async fn run<T: Send + 'static>(
        &self,
        stage: Stage,
        job: impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static,
    ) -> T {
        let (since, _queued) = (self.context.current(), self.metrics.enqueue(stage));
        let (metrics, (sender, result)) = (self.metrics.clone(), oneshot::channel());
        let work = Box::new(move |rng: &mut _| {
            if !sender.is_closed() {
                let _ = sender.send(metrics.charge(stage, || job(rng)));
            }
        });
        if let Some(shared) = self.shared.upgrade() {
            shared.lines.lock().of(stage).push_back(Job { since, work });
            shared.waiting.add_permits(1);
        }

        let Ok(result) = result.await else { return std::future::pending().await };
        self.metrics.observe(stage, since, self.context.current());
        result
    }

    fn wait(&self, line: fn(&Lines) -> &VecDeque<Job>) -> Duration {
        let oldest =
            self.shared.upgrade().and_then(|it| Some(line(&it.lines.lock()).front()?.since));
        oldest
            .and_then(|since| self.context.current().duration_since(since).ok())
            .unwrap_or_default()
    }
}

impl Lines {
    fn of(&mut self, stage: Stage) -> &mut VecDeque<Job> {
        if matches!(stage, Stage::Sign) { &mut self.signing } else { &mut self.others }
    }

    /// A large block brings hundreds of signing jobs at once. Verifying must not wait behind them,
    /// or the votes come late, the leader is blamed, and the next block is larger still. But neither
    /// must a flood of things to verify stop the signing.
    fn next(&mut self) -> Option<Job> {
        if self.signing.is_empty() {
            return self.others.pop_front();
        }
        if self.overtaken < SIGNING_OVERTAKEN_MAX
            && let Some(job) = self.others.pop_front()
        {
            self.overtaken += 1;
            return Some(job);
        }
        self.overtaken = 0;
        self.signing.pop_front()
    }
}

/// `job`, keeping `turn` until it ends.
pub(crate) fn holding<T>(
    turn: impl Send + 'static,
    job: impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static,
) -> impl FnOnce(&mut ChaCha20Rng) -> T + Send + 'static {
    move |rng| {
        let _turn = turn;
        job(rng)
    }
}
