//! A worker's cores. They are kept apart from the threads that vote and talk.

use std::{num::NonZeroUsize, sync::Arc};

use commonware_runtime::{Clock, Spawner};
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use tokio::sync::{Mutex, mpsc};

use crate::job::{Cost, Job, Report};

/// Runs the jobs that are sent, one on each of `cores` threads, until the sender is dropped.
pub(crate) fn start(
    context: &(impl Spawner + Clock + CryptoRng),
    cores: NonZeroUsize,
    done: impl Fn(Report) + Clone + Send + 'static,
) -> mpsc::UnboundedSender<Job> {
    let (sender, jobs) = mpsc::unbounded_channel::<Job>();
    let jobs = Arc::new(Mutex::new(jobs));
    for _ in 0..cores.get() {
        let (jobs, done) = (jobs.clone(), done.clone());
        context.child("thread").dedicated().spawn(|mut context| async move {
            loop {
                let Some(job) = jobs.lock().await.recv().await else { return };
                // Seeded anew for each job, or clones of one snapshot would share their batch weights.
                let (start, rng) = (context.current(), &mut ChaCha20Rng::from_rng(&mut context));
                let mut report = job.run(rng);
                // In the simulator no time has passed, and a real figure would make each run differ.
                let took = context.current().duration_since(start).unwrap_or_default();
                let Cost { verify, sign } = report.cost;
                report.cost = Cost { verify: verify.min(took), sign: sign.min(took) };
                report.preempted = took.saturating_sub(verify + sign);
                done(report);
            }
        });
    }
    sender
}
