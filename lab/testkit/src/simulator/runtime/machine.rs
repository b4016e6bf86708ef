//! A machine, and the one process that runs on it at a time.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    sync::Arc,
    task::{self, Poll, Waker},
    time::{Duration, SystemTime},
};

use commonware_runtime::{Handle, Spawner, Supervisor, deterministic};
use commonware_utils::sync::Mutex;
use harbormint_runtime::monotonic;
use rand::RngExt;
use tokio::sync::oneshot;

use super::{Context, MachineId, Network, clock::Skew, context::Bare, disk::Disk};

/// A computer that can be started, stopped, frozen and damaged.
pub struct Machine {
    /// Its place in the network.
    pub id: MachineId,
    /// What outlives its processes.
    pub disk: Arc<Disk>,
    runtime: deterministic::Context,
    network: Arc<Network>,
    skew: Arc<Mutex<Skew>>,
    running: Option<(Arc<Process>, Handle<()>)>,
    boots: u32,
}

/// How a process is ended from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Its connections are closed, and all that it wrote reaches the disk.
    Kill,
    /// Its connections fall silent, and unsynced writes are kept, dropped or torn.
    PowerCut,
}

/// What all tasks of one boot share.
pub(super) struct Process {
    pub machine: MachineId,
    pub disk: Arc<Disk>,
    pub network: Arc<Network>,
    pub skew: Arc<Mutex<Skew>>,
    state: Mutex<State>,
}

enum State {
    Running,
    Frozen(Vec<Waker>),
    /// It panicked or returned, and says why.
    Exited(String),
    Stopped,
}

thread_local! {
    static RUNNING: Cell<Option<MachineId>> = const { Cell::new(None) };
    static CLOCK_READS: Cell<u32> = const { Cell::new(0) };
}

/// Time stands still during a poll, so a task that waits for it without yielding would never end.
const CLOCK_READS_PER_POLL_MAX: u32 = 1_000_000;

/// The machine whose task this thread is polling.
pub fn running_machine() -> Option<MachineId> {
    RUNNING.get()
}

impl Machine {
    /// A machine with an empty disk, whose clock is up to a day and a tenth of its speed off.
    pub fn new(parent: &deterministic::Context, network: &Arc<Network>, id: MachineId) -> Self {
        let mut runtime = parent.child("machine").with_attribute("machine", id);
        let skew = Skew {
            origin: SystemTime::UNIX_EPOCH
                + Duration::from_secs(1_800_000_000 + runtime.random_range(0..86_400)),
            per_mille: runtime.random_range(900..=1100),
        };
        Self {
            id,
            disk: Disk::new(runtime.child("disk")),
            network: network.clone(),
            skew: Arc::new(Mutex::new(skew)),
            running: None,
            boots: 0,
            runtime,
        }
    }

    /// Lets its clock run as fast as that of `other`.
    pub fn keep_pace_with(&self, other: &Self) {
        self.skew.lock().per_mille = other.skew.lock().per_mille;
    }

    /// Starts a process, which exits when `main` returns or any of its tasks panics.
    pub fn start<F>(&mut self, main: impl FnOnce(Context) -> F + Send + 'static)
    where
        F: Future<Output = String> + Send + 'static,
    {
        assert!(self.running.is_none(), "machine {} is already running", self.id);
        self.boots += 1;
        self.network.power_on(self.id);
        let process = Arc::new(Process {
            machine: self.id,
            disk: self.disk.clone(),
            network: self.network.clone(),
            skew: self.skew.clone(),
            state: Mutex::new(State::Running),
        });
        let inner = self.runtime.child("process").with_attribute("boot", self.boots);
        let own = process.clone();
        let handle = Bare::new(inner, process.clone())
            .spawn(move |bare| async move { own.exit(main(monotonic(bare)).await) });
        self.running = Some((process, handle));
    }

    /// Starts a process that does nothing itself, and returns a context under it.
    pub async fn idle(&mut self) -> Context {
        let (sender, receiver) = oneshot::channel();
        self.start(|context| async move {
            drop(sender.send(context.child("idle")));
            std::future::pending().await
        });
        receiver.await.expect("the process runs")
    }

    /// Ends the process, if there is one. Returns how many unsynced writes were lost or torn.
    pub fn stop(&mut self, how: Stop) -> usize {
        if let Some((process, handle)) = self.running.take() {
            *process.state.lock() = State::Stopped;
            handle.abort();
        }
        self.network.power_off(self.id, how);
        self.disk.settle(how)
    }

    /// Whether a process was started and has not been stopped.
    pub fn is_on(&self) -> bool {
        self.running.is_some()
    }

    /// Why the process ended by itself, if it has.
    pub fn exit(&self) -> Option<String> {
        match &*self.running.as_ref()?.0.state.lock() {
            State::Exited(why) => Some(why.clone()),
            _ => None,
        }
    }

    /// Stops or resumes the running of its tasks, as SIGSTOP and SIGCONT do.
    pub fn freeze(&self, is_frozen: bool) {
        let Some((process, _)) = &self.running else { return };
        let mut state = process.state.lock();
        match &mut *state {
            State::Running if is_frozen => *state = State::Frozen(Vec::new()),
            State::Frozen(waiting) if !is_frozen => {
                waiting.drain(..).for_each(Waker::wake);
                *state = State::Running;
            }
            _ => {}
        }
    }

    /// Sets the wall clock forward or back.
    pub fn step_clock(&self, by_ms: i64) {
        let (origin, by) =
            (&mut self.skew.lock().origin, Duration::from_millis(by_ms.unsigned_abs()));
        *origin = if by_ms < 0 { *origin - by } else { *origin + by };
    }
}

impl Process {
    /// Polls one of its tasks. A panic ends them all at once, as it does in a release build.
    pub fn poll<F: Future>(&self, task: Pin<&mut F>, cx: &mut task::Context) -> Poll<F::Output> {
        match &mut *self.state.lock() {
            State::Running => {}
            State::Frozen(waiting) => {
                waiting.push(cx.waker().clone());
                return Poll::Pending;
            }
            State::Exited(_) | State::Stopped => return Poll::Pending,
        }
        RUNNING.set(Some(self.machine));
        CLOCK_READS.set(0);
        let polled = catch_unwind(AssertUnwindSafe(|| task.poll(cx)));
        RUNNING.set(None);
        polled.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
            self.exit(format!("panicked: {text}"));
            Poll::Pending
        })
    }

    /// What its monotonic clock shows at `true_time`.
    pub fn read_clock(&self, true_time: Duration) -> Duration {
        let reads = CLOCK_READS.replace(CLOCK_READS.get().saturating_add(1));
        assert!(reads != CLOCK_READS_PER_POLL_MAX, "a task spins without yielding");
        self.skew.lock().uptime(true_time)
    }

    fn exit(&self, why: String) {
        *self.state.lock() = State::Exited(why);
    }
}
