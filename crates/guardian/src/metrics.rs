//! Where the time goes.

use std::{
    sync::atomic::AtomicU64,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    Clock,
    telemetry::metrics::{
        Counter, CounterFamily, Gauge, GaugeExt, GaugeFamily, MetricsExt, Registered, raw,
    },
};
use commonware_utils::sync::Mutex;
use harbormint_worker::{Class, Cost, thread_time};

/// A step on a request's way, or a kind of work beside it.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stage {
    Intake,
    Admit,
    Validate,
    /// From a batch being known as valid to its block being delivered.
    Order,
    Apply,
    Sign,
    Reply,
    /// Shares that are asked for again, and accusations.
    Background,
}

type Label = [(&'static str, &'static str); 1];
type Histograms = raw::Family<Label, raw::Histogram, fn() -> raw::Histogram>;

pub(crate) struct Metrics {
    seconds: Registered<Histograms>,
    cpu_seconds: Registered<raw::Family<Label, raw::Counter<f64, AtomicU64>>>,
    depth: GaugeFamily<Label>,
    requests: CounterFamily<Label>,
    shortages: CounterFamily<Label>,
    convictions: GaugeFamily<[(&'static str, String); 2]>,
    pub sessions: Gauge,
    pub free_time_waiting: Gauge,
    pub free_time_spent_ms: Gauge,
    pub live: Gauge,
    pub unsecured_blocks: Gauge,
    pub row_delay_ms: Gauge,
    pub position: Gauge,
    pub index_bytes: Gauge,
    pub page_reads: Counter,
    pub certified_epoch: Gauge,
    pub quarantine_files: Gauge,
    pub quarantine_bytes: Gauge,
    pub halted: Gauge,
    pub closed_keysets: Gauge,
    pub own_unpaid: Gauge,
    pub paused: Gauge,
    pub void_batches: Counter,
    /// The waits of [`Stage::Order`] since the dashboard last took them.
    order_waits: Mutex<Waits>,
}

/// What has become of the requests at a guardian.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// Accepted or refused, since the start.
    pub decided: u64,
    /// Turned away for lack of room, since the start.
    pub turned_away: u64,
    /// How long batches have waited for their blocks, since this was last read.
    pub order_waits: Waits,
}

/// Some lengths of time, in sum.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    /// How many they are.
    pub count: u64,
    /// Their sum.
    pub total: Duration,
    /// The longest of them.
    pub longest: Duration,
}

/// Counts towards a stage's queue depth until it is dropped.
pub(crate) struct Queued(raw::Gauge);

impl Metrics {
    pub fn new(context: &impl commonware_runtime::Metrics) -> Self {
        let buckets = || raw::Histogram::new((0..17).map(|i| 0.000_25 * f64::from(1 << i)));
        let metrics = Self {
            seconds: context.register(
                "stage_seconds",
                "Time that a batch spent in a stage, waiting included",
                Histograms::new_with_constructor(buckets),
            ),
            cpu_seconds: context.family("stage_cpu_seconds", "Processor time used by a stage"),
            depth: context.family("stage_queue_depth", "Batches that are in a stage now"),
            requests: context.family("requests", "Requests, by what became of them here"),
            shortages: context.family("shortages", "Requests turned away, by what was short"),
            convictions: context.family("convictions", "1 for each proof held against a guardian"),
            sessions: context.gauge("sessions", "Clients that are connected"),
            free_time_waiting: context.gauge("free_time_waiting", "Work that waits for free time"),
            free_time_spent_ms: context
                .gauge("free_time_spent_ms", "Free time given since the start"),
            row_delay_ms: context
                .gauge("row_delay_ms", "How long the reserve takes to store this guardian's row"),
            unsecured_blocks: context
                .gauge("unsecured_blocks", "Blocks answered from since its row at the reserve"),
            live: context.gauge("live", "1 while this guardian votes and answers"),
            index_bytes: context.gauge("index_bytes", "Memory that the index of spent notes holds"),
            page_reads: context.counter("page_reads", "Pages that look-ups have read from files"),
            position: context.gauge("position", "Changes applied to the ledger"),
            certified_epoch: context.gauge("certified_epoch", "The newest checkpoint on disk"),
            quarantine_files: context.gauge("quarantine_files", "Files that were moved aside"),
            quarantine_bytes: context.gauge("quarantine_bytes", "Their lengths together"),
            halted: context.gauge("halted", "1 while there is proof that the ledger lost history"),
            own_unpaid: context.gauge("own_unpaid", "Unpaid payouts that came through its lane"),
            closed_keysets: context.gauge("closed_keysets", "Keysets that an overdraft has closed"),
            paused: context
                .gauge("paused", "1 while the reserve's journal does not extend the pin"),
            void_batches: context.counter("void_batches", "Malformed batches in finalized blocks"),
            order_waits: Mutex::default(),
        };
        // An alert on a rate would miss the first burst of a series that began with it.
        for fate in ["turned_away", "no_payout_room", "deferred"] {
            metrics.count(fate, 0);
        }
        metrics
    }

    /// Runs `work`, and charges this thread's processor time to `stage`.
    pub fn charge<T>(&self, stage: Stage, work: impl FnOnce() -> T) -> T {
        let before = thread_time();
        let result = work();
        self.spend(stage, thread_time().saturating_sub(before));
        result
    }

    /// Charges what a worker has spent on an order.
    pub fn charge_worker(&self, class: Class, cost: Cost) {
        self.spend(if class == Class::Sign { Stage::Validate } else { class.into() }, cost.verify);
        self.spend(Stage::Sign, cost.sign);
    }

    fn spend(&self, stage: Stage, time: Duration) {
        self.cpu_seconds.get_or_create(&stage.label()).inc_by(time.as_secs_f64());
    }

    /// Counts `work` towards the stage's depth while it lasts, and observes how long it took.
    pub async fn time<F: Future>(&self, stage: Stage, clock: &impl Clock, work: F) -> F::Output {
        let (since, _queued) = (clock.current(), self.enqueue(stage));
        let result = work.await;
        self.observe(stage, since, clock.current());
        result
    }

    pub fn observe(&self, stage: Stage, since: SystemTime, now: SystemTime) {
        let elapsed = now.duration_since(since).unwrap_or_default();
        self.seconds.get_or_create(&stage.label()).observe(elapsed.as_secs_f64());
        if matches!(stage, Stage::Order) {
            let mut waits = self.order_waits.lock();
            waits.count += 1;
            waits.total = waits.total.saturating_add(elapsed);
            waits.longest = waits.longest.max(elapsed);
        }
    }

    pub fn enqueue(&self, stage: Stage) -> Queued {
        let depth = self.depth.get_or_create(&stage.label()).clone();
        depth.inc();
        Queued(depth)
    }

    pub fn count(&self, fate: &'static str, requests: usize) {
        self.requests.get_or_create(&[("fate", fate)]).inc_by(requests as u64);
    }

    pub fn turn_away(&self, cause: &'static str) {
        self.count("turned_away", 1);
        self.shortages.get_or_create(&[("cause", cause)]).inc();
    }

    pub fn traffic(&self) -> Traffic {
        Traffic {
            decided: self.counted("accepted") + self.counted("refused"),
            turned_away: self.counted("turned_away"),
            order_waits: std::mem::take(&mut *self.order_waits.lock()),
        }
    }

    fn counted(&self, fate: &'static str) -> u64 {
        self.requests.get_or_create(&[("fate", fate)]).get()
    }

    pub fn convict(&self, guardian: impl ToString, offence: &str) {
        let labels = [("guardian", guardian.to_string()), ("offence", offence.to_owned())];
        self.convictions.get_or_create(&labels).set(1);
    }
}

/// Sets a gauge, unless the value is too large for one.
pub fn show(gauge: &Gauge, value: impl TryInto<i64>) {
    let _ = gauge.try_set(value);
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl From<Class> for Stage {
    fn from(class: Class) -> Self {
        match class {
            Class::Admit | Class::Stranger => Self::Admit,
            Class::Lane | Class::Spare => Self::Validate,
            Class::Sign => Self::Sign,
        }
    }
}

impl Stage {
    fn label(self) -> Label {
        let name = match self {
            Self::Intake => "intake",
            Self::Admit => "admit",
            Self::Validate => "validate",
            Self::Order => "order",
            Self::Apply => "apply",
            Self::Sign => "sign",
            Self::Reply => "reply",
            Self::Background => "chore",
        };
        [("stage", name)]
    }
}
