//! Every timeout and bound of the ceremony.

use std::num::NonZeroU32;
use std::time::Duration;

use commonware_utils::NZU32;

/// The largest message is a guardian's logs: about 200 KiB with 31 guardians.
pub const FRAME_BYTES_MAX: u32 = 256 << 10;

/// To or from one guardian: a frame each tick, and room for one more each round.
pub const FRAMES_PER_S_MAX: NonZeroU32 = NZU32!(20);

/// How often one guardian may make the others start over. This also bounds how many random keys
/// cheats can look at and throw away.
pub const RESTARTS_MAX: usize = 100;

/// How often a guardian tells the others where it stands.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// How often a message is sent again until it is acknowledged.
pub const RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// How often the log says whom we are waiting for.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// How long a guardian that has finished waits for the others to acknowledge its signature.
pub const LEAVE_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a guardian repeats its last word before it hangs up.
pub const FAREWELL_DURATION: Duration = Duration::from_millis(500);

/// How long the stopped network may take to give up its port.
pub const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
