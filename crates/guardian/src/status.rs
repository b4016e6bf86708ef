//! What a guardian shows of itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    mem::{discriminant, replace},
    sync::{Arc, Weak, atomic::AtomicBool},
    time::SystemTime,
};

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use harbormint_ledger::{Books, Settled};
use harbormint_ordering::Heard;
use harbormint_protocol::{
    Ballot, Digest, Federation, GuardianId, KeysetId, LedgerHead, Payout, Position, RequestId,
    ReserveCursor,
};
use harbormint_transport::peers::Links;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{
    Conviction, Pause, Readiness, Totals, Wait,
    amend::Ballots,
    metrics::Metrics,
    readiness::watchdog::Pulse,
    recovery_io::{era::Inventory, lifecycle::Lifecycle, lost_history::roll_call::RollCall},
    state::Auditable,
};

/// A window on a running guardian.
#[derive(Clone)]
pub struct Monitor {
    status: Arc<Mutex<Status>>,
    convictions: Arc<Mutex<Vec<Conviction>>>,
    /// The newest certified checkpoint on its disk, encoded.
    pub certified: Arc<Mutex<Option<Bytes>>>,
    /// What it tells operators who may restart the mint.
    pub inventory: Arc<Mutex<Option<Inventory>>>,
    lifecycle: Arc<Mutex<Lifecycle>>,
    /// The guardian puts it to its peers for as long as it is here.
    pub roll_call: Arc<Mutex<Option<RollCall>>>,
    pub pulse: Arc<Pulse>,
    pub links: Links,
    /// While this is set, new requests are turned away.
    pub is_short_of_disk: Arc<AtomicBool>,
    /// Set while no more than f guardians have room.
    pub are_peers_short_of_disk: Arc<AtomicBool>,
    pub ballots: Ballots,
    /// While this is set, nothing is kept for peers that are behind.
    pub is_disk_tight: watch::Sender<bool>,
    instruments: Arc<Mutex<Option<Instruments>>>,
}

/// What the dashboard and auditors read in a guardian that has started.
#[derive(Clone)]
pub struct Instruments {
    pub metrics: Weak<Metrics>,
    pub ledger: Weak<dyn Auditable>,
    pub workers: harbormint_worker::Pool,
    pub heard: watch::Receiver<Vec<Option<Heard>>>,
    pub muted_until: watch::Receiver<Vec<SystemTime>>,
}

/// Where a guardian stands. This is its own word, and is not signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// What it is doing.
    pub phase: Phase,
    /// Whether it has found its data folder empty, old or damaged at this start.
    pub lost_disk: bool,
    /// Whether it and the mint make progress.
    pub readiness: Readiness,
    /// How far its ledger goes.
    pub mark: LedgerHead,
    /// The last block that it applied.
    pub height: u64,
    /// How many epochs have ended.
    pub epoch: u64,
    /// The epoch of the newest certified checkpoint on its disk.
    pub certified_epoch: u64,
    /// Who proposes blocks, as far as it knows.
    pub leader: Option<GuardianId>,
    /// All deposits ever credited.
    pub deposited: u128,
    /// How many they are.
    pub credits: u64,
    /// All payouts ever accepted.
    pub redeemed: u128,
    /// The fees that have not been paid out.
    pub fees: u128,
    /// What the unspent notes of each keyset are worth.
    pub outstanding: BTreeMap<KeysetId, u128>,
    /// The keysets that an overdraft has closed.
    pub closed: BTreeSet<KeysetId>,
    /// How many payouts the reserve has yet to acknowledge.
    pub unpaid: usize,
    /// What they come to.
    pub unpaid_amount: u128,
    /// The oldest of them.
    pub oldest_unpaid: Option<(RequestId, Position, Payout)>,
    /// The hash chain of the payouts that the reserve has acknowledged.
    pub settled: Digest,
    /// The part of the reserve's journal that its ledger relies on.
    #[serde(default)]
    pub pin: ReserveCursor,
    /// Set while the reserve's journal does not extend that part.
    pub pause: Option<Pause>,
    /// Whether an adopted reserve may still lack payouts that the books count as made.
    #[serde(default)]
    pub is_repaying: bool,
    /// The guardians that it holds proof against.
    pub convicted: Vec<GuardianId>,
}

/// What a guardian is doing. It answers clients only when it is live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Reading its own disk.
    Starting,
    /// Its disk is nearly full. It does nothing until there is room.
    DiskFull,
    /// Waiting to hear from enough peers to know whether its disk is up to date.
    Probing,
    /// No witness has confirmed that its data folder is current. It follows, and signs nothing.
    Waiting(Wait),
    /// Its disk was empty or old. It follows without voting.
    Recovering,
    /// Fetching the state of a certified checkpoint.
    CatchingUp {
        /// Bytes that have arrived.
        done_bytes: u64,
        /// Bytes that were missing.
        total_bytes: u64,
        /// At the rate so far.
        seconds_left: Option<u64>,
    },
    /// Applying the blocks that it missed.
    Following {
        /// How many there are.
        blocks_behind: u64,
    },
    /// Making sure that its ledger holds the reserve's latest payouts.
    Comparing,
    /// Voting and answering.
    Live,
    /// It has proof that its ledger has lost history, and answers nobody.
    Halted {
        /// The position of the receipt that the ledger lacks.
        receipt_position: Position,
    },
}

impl Phase {
    /// Whether the two differ only in their numbers.
    fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Waiting(a), Self::Waiting(b)) => discriminant(a) == discriminant(b),
            _ => discriminant(self) == discriminant(other),
        }
    }
}

impl Status {
    /// Whether this guardian and the mint both serve. The phase may be newer than the readiness.
    pub fn is_ready(&self) -> bool {
        self.phase == Phase::Live && self.readiness.is_ready()
    }
}

impl From<&Status> for Totals {
    fn from(status: &Status) -> Self {
        let Status { mark, deposited, redeemed, fees, oldest_unpaid, .. } = *status;
        let outstanding = Self::sum(status.outstanding.values());
        let closed_keysets = status.closed.len() as u64;
        Self {
            position: mark.position,
            deposited,
            redeemed,
            fees,
            outstanding,
            closed_keysets,
            credits: status.credits,
            settled: Settled(status.settled),
            unpaid: status.unpaid_amount,
            oldest_unpaid,
        }
    }
}

impl Monitor {
    /// A window for a guardian that is yet to start.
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
        Self {
            status: Arc::new(Mutex::new(status)),
            convictions: Arc::default(),
            certified: Arc::default(),
            inventory: Arc::default(),
            lifecycle: Arc::new(Mutex::new(Lifecycle::AT_START)),
            roll_call: Arc::default(),
            pulse: Arc::default(),
            links: Links::default(),
            is_short_of_disk: Arc::default(),
            are_peers_short_of_disk: Arc::default(),
            ballots: Ballots::default(),
            is_disk_tight: watch::Sender::default(),
            instruments: Arc::default(),
        }
    }

    /// Where the guardian stands now.
    pub fn status(&self) -> Status {
        self.read(Status::clone)
    }

    /// What the guardian holds, once it has read its disk.
    pub fn inventory(&self) -> Option<Inventory> {
        self.inventory.lock().clone()
    }

    /// The proofs that it holds: the first of each kind against each guardian.
    pub fn convictions(&self) -> Vec<Conviction> {
        self.convictions.lock().clone()
    }

    /// Tells the guardian whether its disk has no room for what only peers need.
    pub fn set_disk_tight(&self, is_tight: bool) {
        self.is_disk_tight.send_if_modified(|was| replace(was, is_tight) != is_tight);
    }

    pub fn read<T>(&self, read: impl FnOnce(&Status) -> T) -> T {
        read(&self.status.lock())
    }

    pub fn update(&self, update: impl FnOnce(&mut Status)) {
        update(&mut self.status.lock());
    }

    /// What the guardian may do.
    pub fn lifecycle(&self) -> Lifecycle {
        *self.lifecycle.lock()
    }

    pub fn enter(&self, lifecycle: Lifecycle) {
        *self.lifecycle.lock() = lifecycle;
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

    pub fn attach(&self, instruments: Instruments) {
        *self.instruments.lock() = Some(instruments);
    }

    pub fn instruments(&self) -> Option<Instruments> {
        self.instruments.lock().clone()
    }

    /// Has the guardian order an operator's ballot, which must be verified.
    pub fn hand_in(&self, ballot: Ballot) {
        self.ballots.hand_in(ballot);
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
        let mut convictions = self.convictions.lock();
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

    pub fn has_convicted(&self, charge: (GuardianId, &str)) -> bool {
        self.convictions.lock().iter().any(|known| known.charge() == charge)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting => write!(f, "starting: reading the data folder"),
            Self::DiskFull => write!(f, "waiting: the disk is nearly full. Make room on it"),
            Self::Probing => write!(f, "starting: waiting to hear from enough other guardians"),
            Self::Waiting(wait) => write!(f, "waiting: {wait}"),
            Self::Recovering => write!(f, "recovering: the data folder was empty or old"),
            Self::CatchingUp { total_bytes: 0, .. } => {
                write!(f, "catching up: moving to the newest checkpoint")
            }
            Self::CatchingUp { done_bytes, total_bytes, .. } if done_bytes == total_bytes => {
                write!(f, "catching up: indexing what was fetched")
            }
            Self::CatchingUp { done_bytes, total_bytes, seconds_left } => {
                let [done, total] =
                    [done_bytes, total_bytes].map(|bytes| bytes.div_ceil(1_000_000));
                write!(f, "catching up: {done} of {total} MB")?;
                seconds_left.map_or(Ok(()), |seconds| write!(f, ", about {seconds} s to go"))
            }
            Self::Following { blocks_behind } => {
                write!(f, "catching up: {blocks_behind} blocks to go")
            }
            Self::Comparing => {
                write!(f, "starting: comparing its ledger with the reserve's payouts")
            }
            Self::Live => write!(f, "live"),
            Self::Halted { receipt_position } => write!(
                f,
                "halted: its ledger has lost history, and lacks the request with a receipt for \
                 position {receipt_position}. See \"Lost history\" in the guide for operators"
            ),
        }
    }
}
