//! Every size and limit of the store.

use std::time::Duration;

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

/// One read when a whole file is checked. Each read goes to another thread and back, and on a busy
/// machine that wait is longer than the work on a chunk.
pub(crate) const SCAN_BYTES: usize = 32 * CHUNK_BYTES;

/// Segments that are kept open, and as many files of the index, besides those that are being read or written. One that the scrub has
/// read takes two descriptors.
pub const OPEN_FILES_MAX: usize = 48;

/// Files that are being opened at once.
pub(crate) const REOPENS_MAX: usize = 4;

/// How long to wait for another thread to close a file that is needed again,
pub(crate) const CLOSE_WAIT: Duration = Duration::from_millis(2);

/// and how often.
pub(crate) const CLOSE_WAITS_MAX: u32 = 5000;

/// Pages read at once by one look-up.
pub(crate) const PAGE_READS_MAX: usize = 16;

/// A file is synced after this many chunks, so that a journal's fsync never waits behind all of it.
pub(crate) const UNSYNCED_CHUNKS_MAX: usize = 16;

/// The tail's log grows by blocks of this size.
pub(crate) const TAIL_BLOCK_BYTES: usize = 1 << 20;

/// The tail's map is split this many ways, so that growing one part is a short pause.
pub(crate) const TAIL_SHARDS: usize = 256;

/// Entries of a tail whose cache misses are overlapped.
pub(crate) const READ_AHEAD_ENTRIES: usize = 256;

/// The most segments. Part of the index's format, as are the next two.
pub(crate) const SEGMENTS_MAX: usize = 1 << 20;

/// The index is split this many ways by hash.
pub(crate) const INDEX_SHARDS: usize = 16;

/// What a look-up reads of the index.
pub(crate) const INDEX_PAGE_BYTES: usize = 4 << 10;

/// So many layers are 16 planes, which one absent key in 65,000 passes.
pub(crate) const FILTER_LAYERS_MAX: usize = 13;

/// Entries whose part of a filter is solved at once, within the processor's cache.
pub(crate) const FILTER_SLICE_ENTRIES: usize = 32 << 10;

/// Keys whose cache misses are overlapped.
pub(crate) const PROBED_KEYS_MAX: usize = 128;

/// A larger run goes to a file, however much memory there is. A start reads the segments of the
/// smaller ones, which come to 8 million entries at most.
pub(crate) const MEMORY_RUN_ENTRIES_MAX: u64 = 256 << 10;

/// A shard's oldest run is merged with the others once it is only this many times their size.
pub(crate) const OLDEST_RUN_RATIO: u64 = 4;

/// Pages that a merge reads at once, of all its runs together,
pub(crate) const MERGE_READ_PAGES: usize = 1024;

/// and at least of each.
pub(crate) const MERGE_READ_PAGES_MIN: usize = 16;

/// While requests are served, a merge rests this long after each 4 MiB that it writes.
pub(crate) const MERGE_REST: Duration = Duration::from_millis(10);

/// A merge that has failed is tried again after this time.
pub(crate) const UPKEEP_RETRY: Duration = Duration::from_secs(5);

/// Each task that reads segments for the index needs this much memory,
pub(crate) const LOAD_BYTES_MIN: u64 = 64 << 20;

/// and has no use for more than this.
pub(crate) const LOAD_BYTES_MAX: u64 = 128 << 20;

/// The scrub's rest between two passes over the folder.
pub(crate) const SCRUB_REST: Duration = Duration::from_secs(10);

/// Files that one fetch works on at once.
pub(crate) const FETCH_FILES_MAX: usize = 12;

/// Chunks of one file that are asked for or being written at once.
pub(crate) const FETCH_CHUNKS_MAX: usize = 32;

/// Hashes of a chunk that one splice of rotten copies may take: enough for two copies that differ in
/// 12 pieces.
pub(crate) const SPLICE_TRIES_MAX: usize = 2 << 12;

/// Unanswered asks to one donor: enough for 100 MB/s at a round trip of 80 ms.
pub(crate) const WINDOW_MAX: usize = 32;

/// Unanswered asks to all donors together, at first and on a slow link. So many chunks take 6 s at
/// 1 Mbit/s.
pub(crate) const LINK_WINDOW_MIN: usize = 3;

/// An answer within this time widens the donor's window. A later one narrows it.
pub(crate) const PROMPT_ANSWER: Duration = Duration::from_secs(1);

/// With no answer after this time, one more donor is asked.
pub(crate) const ASK_ANOTHER_AFTER: Duration = Duration::from_secs(2);

/// An ask is overdue after this time, which doubles while no donor answers, or after twice what its
/// donor has lately taken.
pub(crate) const PATIENCE_MIN: Duration = Duration::from_secs(3);

/// The doubling stops here.
pub(crate) const PATIENCE_MAX: Duration = Duration::from_secs(60);

/// A donor that lacks a file is asked again after this time.
pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Asks that a donor queues for one peer. More are dropped.
pub(crate) const QUEUED_ASKS_MAX: usize = 2 * WINDOW_MAX;

/// A donor may save up its rate for this long, which makes up for coarse timers.
pub(crate) const DONOR_BURST: Duration = Duration::from_millis(10);

/// What a donor lets wait for one peer's link. Its lane's batches wait behind that.
pub(crate) const UNSENT_BYTES_MAX: usize = 3 * CHUNK_BYTES;
