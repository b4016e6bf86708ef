//! Where the other guardians' messages enter, and the bounds on what each of those can cost.
//!
//! The network gives each channel one queue for all peers, and counts only messages. The policer
//! gives each peer a queue of its own on each channel, bounded in bytes. An [`Inbox`] takes from
//! the peers in turn, and from each only as fast as the channel's [`Tariff`] allows. So a flood
//! delays and overflows only the flooder's own messages. An [`Outbox`] bounds the other direction.
//!
//! A peer that sends false signed data is *muted* on that channel: for a while, all that it sends
//! there is dropped unread. That proves nothing to others. Its other channels stay open, since they
//! may yet carry proof against it. Sending too much never mutes, because an honest guardian does
//! that after a pause.

mod inbox;
mod outbox;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::telemetry::metrics::{Counter, MetricsExt as _};
use commonware_runtime::{Clock, Metrics, Quota};
use commonware_utils::sync::Mutex;
use tokio::sync::watch;
use tracing::warn;

use crate::keys::PeerKey;
pub use crate::limits::MUTE_DURATION;
pub use inbox::Inbox;
pub use outbox::Outbox;

/// What one peer may send on one channel.
#[derive(Clone, Copy)]
pub struct Tariff {
    /// How many messages. The network enforces this, at both ends.
    pub quota: Quota,
    /// A longer message is dropped unread.
    pub message_bytes_max: usize,
    /// What may wait, from the peer and again for it. More is dropped.
    pub queue_bytes_max: usize,
    /// How much of the peer's time on the channel a message uses up: one that costs 5 ms passes
    /// 200 times a second. It is for messages that would be too dear at the full quota, and is
    /// called on bytes that nobody has checked.
    pub price: fn(&[u8]) -> Duration,
}

/// One guardian's account of its peers. Clones share it.
#[derive(Clone)]
pub struct Policer(Arc<Shared>);

/// Mutes peers on one channel.
#[derive(Clone)]
pub struct Muter {
    policer: Policer,
    muted_until: Arc<Mutex<Vec<SystemTime>>>,
}

struct Shared {
    now: Box<dyn Fn() -> SystemTime + Send + Sync>,
    roster: Vec<PeerKey>,
    counters: Vec<Counters>,
    muted_until: watch::Sender<Vec<SystemTime>>,
}

struct Counters {
    discarded: Counter,
    delayed: Counter,
    ignored: Counter,
    mutes: Counter,
}

impl Tariff {
    /// The price on a channel whose quota is limit enough.
    pub const FREE: fn(&[u8]) -> Duration = |_| Duration::ZERO;
}

impl Policer {
    /// Guardians are numbered by their place in `roster`.
    pub fn new(context: impl Clock + Metrics, roster: Vec<PeerKey>) -> Self {
        let counters = |guardian| {
            let peer = context.child("peer").with_attribute("guardian", guardian);
            Counters {
                discarded: peer.counter("discarded", "Its messages too long, too many or muted"),
                delayed: peer.counter("delayed", "Times that it had used up its allowance"),
                ignored: peer.counter("ignored", "Times that a channel shut it out"),
                mutes: peer.counter("mutes", "Times that it was muted for invalid signed data"),
            }
        };
        Self(Arc::new(Shared {
            counters: (0..roster.len()).map(counters).collect(),
            muted_until: watch::Sender::new(vec![SystemTime::UNIX_EPOCH; roster.len()]),
            now: Box::new(move || context.current()),
            roster,
        }))
    }

    /// When each guardian's last muting that was logged ends, in roster order.
    pub fn muted_until(&self) -> watch::Receiver<Vec<SystemTime>> {
        self.0.muted_until.subscribe()
    }

    /// Tells the operator that `guardian` is muted for `offence`.
    fn blame(&self, guardian: usize, offence: &str) {
        let Shared { now, counters, muted_until, .. } = &*self.0;
        let now = now();
        // One offence may close several channels, and is told once.
        if muted_until.borrow()[guardian] <= now {
            muted_until.send_modify(|all| all[guardian] = now + MUTE_DURATION);
            counters[guardian].mutes.inc();
            warn!(guardian, "muting a guardian for {MUTE_DURATION:?}: it sent {offence}");
        }
    }

    fn number(&self, peer: &PeerKey) -> Option<usize> {
        self.0.roster.iter().position(|listed| listed == peer)
    }
}

impl Muter {
    /// Drops what `peer` has waiting on this channel, and all that it sends for [`MUTE_DURATION`].
    ///
    /// The `offence` must be one that only the sender can be blamed for. Signed data that honest
    /// guardians pass on unchecked is not, or a cheat could have them muted.
    pub fn mute(&self, peer: &PeerKey, offence: &str) {
        let Some(guardian) = self.policer.number(peer) else { return };
        self.policer.0.counters[guardian].ignored.inc();
        self.muted_until.lock()[guardian] = (self.policer.0.now)() + MUTE_DURATION;
        self.policer.blame(guardian, offence);
    }

    /// Whether the guardian at this place in the roster is muted on this channel.
    pub fn is_muted(&self, guardian: usize) -> bool {
        (self.policer.0.now)() < self.muted_until.lock()[guardian]
    }

    /// The policer that all channels share.
    pub fn policer(&self) -> &Policer {
        &self.policer
    }

    fn new(policer: &Policer) -> Self {
        let never = vec![SystemTime::UNIX_EPOCH; policer.0.roster.len()];
        Self { policer: policer.clone(), muted_until: Arc::new(Mutex::new(never)) }
    }
}
