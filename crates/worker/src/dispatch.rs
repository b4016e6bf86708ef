//! The one task that joins the queue to the workers, and gives outcomes to those who wait.

use std::{
    collections::BTreeMap,
    future::pending,
    num::NonZeroUsize,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_runtime::{
    Clock, Metrics, Spawner,
    telemetry::metrics::{Counter, Gauge, GaugeExt, MetricsExt},
};
use rand_core::CryptoRng;
use tokio::sync::{mpsc, watch};

use crate::{
    Class, Cost, Keys,
    fleet::{Fleet, Worker, WorkerId, WorkerStatus},
    job::{Job, Report},
    queue::{Order, Packed, Queue},
    threads,
};

pub(crate) enum Event {
    Order(Order),
    Keys(Keys),
    Joined(WorkerId, Worker),
    Done(WorkerId, Report),
    Left(WorkerId),
}

/// What the guardian may know of its workers' load.
#[derive(Default)]
pub(crate) struct Load {
    /// When the oldest order that waits came.
    pub oldest: Option<SystemTime>,
    /// How long a lane's batch has lately waited for its verdict.
    pub turnaround: Duration,
    pub workers: Vec<WorkerStatus>,
}

struct Dispatcher {
    keys: Arc<Keys>,
    queue: Queue,
    fleet: Fleet,
    /// The orders of each job that is under way.
    running: BTreeMap<u64, Packed>,
    turnaround: Duration,
    next_number: u64,
    charge: Box<dyn Fn(Class, Cost) + Send>,
    connected: Gauge,
    cores: Gauge,
    late: Counter,
    jobs: Counter,
    verified: Counter,
    signed: Counter,
}

pub(crate) fn start(
    context: impl Spawner + Clock + Metrics + CryptoRng,
    keys: Keys,
    cores: NonZeroUsize,
    charge: impl Fn(Class, Cost) + Send + 'static,
) -> (mpsc::UnboundedSender<Event>, watch::Receiver<Load>) {
    let (sender, mut events) = mpsc::unbounded_channel();
    let reports = sender.clone();
    let done = move |report| drop(reports.send(Event::Done(WorkerId::OWN, report)));
    let mut fleet = Fleet::default();
    fleet.join(WorkerId::OWN, Worker::new(None, cores, threads::start(&context, cores, done)));
    let mut dispatcher = Dispatcher {
        keys: Arc::new(keys),
        queue: Queue::default(),
        fleet,
        running: BTreeMap::new(),
        turnaround: Duration::ZERO,
        next_number: 0,
        charge: Box::new(charge),
        connected: context.gauge("connected", "Workers, besides the guardian's own threads"),
        cores: context.gauge("cores", "Cores that verify and sign, the guardian's own too"),
        jobs: context.counter("jobs", "Jobs that have been done"),
        verified: context.counter("verified", "Entries that those jobs have verified"),
        signed: context.counter("signed", "Requests that those jobs have signed"),
        late: context.counter("late", "Times that a worker's jobs went to others"),
    };
    let (show, load) = watch::channel(dispatcher.load());
    context.child("dispatch").spawn(|clock| async move {
        loop {
            let due = dispatcher.dispatch(clock.current());
            show.send_replace(dispatcher.load());
            let timer = async {
                match due {
                    Some(due) => clock.sleep_until(due).await,
                    None => pending().await,
                }
            };
            let mut batch = Vec::new();
            select! {
                _ = events.recv_many(&mut batch, usize::MAX) => {},
                () = timer => {},
            }
            let now = clock.current();
            batch.into_iter().for_each(|event| dispatcher.hear(event, now));
        }
    });
    (sender, load)
}

impl Dispatcher {
    fn hear(&mut self, event: Event, now: SystemTime) {
        match event {
            Event::Order(order) => self.queue.push(order, now),
            Event::Keys(keys) => self.keys = Arc::new(keys),
            Event::Joined(id, worker) => self.fleet.join(id, worker),
            Event::Left(id) => self.fleet.leave(id),
            Event::Done(id, report) => {
                self.fleet.finish(id, report.number, report.cost.verify + report.cost.sign, now);
                self.answer(report, now);
            }
        }
    }

    /// Starts the jobs that are due and find room. Returns when to try again if nothing happens.
    fn dispatch(&mut self, now: SystemTime) -> Option<SystemTime> {
        self.late.inc_by(self.fleet.reassign(now));
        while self.fleet.has_room() {
            let Some(job) = self.queue.next(now, self.fleet.job_notes(), self.fleet.usual()) else {
                return self.queue.due().into_iter().chain(self.fleet.deadline()).min();
            };
            for order in &job.orders {
                order.begun.0.fetch_add(order.tasks.len(), Relaxed);
            }
            let tasks = job.orders.iter().flat_map(|order| &order.tasks).cloned().collect();
            self.fleet.start(Job { number: self.next_number, keys: self.keys.clone(), tasks }, now);
            self.running.insert(self.next_number, job);
            self.next_number += 1;
        }
        self.fleet.deadline()
    }

    /// The first report on a job is the one that counts.
    fn answer(&mut self, Report { number, outcomes, cost, preempted }: Report, now: SystemTime) {
        let Some(Packed { orders, lane_since }) = self.running.remove(&number) else { return };
        if let Some(took) = lane_since.and_then(|since| now.duration_since(since).ok()) {
            self.turnaround = (self.turnaround * 7 + took) / 8;
        }
        self.jobs.inc();
        self.verified.inc_by(outcomes.iter().filter(|it| it.verdict.is_some()).count() as u64);
        self.signed.inc_by(outcomes.iter().filter(|it| it.shares.is_some()).count() as u64);
        let total: usize = orders.iter().map(|order| order.weight).sum();
        self.fleet.measure(total, cost.verify + cost.sign, preempted);
        let mut outcomes = outcomes.into_iter();
        for Order { class, tasks, weight, answer, .. } in orders {
            let part = weight as f64 / total as f64;
            let (verify, sign) = (cost.verify.mul_f64(part), cost.sign.mul_f64(part));
            (self.charge)(class, Cost { verify, sign });
            let _ = answer.send(outcomes.by_ref().take(tasks.len()).collect());
        }
    }

    fn load(&mut self) -> Load {
        let workers: Vec<_> = self.fleet.statuses().collect();
        let _ = self.connected.try_set(workers.len() - 1);
        let _ = self.cores.try_set(WorkerStatus::cores(&workers));
        Load { oldest: self.queue.oldest(), turnaround: self.turnaround, workers }
    }
}
