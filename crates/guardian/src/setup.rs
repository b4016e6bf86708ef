//! What a guardian is given by the process or the simulator that runs it.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    num::{NonZeroU64, NonZeroUsize},
    sync::Arc,
    time::Duration,
};

use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_disk::Folder;
use harbormint_ordering::Timing;
use harbormint_protocol::{
    Ballot, Eras, Federation, GuardianId, GuardianKeys, Nonce, Petition, Position, StagedVersion,
};
use harbormint_transport::peers::Links;
use tokio::sync::watch;

use crate::{
    Departure, DiskHealth, Memory, Monitor, Phase, RunFile, WorkerList,
    amend::{Ballots, Staging},
    metrics::Metrics,
    readiness::{
        Gauges,
        watchdog::{self, Pulse},
    },
    recovery_io::lost_history::roll_call::RollCall,
    status::{Lifecycle, Publisher},
};

/// All that a guardian is given.
#[derive(Clone)]
pub struct Setup<R> {
    /// The federation file.
    pub federation: Arc<Federation>,
    /// This guardian's secrets. The caller has checked them with [`GuardianKeys::owner`].
    pub keys: Arc<GuardianKeys>,
    /// Where the runtime's storage lies.
    pub folder: Folder,
    /// What outlasts the process, but neither a reboot nor a backup.
    pub run_file: RunFile,
    /// Where the backing is kept.
    pub reserve: R,
    /// Where to listen for the other guardians.
    pub listen_peers: SocketAddr,
    /// Where to listen for gateways and wallets.
    pub listen_clients: SocketAddr,
    /// Where to dial each guardian, in roster order, if not at the address that it has now.
    pub peers: Option<Vec<String>>,
    /// How many cores may do curve arithmetic at once.
    pub cores: NonZeroUsize,
    /// The machines that may do it too.
    pub workers: watch::Receiver<WorkerList>,
    /// How much memory it may use.
    pub memory: Memory,
    /// How many clients may be connected at once.
    pub sessions_max: usize,
    /// The time that they may take each second, beyond what accepted requests have earned them.
    pub free_time_per_second: Duration,
    /// The gateways that need not earn their time first.
    pub gateways: Vec<PublicKey>,
    /// Ordering's timeouts.
    pub timing: Timing,
    /// The most that it sends to guardians that are catching up.
    pub donate_bytes_per_s: NonZeroU64,
    /// How it is told of events, and watched. Each run needs new ones.
    pub controls: Controls,
}

/// All that can be told to a running guardian from outside. Its [`Monitor`] is the way out.
#[derive(Clone)]
pub struct Controls {
    /// How its disk is doing.
    pub disk: Arc<DiskHealth>,
    /// The longest list of eras that operators have handed in, verified.
    pub eras: watch::Sender<Eras>,
    /// The same for those that gateways have shown. The guardian stops answering for them, and does not enter them.
    pub handovers: watch::Sender<Eras>,
    /// Its connections to peers and clients.
    pub links: Links,
    /// Has it hand its duties to its peers, before the process stops.
    pub departure: Arc<Departure>,
    pub(crate) ballots: Ballots,
    pub(crate) staging: Staging,
    /// The guardian puts it to its peers for as long as it is here.
    pub(crate) roll_call: Arc<Mutex<Option<RollCall>>>,
    pub(crate) pulse: Arc<Pulse>,
    pub(crate) publisher: Publisher,
}

impl Controls {
    /// For a guardian that is yet to start.
    pub fn new(federation: &Federation) -> Self {
        let (disk, eras, links, departure, ballots, staging, roll_call, pulse) = Default::default();
        Self {
            disk,
            eras,
            handovers: Default::default(),
            links,
            departure,
            ballots,
            staging,
            roll_call,
            pulse,
            publisher: Publisher::new(federation),
        }
    }

    /// What the guardian shows of itself.
    pub fn monitor(&self) -> &Monitor {
        &self.publisher
    }

    /// Has the guardian order an operator's ballot, which must be verified.
    pub fn hand_in(&self, ballot: Ballot) {
        self.ballots.hand_in(ballot);
    }

    /// The same for a newcomer's petition.
    pub fn petition(&self, petition: Petition) {
        self.ballots.hear(petition, &self.publisher.amendments());
    }

    /// Says which program is ready to run in this one's place. Once all that are up have said the same,
    /// the run ends with [`Error::Switch`](crate::Error::Switch).
    pub fn stage(&self, program: Option<StagedVersion>) {
        self.staging.set(program);
    }

    /// Each operator's newest ballot that was handed in here.
    pub fn handed_in(&self) -> BTreeMap<GuardianId, Ballot> {
        self.ballots.handed_in.borrow().clone()
    }

    /// Has the guardian look at its peers' addresses again, after the federation has followed amendments.
    pub fn redial(&self) {
        self.publisher.shown_amendments().wake();
    }

    /// Has the guardian ask its peers how far their ledgers go. `nonce` must be fresh.
    pub fn begin_roll_call(&self, nonce: Nonce) {
        *self.roll_call.lock() = Some(RollCall::new(nonce));
    }

    /// Ends the roll call if `t` guardians have answered with no more than `position`, and says whether.
    pub fn end_roll_call(&self, position: Position, t: usize) -> bool {
        self.roll_call.lock().take_if(|it| it.is_reached_by(position, t)).is_some()
    }

    /// Shows a guardian that has not been started as waiting for room on its disk, until `room` comes.
    pub async fn show_disk_full(
        &self,
        registry: &impl commonware_runtime::Metrics,
        room: impl Future<Output = ()>,
    ) {
        // These stand in for the guardian's own, and are withdrawn before it makes those.
        let (_metrics, gauges) = (Metrics::new(registry), Gauges::new(registry));
        gauges.show(&self.publisher.status().readiness);
        self.publisher.enter(Lifecycle { progress: Phase::DiskFull, ..Lifecycle::AT_START });
        room.await;
        self.publisher.enter(Lifecycle::AT_START);
    }

    /// Withdraws the guardian's readiness if its runtime hangs. Run it on another runtime.
    pub async fn watchdog(self, clock: impl Clock) {
        watchdog::run(clock, self.publisher, self.pulse).await;
    }
}
