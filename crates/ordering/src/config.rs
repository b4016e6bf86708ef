//! What a guardian hands over to start ordering.

use std::time::Duration;

use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_runtime::Quota;
use commonware_utils::NZU32;

use crate::{Anchor, limits::CHANNEL_COUNT};

/// Who we are, and where to start.
#[derive(Clone)]
pub struct Config {
    /// Names the federation. Every signature is bound to it.
    pub namespace: [u8; 32],
    /// This guardian's identity key.
    pub signer: PrivateKey,
    /// Every guardian's identity key, sorted.
    pub roster: Vec<PublicKey>,
    /// Blocks are delivered from the one after this.
    pub anchor: Anchor,
    /// How long to wait for what.
    pub timing: Timing,
}

/// How long to wait for what. Safety depends on none of it, and guardians need not agree on it.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How long a leader may be silent. It doubles while nothing is finalized, and shrinks back.
    pub leader_timeout: Duration,
    /// How often a leader with nothing to order shows that it is alive.
    pub heartbeat: Duration,
    /// The least time between a leader's blocks. Each block costs every guardian a few fsyncs.
    pub block_gap: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            leader_timeout: Duration::from_millis(300),
            heartbeat: Duration::from_millis(100),
            block_gap: Duration::from_millis(20),
        }
    }
}

/// The two ends of each channel, registered in the order of [`channel_quotas`].
pub type Channels<S, R> = [(S, R); CHANNEL_COUNT];

/// The messages that each channel must carry to and from one peer.
///
/// The channels carry votes, certificates, missed certificates, batches and the rest, in that order.
pub fn channel_quotas() -> [Quota; CHANNEL_COUNT] {
    let small = Quota::per_second(NZU32!(2048)).allow_burst(NZU32!(256));
    let large = Quota::per_second(NZU32!(4096)).allow_burst(NZU32!(128));
    [small, small, small, large, small]
}
