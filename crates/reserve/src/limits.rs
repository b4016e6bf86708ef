//! Every limit of the reserve.

use std::time::Duration;

use harbormint_protocol::Amount;

/// All the money that there can be. No balance is larger, so each fits an SQLite integer.
pub const SUPPLY_MAX: Amount = Amount(i64::MAX as u64);

/// What the faucet gives at a time.
pub const FAUCET_AMOUNT_MAX: Amount = Amount(1 << 52);

/// Beyond this supply the faucet is low,
pub const FAUCET_LOW_SUPPLY: Amount = Amount(1 << 62);
/// and gives only this much at a time. To empty it then takes 2^42 calls, and a journal of a petabyte.
pub const FAUCET_LOW_AMOUNT_MAX: Amount = Amount(1 << 20);

/// Refusals that are on record for one payer that has had money, besides one for each of its transfers,
pub const REFUSALS_PER_PAYER_MAX: usize = 64;
/// and all further ones together. Beyond those, a transfer that cannot be made gets no verdict.
pub const REFUSALS_SHARED_MAX: usize = 512;

/// Redemptions in one delivery. A guardian has one delivery under way, and needs up to two to learn
/// of a payout, so this is what it can do in two round trips.
pub const DELIVERY_PAYOUTS_MAX: usize = 8192;

/// Bulletins in one delivery. Each takes a signature check, but the smaller they are, the shorter
/// are the Merkle paths in the journal's receipts.
pub const DELIVERY_BULLETINS_MAX: usize = 64;

/// Unpaid redemptions for which one guardian's attestation is held.
pub const ENDORSEMENTS_PER_GUARDIAN_MAX: usize = DELIVERY_PAYOUTS_MAX;

/// Movements in a page of the journal, or of one account's transfers.
pub const PAGE_MOVEMENTS_MAX: usize = 256;

/// Transfers that one call for a mint's holdings or deposits may ask about.
pub const INQUIRY_TRANSFERS_MAX: usize = 256;

/// Hashes in one excerpt. To void an honest guardian's move, a cheat must move the reserve cursor further.
pub const EXCERPT_HASHES_MAX: u32 = 4096;

/// An HTTP body, either way. A page of the largest receipts has just under 8 MiB.
pub const BODY_BYTES_MAX: usize = 8 << 20;

/// Open connections, if the system allows as many. The longest unused makes way.
pub const CONNECTIONS_MAX: usize = 16_384;

/// All calls that are not yet answered and all answers that have not been read, together.
pub const HELD_BYTES_MAX: usize = 256 << 20;

/// Threads for HTTP, which also check and make the signatures.
pub const HTTP_THREADS: usize = 4;

/// The time that all callers may take between them for HTTP, beside those signatures.
pub const HTTP_TIME_PER_SECOND: Duration = Duration::from_secs(1);

/// The same for what they ask of the book. A tenth of it may be under way, which is the most that a
/// call finds ahead of it.
pub const BOOK_TIME_PER_SECOND: Duration = Duration::from_secs(2);

/// Calls that may wait for the book. One more is told that the reserve is busy.
pub const CALLS_WAITING_MAX: usize = 4096;

/// Calls that share one write to disk.
pub const CALLS_PER_COMMIT_MAX: usize = 512;

/// How long a call waits for guardians before it is rejected. It is below every client's timeout.
pub const ANSWER_HOLD: Duration = Duration::from_secs(10);

/// How long a guardian's long poll waits for news.
pub const AWAITED_HOLD: Duration = Duration::from_secs(2);

/// The reserve takes deposits for this long after it has heard t of the mint's guardians. Each stores
/// its row every 2 s.
pub const DEPOSIT_LEASE: Duration = Duration::from_secs(10);

/// How long the client waits for an answer.
pub const CALL_TIMEOUT_MS: u64 = 20_000;

/// How many of a mint's latest payouts are shown to its guardians,
pub const LATEST_PAYOUTS_MAX: usize = 32;
/// how many of the oldest that none of them has delivered,
pub const UNDELIVERED_PAYOUTS_MAX: usize = 7;
/// and how many in all, with the furthest that one has.
pub const SHOWN_PAYOUTS_MAX: usize = LATEST_PAYOUTS_MAX + UNDELIVERED_PAYOUTS_MAX + 1;
