//! Every timeout and bound of the client, but for those in [`Config`](crate::Config).

use std::time::{Duration, SystemTime};

use harbormint_protocol::limits::WATCH_LIFE_MS;
use harbormint_transport::fair::Size;

/// The time from `earlier` to `now`, or zero if `now` is the earlier.
pub fn since(earlier: SystemTime, now: SystemTime) -> Duration {
    now.duration_since(earlier).unwrap_or_default()
}

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// How often the event loop looks at what is waiting. It sleeps while nothing is.
pub const SWEEP_INTERVAL: Duration = ms(25);

/// With more requests than this, it looks only at those that have something due,
pub const SWEEP_ALL_MAX: usize = 128;

/// and at each of the others this often, in case its caller has left.
pub const SWEEP_INTERVAL_MAX: Duration = ms(400);

/// A request or a read with more callers than this moves on only in a sweep. Otherwise each cheap
/// notice about it, and each new caller, would cost a look at them all.
pub const CROWD_CALLERS: usize = 8;

/// Events that the event loop takes in before it looks at the clock and at its backlogs.
pub const EVENTS_PER_TURN_MAX: usize = 256;

/// With more than [`SWEEP_ALL_MAX`] requests and reads, it pauses this long after a turn that was not full.
/// Otherwise each call would wake a thread of its own.
pub const TURN_GAP: Duration = ms(1);

/// The hint given with "try later", unless guardians gave one.
pub const RETRY_AFTER: Duration = ms(500);

// Sessions.

/// The pause before a guardian is dialled again doubles from this,
pub const REDIAL_DELAY_MIN: Duration = ms(50);

/// to this.
pub const REDIAL_DELAY_MAX: Duration = ms(1_000);

/// A guardian that has said that it will be back soon counts as reachable for this long after its
/// session. Otherwise callers would be told to try later as soon as f+1 dials have failed.
pub const BACK_SOON_TIMEOUT: Duration = ms(5_000);

/// How often a guardian is asked whether it is ready.
pub const READY_INTERVAL: Duration = ms(500);

/// Its answer stands until its session has carried nothing for this long.
pub const READY_SILENCE_MAX: Duration = ms(3_000);

/// How often a guardian is asked for a sign of life.
pub const PING_INTERVAL: Duration = ms(5_000);

/// A session that has carried nothing for this long is replaced. A ping may take 5 s each way.
pub const SILENCE_TIMEOUT: Duration = ms(20_000);

/// Queries that are put into frames at one go.
pub const WRITE_QUERIES_MAX: usize = 256;

/// A session is replaced when its guardian leaves this much unread. All that a gateway lets wait
/// to be collected takes 77 MB.
pub const UNSENT_BYTES_MAX: usize = 128 << 20;

/// The least time between two frames to one guardian, unless that many queries are waiting.
pub const WRITE_GAP: Duration = ms(4);

/// Frames from one guardian that may wait for the event loop.
pub const UNREAD_FRAMES_MAX: usize = 8;

/// What one guardian's replies may take beyond the answers that were asked for. An honest one's
/// frames take up to half of it, and the burst is for the answers that a long stall has held back.
pub const UNASKED_BUDGET: Size = Size { per_second: ms(40), burst: ms(250) };

// Waiting for an outcome.

/// What a request is expected to take until some have been timed.
pub const LATENCY_GUESS: Duration = ms(250);

/// The least time that a guardian gets to have a request ordered,
pub const PATIENCE_MIN: Duration = ms(250);

/// and the most. When every message takes 5 s, a request takes about 30.
pub const PATIENCE_MAX: Duration = ms(60_000);

/// How long a request for one particular guardian waits for the session with it.
pub const SESSION_WAIT: Duration = ms(2_000);

/// While the whole mint is silent, one request is handed on this often,
pub const PROBE_INTERVAL: Duration = ms(50);

/// or this many at once after a quiet time.
pub const PROBES_MAX: u32 = 20;

/// A slow guardian gets one request this often, by which to show that it has recovered.
pub const TRIAL_INTERVAL: Duration = ms(2_000);

/// A new session is handed no request for this long, if a quorum has older ones. Its watches
/// meanwhile earn it the reservations on its part of the requests, which at retail shape takes about 1 s.
pub const WARM_UP: Duration = ms(3_000);

/// A busy guardian's hint is believed up to this.
pub const REST_MAX: Duration = ms(1_000);

/// Requests that were held for busy guardians leave this many times as fast as they came.
pub const HOLD_RELEASE_SPEED: u32 = 6;

/// An unanswered question is put again after this long, well before a guardian forgets it.
pub const RENEWAL_INTERVAL: Duration = ms(WATCH_LIFE_MS / 2);

/// The same, for a guardian that was too busy or whose answer may change.
pub const REPEAT_INTERVAL: Duration = ms(200);

/// A read with mixed answers is repeated after this long, and then ever more rarely.
pub const REREAD_DELAY_MIN: Duration = ms(50);

/// A read is repeated at least this often.
pub const REREAD_DELAY_MAX: Duration = ms(2_000);

/// One request in this time is asked of all guardians, and the others of their verifiers,
pub const ASK_ALL_INTERVAL: Duration = ms(20);

/// or this many at once after a quiet time.
pub const ASK_ALL_BURST: u32 = 16;

/// The spares are asked this long after f+1 guardians have accepted a request, and later if shares
/// usually take a while,
pub const GRACE_MIN: Duration = ms(50);

/// but no later than this.
pub const GRACE_MAX: Duration = ms(400);

// Curve arithmetic.

/// A batch starts once it has this many outputs,
pub const BATCH_OUTPUTS_MIN: usize = 800;

/// or this long after the one before,
pub const BATCH_GAP: Duration = ms(10);

/// and this much longer for each output of that one,
pub const BATCH_GAP_PER_OUTPUT: Duration = Duration::from_micros(100);

/// up to this.
pub const BATCH_GAP_GROWTH_MAX: Duration = ms(5);

/// Nobody waits for a cross-check, so those are further apart.
pub const CROSS_CHECK_GAP: Duration = ms(40);

/// A larger batch saves little more, and all its members wait for the last.
pub const BATCH_OUTPUTS_MAX: usize = 1_200;

/// Rejected requests and others' proofs that may wait to be checked.
pub const DOUBTS_MAX: usize = 256;

// Overload.

/// Our own workers are strained while shares wait this long for them.
pub const BACKLOG_DELAY_TOLERATED: Duration = ms(150);

/// A session is strained while its round trip is this much over its least. A lost packet costs less.
pub const QUEUE_DELAY_TOLERATED: Duration = ms(400);

/// A gateway with calls in flight measures that this often,
pub const ROUND_TRIP_INTERVAL: Duration = ms(200);

/// and takes the least of so many, so that a route which has become longer is soon taken for that.
pub const ROUND_TRIPS_KEPT: usize = 32;

/// How often the limit on calls in flight is adjusted: about as long as a change takes to show.
pub const THROTTLE_PERIOD: Duration = ms(400);

/// A limit is lifted once it has turned nobody away for this many periods.
pub const CALM_PERIODS: usize = 5;

/// A new limit is what the mint serves in this time, which leaves room for a leader's death.
pub const LIMIT_WORK_AT_FIRST: Duration = ms(1_200);

/// It falls by this much in each period with strain,
pub const LIMIT_CUT_PERCENT: usize = 12;

/// but not below what the mint serves in this time, or in a little more than a request took before the limit,
pub const LIMIT_WORK_MIN: Duration = ms(500);

/// nor below this.
pub const LIMIT_CALLS_MIN: usize = 64;

/// Within this many periods the limit has followed a fall in the rate, and the queue from that is gone.
pub const LATE_PERIODS_MAX: usize = 3 * CALM_PERIODS;

/// The limit for later tries, as a part of that for first ones.
pub const LATER_PERCENT: usize = 60;

/// After this many first tries, a later one is let in whatever the limit.
pub const FIRSTS_PER_LATER: usize = 32;

/// The hint given with "try later" grows with the crowd, up to this many times as long as the overload has lasted.
pub const OVERLOAD_HINT_TIMES: u32 = 4;

/// It is at least this,
pub const OVERLOAD_HINT_MIN: Duration = ms(500);

/// and at most this.
pub const OVERLOAD_HINT_MAX: Duration = ms(10_000);

// Catching liars.

/// Late shares are checked once all are in, or this long after the first that is unchecked.
pub const CROSS_CHECK_DELAY: Duration = ms(200);

/// How long after an answer the remaining guardians' statements are still looked at.
pub const LINGER: Duration = ms(3_000);

/// A read that begins among so many looks for a liar only if its answers differ, and waits for no
/// late one. A lie that goes unproved thus is in no answer that a member gets, or agrees with the truth.
pub const THOROUGH_POLLS_MAX: usize = 64;

/// How long a liar's shares are used last. A repaired guardian must become useful again.
pub const BAN_DURATION: Duration = ms(30_000);

/// In this last part of a ban, its shares are cross-checked again. One that still lies is thus
/// banned anew before any request has counted on it.
pub const PROBATION: Duration = ms(5_000);

/// Signed heads kept of each guardian.
pub const HEADS_MAX: usize = 128;

/// A head is kept with one statement, unless that is larger than this.
pub const HEAD_BYTES_MAX: usize = 28 << 10;

/// Serials and tags of recently accepted requests, against which reads are held.
pub const RECEIPT_KEYS_MAX: usize = 65_536;

/// The encoded length of those requests and their receipts. A copy of an old one can be padded.
pub const RECEIPT_BYTES_MAX: usize = 48 << 20;

/// When to try a redemption again that found no room. A reserve that works frees it in about this.
pub const PAYOUTS_RETRY_AFTER: Duration = Duration::from_secs(1);

/// A guardian that owes answers about so many transfers is asked about no more.
pub const OWED_TRANSFERS_MAX: usize = 1 << 16;
