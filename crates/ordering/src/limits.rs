//! Every size and count that this crate bounds.

use std::time::Duration;

pub use harbormint_crypto::{GUARDIANS_MAX, GUARDIANS_MIN};

/// How many peer-to-peer channels ordering needs for itself.
pub const CHANNEL_COUNT: usize = 5;
/// The largest payload of a batch.
pub const PAYLOAD_BYTES_MAX: usize = 1 << 20;
/// The largest message on any of the channels.
pub const MESSAGE_BYTES_MAX: usize = PAYLOAD_BYTES_MAX + (64 << 10);

// All guardians must agree on the next four.

/// A batch counts as at least this much, so that one budget bounds both bytes and batches.
pub(crate) const BATCH_WEIGHT_BYTES_MIN: usize = 16 << 10;
/// The most of one lane that a block may order.
pub const BLOCK_LANE_BYTES_MAX: usize = 8 << 20;
/// The views in a leader's term: days' worth, so in practice it leads until it fails.
pub(crate) const TERM_VIEWS: u32 = 1 << 24;
/// How far votes may run ahead of the current view. Recovery from a lost disk counts on the
/// version that ran before having had no more.
pub(crate) const OPTIMISTIC_VIEWS: u64 = 12;

/// A lane of which this much waits is proposed only as far as a quorum has validated it.
pub const LANE_CROWDED_BYTES: usize = BLOCK_LANE_BYTES_MAX / 2;
/// So much of a lane may wait for attesters while it is proposed ahead of them, however little it has ordered.
pub(crate) const LANE_SURGE_BYTES_MIN: usize = PAYLOAD_BYTES_MAX / 2;
/// The largest [`Config::lane_window_bytes`](crate::Config) that is of use. It carries about 70,000 requests a second.
pub const LANE_WINDOW_BYTES_MAX: usize = 64 << 20;
/// A busy lane's window is twice what about so many blocks have ordered, so a full one doubles.
pub(crate) const LANE_WINDOW_BLOCKS: usize = 16;
/// How many windows of a lane are held unasked. Two, since we may lag behind its author.
pub(crate) const LANE_PUSHED_WINDOWS_MAX: usize = 2;
/// How many are held before we fetch only what we cannot do without.
pub const LANE_HELD_WINDOWS_MAX: usize = 4;
/// A leader is not blamed if it fetches and checks a lane only this fast: 50 Mbit/s.
pub(crate) const LANE_SLOW_BYTES_PER_S: usize = 6 << 20;
/// Blocks kept from each peer that no certificate vouches for yet.
pub(crate) const LOOSE_BLOCKS_MAX: usize = 64;
/// Final blocks remembered while their batches are still missing.
pub(crate) const FINAL_BLOCKS_MAX: usize = 1 << 17;
/// Digests remembered that are final and whose blocks are still missing.
pub(crate) const FINAL_DIGESTS_MAX: usize = 64;
/// How far above its last committed block a guardian proposes. It votes twice as far.
pub(crate) const LEAD_BLOCKS_MAX: u64 = 32;

/// A leader slows down so that about so many of its proposals are not yet final, and opens more
/// only to keep the voters from timing out. At 80 ms round trips, four or five are open.
pub(crate) const VIEWS_UNDER_WAY: u32 = 6;
/// How far our engine may trail a finalization before blocks stop waiting for it.
pub(crate) const ENGINE_LAG_VIEWS_MAX: u64 = 4;
/// Messages that the engine works through one by one, at an fsync each. Of those that wait beyond
/// these, a finalization replaces all that it has overtaken. So a slow disk builds no backlog.
pub(crate) const ENGINE_BACKLOG_MESSAGES_MAX: usize = 6;
/// With more final blocks than this uncommitted, nothing is fetched for those that are not final.
pub(crate) const FETCH_LAG_BLOCKS_MAX: u64 = 2;
/// Final blocks whose batches are fetched at once.
pub(crate) const CATCH_UP_BLOCKS: usize = 64;
/// Unanswered requests to one peer. It queues twice as many.
pub(crate) const PEER_REQUESTS_MAX: usize = 48;
/// What they may bring, going by its last answers. That is 100 MB a second at a round trip of 80 ms.
pub(crate) const PEER_ASKED_BYTES_MAX: usize = 8 << 20;
/// Batches in one answer.
pub(crate) const ANSWER_BATCHES_MAX: usize = 64;
/// Answers to one request for a stretch of a lane. Any two in a row weigh more than a payload may.
pub(crate) const STRETCH_ANSWERS_MAX: usize = 2 * BLOCK_LANE_BYTES_MAX / PAYLOAD_BYTES_MAX;
/// Blocks in one answer. With 31 guardians they just fit in a message.
pub(crate) const ANSWER_BLOCKS_MAX: usize = 512;
/// How fast one peer is served.
pub(crate) const SERVE_BYTES_PER_S: u64 = 64 << 20;
/// Answers that a peer may owe us. Requests that it never answers would otherwise add up.
pub(crate) const OWED_ANSWERS_MAX: usize = 4 * PEER_REQUESTS_MAX;
/// The largest message that carries no batch and is no answer.
pub(crate) const CONTROL_BYTES_MAX: usize = 4 << 10;
/// The largest vote: a proposal, a signer and a signature.
pub(crate) const VOTE_BYTES_MAX: usize = 160;
/// Answers that may wait for one peer's link. Our pushes wait behind them.
pub(crate) const UNSENT_ANSWER_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;
/// What may wait from one peer, or for it, on each channel but that for bulk data.
pub(crate) const SMALL_QUEUE_BYTES_MAX: usize = 1 << 20;
/// Messages that wait between two tasks.
pub(crate) const MAILBOX_MESSAGES_MAX: usize = 256;

/// The log starts a new file after this much, and deletes whole files.
pub(crate) const SECTION_BYTES: u64 = if cfg!(test) { 32 << 10 } else { 32 << 20 };
/// For how many coming views the vote journal has a file ready.
pub(crate) const JOURNAL_SECTIONS_AHEAD: u64 = 2;
/// How many of its files may wait to be deleted. An engine that leaps gives up all that it has at once.
pub(crate) const JOURNAL_OBSOLETE_SECTIONS_MAX: usize = 32;
/// One copy of a page of the vote journal, with its stamp. It holds a whole view of seven guardians.
pub(crate) const JOURNAL_COPY_BYTES: usize = 2048;
/// What the vote journal checksums and writes as one,
pub(crate) const JOURNAL_PAGE_BYTES: usize = JOURNAL_COPY_BYTES - 8;
/// and how much of that the checksums take.
pub(crate) const JOURNAL_PAGE_FOOTER_BYTES: usize = 12;
/// What may wait for the disk before catching up pauses.
pub(crate) const UNSYNCED_BYTES_MAX: u64 = 64 << 20;
/// A good value for [`Config::undelivered_bytes_max`](crate::Config), if there is memory enough.
pub const UNDELIVERED_BYTES_MAX: usize = 128 << 20;
/// Events that wait for the reader, and as many again that wait for the disk.
pub(crate) const EVENTS_MAX: usize = 16;

/// A queueing delay up to this is taken for chance: a late report, a busy core or a lost packet.
pub(crate) const BACKLOG_NOISE: Duration = Duration::from_millis(60);
/// The queueing delay at which an overloaded lane is held.
pub(crate) const BACKLOG_TARGET: Duration = Duration::from_millis(120);
/// For how long a link with room may carry next to nothing. BBR does so every 10 s, for 200 ms and
/// two round trips, and any TCP when a retransmission times out.
pub(crate) const LINK_PAUSE_MAX: Duration = Duration::from_millis(500);
/// Seven lanes reach this at about 15,000 requests a second. Beyond it, busy processors and lost
/// packets delay acknowledgements many times a second, on links that have room.
pub(crate) const FAST_LANE_BYTES_PER_S: f64 = 4e6;
/// What a lane may have under way on any link, so that its rate can still be measured.
pub(crate) const LANE_FLIGHT_BYTES_MIN: u64 = 24 << 10;
/// What a batch may take to be ordered, beyond its hops and fsyncs, while some peer's link is full.
pub(crate) const COMMIT_TARGET: Duration = Duration::from_millis(600);
/// For how long a report, an acknowledgement or a full window says something about the links.
pub(crate) const FLOW_MEMORY: Duration = Duration::from_secs(1);
/// A path's shortest round trip is remembered for one to two times this long.
pub(crate) const ROUND_TRIP_MEMORY: Duration = Duration::from_secs(2);
/// Pushes that are timed for each peer: as many as one block can order.
pub(crate) const UNACKNOWLEDGED_PUSHES_MAX: usize = BLOCK_LANE_BYTES_MAX / BATCH_WEIGHT_BYTES_MIN;

/// Once f have attested a batch, a spare waits at least this long for the other verifiers,
pub(crate) const STAND_IN_DELAY_MIN: Duration = Duration::from_millis(100);
/// and at most this long. It waits as long for those f,
pub(crate) const STAND_IN_DELAY_MAX: Duration = Duration::from_millis(300);
/// and also so many times as long as its own verdicts are delayed for lack of cores.
pub(crate) const SLOWNESS_TIMES: u32 = 3;
/// If a vote waits for a batch, a spare verifies it this long after it came, or twice as long if cores are short.
pub(crate) const VOTE_WAIT: Duration = Duration::from_millis(150);
/// A peer that has not been named for so many batches is named as one verifier more, to time it.
pub(crate) const PROBE_BATCHES: u64 = 16;
/// Attestations in one report, and those of one peer that are kept until their batches come.
pub(crate) const ATTESTATIONS_MAX: usize = 32;

/// The least time between two reports of batches that we have checked, on average.
pub(crate) const NEWS_GAP: Duration = Duration::from_millis(2);

/// The time between reports while the mint is quiet.
pub(crate) const QUIET_REPORT_GAP: Duration = Duration::from_secs(1);
/// For how long an idle peer's report shows that it is alive. A lost packet or two must not matter.
pub(crate) const QUIET_SILENCE_MAX: Duration = Duration::from_millis(2500);

/// How many leader timeouts a view may take in all.
pub(crate) const VIEW_TIMEOUTS: u32 = 2;

/// How often timeouts may double.
pub(crate) const TIMEOUT_DOUBLINGS_MAX: u32 = 7;

/// The largest certificate, also as an answer to the engine's resolver.
pub(crate) const fn certificate_bytes_max(guardians: usize) -> usize {
    VOTE_BYTES_MAX + 64 * guardians
}
