//! Every bound and delay that is this guardian's own choice.

use std::time::Duration;

use harbormint_ordering::BLOCK_LANE_BYTES_MAX;
use harbormint_protocol::limits::{
    EPOCH_BATCH_BYTES_MAX, FRAME_QUERIES_MAX, GUARDIANS_MAX, OUTPUTS_MAX, SEGMENT_ENTRIES_MAX,
};
use harbormint_store::limits::FILE_BYTES_MAX;

// Memory.

/// What a guardian takes of the memory that it may have, unless it is told. The rest is the system's.
pub const MEMORY_DEFAULT_PERCENT: u64 = 75;
/// Below this, the ledger's newest million entries and a few lanes would not fit.
pub const MEMORY_MB_MIN: u64 = 384;
/// All but the index gets this and an eighth of the setting, but no more than three quarters of it.
pub const MEMORY_REST_BYTES: u64 = 640_000_000;
/// Of that rest, this much is for the program, the ledger's newest entries, a seal and the least lanes.
pub const MEMORY_FIXED_BYTES: u64 = 304_000_000;
/// Each core in use takes this much more, since the allocator gives each thread pages of its own.
pub const MEMORY_PER_CORE_BYTES: u64 = 20_000_000;

// Sessions.

/// One part in this many of the seats for clients is never taken from the sessions that spoke first.
pub const SEATS_KEPT_PARTS: usize = 4;
/// Sessions that have been thrown out and are not yet closed.
pub const SESSIONS_CLOSING_MAX: usize = 64;
/// How long a session stays open to say why it is ending.
pub const FAREWELL: Duration = Duration::from_secs(1);
/// What sessions may take unearned, each second, of calls to the reserve.
/// Half of [`RESERVE_CALLS_MAX`] can then be under way.
pub const RESERVE_TIME_PER_SECOND: Duration = Duration::from_millis(320);
/// A session with such earnings is *established*. It takes a few hundred accepted requests a second.
pub const ESTABLISHED_BALANCE_MIN: Duration = Duration::from_millis(100);
/// It goes back among the strangers' threads only when they have fallen to this.
pub const LAPSED_BALANCE_MAX: Duration = Duration::from_millis(10);
/// The earnings that a listed gateway has without working for them, for each kind of work. They cover
/// the reservations on 2,000 requests under way, and once spent come back at 0.8 s a second at most.
pub const LISTED_CREDIT: Duration = Duration::from_secs(4);
/// Frames, queued work and unread replies, of all established sessions, and again of all others.
pub const SESSION_BYTES_MAX: usize = 512 << 20;
/// A frame that is arriving, and then its queries, are counted as this many times its length.
pub const FRAME_WEIGHT: usize = 8;
/// What it takes to count a thing: its place, and the room's entry for that.
pub const PLACE_BYTES: usize = 192;
/// A read this short is a frame's header, for which an idle session waits. It is not counted.
pub const FRAME_HEADER_BYTES_MAX: usize = 64;
/// A session is not read while more replies than this wait for it.
pub const OUTBOX_BYTES_PAUSE: usize = 512 << 10;
/// A session is closed when more replies than this wait for it.
pub const OUTBOX_BYTES_MAX: usize = 16 << 20;
/// Statements go into a bulletin until it is this long. The last may add 128 KiB.
pub const BULLETIN_BYTES_TARGET: usize = 256 << 10;
/// The least time between two bulletins to one session, unless a full one is waiting.
pub const BULLETIN_GAP: Duration = Duration::from_millis(4);
/// Notices in one frame.
pub const FRAME_NOTICES_MAX: usize = 4096;
/// Slow jobs of one kind that wait for one session: the questions of two full frames.
pub const BACKGROUND_JOBS_QUEUED_MAX: usize = 2 * FRAME_QUERIES_MAX;
/// Slow jobs that run for one session.
pub const BACKGROUND_JOBS_RUNNING_MAX: usize = 16;
/// Calls about deposits that are under way at once, each over a connection to the reserve,
pub const RESERVE_CALLS_MAX: usize = 32;
/// and those about one session's new questions. Later questions gather meanwhile.
pub const DEPOSIT_CALLS_MAX: usize = 4;
/// What such a call costs a session, besides the price of each deposit in it.
pub const RESERVE_CALL_PRICE: Duration = Duration::from_millis(2);
/// A question about a deposit is dropped when it has waited this long. Its client has asked again.
pub const DEPOSIT_WAIT_MAX: Duration = Duration::from_secs(10);
/// How long the reserve has to answer.
pub const RESERVE_TIMEOUT: Duration = Duration::from_secs(15);
/// How soon a guardian that starts asks the reserve again, if no answer came.
pub const RESERVE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two anchors that no answer waits for. Each costs five fsyncs.
pub const ANCHOR_INTERVAL: Duration = Duration::from_secs(1);
/// Between comparisons of the ledger with the reserve's latest payouts.
pub const COMPARE_INTERVAL: Duration = Duration::from_secs(30);
/// How often the reserve is asked what the operators have decided.
pub const BOARD_INTERVAL: Duration = Duration::from_secs(1);
/// How long a session waits for the verdict on the receipt that it has shown.
pub const SHOWN_WAIT_MAX: Duration = Duration::from_secs(1);
/// Bare receipts that wait to be looked for in the ledger's files, and finds that are remembered.
pub const SEARCHES_MAX: usize = 64;
/// Each such search is followed by a rest this many times as long, since anybody can cause one.
pub const SEARCH_REST_PARTS: u32 = 3;
/// A true receipt with its summary takes at most 41 KB.
pub const SHOWN_BYTES_MAX: usize = 64 << 10;

// Readiness.

/// How often a guardian judges whether it and the mint serve.
pub const READINESS_INTERVAL: Duration = Duration::from_millis(100);
/// Work that waits this long with none of it done is stalled. A change of leader takes under 1 s.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the watchdog looks whether that verdict has been renewed.
pub const WATCHDOG_INTERVAL: Duration = Duration::from_millis(400);
/// One that is not renewed for this many looks is withdrawn. By then peers count it as down.
pub const READINESS_MISSES_MAX: u32 = 10;

/// How often gauges are renewed, and the dashboard's charts get a point.
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A peer that has reported nothing for this long is shown as down,
pub const PEER_SILENCE_MAX: Duration = Duration::from_secs(3);
/// and one that is more blocks behind than this as lagging.
pub const PEER_LAG_BLOCKS_MAX: u64 = 64;

// Watches.

/// What a watch takes in memory, with its part of a table that is half empty.
pub const WATCH_BYTES: usize = 200;
/// What all watches may take, if there is memory enough. A flood ages the older half out early.
pub const WATCHES_BYTES_MAX: usize = 1_000_000 * WATCH_BYTES;
/// Sessions that watch one request. Others are told to ask again.
pub const WATCHERS_MAX: usize = 32;

// Admission.

/// Requests of one session that wait to be paid for.
pub const ADMIT_QUEUE_REQUESTS_MAX: usize = 1024;
/// Bytes of such requests.
pub const ADMIT_QUEUE_BYTES_MAX: usize = 3 << 20;
/// A request that has waited this long to be paid for is turned away.
pub const ADMIT_WAIT_MAX: Duration = Duration::from_millis(400);
/// No request is admitted while work waits this long for a core.
pub const POOL_WAIT_MAX: Duration = Duration::from_millis(200);
/// Nor while a batch of our lane has waited this long to be applied, which outlasts a change of leader,
pub const UNAPPLIED_AGE_MAX: Duration = Duration::from_secs(1);
/// unless less than this waits in all.
pub const UNAPPLIED_BYTES_FREE: usize = 2 << 20;
/// What a client is told when it is turned away.
pub const RETRY_AFTER_MS: u32 = 100;
/// A session's last earnings buy no place in a shared batch. They pay for three times as many requests in its own.
pub const UNPOOLED_EARNINGS: Duration = OWN_BATCH_RESERVATION_TARGET;
/// The fund for loans holds so many seconds' free time, which is half a second of all cores. What is
/// forfeited comes back at one part in as many of the free time, so that is all that it adds to a flood.
pub const LOAN_FUND_PARTS: u32 = 8;
/// Each sound request lets its session borrow for so many more.
pub const LOANS_PER_SOUND_REQUEST: usize = 2;
/// A session's own batch takes requests until their reservations come to this. All may be forged.
pub const OWN_BATCH_RESERVATION_TARGET: Duration = Duration::from_millis(16);

// Batches.

/// The least time between two of a stranger's verification batches. Each pays for its pairings.
pub const VERIFY_GAP: Duration = Duration::from_millis(10);
/// What a verdict takes while cores are idle. A spare whose own verdicts take longer waits longer.
pub const VERDICT_TIME_ALLOWED: Duration = Duration::from_millis(40);
/// One request in so many shows whether clients wait for a batch.
pub const WATCHED_SAMPLE_STEP: usize = 8;
/// A batch's verifiers avoid a guardian if the sessions of one in so many of its requests do.
pub const AVOIDING_PARTS: usize = 4;
/// For each so many bytes of the lane's window, one admitted entry may wait for a place in it.
pub const LANE_QUEUE_ENTRY_BYTES: usize = 4 << 10;
/// The windows of all lanes together get one part in this many of the memory that is not the index's.
pub const LANE_WINDOWS_MEMORY_PARTS: u64 = 12;
/// The least time between two batches in this guardian's lane.
pub const LANE_GAP: Duration = Duration::from_millis(5);
/// A lane carries no hints for this long after its links were full.
pub const HINTS_PAUSE: Duration = Duration::from_secs(10);
/// With slower verdicts than this, it is the cores that are short.
pub const IDLE_TURNAROUND_MAX: Duration = Duration::from_millis(75);
/// Entries go into a lane batch until it is this long.
pub const LANE_BATCH_BYTES_TARGET: usize = 192 << 10;
/// Batches are applied together until they are this long. Reads wait meanwhile.
pub const STRETCH_BYTES_TARGET: usize = 1 << 20;
/// Such stretches that are looked up ahead of the ledger, and again those that wait to be announced.
pub const STRETCHES_AHEAD_MAX: usize = 6;
/// Blocks that wait are begun until they are as long as those stretches, or are so many.
pub const BLOCKS_AHEAD_MAX: usize = 16;
/// Outputs that may wait to be signed ahead of the decision, for each core. The lanes share them equally.
pub const DRAFT_OUTPUTS_PER_CORE: usize = 4096;
/// A job counts as at least this many, for what it costs besides.
pub const DRAFT_JOB_OUTPUTS_MIN: usize = 48;
/// What accepted requests may hold while they wait to be signed, before the next block has to wait,
pub const UNSIGNED_BYTES_MAX: usize = 128 << 20;
/// at this much for each output, with its share of the request.
pub const UNSIGNED_OUTPUT_BYTES: usize = 448;

// Payouts.

/// How often unpaid payouts are delivered.
pub const PAYOUT_INTERVAL: Duration = Duration::from_millis(100);
/// While deliveries bring no acknowledgement, that interval doubles up to this.
pub const PAYOUT_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// A delivery that fails, or is not answered in time, is followed by one of this many payouts.
pub const DELIVERY_PAYOUTS_MIN: usize = 128;

/// One part in this many of the room for unpaid payouts is kept for clients that hold little of it.
pub const PAYOUT_ROOM_KEPT_PARTS: usize = 8;

// The reserve cursor.

/// Between checks that the reserve's journal extends the reserve cursor.
pub const CURSOR_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between one guardian's moves of the reserve cursor.
pub const CURSOR_MOVE_GAP: Duration = Duration::from_millis(50);
/// Claims of deposits that wait for the reserve's word, after an adoption.
pub const CLAIMS_QUEUED_MAX: usize = 1024;
/// Redemptions that one call asks about, in the search for payouts that an adopted reserve lacks.
pub const REPAY_INQUIRY_PAYOUTS: usize = 1024;
/// How often the reserve is shown the newest amendment, in case it has gone back to a backup.
pub const RESERVE_REMINDER_INTERVAL: Duration = Duration::from_secs(60);
/// How long an entry other than a request may take to be ordered before it is sent again.
pub const ENTRY_ORDERING_TIMEOUT: Duration = Duration::from_secs(5);

// Checkpoints and catching up.

/// How often a guardian tells its peers where it stands.
pub const NEWS_INTERVAL: Duration = Duration::from_millis(250);
/// How often a guardian asks itself whether it is behind.
pub const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);
/// While the mint is quiet, what polls for the effects of blocks waits this many times as long.
pub const QUIET_INTERVALS: u32 = 10;
/// Checkpoints that may wait to be written before the next block has to wait.
pub const SNAPSHOTS_QUEUED_MAX: usize = 4;
/// Ordering pauses this many epochs beyond the newest certified checkpoint. So a checkpoint has
/// two epochs' time to be written and signed, and a restart replays no more than three.
pub const WINDOW_EPOCHS: u64 = 3;
/// However short the charter's epochs are, the window holds this many blocks,
pub const WINDOW_BLOCKS_MIN: u64 = 256;
/// and this much of their batches, so that waiting for signatures does not set the mint's pace.
pub const WINDOW_BYTES_MIN: u64 = 64 << 20;
/// Signatures are exchanged for this many epochs after the newest certified one.
pub const SIGNED_CHECKPOINTS_MAX: usize = 32;
/// Endorsements that are remembered, for a guardian that reaches their epochs late.
pub const ENDORSEMENTS_REMEMBERED_MAX: usize = 256;
/// How often the quarantine is counted, and room is made in it.
pub const QUARANTINE_INTERVAL: Duration = Duration::from_secs(2);

/// Certified checkpoints kept on disk, with their files and the blocks after them.
pub const CHECKPOINTS_KEPT: usize = 2;
/// What lies ahead of a peer is kept too, until it has been silent for this long,
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(2);
/// or until all blocks and older tails come to this much, which is looked at once an epoch,
pub const HELD_DISK_BYTES_MAX: u64 = 2 << 30;
/// or until there are this many blocks, since each takes memory.
pub const HELD_BLOCKS_MAX: u64 = 1 << 16;
/// The checkpoints themselves are kept in memory. Beyond this, the oldest makes way.
pub const HELD_MEMORY_BYTES_MAX: usize = 64 << 20;
/// A checkpoint travels in parts of this size.
pub const CHECKPOINT_PART_BYTES: usize = 256 << 10;
/// What may wait from one peer, or for it, on the checkpoint channel.
pub const CHECKPOINT_QUEUE_BYTES_MAX: usize = 2 << 20;
/// What may wait from one peer, or for it, on the channel for segments: twice a donor's window.
pub const TRANSFER_QUEUE_BYTES_MAX: usize = 16 << 20;
/// A checkpoint this many changes ahead is fetched. The blocks would take about as long.
pub const JUMP_POSITIONS_MIN: u64 = 200_000;
/// It must also be this many blocks ahead, which is 4 s. At any rate a jump ends about half as far behind.
pub const JUMP_BLOCKS_MIN: u64 = 128;
/// A nearer one is reached through the blocks, unless no block comes for this long,
pub const JUMP_TIMEOUT: Duration = Duration::from_secs(2);
/// or it is this many epochs ahead and not reached in that time. Repeated requests change nothing.
pub const JUMP_EPOCHS_MIN: u64 = 4;
/// How long peers get to send a checkpoint, before the blocks get as long. It doubles each time.
pub const OFFER_TIMEOUT: Duration = Duration::from_secs(3);
/// A fetch of its files is given up when no byte has come for this many times as long.
pub const FETCH_OFFER_TIMEOUTS: u32 = 4;
/// How long a fetch goes on once a newer checkpoint is known. It doubles each time that it runs out.
pub const SUPERSEDED_TIMEOUT: Duration = Duration::from_secs(1);
/// A block this far below what is final gets no shares unasked. Under load that is about a second.
pub const STALE_BLOCKS: u64 = 32;
/// A guardian goes live when it is at most this many blocks behind its peers.
pub const LIVE_LAG_BLOCKS_MAX: u64 = 8;
/// How fast segments are read back to find rot: 300 million notes in about an hour.
pub const SCRUB_BYTES_PER_S: u64 = 4_000_000;

// The longest acknowledgement fits in a batch that was just short of its target.
const _: () = assert!(
    LANE_BATCH_BYTES_TARGET + 128 + 32 * harbormint_reserve::limits::DELIVERY_PAYOUTS_MAX
        <= harbormint_ordering::limits::PAYLOAD_BYTES_MAX
);

// Under any charter, a tail fits in a file: what was too short to seal, one more epoch, and the
// block that ends it. A request takes fewer bytes in the store than in a batch.
const _: () = {
    // The largest record, with its key and its part of a page's slack. A memo is left out,
    // since its request also spends a note, whose entry is counted here as just as large.
    let entry_bytes = 160 + OUTPUTS_MAX as u64;
    let block_bytes = (GUARDIANS_MAX * BLOCK_LANE_BYTES_MAX) as u64;
    let tail_bytes = SEGMENT_ENTRIES_MAX * entry_bytes + EPOCH_BATCH_BYTES_MAX + block_bytes;
    assert!(tail_bytes <= FILE_BYTES_MAX as u64);
};

/// How long a guardian waits for the repair of its key shares, before it asks other helpers.
pub(crate) const REPAIR_TIMEOUT_S: u64 = 20;

/// How often the reserve is asked for the next era while a handover pauses the mint.
pub(crate) const HANDOVER_INTERVAL: Duration = Duration::from_millis(50);
