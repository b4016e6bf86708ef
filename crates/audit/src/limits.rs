//! Every limit of the audit.

/// A guardian's report. It has 144 bytes.
pub const REPORT_BYTES_MAX: usize = 1 << 10;

/// A certified checkpoint. It is large only while payouts wait: this holds half a million.
pub const CHECKPOINT_BYTES_MAX: usize = 64 << 20;
