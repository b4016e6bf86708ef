//! The sizes and times of this engine. They are here so that it can be removed whole.

use std::time::Duration;

use crate::limits::{BATCH_WEIGHT_BYTES_MIN, GUARDIANS_MAX, LANE_WINDOW_BYTES};

// All guardians must agree on the next six.

/// A session ends when this many of its rounds are ordered. The library keeps all of it in memory.
pub const SESSION_ROUNDS: usize = 256;
/// The next session starts this many rounds earlier, so that it is at speed when it takes over.
pub const OVERLAP_ROUNDS: usize = 16;
/// No unit has a higher round. Ordering normally trails the newest round by four.
pub const ROUND_MAX: u16 = 4 * SESSION_ROUNDS as u16;
/// The batches that one unit claims, over all lanes.
pub const UNIT_BATCHES_MAX: usize = 768;
/// The claims in one unit. A unit's parents must fit in one message.
pub const CLAIMS_BYTES_MAX: usize = 4 + 36 * UNIT_BATCHES_MAX + 61 * GUARDIANS_MAX;
/// One guardian's claims on one lane that count and are not yet ordered: two windows.
pub const OPEN_CLAIMS_MAX: usize = 2 * LANE_WINDOW_BYTES / BATCH_WEIGHT_BYTES_MIN;

/// The least time between our units. Between distant guardians the network sets the pace instead.
pub const UNIT_GAP: Duration = Duration::from_millis(15);
/// The sessions that run at once.
pub const SESSIONS_MAX: u64 = 3;
/// Messages that wait for a session.
pub const SESSION_MESSAGES_MAX: usize = 1024;
/// Messages kept for a session that has not started here yet.
pub const EARLY_MESSAGES_MAX: usize = 128;
/// Units in one answer. Their bytes are bounded too.
pub const ANSWER_UNITS_MAX: usize = 512;
/// An answer ends with the unit that takes it past this.
pub const ANSWER_BYTES_TARGET: usize = 512 << 10;
/// A guardian that trails by more rounds asks for units in bulk.
pub const LAG_ROUNDS_MAX: u16 = 4;
/// The least time between two such requests. Peers answer twice as often.
pub const PULL_GAP: Duration = Duration::from_millis(120);
/// The least time between two writes of batches that are not ordered yet.
pub const STOW_GAP: Duration = Duration::from_millis(4);
/// When the library asks again for a unit, or sends again one that nothing has followed.
pub const RETRY_GAP: Duration = Duration::from_millis(150);
