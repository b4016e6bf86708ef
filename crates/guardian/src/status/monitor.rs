//! The two ends of what a guardian shows: the `Publisher` that a stage writes to, and the
//! [`Monitor`] that other stages and the process read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Deref, Range},
    sync::{Arc, Weak},
    time::SystemTime,
};

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;
use harbormint_checkpoint::{Inventory, Totals};
use harbormint_ledger::{Amendments, Books, Credit, Settled};
use harbormint_ordering::Heard;
use harbormint_protocol::{Federation, GuardianId, LedgerHead, Position, RequestId, ReserveCursor};
use harbormint_recovery::permissions::Permissions;
use harbormint_worker::{Pool, WorkerStatus};
use tokio::sync::watch;

use super::{Lifecycle, Phase, Readiness, Shown, Status};
use crate::{
    Conviction,
    metrics::{Metrics, Traffic},
};

/// A window on a running guardian. Nothing can be changed through it.
#[derive(Clone)]
pub struct Monitor {
    shown: Arc<Shared>,
}

/// The end to which the guardian's stages write, each its own facts.
#[derive(Clone)]
pub(crate) struct Publisher(Monitor);

struct Shared {
    status: Mutex<Status>,
    lifecycle: Mutex<Lifecycle>,
    amendments: Arc<Shown>,
    convictions: Mutex<Vec<Conviction>>,
    certified: Mutex<Option<Bytes>>,
    inventory: Mutex<Option<Inventory>>,
    instruments: Mutex<Option<Instruments>>,
}

/// What the dashboard and auditors read in a guardian that has started.
#[derive(Clone)]
pub(crate) struct Instruments {
    pub metrics: Weak<Metrics>,
    pub ledger: Weak<dyn Auditable>,
    pub workers: Pool,
    pub heard: watch::Receiver<Vec<Option<Heard>>>,
    pub muted_until: watch::Receiver<Vec<SystemTime>>,
}

/// The deposits and redemptions in the ledger, for those who do not know the guardian's runtime.
pub trait Auditable: Send + Sync {
    /// `None` if it is not yet so long, or a segment is damaged.
    fn credits(&self, range: Range<u64>) -> BoxFuture<'_, Option<Vec<Credit>>>;

    /// Where each of `ids` was accepted, up to `end`. `None` if the ledger is shorter, or damaged.
    fn redemptions<'a>(
        &'a self,
        end: Position,
        ids: &'a [RequestId],
    ) -> BoxFuture<'a, Option<Vec<Option<Position>>>>;
}

impl Monitor {
    /// Where the guardian stands now.
    pub fn status(&self) -> Status {
        self.read(Status::clone)
    }

    /// A part of that, without a copy of the rest.
    pub fn read<T>(&self, read: impl FnOnce(&Status) -> T) -> T {
        read(&self.shown.status.lock())
    }

    /// What the guardian may do.
    pub fn permissions(&self) -> Permissions {
        self.lifecycle().permissions
    }

    /// The amendments, as its ledger has them.
    pub fn amendments(&self) -> Arc<Amendments> {
        self.shown.amendments.get()
    }

    /// The newest certified checkpoint on its disk, encoded.
    pub fn certified(&self) -> Option<Bytes> {
        self.shown.certified.lock().clone()
    }

    /// What it tells operators who may restart the mint, once it has read its disk.
    pub fn inventory(&self) -> Option<Inventory> {
        self.shown.inventory.lock().clone()
    }

    /// The proofs that it holds: the first of each kind against each guardian.
    pub fn convictions(&self) -> Vec<Conviction> {
        self.shown.convictions.lock().clone()
    }

    /// Its ledger. This and the following are `None` until the guardian has started.
    pub fn ledger(&self) -> Option<Arc<dyn Auditable>> {
        self.instruments()?.ledger.upgrade()
    }

    /// How its own cores and its workers are doing.
    pub fn workers(&self) -> Option<Vec<WorkerStatus>> {
        Some(self.instruments()?.workers.workers())
    }

    /// Each peer's latest report.
    pub fn heard(&self) -> Option<Vec<Option<Heard>>> {
        Some(self.instruments()?.heard.borrow().clone())
    }

    /// Until when each peer is ignored for having cheated.
    pub fn muted_until(&self) -> Option<Vec<SystemTime>> {
        Some(self.instruments()?.muted_until.borrow().clone())
    }

    /// The requests so far, and their waits since the last call. It is for one caller.
    pub fn traffic(&self) -> Option<Traffic> {
        Some(self.instruments()?.metrics.upgrade()?.traffic())
    }

    /// How far its ledger goes.
    pub(crate) fn mark(&self) -> LedgerHead {
        self.read(|status| status.mark)
    }

    pub(crate) fn lifecycle(&self) -> Lifecycle {
        *self.shown.lifecycle.lock()
    }

    /// The amendments, for a task that waits for them to change.
    pub(crate) fn shown_amendments(&self) -> &Arc<Shown> {
        &self.shown.amendments
    }

    pub(crate) fn has_convicted(&self, charge: (GuardianId, &str)) -> bool {
        self.shown.convictions.lock().iter().any(|known| known.charge() == charge)
    }

    fn instruments(&self) -> Option<Instruments> {
        self.shown.instruments.lock().clone()
    }
}

impl Deref for Publisher {
    type Target = Monitor;

    fn deref(&self) -> &Monitor {
        &self.0
    }
}

impl Publisher {
    pub fn new(federation: &Federation) -> Self {
        let status = Status {
            phase: Phase::Starting,
            lost_disk: false,
            readiness: Readiness::at_start(federation.n(), federation.t()),
            mark: Books::new(federation.id()).mark(),
            height: 0,
            epoch: 0,
            certified_epoch: 0,
            leader: None,
            deposited: 0,
            credits: 0,
            redeemed: 0,
            fees: 0,
            outstanding: BTreeMap::new(),
            closed: BTreeSet::new(),
            unpaid: 0,
            unpaid_amount: 0,
            oldest_unpaid: None,
            settled: Settled::default().0,
            pin: ReserveCursor::default(),
            pause: None,
            is_repaying: false,
            convicted: Vec::new(),
        };
        let (amendments, convictions, certified, inventory, instruments) = Default::default();
        let (status, lifecycle) = (Mutex::new(status), Mutex::new(Lifecycle::AT_START));
        let shared = Shared {
            status,
            lifecycle,
            amendments,
            convictions,
            certified,
            inventory,
            instruments,
        };
        Self(Monitor { shown: Arc::new(shared) })
    }

    pub fn update(&self, update: impl FnOnce(&mut Status)) {
        update(&mut self.shown.status.lock());
    }

    pub fn attach(&self, instruments: Instruments) {
        *self.shown.instruments.lock() = Some(instruments);
    }

    pub fn show_amendments(&self, amendments: &Arc<Amendments>) {
        self.shown.amendments.set(amendments);
    }

    pub fn show_certified(&self, checkpoint: Option<Bytes>) {
        *self.shown.certified.lock() = checkpoint;
    }

    pub fn show_inventory(&self, inventory: Option<Inventory>) {
        *self.shown.inventory.lock() = inventory;
    }

    pub fn enter(&self, lifecycle: Lifecycle) {
        *self.shown.lifecycle.lock() = lifecycle;
        let phase = lifecycle.phase();
        self.update(|status| {
            if !status.phase.is_like(&phase) {
                tracing::info!(position = %status.mark.position, "{phase}");
                if phase == Phase::Recovering {
                    tracing::info!("if the whole mint stays closed, run `harbormint recover`");
                }
            }
            status.phase = phase;
        });
    }

    pub fn show_books(&self, books: &Books) {
        self.update(|status| {
            status.mark = books.mark();
            status.deposited = books.deposited();
            status.credits = books.credited().count();
            status.redeemed = books.redeemed();
            status.fees = books.fees();
            status.outstanding.clone_from(books.supply().outstanding());
            status.closed.clone_from(books.supply().closed());
            status.unpaid = books.unpaid().count();
            status.unpaid_amount = books.unpaid().amount();
            status.oldest_unpaid = Totals::from(books).oldest_unpaid;
            status.settled = books.unpaid().settled().0;
            status.pin = books.pinned().pin();
            status.is_repaying = books.pinned().is_repaying();
        });
    }

    /// Returns whether it is news.
    pub fn convict(&self, conviction: &Conviction) -> bool {
        let mut convictions = self.shown.convictions.lock();
        if convictions.iter().any(|known| known.charge() == conviction.charge()) {
            return false;
        }
        convictions.push(conviction.clone());
        self.update(|status| {
            status.convicted.push(conviction.guardian);
            status.convicted.sort_unstable();
            status.convicted.dedup();
        });
        true
    }
}
