//! Every size and limit of the store.

/// The longest value.
pub const VALUE_BYTES_MAX: usize = 4096;

/// What a look-up reads and verifies. Part of the file format.
pub const PAGE_BYTES: usize = 16 << 10;

/// What a transfer sends and verifies. Part of the file format.
pub const CHUNK_BYTES: usize = 16 * PAGE_BYTES;

/// The longest file, 2 GiB: the hashes of its chunks must fit in one chunk.
pub const FILE_BYTES_MAX: usize = CHUNK_BYTES / size_of::<crate::Hash>() * CHUNK_BYTES;

/// Files read at once when a store opens. More than eight cores, since each also waits for the disk.
pub(crate) const LOADS_MAX: usize = 12;

/// Pages read at once by one look-up.
pub(crate) const PAGE_READS_MAX: usize = 16;

/// A file is synced after this many bytes, so that a journal's fsync never waits behind all of it.
pub(crate) const UNSYNCED_BYTES_MAX: usize = 4 << 20;

/// The tail's log grows by blocks of this size.
pub(crate) const TAIL_BLOCK_BYTES: usize = 1 << 20;

/// The tail's map is split this many ways, so that growing one part is a short pause.
pub(crate) const TAIL_SHARDS: usize = 256;

/// The scrub's rest between two passes over the folder.
pub(crate) const SCRUB_REST: std::time::Duration = std::time::Duration::from_secs(10);
