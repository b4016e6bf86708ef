//! What a guardian shows of itself. Stages write here and read each other's facts, so none needs
//! to know another.

mod amendments;
mod lifecycle;
mod monitor;
mod readiness;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    mem::discriminant,
};

use harbormint_checkpoint::Totals;
use harbormint_ledger::Settled;
use harbormint_protocol::{
    Digest, GuardianId, KeysetId, LedgerHead, Payout, Position, RequestId, ReserveCursor,
};
use harbormint_recovery::freshness::Wait;
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    amendments::Shown,
    lifecycle::Lifecycle,
    monitor::{Instruments, Publisher},
};
pub use self::{
    monitor::{Auditable, Monitor},
    readiness::{Census, Obstacle, Outage, Readiness},
};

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

/// Why deposits and redemptions wait: the reserve's journal does not extend the reserve cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pause {
    /// How many movements that journal has.
    pub journal_length: u64,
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
                 position {receipt_position}. See \"Lost history\" in docs/recovering.md"
            ),
        }
    }
}
