//! Every bound and delay of the curve work.

use std::time::Duration;

/// A job starts at once when it has this many notes, in and out.
pub const JOB_NOTES_TARGET: usize = 1024;
/// An entry counts as at least one note for each so many bytes, which bounds a job's length.
pub const NOTE_BYTES: usize = 256;
/// The least time between two jobs that are not full. Each pays for its pairings.
pub const JOB_GAP: Duration = Duration::from_millis(10);
/// Other jobs that may go ahead of a signing job which is first in its line.
pub const SIGNING_OVERTAKEN_MAX: usize = 2;

/// A worker is late with a job that takes this many times as long as jobs have lately taken,
pub const JOB_PATIENCE_TIMES: u32 = 3;
/// but never before this,
pub const JOB_PATIENCE_MIN: Duration = Duration::from_millis(100);
/// and always after this.
pub const JOB_PATIENCE_MAX: Duration = Duration::from_millis(500);

/// A link that has carried no job for this long carries a ping.
pub const LINK_PING_INTERVAL: Duration = Duration::from_secs(1);
/// Either end hangs up when it has heard nothing for this long.
pub const LINK_SILENCE_MAX: Duration = Duration::from_secs(5);
/// How soon a worker dials again.
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest message on a link. A federation file with many keysets is the longest.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;
