//! Every limit of the reserve.

use harbormint_protocol::Amount;

/// All the money that there can be. No balance is larger, so each fits an SQLite integer.
pub const SUPPLY_MAX: Amount = Amount(i64::MAX as u64);

/// What the faucet gives at a time.
pub const FAUCET_AMOUNT_MAX: Amount = Amount(1 << 52);

/// Unpaid redemptions for which one guardian's attestation is held.
pub const ENDORSEMENTS_PER_GUARDIAN_MAX: usize = 4096;

/// Receipts in one HTTP request. The client splits longer lists.
pub const RECEIPTS_MAX: usize = 128;

/// Movements in a page of the journal, or of one account's transfers.
pub const PAGE_MOVEMENTS_MAX: usize = 256;

/// An HTTP body, either way. A page of the largest receipts has just under 8 MiB.
pub const BODY_BYTES_MAX: usize = 8 << 20;

/// Open connections, if the system allows as many. The longest unused makes way.
pub const CONNECTIONS_MAX: usize = 16_384;

/// All bodies that are still arriving and all answers that have not been read, together.
pub const HELD_BYTES_MAX: usize = 256 << 20;

/// Calls that may wait for the book. One more is told that the reserve is busy.
pub const CALLS_WAITING_MAX: usize = 4096;

/// Calls that share one write to disk.
pub const CALLS_PER_COMMIT_MAX: usize = 512;

/// How long the client waits for an answer.
pub const CALL_TIMEOUT_MS: u64 = 20_000;
