//! Every bound of a gateway's client.

use std::time::Duration;

/// How long a client waits for a connection,
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

/// and for an answer: a little longer than a gateway waits for the guardians.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(100);

/// A client gives up an idle connection before the gateway would close it under a new call.
pub const POOL_TIMEOUT: Duration = Duration::from_secs(20);

/// New calls take a new connection once calls on the one that they share have heard nothing for so long.
pub const SILENCE_MAX: Duration = Duration::from_secs(3);

/// For so long after it has connected over HTTP/1.1, a client makes one call at a time.
pub const TURNS_FOR: Duration = Duration::from_millis(500);

/// How often a call that a server has not handled is sent again at once. The first repeat may meet the
/// same connection as it ends, and the last has a connection to itself.
pub const UNHANDLED_REPEATS_MAX: usize = 3;

/// The hint that a connection stands for which is closed before its handshake. A relay whose gateway is
/// dead does the same, so the next gateway is tried soon.
pub const TURNED_AWAY_RETRY_AFTER: Duration = Duration::from_millis(250);

/// What a client reads of one answer. 31 guardians' readings of 256 records fit twice.
pub const RESPONSE_BYTES_MAX: usize = 8 << 20;

/// A gateway's retry hint is believed up to this.
pub const RETRY_AFTER_MAX: Duration = Duration::from_secs(10);

/// What a client repeats of a gateway's own words.
pub const MESSAGE_CHARS_MAX: usize = 200;

/// The hint given when the gateway itself is full.
pub const RETRY_AFTER: Duration = Duration::from_millis(500);
