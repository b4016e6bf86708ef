//! Runs a whole federation in one thread, under faults that a seed decides.
//!
//! The guardians, their ordering, store and transport, and the members' client are the production
//! code, with the real cryptography. Only clocks, disks and wires are simulated, in [`runtime`].
//! A run is a storm of [`Fault`]s, then healing, after which every action must end and every honest
//! guardian be live. Its record then goes to the [`history`](crate::history) checker.

mod cluster;
mod coverage;
mod faults;
mod forgetting;
mod keeper;
mod members;
mod omissions;
mod operators;
mod ordeal;
mod prober;
mod replacements;
mod reserve;
mod restarts;
mod rotations;
mod run;
pub mod runtime;
mod scenario;
mod sweep;
mod time_limit;
mod workers;

use std::{
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Once},
    time::{Duration, SystemTime},
};

use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use harbormint_protocol::{Amount, Digest};
use tracing::Level;

pub use self::{
    coverage::Coverage,
    faults::Fault,
    keeper::ReserveMishap,
    omissions::Omission,
    ordeal::Ordeal,
    scenario::{RosterChange, Scenario},
    sweep::{Sweep, sweep},
};
use self::{coverage::Listener, run::Run};
use crate::history::{Effort, Event, Opening, Recorder, Tally};

/// How one seed went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// What went wrong, if anything did.
    pub failure: Option<String>,
    /// A hash of every packet with its time. A seed always gives the same.
    pub trace: Digest,
    /// How much time was simulated.
    pub elapsed: Duration,
    /// What the checker went through.
    pub tally: Tally,
    /// Which faults and branches were reached.
    pub coverage: Coverage,
}

/// Simulates `seed` on this thread. With `print`, all log lines up to that level are shown.
pub fn simulate(ordeal: Ordeal, seed: u64, print: Option<Level>) -> Report {
    hush_simulated_panics();
    let _limit = time_limit::start(ordeal, seed);
    let scenario = ordeal.draw(seed);
    let dealt = scenario.keys();
    let mark = harbormint_ledger::Books::new(dealt.federation.id()).mark();
    let opening = Opening { part: 0, parts: 1, mark, outstanding: Amount::ZERO };
    let federation = Arc::new(dealt.federation.clone());
    let recorder = Recorder::in_memory(federation.clone(), opening);
    let listener = Listener::new(print);

    let config = deterministic::Config::default().with_seed(seed).with_cycle(SCHEDULER_TURN);
    let play = async |runtime: deterministic::Context| {
        let log = Log { recorder: recorder.clone(), clock: Arc::new(runtime.child("log")) };
        let clock = Arc::downgrade(&log.clock);
        listener.clock.get_or_init(|| Box::new(move || clock.upgrade().as_deref().map(true_time)));
        let mut run = Run::found(runtime, &scenario, &dealt, log.clone()).await;
        let outcome = run.play(&scenario).await;
        run.record_the_rest().await;
        federation.follow(&run.cluster.federation.amendments().0);
        (outcome.err(), Digest(run.cluster.network.trace()), log.now())
    };
    let ended = tracing::subscriber::with_default(listener.clone(), || {
        panic::catch_unwind(AssertUnwindSafe(|| deterministic::Runner::new(config).start(play)))
    });
    let (stalled, trace, elapsed) = ended.unwrap_or_else(|_| {
        (Some("the simulator panicked".into()), Digest([0; 32]), Duration::ZERO)
    });

    let verdict = recorder.finish().and_then(|history| history.check(Effort::Full));
    let verdict = verdict.expect("the record is in memory");
    let failure = match stalled {
        Some(why) => Some(format!("{why}\nThe record, which was cut short:\n{verdict}")),
        None => (!verdict.passed() || !verdict.behind.is_empty()).then(|| verdict.to_string()),
    };
    let coverage = listener.coverage.lock().clone();
    Report { failure, trace, elapsed, tally: verdict.tally, coverage }
}

/// The simulated time that each round of ready tasks takes.
const SCHEDULER_TURN: Duration = Duration::from_micros(50);

/// The run's record, kept in true time.
#[derive(Clone)]
struct Log {
    recorder: Recorder,
    clock: Arc<deterministic::Context>,
}

impl Log {
    fn now(&self) -> Duration {
        true_time(&self.clock)
    }

    fn record(&self, event: Event) {
        self.recorder.record(self.now(), &event);
    }
}

fn true_time(clock: &deterministic::Context) -> Duration {
    clock.current().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// A guardian that panics fails the run, which says so itself.
fn hush_simulated_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| match runtime::running_machine() {
            Some(_) => tracing::warn!(%panic, "a process panicked"),
            None => usual(panic),
        }));
    });
}
