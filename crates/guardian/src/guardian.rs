//! What the steps of the pipeline share.

use std::sync::Arc;

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use harbormint_protocol::{
    Acceptance, Bulletin, Eras, Federation, GuardianId, GuardianKeys, Header, OpenBulletin,
    Statement,
};
use harbormint_reserve::Error as ReserveError;
use harbormint_transport::fair::Rewarded;
use harbormint_worker::Pool;
use tokio::sync::{Semaphore, mpsc};

use crate::{
    Conviction, Monitor, Runtime,
    amend::Keyring,
    cpu_pool::CpuPool,
    lane::{lag::Lag, spread::Admitted, unapplied::Unapplied},
    limits::RESERVE_TIMEOUT,
    lock::WriterFirst,
    metrics::Metrics,
    payouts::PayoutRoom,
    recovery_io::{
        lost_history::LostHistory,
        reserve_cursor::{self, claims::Claim},
    },
    serve::{reply::Outbox, workers::WorkerDoor},
    sign::{Signer, watches::Watches},
    state::State,
};

pub(crate) struct Guardian<E: Runtime> {
    pub context: E,
    pub federation: Arc<Federation>,
    pub keys: Arc<GuardianKeys>,
    pub keyring: Arc<Keyring>,
    pub me: GuardianId,
    pub eras: Eras,
    /// Only the task in `follow.rs` writes to it.
    pub state: WriterFirst<State<E>>,
    pub watches: Arc<Mutex<Watches>>,
    /// The positions of the accepted requests whose weight a session has had.
    pub rewarded: Rewarded,
    pub lag: Lag,
    pub lost_history: LostHistory,
    pub pool: Arc<CpuPool<E>>,
    pub workers: Pool,
    /// How many of their cores are this machine's.
    pub own_cores: usize,
    pub worker_door: WorkerDoor<E>,
    pub signer: Arc<Signer<E>>,
    /// Calls to the reserve on behalf of clients, each of which takes a connection.
    pub reserve_calls: Semaphore,
    pub lane: mpsc::Sender<Admitted>,
    pub unapplied: Unapplied,
    pub payout_room: PayoutRoom,
    pub pin: reserve_cursor::Signals,
    pub claims: mpsc::Sender<Claim>,
    /// Bounded by there being one conviction for each guardian and offence.
    pub evidence_pool: mpsc::UnboundedSender<Conviction>,
    pub monitor: Monitor,
    pub metrics: Arc<Metrics>,
}

impl<E: Runtime> Guardian<E> {
    /// Counts an accepted request to the weight of the first session that shows that it knows of it.
    pub fn give_weight(&self, session: &Outbox, acceptance: Acceptance) {
        if self.rewarded.is_first(acceptance.position.0) {
            session.resources().add_weight();
        }
    }

    /// The reserve's answer to `call`, if it comes in time.
    pub async fn ask_reserve<T>(
        &self,
        call: impl Future<Output = Result<T, ReserveError>>,
    ) -> Result<T, ReserveError> {
        select! {
            answer = call => answer,
            () = self.context.sleep(RESERVE_TIMEOUT) => Err(ReserveError::Unknown("it is too slow".into())),
        }
    }

    /// Puts this guardian's name to `statements`.
    pub fn attest(&self, statements: Vec<Statement>) -> OpenBulletin {
        let header = Header { guardian: self.me, mark: self.monitor.read(|status| status.mark) };
        Bulletin::sign(&self.keys.identity, self.federation.id(), header, statements)
    }
}
