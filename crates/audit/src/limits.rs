//! Every limit of the audit.

use std::time::Duration;

/// How long the other guardians are waited for, once t have answered.
pub const STRAGGLERS_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a guardian is waited for whose inventory is not needed.
pub const UNNEEDED_TIMEOUT: Duration = Duration::from_secs(1);

/// For how long a call to the reserve is repeated, from its first failure.
pub const RESERVE_OUTAGE_MAX: Duration = Duration::from_secs(15);

/// Pages of the journal that are asked for at once. One takes about a long round trip to verify.
pub const PAGES_AHEAD: usize = 4;

/// A guardian's report. It has at most 282 bytes.
pub const REPORT_BYTES_MAX: usize = 1 << 10;

/// A page of credited deposits. It has at most 41,028 bytes.
pub const CREDITS_BYTES_MAX: usize = 64 << 10;

/// An answer about redemptions. It has at most 2,372 bytes.
pub const REDEMPTIONS_BYTES_MAX: usize = 4 << 10;

/// A certified checkpoint. It is large only while payouts wait: this holds half a million.
pub const CHECKPOINT_BYTES_MAX: usize = 64 << 20;

/// How often the guardians are asked while too few have reached the reserve's last payout, or agree
/// on a page of the ledger.
pub const ROUNDS_MAX: usize = 10;
/// The pause between those rounds.
pub const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// For how long more rounds begin to make a shortfall exact. Each waits out a guardian that hangs.
pub const SIZING_TIMEOUT: Duration = Duration::from_secs(4);

/// A guardian's inventory, which may hold a receipt and its request.
pub const INVENTORY_BYTES_MAX: usize = 128 << 10;
