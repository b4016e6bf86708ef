//! The rig's own bounds. A cheat must not hurt itself more than its victims.

use std::time::Duration;

use harbormint_transport::policer::MUTE_DURATION;

/// How often each attacker may act unprompted.
pub const TICK: Duration = Duration::from_millis(20);

/// How many ticks pass between two attempts to mend a spoiled lane.
pub const MEND_TICKS: u64 = 25;

/// Batches in one side lane. After a lost one, the rest are in vain.
pub const SIDE_LANE_BATCHES_MAX: u64 = 16;

/// Letters that wait to be sent. More are dropped.
pub const LETTERS_MAX: usize = 4096;

/// Queries that wait for one other guardian. More are dropped.
pub const QUERIES_MAX: usize = 256;

/// Replies that wait for one client.
pub const REPLIES_MAX: usize = 16;

/// The time between two lures. A victim mutes the leader, and several at once would end its term.
pub const LURE_GAP: Duration = MUTE_DURATION.saturating_add(Duration::from_millis(500));

/// Proposals whose rivals are remembered.
pub const RIVALS_MAX: usize = 256;
