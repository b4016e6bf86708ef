//! Every size and count that this crate bounds.

/// The fewest guardians that tolerate a fault.
pub const GUARDIANS_MIN: usize = 4;
/// The most guardians in a federation.
pub const GUARDIANS_MAX: usize = 31;

/// How many peer-to-peer channels ordering needs for itself.
pub const CHANNEL_COUNT: usize = 5;
/// The largest payload of a batch.
pub const PAYLOAD_BYTES_MAX: usize = 1 << 20;
/// The largest message on any of the channels.
pub const MESSAGE_BYTES_MAX: usize = PAYLOAD_BYTES_MAX + (64 << 10);
