//! Every bound and delay of the curve work.

use std::time::Duration;

/// A job is full with this many notes, in and out, when cores are busy.
pub const JOB_NOTES_TARGET: usize = 2048;
/// The more are idle, the fewer it takes, down to this many.
pub const JOB_NOTES_TARGET_IDLE: usize = 256;
/// Where cores are slow, it also takes no more than they do in this time.
pub const JOB_TIME_TARGET: Duration = Duration::from_millis(50);
/// But that makes none smaller than this, of which a quarter is fixed costs.
pub const JOB_NOTES_TARGET_SLOW: usize = 640;
/// Threads that wait for a core for one part in this many of their work have no idle cores beside them.
pub const CROWDED_WAIT_PARTS: u32 = 8;
/// An entry counts as at least one note for each so many bytes, which bounds a job's length.
pub const NOTE_BYTES: usize = 256;
/// The gap before a job that is not full is this many times as long as jobs have lately taken,
pub const JOB_GAP_TIMES: u32 = 4;
/// but at least this,
pub const JOB_GAP_MIN: Duration = Duration::from_millis(10);
/// and at most this.
pub const JOB_GAP_MAX: Duration = Duration::from_millis(40);
/// A spare's order that is still wanted after this long joins the line like any other.
pub const SPARE_WAIT_MAX: Duration = Duration::from_millis(100);
/// Other jobs that may go ahead of a signing job which is first in its line.
pub const SIGNING_OVERTAKEN_MAX: usize = 2;

/// So many busy cores of workers keep one of their guardian's busy with its links, votes and ledger.
pub const WORKER_CORES_PER_GUARDIAN_CORE: usize = 4;

/// A worker is late with a job that takes this many times as long as jobs have lately taken,
pub const JOB_TIMEOUT_TIMES: u32 = 3;
/// but never before this,
pub const JOB_TIMEOUT_MIN: Duration = Duration::from_millis(100);
/// and always after this.
pub const JOB_TIMEOUT_MAX: Duration = Duration::from_millis(500);

/// A link that has carried no job for this long carries a ping.
pub const LINK_PING_INTERVAL: Duration = Duration::from_secs(1);
/// Either end hangs up when it has heard nothing for this long.
pub const LINK_SILENCE_MAX: Duration = Duration::from_secs(5);
/// How soon a worker dials again.
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest message on a link. A federation file with many keysets is the longest.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;
