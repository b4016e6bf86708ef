//! Every timeout and bound of the client, but for those in [`Config`](crate::Config).

use std::time::Duration;

use harbormint_protocol::limits::WATCH_LIFE_MS;
use harbormint_transport::fair::Size;

use crate::throttle::Allowed;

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

/// With more than [`SWEEP_ALL_MAX`] requests, it pauses this long after a turn that was not full.
/// Otherwise each call would wake a thread of its own.
pub const TURN_GAP: Duration = ms(1);

/// The hint given with "try later", unless guardians gave one.
pub const RETRY_AFTER: Duration = ms(500);

// Sessions.

/// The pause before a guardian is dialled again doubles from this,
pub const REDIAL_DELAY_MIN: Duration = ms(50);

/// to this.
pub const REDIAL_DELAY_MAX: Duration = ms(1_000);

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

/// It gets this many times as long again as work queues in every quorum.
pub const PATIENCE_QUEUE_TIMES: u32 = 4;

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

/// One request in this time is asked of all guardians, and the others of t,
pub const ASK_ALL_INTERVAL: Duration = ms(20);

/// or this many at once after a quiet time.
pub const ASK_ALL_BURST: u32 = 16;

/// The spares are asked this long after f+1 guardians have accepted a request, and later if shares
/// usually take a while or work queues in every quorum,
pub const GRACE_MIN: Duration = ms(50);

/// but no later than this.
pub const GRACE_MAX: Duration = ms(400);

/// How late a guardian's shares usually are is judged over about this many sweeps in which any came.
pub const LAG_MEMORY_REVIEWS: u32 = 8;

/// A guardian that is late again this soon after its return is left out for longer each time,
pub const RELAPSE_TIME: Duration = ms(2_000);

/// up to this.
pub const SIGNER_REST_MAX: Duration = ms(20_000);

/// That time passes once more as fast for each so much queue in every quorum.
pub const SIGNER_REST_QUEUE_DELAY: Duration = ms(1);

// Choosing lanes.

/// Work waits this long at an idle guardian too, for its job to fill.
pub const IDLE_QUEUE_DELAY: Duration = ms(20);

/// A queue so much longer makes a price of one, which divides the weights of that guardian's lanes by e.
/// With less than half of this, queues swing: a weight acts on all that is under way.
pub const PRICE_DELAY: Duration = ms(400);

/// While the queue lasts, the price rises by as much again in this time,
pub const PRICE_RISE_TIME: Duration = ms(500);

/// by this much at most,
pub const PRICE_MAX: f64 = 3.0;

/// and that part fades in about this time.
pub const PRICE_LIFE: Duration = ms(10_000);

/// No lane gets more than this many times an even share, since its author's link carries it n−1 times.
pub const LANE_SHARE_TIMES_MAX: f64 = 2.0;

/// A caller has the guardian that it prefers while that has at most so many more requests than another.
pub const PREFERRED_EXCESS_MAX: f64 = 8.0;

// Curve arithmetic.

/// A batch starts once it has this many outputs,
pub const BATCH_OUTPUTS_MIN: usize = 800;

/// or this long after the one before,
pub const BATCH_GAP: Duration = ms(10);

/// and this much longer for each output of that one,
pub const BATCH_GAP_PER_OUTPUT: Duration = Duration::from_micros(100);

/// up to this.
pub const BATCH_GAP_GROWTH_MAX: Duration = ms(8);

/// Nobody waits for a cross-check, so those are further apart.
pub const CROSS_CHECK_GAP: Duration = ms(40);

/// A larger batch saves little more, and all its members wait for the last.
pub const BATCH_OUTPUTS_MAX: usize = 1_200;

/// Rejected requests and others' proofs that may wait to be checked.
pub const DOUBTS_MAX: usize = 256;

// Overload.

/// Calls are limited once work queues this long, for our own workers or in every quorum.
pub const QUEUE_DELAY_TOLERATED: Duration = ms(100);

/// A session's round trip may be this much over its least for a lost packet. The rest is a queue.
pub const RETRANSMISSION_ALLOWED: Duration = ms(300);

/// A gateway with calls in flight asks each guardian for its load this often,
pub const LOAD_INTERVAL: Duration = ms(100);

/// and takes the least of so many round trips, so that a route which has become longer is soon taken for that.
pub const ROUND_TRIPS_KEPT: usize = 64;

/// While f+1 guardians turn requests away, work counts as queueing for this long.
pub const BUSY_QUEUE_DELAY: Duration = ms(1_000);

/// The limit on calls in flight follows means over this time. Work comes in waves, and to cut for
/// each crest would leave the cores idle in the troughs.
pub const THROTTLE_WINDOW: Duration = ms(1_000);

/// The mint's best rate counts for this long, and a limit stays this long after it was last needed.
pub const THROTTLE_MEMORY: Duration = ms(2_000);

/// A member who is turned away loses about a second, so a shorter wait is no reason to do that.
/// This also leaves room for a leader's death.
pub const FIRST_TRIES: Allowed = Allowed { queue: ms(250), latency: ms(1_200) };

/// While some are turned away all the same, a long queue serves nobody.
pub const FIRST_TRIES_IN_OVERLOAD: Allowed = Allowed { queue: ms(110), latency: ms(700) };

/// Later tries may fill idle cores, but not the queues.
pub const LATER_TRIES: Allowed = Allowed { queue: ms(55), latency: ms(500) };

/// No limit is lower.
pub const LIMIT_CALLS_MIN: usize = 64;

/// After this many first tries, a later one is let in whatever the limit.
pub const FIRSTS_PER_LATER: usize = 32;

/// The longest hint that an overloaded gateway gives with "try later".
pub const OVERLOAD_HINT_MAX: Duration = ms(10_000);

// Catching liars.

/// Late shares are checked once all are in, or this long after the first that is unchecked.
pub const CROSS_CHECK_DELAY: Duration = ms(200);

/// How long after an answer the remaining guardians' statements are still looked at.
pub const LINGER: Duration = ms(3_000);

/// How long a liar's shares are used last. A repaired guardian must become useful again.
pub const BAN_DURATION: Duration = ms(30_000);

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
