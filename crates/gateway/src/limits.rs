//! Every timeout and bound of the gateway and its client.

use std::{num::NonZeroU32, time::Duration};

/// Members' connections that may be open at once, if the system allows as many.
pub const CONNECTIONS_MAX: usize = 32_768;

/// File descriptors that are kept from members, so that guardians can always be dialled.
pub const SPARE_DESCRIPTORS: usize = 128;

/// The time in which a member must send a body.
pub const BODY_TIMEOUT: Duration = Duration::from_secs(15);

/// All bodies that are still arriving and all answers that have not been read, together.
pub const HELD_BYTES_MAX: usize = 256 << 20;

/// Requests from suspect addresses that may wait to be verified. A connection has only one.
pub const SCREENED_MAX: usize = 4_096;

/// How long a request is followed after its member has hung up, to learn whether it was forged.
pub const VERDICT_PATIENCE: Duration = Duration::from_secs(2);

/// How long a request that was let in waits for busy guardians. It outlasts a leader's death.
pub const HOLD: Duration = Duration::from_secs(1);

/// The hint given when the gateway itself is full.
pub const RETRY_AFTER: Duration = Duration::from_millis(500);

/// What one address may ask in the long run, unless the operator says otherwise,
pub const RATE_CALLS_PER_S: u32 = 10;

/// and at once. It is room for restoring a wallet with a thousand past requests.
pub const RATE_BURST_CALLS: NonZeroU32 = NonZeroU32::new(2_400).expect("it is not zero");

/// A body counts as one call for each so many bytes. A usual request has half as many.
pub const RATE_CALL_BYTES: usize = 4 << 10;

/// An IPv6 /48 may ask as much as this many addresses.
pub const RATE_SITE_SHARES: u64 = 16;

/// Allowances that are kept, of 8 bytes each.
pub const RATE_SLOTS: usize = 1 << 20;

/// How long a client waits for a connection,
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

/// and for an answer: a little longer than a gateway waits for the guardians.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(100);

/// A client gives up an idle connection before the gateway would close it under a new call.
pub const POOL_TIMEOUT: Duration = Duration::from_secs(20);

/// What a client reads of one answer. 31 guardians' readings of 256 records fit twice.
pub const RESPONSE_BYTES_MAX: usize = 8 << 20;

/// What a gateway may send ahead of a client's reading, on one HTTP/2 connection.
pub const WINDOW_BYTES: u32 = 4 << 20;

/// Calls that a client begins on such a connection before the gateway has said how many it takes.
pub const STREAMS_AT_FIRST: usize = 100;

/// A gateway's retry hint is believed up to this.
pub const RETRY_AFTER_MAX: Duration = Duration::from_secs(10);

/// What a client repeats of a gateway's own words.
pub const MESSAGE_CHARS_MAX: usize = 200;
