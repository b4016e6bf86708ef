//! Every timeout and bound of the gateway and its client.

use std::{num::NonZeroU32, time::Duration};

use harbormint_client::Error;
pub use harbormint_client::gateway::limits::RETRY_AFTER;
use harbormint_transport::fair::Size;

/// Members' connections that may be open at once, if the system allows as many.
pub const CONNECTIONS_MAX: usize = 32_768;

/// File descriptors that are kept from members, so that guardians can always be dialled.
pub const SPARE_DESCRIPTORS: usize = 128;

/// The time in which a member must send a body.
pub const BODY_TIMEOUT: Duration = Duration::from_secs(15);

/// Members are told to try later once work has waited this long to be let in.
pub const PATIENCE: Duration = Duration::from_millis(200);

/// What calls that bring no accepted request may take of each second. If a flood could have all of
/// it, its work would queue at the threads, where members cannot pass it.
pub const FREE_TIME_PER_THREAD: Duration = Duration::from_millis(500);

/// How long a browser may go without asking again whether it may call. Chromium allows no longer.
pub const PREFLIGHT_LIFE: Duration = Duration::from_hours(2);

/// All calls that are not yet answered and all answers that have not been read, together, for each
/// network thread. The connections' buffers get as much again, which is room for a second's members.
pub const HELD_BYTES_PER_THREAD: usize = 128 << 20;

/// Each guardian's time that members may reserve for requests, and as much for short reads. What
/// turns out not to be needed comes back, so the burst need cover only those under way. It is for
/// each core of the screen, and so for 2,000 requests on two of the gateway's cores.
pub const REQUESTS_BUDGET: Size =
    Size { per_second: Duration::from_millis(250), burst: Duration::from_secs(2) };

/// The serials or tags of a short read. Those that come with a payment have fewer.
pub const SHORT_READ_ITEMS_MAX: usize = 32;

/// A guardian pays for a gateway's requests and for its reads' frames from one allowance. Members
/// pay so many times for the frames, so that reads leave the rest of it to requests.
pub const FRAME_TIME_WEIGHT: u32 = 2;

/// Each guardian's time that members may spend on each other kind of question. The burst is a large restore.
pub const QUESTIONS_BUDGET: Size =
    Size { per_second: Duration::from_millis(500), burst: Duration::from_secs(2) };

/// An unanswered question counts as work under way for this long. After that it most likely waits
/// for something that does not exist, which costs the guardians nothing.
pub const QUESTION_WORK_MAX: Duration = Duration::from_millis(400);

/// Questions of one kind that may wait for the guardians. The client has 4,096 slots or more for
/// each, and is slow to free one whose caller has left.
pub const QUESTIONS_WAITING_MAX: usize = 3_072;

/// How long a call waits for its turn. It outlasts a leader's death.
pub const HOLD: Duration = Duration::from_secs(1);

/// How long a request that was let in waits for busy guardians. It outlasts all the work that the
/// throttle lets in, so that refusals come at the door.
pub const HOLD_FOR_GUARDIANS: Duration = Duration::from_millis(1_600);

/// What the gateway then says.
pub const BUSY: Error = Error::Busy { retry_after: RETRY_AFTER };

/// Redemptions that may be under way while there is no room for payouts,
pub const BACKLOG_PROBES: usize = 256;

/// and by what factor that grows once there is. After 10 s it is enough for 7,000 a second.
pub const BACKLOG_GROWTH_PER_SECOND: f64 = 1.25;

/// How long the screen stays up after a forgery. A flood that comes when it is down gets a moment's start.
pub const SCREEN_UP_FOR: Duration = Duration::from_mins(10);

/// What members may lose of each second on the screen's cores. A forgery in a batch can take twice
/// its reservation to find.
pub const SCREEN_TIME_PER_CORE: Duration = Duration::from_millis(500);

/// The screen verifies a batch this often at most, since each needs pairings of its own,
pub const SCREEN_GAP: Duration = Duration::from_millis(5);

/// or when it has so many requests. A forgery takes longer to find in a larger one.
pub const SCREEN_BATCH_MAX: usize = 32;

/// Requests that may wait for the screen. Its budget pays for fewer at a time.
pub const SCREEN_QUEUE_MAX: usize = 4_096;

/// What one address may ask in the long run, unless the operator says otherwise,
pub const RATE_CALLS_PER_S: u32 = 10;

/// and at once. It is room for restoring a wallet with a thousand past requests.
pub const RATE_BURST_CALLS: NonZeroU32 = NonZeroU32::new(2_400).expect("it is not zero");

/// A body counts as one call for each so many bytes. A usual request has half as many.
pub const RATE_CALL_BYTES: usize = 4 << 10;

/// An IPv6 /48 may ask as much as this many addresses.
pub const RATE_SITE_SHARES: u32 = 16;

/// Allowances that are kept, of 8 bytes each.
pub const RATE_SLOTS: usize = 1 << 20;

/// A start waits this long for the file with the newest receipt, whose disk may hang.
pub const RECEIPT_READ_WAIT_MAX: Duration = Duration::from_secs(10);
/// The newest receipt is saved at most this often,
pub const RECEIPT_SAVE_GAP: Duration = Duration::from_millis(100);
/// and after a failure this much later.
pub const RECEIPT_RETRY_GAP: Duration = Duration::from_secs(10);

/// How often a guardian is asked for new amendments.
pub const AMENDMENTS_INTERVAL: Duration = Duration::from_secs(2);

/// All are asked for a keyset that the gateway does not know, but at most this often,
pub const CATCH_UP_GAP: Duration = Duration::from_millis(250);

/// and each has this long to answer.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
