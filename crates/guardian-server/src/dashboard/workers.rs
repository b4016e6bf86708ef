//! How busy the guardian's cores and its workers are, and whether it is time to add one.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use harbormint_worker::WorkerStatus;
use serde::{Deserialize, Serialize};

use crate::limits::{WORKERS_BUSY_PERCENT_MAX, WORKERS_BUSY_SAMPLES};

/// The guardian's own threads, or another machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Worker {
    /// `None` for the guardian's own threads.
    pub name: Option<String>,
    /// How many jobs it runs at once.
    pub cores: usize,
    /// How much of its cores' time verifying and signing have lately taken.
    pub busy_percent: u64,
    /// Whether it has been late, and its jobs go to others.
    pub late: bool,
}

/// The last few looks at the workers, oldest first.
#[derive(Default)]
pub(super) struct Looks(VecDeque<(SystemTime, Vec<WorkerStatus>)>);

impl Looks {
    pub fn add(&mut self, now: SystemTime, workers: Vec<WorkerStatus>) {
        if self.0.len() > WORKERS_BUSY_SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back((now, workers));
    }

    pub fn workers(&self) -> Vec<Worker> {
        let Some((now, workers)) = self.0.back() else { return Vec::new() };
        let describe = |worker: &WorkerStatus| {
            let first = self.0.iter().find_map(|(at, all)| {
                Some((*at, all.iter().find(|it| it.number == worker.number)?.busy))
            });
            let (since, before) = first.unwrap_or((*now, Duration::ZERO));
            let offered = now.duration_since(since).unwrap_or_default() * worker.cores as u32;
            let busy = worker.busy.saturating_sub(before).as_micros() * 100;
            Worker {
                name: worker.name.as_deref().map(String::from),
                cores: worker.cores,
                busy_percent: busy.checked_div(offered.as_micros()).unwrap_or(0).min(100) as u64,
                late: worker.is_on_trial,
            }
        };
        workers.iter().map(describe).collect()
    }
}

/// The mean over the cores that are relied on.
pub(super) fn busy_percent(workers: &[Worker]) -> u64 {
    let working = || workers.iter().filter(|it| !it.late);
    let busy: u64 = working().map(|it| it.busy_percent * it.cores as u64).sum();
    busy.checked_div(working().map(|it| it.cores as u64).sum()).unwrap_or(0)
}

/// What the operator should do, if anything.
pub(super) fn advice(workers: &[Worker]) -> Option<String> {
    let busy = busy_percent(workers);
    (busy > WORKERS_BUSY_PERCENT_MAX).then(|| {
        format!("Verifying and signing take {busy}% of this guardian's cores: add a worker.")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_guardian_is_told_to_add_a_worker_until_one_takes_the_load() {
        let status = |number: u64, busy_s| WorkerStatus {
            number,
            name: (number > 0).then(|| "new".into()),
            cores: 4,
            is_on_trial: false,
            busy: Duration::from_secs(busy_s),
        };
        let (mut looks, at) =
            (Looks::default(), |s| SystemTime::UNIX_EPOCH + Duration::from_secs(s));
        (0..30).for_each(|s| looks.add(at(s), vec![status(0, 3 * s)]));
        assert!(advice(&looks.workers()).is_some_and(|it| it.contains("75%")));
        (0..30).for_each(|s| looks.add(at(30 + s), vec![status(0, 90), status(1, 3 * s)]));
        let workers = looks.workers();
        assert_eq!([0, 1].map(|it| workers[it].busy_percent), [0, 75]);
        assert_eq!(advice(&workers), None);
    }
}
