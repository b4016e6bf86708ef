//! How a client reaches the guardians.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc, time::Duration};

use commonware_runtime::{Clock, Metrics, Network, Resolver, Spawner};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Federation, GuardianId, ShownReceipt};
use rand_core::CryptoRng;

/// The settings of a client that talks to the guardians itself.
#[derive(Clone)]
pub struct Config {
    /// Whom to ask, and whom to believe.
    pub federation: Arc<Federation>,
    /// `host:port` of guardians that are not where the federation file says, by their numbers in it.
    pub addresses: BTreeMap<GuardianId, String>,
    /// The key by which guardians know a gateway that they have listed. Without it, each session has a new one.
    pub identity: Option<Arc<SigningKey>>,
    /// How many batches of shares may be worked on at once, each on a thread of its own.
    pub workers: NonZeroUsize,
    /// Calls that may wait at once. One more is told to try later.
    pub calls_max: usize,
    /// How long a call waits before it ends as unknown.
    pub timeout: Duration,
    /// How long a request waits for busy guardians, before its caller is told to try later.
    pub hold: Duration,
    /// Whether to keep asking the guardians if they are ready, for [`Quorum::ready`](crate::Quorum::ready).
    // Gain: a gateway's `/ready` fell 2.9 to 3.0 s after three guardians froze, whose sessions last
    // 20 s. Off, since a wallet has no use for the steady questions. Turn it on to report the
    // mint's health, as a gateway does. See journal/readiness.md.
    pub asks_ready: bool,
    /// Sees all traffic.
    // Gain: a checker sees what each guardian signed, and not only the quorum's answer. Neither
    // that nor its cost was measured. Off, since it runs for every frame. Turn it on in tests that
    // record a history. See journal/history-checker.md.
    pub tap: Option<Tap>,
    /// What to show each guardian when a session starts, until the client has a receipt of its own.
    pub shown: Option<Box<ShownReceipt>>,
    /// Is told of each statement that does not verify, for [`follow_resizing`](crate::amendments::follow_resizing).
    pub unverified: Arc<tokio::sync::Notify>,
}

/// What a [`Quorum`](crate::Quorum) needs of a commonware runtime.
pub trait Runtime: Spawner + Clock + Network + Resolver + Metrics + CryptoRng {}

impl<E: Spawner + Clock + Network + Resolver + Metrics + CryptoRng> Runtime for E {}

/// Is given each frame as it is sent to or received from a guardian. It must not block.
pub type Tap = Arc<dyn Fn(GuardianId, Direction, &[u8]) + Send + Sync>;

/// Which way a frame went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// To the guardian: an encoded `Vec<Query>`.
    Sent,
    /// From the guardian: an encoded `Reply`, if the guardian is honest.
    Received,
}

impl Config {
    /// Settings that suit a wallet.
    pub fn new(federation: Arc<Federation>) -> Self {
        Self {
            federation,
            addresses: BTreeMap::new(),
            identity: None,
            workers: NonZeroUsize::MIN,
            calls_max: 16_384,
            // Long enough for a handshake and an ordering in which every message takes 5 s.
            timeout: Duration::from_secs(90),
            hold: Duration::ZERO,
            asks_ready: false,
            tap: None,
            shown: None,
            unverified: Arc::default(),
        }
    }
}
