//! Every timeout and bound of the transport.
//!
//! The timeouts let connections form and last while every packet takes 5 s one way.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use commonware_utils::{NZU32, NZUsize};

/// A handshake is three messages, one after another.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

/// Covers resolving a name, connecting and the handshake.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(30);

/// How often a guardian shows each peer that it is alive.
pub const PING_INTERVAL: Duration = Duration::from_secs(1);

/// A peer's connection that has carried nothing for this long, not even a ping, is replaced.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// A missing peer is dialled again after one to two times this long.
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(200);

/// The pause between dials to different peers, so that reaching thirty takes 0.3 s.
pub const DIAL_SPACING: Duration = Duration::from_millis(10);

/// A ban is short, because a repaired guardian may be needed for the quorum.
pub const BAN_DURATION: Duration = Duration::from_secs(10);

/// Messages waiting for one peer, at each of the two priorities. More are dropped.
pub const PEER_QUEUE_MESSAGES_MAX: NonZeroUsize = NZUsize!(512);

/// Waiting messages that are encrypted together and written in one system call.
pub const WRITE_BATCH_MESSAGES_MAX: NonZeroUsize = NZUsize!(16);

/// Handshakes from one address or subnet. Every peer may be behind the same proxy.
pub const HANDSHAKES_PER_SECOND_MAX: NonZeroU32 = NZU32!(32);

/// More than one subnet can hold open, at its rate, until they time out.
pub const HANDSHAKES_OPEN_MAX: NonZeroU32 = NZU32!(768);
