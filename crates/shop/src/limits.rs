//! Every limit of the shop.

use std::time::Duration;

/// The body of a call. The largest cheque takes 31 KiB.
pub const BODY_BYTES_MAX: usize = 48 << 10;

/// Open connections.
pub const CONNECTIONS_MAX: usize = 16_384;

/// Descriptors that are kept for the databases, the mint and the webhooks.
pub const SPARE_DESCRIPTORS: usize = 256;

/// Calls that are not yet answered, and answers that are not yet read.
pub const HELD_BYTES_MAX: usize = 256 << 20;

/// How long an order can be paid, unless its maker says otherwise.
pub const ORDER_LIFE_S: u64 = 900;

/// The longest that a caller may ask to wait for an order.
pub const WAIT_S_MAX: u64 = 60;

/// How long a delivery, refund or payout waits for the mint before it is answered with `pending`,
/// and any other call before it is told to try later.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// How long the wallet waits for each of the mint's answers before it asks again.
pub const MINT_TIMEOUT: Duration = Duration::from_secs(15);

/// The pause before work that has failed is tried again.
pub const RETRY_DELAY: Duration = Duration::from_secs(1);

/// How often the wallet reads the mint's amendments and notices, and merges spare notes.
pub const UPKEEP_INTERVAL: Duration = Duration::from_secs(30);

/// Payments that are being cashed. At 500 a second, that allows the mint two seconds for each.
pub const CASHINGS_AT_ONCE_MAX: usize = 1_024;

/// Questions whether a payment that the books would refuse is in the ledger. Anyone can cause one.
pub const LOOK_UPS_AT_ONCE_MAX: usize = 16;

/// Calls that ask the ledger about orders which are new to the books. Each takes all that have waited.
pub const RECALLS_AT_ONCE_MAX: usize = 4;

/// Payments that are swept together, and so share its 13 syncs. A slower disk makes
/// batches larger, and lowers the rate only once they are full.
pub const BATCH_TOKENS_MAX: usize = 256;

/// Such batches that are under way. More would leave the wallet short of counters.
pub const BATCHES_AT_ONCE_MAX: usize = 10;

/// The least time between their starts, so that those last as long as the mint takes for one.
///
/// Without it a few payments take all places at once, and the next ones wait a whole round for a large batch.
pub const BATCH_SPACING: Duration = Duration::from_millis(70);

/// Rows of a list, unless the caller says otherwise,
pub const PAGE_ROWS: u32 = 100;

/// and at most.
pub const PAGE_ROWS_MAX: u32 = 1_000;

/// Printed codes that are in use.
pub const CODES_MAX: usize = 1_000;

/// How many marks tills may cause between two sales, and so may refused cheques. A code that has sold or that
/// a backup has gets as many more between two backups. Others could otherwise spend the shop's money on fees.
pub const REVOCATIONS_MAX: u32 = 4;

/// How far back a till's key sees an order: through yesterday in any zone, however long the clocks have made it.
pub const TILL_MEMORY_S: u64 = 49 * 3_600;

/// An idempotency key.
pub const IDEMPOTENCY_KEY_BYTES_MAX: usize = 255;

/// The name of an API key.
pub const KEY_NAME_BYTES_MAX: usize = 64;

/// Webhooks that are under way.
pub const WEBHOOKS_AT_ONCE_MAX: usize = 64;

/// How long the receiver of one has to answer.
pub const WEBHOOK_TIMEOUT: Duration = Duration::from_secs(15);

/// The pause after a webhook has failed doubles from a second up to this. So long a
/// `Retry-After` is heeded, too.
pub const WEBHOOK_PAUSE_S_MAX: u64 = 3_600;

/// The age of an event at which a webhook that fails is given up.
pub const WEBHOOK_AGE_S_MAX: u64 = 3 * 86_400;

/// How long webhooks are signed with a replaced secret too.
pub const OLD_SECRET_LIFE_S: u64 = 86_400;

/// The pause between looks at a store that somebody else is writing to.
pub const BUSY_PAUSE: Duration = Duration::from_millis(20);

/// More orders, transfers or events than any shop makes. Times the clock, it stays below 2^53.
pub const ROWS_PER_SECOND_MAX: u64 = 100_000;
