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
