//! Which worker gets which job. It does no I/O and reads no clock.
//!
//! Each worker has room for a fixed number of jobs, and gets the next when it reports one. Idle cores
//! of other machines come first, since the guardian's own cores have its votes and ledger to see to.
//! That work grows with the workers, so the more cores they have, the fewer of its own take jobs.
//!
//! A worker that is late with a job loses all of its jobs to others, and is *on trial*. It then
//! gets only copies of jobs that another worker has too, until it does one promptly. So one that is
//! slow or hangs delays requests once, and not all along. Jobs are pure, so either report will do.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

use tokio::sync::mpsc;

use crate::{
    job::Job,
    limits::{
        CROWDED_WAIT_PARTS, JOB_NOTES_TARGET, JOB_NOTES_TARGET_IDLE, JOB_NOTES_TARGET_SLOW,
        JOB_TIME_TARGET, JOB_TIMEOUT_MAX, JOB_TIMEOUT_MIN, JOB_TIMEOUT_TIMES,
        WORKER_CORES_PER_GUARDIAN_CORE,
    },
};

/// One connection of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WorkerId(pub u64);

/// How a worker is doing.
#[derive(Clone, Debug)]
pub struct WorkerStatus {
    /// Tells it from every other since the guardian started.
    pub number: u64,
    /// What its operator calls it. The guardian's own threads have no name.
    pub name: Option<Arc<str>>,
    /// How many jobs it runs at once.
    pub cores: usize,
    /// Whether it has been late, and is not relied on.
    pub is_on_trial: bool,
    /// The processor time of all its jobs.
    pub busy: Duration,
}

pub(crate) struct Worker {
    status: WorkerStatus,
    jobs: mpsc::UnboundedSender<Job>,
    /// The jobs that it has not reported, and when it got each.
    running: BTreeMap<u64, SystemTime>,
    /// The last that it got. Idle workers take turns, so that one that has failed is found early.
    last: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Fleet {
    workers: BTreeMap<WorkerId, Worker>,
    /// The jobs that nobody has reported, and the worker that is relied on for each.
    open: BTreeMap<u64, (Job, WorkerId)>,
    /// Those whose worker has failed them. They go before any new job.
    orphans: BTreeSet<u64>,
    /// How long a job has lately taken, from its sending to the report of a worker that is relied on.
    usual: Duration,
    recent: Recent,
}

/// Sums over recent jobs. Each counts less with every later one.
#[derive(Default)]
struct Recent {
    notes: usize,
    busy: Duration,
    preempted: Duration,
}

impl WorkerId {
    /// The guardian's own threads. They are never late, so every job has somewhere to go.
    pub const OWN: Self = Self(0);
}

impl WorkerStatus {
    /// The cores of those that are relied on.
    pub fn cores(workers: &[Self]) -> usize {
        workers.iter().filter(|it| !it.is_on_trial).map(|it| it.cores).sum()
    }
}

impl Worker {
    pub fn new(
        name: Option<Arc<str>>,
        cores: NonZeroUsize,
        jobs: mpsc::UnboundedSender<Job>,
    ) -> Self {
        let (cores, busy) = (cores.get(), Duration::ZERO);
        let status = WorkerStatus { number: 0, name, cores, is_on_trial: false, busy };
        Self { status, jobs, running: BTreeMap::new(), last: None }
    }

    fn is_remote(&self) -> bool {
        self.status.name.is_some()
    }

    /// A few more than its cores are on their way to another machine, so that none waits for the link.
    /// The guardian's own threads leave `reserved` cores free, but one of them can always work.
    fn has_room(&self, reserved: usize) -> bool {
        let cores = self.status.cores;
        let room = match self.is_remote() {
            true => cores + cores.div_ceil(4),
            false => cores.saturating_sub(reserved).max(1),
        };
        !self.status.is_on_trial && self.running.len() < room
    }

    /// When it got its oldest job, if it can be late with that.
    fn since(&self) -> Option<SystemTime> {
        let can_be_late = self.is_remote() && !self.status.is_on_trial;
        self.running.values().min().copied().filter(|_| can_be_late)
    }

    fn send(&mut self, job: Job, now: SystemTime) {
        self.running.insert(job.number, now);
        self.last = Some(job.number);
        // If its link has just ended, we are about to hear of that.
        let _ = self.jobs.send(job);
    }
}

impl Fleet {
    pub fn join(&mut self, id: WorkerId, mut worker: Worker) {
        worker.status.number = id.0;
        self.workers.insert(id, worker);
    }

    pub fn leave(&mut self, id: WorkerId) {
        self.workers.remove(&id);
        self.orphan(id);
    }

    pub fn has_room(&self) -> bool {
        let reserved = self.reserved_cores();
        self.workers.values().any(|it| it.has_room(reserved))
    }

    /// Sends out a new job. There must be room.
    pub fn start(&mut self, job: Job, now: SystemTime) {
        let on_trial = |it: &&mut Worker| it.status.is_on_trial && it.running.is_empty();
        self.workers.values_mut().filter(on_trial).for_each(|it| it.send(job.clone(), now));
        self.assign(job, now);
    }

    /// Takes note of a report, which took `busy` of a core.
    pub fn finish(&mut self, id: WorkerId, number: u64, busy: Duration, now: SystemTime) {
        self.open.remove(&number);
        self.orphans.remove(&number);
        let patience = self.patience();
        let Some(worker) = self.workers.get_mut(&id) else { return };
        let Some(since) = worker.running.remove(&number) else { return };
        let took = now.duration_since(since).unwrap_or_default();
        worker.status.busy = worker.status.busy.saturating_add(busy);
        // Slow workers must not raise the patience by which they are judged.
        if !worker.status.is_on_trial {
            self.usual = (self.usual * 15 + took.min(JOB_TIMEOUT_MAX)) / 16;
        }
        // With some margin, or one that is only just fast enough would come and go.
        if worker.running.is_empty() && took <= patience * 2 / 3 {
            worker.status.is_on_trial = false;
        }
    }

    /// Takes note that a job of so many `notes` took `busy` of a core, and was `preempted` besides.
    pub fn measure(&mut self, notes: usize, busy: Duration, preempted: Duration) {
        self.recent = Recent {
            notes: self.recent.notes * 7 / 8 + notes,
            busy: self.recent.busy * 7 / 8 + busy,
            preempted: self.recent.preempted * 7 / 8 + preempted,
        };
    }

    /// Gives the jobs of late and lost workers to others, as far as there is room. Returns how many
    /// workers it has found late.
    pub fn reassign(&mut self, now: SystemTime) -> u64 {
        let (patience, mut late) = (self.patience(), Vec::new());
        for (id, worker) in &mut self.workers {
            if worker.since().is_some_and(|since| since + patience <= now) {
                tracing::warn!(
                    name = worker.status.name.as_deref(),
                    "a worker is late, and others take its jobs"
                );
                worker.status.is_on_trial = true;
                late.push(*id);
            }
        }
        late.iter().for_each(|id| self.orphan(*id));
        while self.has_room()
            && let Some(number) = self.orphans.pop_first()
        {
            self.assign(self.open[&number].0.clone(), now);
        }
        late.len() as u64
    }

    /// When the next worker will be late.
    pub fn deadline(&self) -> Option<SystemTime> {
        Some(self.workers.values().filter_map(Worker::since).min()? + self.patience())
    }

    /// The guardian's own threads come first.
    pub fn statuses(&self) -> impl Iterator<Item = WorkerStatus> {
        self.workers.values().map(|worker| worker.status.clone())
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    /// How many notes make the next job full.
    ///
    /// A request waits for two jobs to fill and to run, one at its lane's author and one at the others.
    /// Small jobs shorten that, and large ones cost less for each request. So idle cores buy time.
    ///
    /// Cores only seem idle if other programs take them, which shows when our threads are preempted.
    pub fn job_notes(&self) -> usize {
        let Recent { notes, busy, preempted } = self.recent;
        let in_time = (notes as u128 * JOB_TIME_TARGET.as_micros()).checked_div(busy.as_micros());
        let full = in_time.map_or(JOB_NOTES_TARGET, |it| it as usize);
        let full = full.clamp(JOB_NOTES_TARGET_SLOW, JOB_NOTES_TARGET);
        if preempted > busy / CROWDED_WAIT_PARTS {
            return full;
        }
        let relied_on = self.workers.values().filter(|it| !it.status.is_on_trial);
        let cores: usize = relied_on.map(|it| it.status.cores).sum();
        (JOB_NOTES_TARGET * (self.open.len() + 1) / cores).clamp(JOB_NOTES_TARGET_IDLE, full)
    }

    /// How many of its own cores the guardian needs to keep the workers that it relies on busy.
    fn reserved_cores(&self) -> usize {
        let remote = self.workers.values().filter(|it| it.is_remote() && !it.status.is_on_trial);
        remote.map(|it| it.status.cores).sum::<usize>() / WORKER_CORES_PER_GUARDIAN_CORE
    }

    fn patience(&self) -> Duration {
        (self.usual * JOB_TIMEOUT_TIMES).clamp(JOB_TIMEOUT_MIN, JOB_TIMEOUT_MAX)
    }

    fn assign(&mut self, job: Job, now: SystemTime) {
        let load = |it: &Worker| {
            let (running, cores) = (it.running.len(), it.status.cores);
            (running >= cores, !it.is_remote(), (running << 16) / cores, it.last)
        };
        let reserved = self.reserved_cores();
        let free = self.workers.iter_mut().filter(|(_, worker)| worker.has_room(reserved));
        let (id, worker) = free.min_by_key(|(_, worker)| load(worker)).expect("there is room");
        worker.send(job.clone(), now);
        self.open.insert(job.number, (job, *id));
    }

    fn orphan(&mut self, id: WorkerId) {
        let its_own = self.open.iter().filter(|(_, (_, worker))| *worker == id);
        self.orphans.extend(its_own.map(|(number, _)| *number));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;
    use crate::{Keys, fixtures::keys};

    const START: SystemTime = SystemTime::UNIX_EPOCH;
    const MOMENT: Duration = Duration::from_millis(1);

    /// The guardian's own threads and two machines.
    struct Three(Fleet, Vec<mpsc::UnboundedReceiver<Job>>);

    impl Three {
        fn new() -> Self {
            Self::with_cores([1; 3])
        }

        fn with_cores(cores: [usize; 3]) -> Self {
            let mut three = Self(Fleet::default(), Vec::new());
            for (id, name) in (0..).zip([None, Some("a".into()), Some("b".into())]) {
                let (sender, jobs) = mpsc::unbounded_channel();
                let cores = cores[id as usize].try_into().unwrap();
                three.0.join(WorkerId(id), Worker::new(name, cores, sender));
                three.1.push(jobs);
            }
            three
        }

        fn start(&mut self, numbers: impl IntoIterator<Item = u64>, now: SystemTime) {
            static KEYS: LazyLock<Arc<Keys>> = LazyLock::new(|| Arc::new(keys()));
            for number in numbers {
                self.0.start(Job { number, keys: KEYS.clone(), tasks: [].into() }, now);
            }
        }

        fn finish(&mut self, worker: u64, number: u64, now: SystemTime) {
            self.0.finish(WorkerId(worker), number, MOMENT, now);
        }

        /// The jobs that each has been sent since the last look.
        fn sent(&mut self) -> Vec<Vec<u64>> {
            let numbers = |jobs: &mut mpsc::UnboundedReceiver<Job>| {
                std::iter::from_fn(|| Some(jobs.try_recv().ok()?.number)).collect()
            };
            self.1.iter_mut().map(numbers).collect()
        }
    }

    #[test]
    fn other_machines_come_first_but_no_job_waits_at_one_while_a_core_is_idle() {
        let mut three = Three::new();
        three.start(0..5, START);
        assert_eq!(three.sent(), [vec![2], vec![0, 3], vec![1, 4]]);
        assert!(!three.0.has_room());
        three.finish(2, 1, START);
        three.start([5], START);
        assert_eq!(three.sent(), [vec![], vec![], vec![5]]);
    }

    #[test]
    fn the_more_cores_its_workers_have_the_fewer_of_its_own_take_jobs() {
        let filled = |remote_cores: usize| {
            let mut three = Three::with_cores([8, remote_cores / 2, remote_cores / 2]);
            let mut numbers = 0..;
            while three.0.has_room() {
                three.start(numbers.next(), START);
            }
            three
        };
        assert_eq!([2, 8, 24, 64].map(|cores| filled(cores).sent()[0].len()), [8, 6, 2, 1]);

        // Workers that are late need none of its cores.
        let mut three = filled(64);
        assert_eq!(three.0.reassign(START + JOB_TIMEOUT_MIN), 2);
        assert_eq!(three.sent()[0].len(), 8);
    }

    #[test]
    fn jobs_grow_until_all_cores_are_busy_or_they_take_too_long() {
        let mut three = Three::new();
        let (sender, _jobs) = mpsc::unbounded_channel();
        three.0.join(WorkerId(3), Worker::new(Some("c".into()), 5.try_into().unwrap(), sender));
        let sizes = [0, 1, 2, 3, 4, 5, 6, 7].map(|number| {
            let notes = three.0.job_notes();
            three.start([number], START);
            notes
        });
        let full = JOB_NOTES_TARGET;
        assert_eq!(sizes, [1, 2, 3, 4, 5, 6, 7, 8].map(|eighths| full / 8 * eighths));

        for (times, notes) in [(1, full), (2, full / 2), (9, JOB_NOTES_TARGET_SLOW)] {
            (0..99).for_each(|_| three.0.measure(full, JOB_TIME_TARGET * times, Duration::ZERO));
            assert!(three.0.job_notes().abs_diff(notes) < 3);
        }
    }

    #[test]
    fn jobs_are_full_while_threads_are_preempted() {
        let mut three = Three::with_cores([8, 4, 4]);
        let (full, busy) = (JOB_NOTES_TARGET, JOB_TIME_TARGET / 2);
        for (preempted, notes) in [(busy / 4, full), (busy / 16, JOB_NOTES_TARGET_IDLE)] {
            (0..20).for_each(|_| three.0.measure(full, busy, preempted));
            assert_eq!(three.0.job_notes(), notes);
        }
    }

    #[test]
    fn the_jobs_of_a_worker_that_leaves_go_to_others_as_they_find_room() {
        let mut three = Three::new();
        three.start(0..5, START);
        three.finish(0, 2, START);
        three.sent();
        three.0.leave(WorkerId(1));
        assert_eq!(three.0.reassign(START), 0);
        assert_eq!(three.sent(), [vec![0], vec![], vec![]]);
        three.finish(2, 1, START);
        three.0.reassign(START);
        assert_eq!(three.sent(), [vec![], vec![], vec![3]]);
    }

    #[test]
    fn a_late_worker_gets_only_copies_until_it_does_one_promptly() {
        let (mut three, late) = (Three::new(), START + JOB_TIMEOUT_MIN);
        three.start([0], START);
        three.sent();
        assert_eq!((three.0.deadline(), three.0.reassign(late - MOMENT)), (Some(late), 0));
        assert_eq!(three.0.reassign(late), 1);
        three.finish(2, 0, late);
        three.start([1], late);
        assert_eq!(three.sent(), [vec![], vec![], vec![0, 1]]);

        three.finish(2, 1, late);
        three.finish(1, 0, late);
        for (number, took) in [(2, JOB_TIMEOUT_MIN - MOMENT), (3, MOMENT)] {
            three.start([number], late);
            assert_eq!(three.sent(), [vec![], vec![number], vec![number]]);
            three.finish(2, number, late);
            three.finish(1, number, late + took);
        }
        three.start([4], late);
        assert_eq!(three.sent(), [vec![], vec![4], vec![]]);
    }

    #[test]
    fn a_job_that_is_reported_while_it_waits_for_room_is_not_done_again() {
        let (mut three, late) = (Three::new(), START + JOB_TIMEOUT_MIN);
        three.start(0..5, START);
        three.sent();
        assert_eq!(three.0.reassign(late), 2);
        assert_eq!(three.0.deadline(), None);
        [(1, 0), (2, 1), (0, 2)].into_iter().for_each(|(id, job)| three.finish(id, job, late));
        three.0.reassign(late);
        assert_eq!(three.sent(), [vec![3], vec![], vec![]]);
    }

    #[test]
    fn workers_that_stay_slow_stay_on_trial() {
        let (mut three, slow) = (Three::new(), START + JOB_TIMEOUT_MIN * 5 / 2);
        three.start(0..2, START);
        assert_eq!(three.0.reassign(slow), 2);
        [(1, 0), (2, 1), (0, 0)].into_iter().for_each(|(id, job)| three.finish(id, job, slow));
        for number in 2..100 {
            three.start([number], START);
            three.finish(0, number, START + MOMENT);
            (1..3).for_each(|id| three.finish(id, number, slow));
            assert!(three.0.statuses().skip(1).all(|it| it.is_on_trial), "after job {number}");
        }
    }

    #[test]
    fn patience_grows_where_all_workers_are_slow() {
        let (mut three, took) = (Three::new(), 2 * JOB_TIMEOUT_MIN);
        for number in 0..40 {
            three.start([number], START);
            three.finish(1 + number % 2, number, START + took);
        }
        three.start([40], START);
        assert_eq!(three.0.reassign(START + took), 0);
        assert_eq!(three.0.reassign(START + JOB_TIMEOUT_MAX), 1);
    }
}
