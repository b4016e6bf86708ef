//! The mirror: a log of all changes to the reserve's database, of which each guardian keeps a copy.
//!
//! The reserve confirms an entry only once t guardians have stored it, so a backup and the mirror
//! together hold all that it has confirmed. Records are sealed under the reserve's key, and each names
//! the one before. So a guardian can neither read, forge nor reorder them. It can only withhold the
//! newest, and any t guardians include an honest one that has those.
//!
//! This crate has what the reserve and the guardians share. It knows nothing of what a record means.

mod log;
mod record;
pub mod wire;

pub use log::Log;
pub use record::{Head, Header, Record, Spell};

/// What one record may hold before it is compressed. A larger commit takes several.
pub const RECORD_BYTES_MAX: usize = 256 << 10;

/// A page ends with the record that brings it to this size.
pub const PAGE_BYTES: usize = 512 << 10;

/// Beyond this size the reserve drops the oldest records that a backup has. Until then it keeps them,
/// since the keeper's last backup may be lost with the disk.
pub const KEPT_BYTES: u64 = 1 << 30;

/// A guardian stores no more than this, whatever the reserve sends.
pub const LOG_BYTES_MAX: u64 = 2 * KEPT_BYTES;
