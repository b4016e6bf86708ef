//! Every timeout and bound of the gateway and its client.

use std::time::Duration;

/// Members' connections that may be open at once, if the system allows as many.
pub const CONNECTIONS_MAX: usize = 32_768;

/// File descriptors that are kept from members, so that guardians can always be dialled.
pub const SPARE_DESCRIPTORS: usize = 128;

/// Connections that may wait to be accepted.
pub const LISTEN_BACKLOG: u32 = 4_096;

/// The pause after the system has failed to accept a connection.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A connection with no call under way is closed after one to two times this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The time in which a member must send a body.
pub const BODY_TIMEOUT: Duration = Duration::from_secs(15);

/// A request line with its headers, and what HTTP/1.1 reads at a time.
pub const HEAD_BYTES_MAX: usize = 16 << 10;

/// Calls under way on one HTTP/2 connection.
pub const STREAMS_MAX: u32 = 1_024;

/// What one HTTP/2 connection may send ahead of our reading.
pub const WINDOW_BYTES: u32 = 256 << 10;

/// All bodies that are still arriving, together.
pub const ARRIVING_BYTES_MAX: usize = 256 << 20;

/// The hint given when the gateway itself is full.
pub const RETRY_AFTER: Duration = Duration::from_millis(500);

/// How long a client waits for a connection,
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

/// and for an answer: a little longer than a gateway waits for the guardians.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(100);

/// A client gives up an idle connection before the gateway would close it under a new call.
pub const POOL_TIMEOUT: Duration = Duration::from_secs(20);

/// What a client reads of one answer. 31 guardians' readings of 256 records fit twice.
pub const RESPONSE_BYTES_MAX: usize = 8 << 20;

/// A gateway's retry hint is believed up to this.
pub const RETRY_AFTER_MAX: Duration = Duration::from_secs(10);

/// What a client repeats of a gateway's own words.
pub const MESSAGE_CHARS_MAX: usize = 200;
