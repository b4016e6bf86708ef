//! Halts a guardian whose ledger lacks something that t guardians have signed a receipt for.
//!
//! That happens when more than f disks are lost or restored from backups. The ledger then takes
//! spent notes for unspent, and no guardian can tell by itself. But the receipts are still out
//! there: the reserve has those of payouts (`reserve.rs`), and clients show theirs.
//!
//! A receipt for a position that this ledger has passed is looked up, or else searched for
//! (`search.rs`), and is proof if it is not there. One for a later position may only mean that this
//! guardian is behind. It is proof once a quorum has said that it is behind too (`../peers.rs`).
//!
//! A halted guardian neither votes nor answers. Only another data folder or a signed restart ends that.

pub(crate) mod reserve;
pub(crate) mod roll_call;
pub(crate) mod search;

use std::sync::Arc;

use commonware_utils::sync::Mutex;
use harbormint_disk::{Partition, Quarantine, whole};
use harbormint_ledger::receipt_key;
use harbormint_protocol::{Position, ShownReceipt, decode, encode};
use harbormint_recovery::permissions::Comparison;
use tokio::sync::Notify;

use crate::{
    Error, Monitor, Runtime,
    cpu_pool::CpuPool,
    limits::{FOLLOW_INTERVAL, SHOWN_WAIT_MAX},
    metrics::{Metrics, Stage, show},
    seat::Seat,
    state::Ledger,
};

const PARTITION: Partition = Partition::HALT;
const FILE: &[u8] = b"receipt";

/// What a guardian knows of receipts that its ledger may lack.
pub(crate) struct LostHistory<E: Runtime> {
    context: E,
    seat: Arc<Seat>,
    ledger: Arc<Ledger<E>>,
    pool: Arc<CpuPool<E>>,
    monitor: Monitor,
    metrics: Arc<Metrics>,
    known: Mutex<Known>,
    halted: Notify,
    searches: search::Searches,
}

#[derive(Default)]
struct Known {
    /// The receipt that this guardian has halted for.
    proof: Option<Arc<ShownReceipt>>,
    /// The furthest true receipt that was ahead of the ledger, until a quorum is asked about it.
    ahead: Option<Arc<ShownReceipt>>,
    comparison: Comparison,
}

/// What is left to do about a receipt that has been shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Settled,
    /// It is true, and the ledger has not reached its position.
    Ahead,
    /// It is true, and has been offered for a search.
    Sought,
}

impl<E: Runtime> LostHistory<E> {
    pub fn new(
        context: E,
        seat: Arc<Seat>,
        ledger: Arc<Ledger<E>>,
        pool: Arc<CpuPool<E>>,
        monitor: Monitor,
        metrics: Arc<Metrics>,
    ) -> Self {
        let (known, halted, searches) = Default::default();
        Self { context, seat, ledger, pool, monitor, metrics, known, halted, searches }
    }

    /// The position of the receipt that this guardian has halted for.
    pub fn halt(&self) -> Option<Position> {
        self.proof().map(|proof| proof.position())
    }

    /// Waits until a halt begins. It is for one task.
    pub async fn halted(&self) {
        self.halted.notified().await;
    }

    /// How far the ledger has been held against the reserve's latest payouts.
    pub fn comparison(&self) -> Comparison {
        self.known.lock().comparison
    }

    /// The receipt that this guardian has halted for.
    pub fn proof(&self) -> Option<Arc<ShownReceipt>> {
        self.known.lock().proof.clone()
    }
}

/// Ends a saved halt whose receipt is no later than the start of a new era. The operators have
/// chosen the history up to there.
pub(crate) async fn end_halt_before(
    disk: &impl Runtime,
    quarantine: &Quarantine,
    start: Position,
) -> Result<(), Error> {
    for (name, bytes) in whole::read_all(disk, quarantine, PARTITION).await? {
        if decode::<ShownReceipt>(&bytes).is_ok_and(|proof| proof.position() <= start) {
            quarantine.take(disk, PARTITION, &name).await?;
            tracing::warn!("the halt is over: the operators have restarted the mint");
        }
    }
    Ok(())
}

impl<E: Runtime> LostHistory<E> {
    /// Takes a client's receipt. Returns whether that client may be served.
    ///
    /// The client waits a moment for the verdict, since its next request may spend a note again. If
    /// the verdict takes a search it waits for all of that, since to be served is an all-clear.
    pub(crate) async fn hear_receipt(self: &Arc<Self>, shown: ShownReceipt) -> bool {
        let (fact, shown) = (shown.receipt.fact, Arc::new(shown));
        let (this, copy) = (self.clone(), shown.clone());
        let examine = async move { this.examine(copy).await };
        let standing = match self.context.timeout(SHOWN_WAIT_MAX, examine).await {
            Ok(standing) => standing,
            Err(_) if shown.summary.is_none() => self.consider(shown).await,
            Err(_) => Standing::Settled,
        };
        let searches = &self.searches;
        while standing == Standing::Sought && searches.is_waiting(fact) {
            self.context.sleep(FOLLOW_INTERVAL).await;
        }
        (standing != Standing::Sought || searches.has_found(fact)) && self.proof().is_none()
    }

    /// Takes up the halt of an earlier run.
    pub(crate) async fn resume_halt(&self, quarantine: &Quarantine) -> Result<(), Error> {
        for (name, bytes) in whole::read_all(&self.context, quarantine, PARTITION).await? {
            let proof = decode::<ShownReceipt>(&bytes)
                .ok()
                .filter(|it| it.was_signed(&self.seat.federation));
            self.halt_for(Arc::new(
                proof.ok_or_else(|| Error::ForeignFile(PARTITION.path(&name)))?,
            ));
        }
        Ok(())
    }

    /// Considers `shown` once the ledger has reached its position, which may take catching up.
    async fn examine(&self, shown: Arc<ShownReceipt>) -> Standing {
        let standing = self.consider(shown.clone()).await;
        if standing != Standing::Ahead {
            return standing;
        }
        while self.position() < shown.position() {
            self.context.sleep(FOLLOW_INTERVAL).await;
        }
        self.consider(shown).await
    }

    /// Halts if `shown` is proof by itself.
    ///
    /// Anyone can replay a receipt that the ledger holds. That costs one look-up and no signature.
    pub(super) async fn consider(&self, shown: Arc<ShownReceipt>) -> Standing {
        if shown.position() <= self.seat.eras.written_off() {
            return Standing::Settled;
        }
        let is_ahead = self.position() < shown.position();
        let needs_search =
            receipt_key(&shown).is_none() && !self.searches.has_found(shown.receipt.fact);
        if !is_ahead && !needs_search && self.holds(&shown).await != Some(false) {
            return Standing::Settled;
        }
        let (federation, copy) = (self.seat.federation.clone(), shown.clone());
        if !self.pool.run(Stage::Background, move |_| copy.verify(&federation)).await {
            return Standing::Settled;
        }
        if is_ahead {
            let ahead = &mut self.known.lock().ahead;
            if ahead.as_ref().is_none_or(|other| other.position() < shown.position()) {
                *ahead = Some(shown);
            }
            Standing::Ahead
        } else if needs_search {
            self.searches.offer(shown);
            Standing::Sought
        } else {
            self.halt_for(shown);
            Standing::Settled
        }
    }

    /// `None` if the ledger cannot tell, or not without a search.
    async fn holds(&self, shown: &ShownReceipt) -> Option<bool> {
        self.ledger.read_set(vec![receipt_key(shown)?]).await.ok()?.0.holds_receipt(shown)
    }

    pub(super) fn halt_for(&self, proof: Arc<ShownReceipt>) {
        let mut known = self.known.lock();
        if known.proof.is_none() {
            let (request, position) = (proof.receipt.fact.id, proof.position());
            tracing::error!(%request, %position, "halting: the ledger has lost a request that has a receipt");
            show(&self.metrics.halted, 1);
            known.proof = Some(proof);
            self.halted.notify_one();
        }
    }

    pub(super) async fn save_halt(&self, proof: &ShownReceipt) -> Result<(), Error> {
        whole::write(&self.context, PARTITION, FILE, &encode(proof)).await?;
        tracing::info!(file = PARTITION.path(FILE), "the halt is saved");
        Ok(())
    }

    /// The receipt that it has halted for, unless it has since fetched a ledger that holds the request.
    pub(crate) async fn receipt_still_lost(&self) -> Option<ShownReceipt> {
        let proof = self.proof()?;
        (self.holds(&proof).await != Some(true)).then(|| ShownReceipt::clone(&proof))
    }

    /// The furthest true receipt that has been ahead of the ledger since the last call.
    pub(super) fn take_ahead(&self) -> Option<Arc<ShownReceipt>> {
        self.known.lock().ahead.take()
    }

    pub(super) fn position(&self) -> Position {
        self.monitor.read(|status| status.mark.position)
    }
}
