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
pub const HANDSHAKES_PER_S_MAX: NonZeroU32 = NZU32!(32);

/// More than one subnet can hold open, at its rate, until they time out.
pub const HANDSHAKES_OPEN_MAX: NonZeroU32 = NZU32!(768);

/// How often the log says that one peer, or any caller, speaks another version.
pub const MISMATCH_REPORT_INTERVAL: Duration = Duration::from_secs(60);

// Suspects.

/// A bad piece of work takes this many sound ones to make up for.
pub const DEBT_PER_OFFENCE: usize = 8;

/// An address that owes more than this is a suspect.
pub const DEBT_TOLERATED: usize = 64;

/// No address owes more than this.
pub const DEBT_MAX: usize = 1_024;

/// A debt is remembered for at least this long after it last grew.
pub const SUSPICION: Duration = Duration::from_secs(60);

/// Addresses in each of two generations. More of them age the older one out early.
pub const DEBTORS_MAX: usize = 65_536;

// HTTP.

/// Connections that may wait to be accepted.
pub const LISTEN_BACKLOG: u32 = 4_096;

/// Connections that have been thrown out and are not yet closed.
pub const CLOSING_MAX: usize = 32;

/// The pause after the system has failed to accept a connection.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A connection with no call under way is closed after one to two times this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A request line with its headers, and what HTTP/1.1 reads at a time.
pub const HEAD_BYTES_MAX: usize = 16 << 10;

/// Calls under way on one HTTP/2 connection.
pub const STREAMS_MAX: u32 = 1_024;

/// What one HTTP/2 connection may send ahead of our reading.
pub const WINDOW_BYTES: u32 = 256 << 10;

/// What a call or an answer is taken to cost in memory, apart from its headers and body.
pub const CALL_BYTES: usize = 4 << 10;

/// What a header is taken to cost, apart from its value.
pub const HEADER_BYTES: usize = 128;

/// What a TLS handshake counts as while it lasts: the largest message that rustls will gather.
pub const TLS_HANDSHAKE_BYTES: usize = 64 << 10;

/// What TLS holds for a client that does not read.
pub const TLS_UNSENT_BYTES_MAX: usize = 16 << 10;
