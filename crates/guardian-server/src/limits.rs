//! Every bound and delay of the process and its pages.

use std::time::Duration;

/// What a connection takes that is not counted, half of it in a buffer that the runtime fixes.
pub const SESSION_UNCOUNTED_BYTES: usize = 128 << 10;
/// Clients connected at once, if the system and the memory allow as many. The longest silent makes way.
pub const SESSIONS_MAX: usize = 8_192;
/// Between two checks that the disk answers.
pub const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// With a lower limit on open files, clients could take the guardian's own, so it does not start.
pub const DESCRIPTORS_MIN: usize = 512;
/// Descriptors that no client gets: those of the segments, the journals and the peers.
pub const OWN_DESCRIPTORS: usize = 384;
/// What sessions may take of each core's second without having earned it.
pub const FREE_TIME_PER_CORE: Duration = Duration::from_micros(62_500);
/// Connections to the status pages,
pub const HTTP_CONNECTIONS_MAX: usize = 1024;
/// what their calls and answers may hold,
pub const HTTP_BYTES_MAX: usize = 64 << 20;
/// and the time that they may take.
pub const HTTP_TIME_PER_SECOND: Duration = Duration::from_millis(100);
/// How many points the dashboard's charts keep.
pub const SAMPLES_MAX: usize = 600;
/// They also keep a day by the minute,
pub const MINUTES_MAX: usize = 24 * 60;
/// of which it takes this much to say when the disk will be full.
pub const FORECAST_MINUTES_MIN: usize = 30;
/// With fewer days to go, `status` warns.
pub const DISK_DAYS_MIN: u64 = 14;
/// A look waits so long for a guardian's client port, which leaves time to repeat a lost packet.
pub const CLIENT_PORT_TIMEOUT: Duration = Duration::from_secs(2);
/// While somebody looks, guardians are asked for their versions, and their ports tried, this often.
pub const VERSIONS_AGE_MAX: Duration = Duration::from_secs(5);
/// A look waits so long for their answers,
pub const VERSIONS_WAIT_MAX: Duration = Duration::from_millis(300);
/// and takes none that is longer.
pub const VERSION_BYTES_MAX: usize = 64;
/// The least time between two polls for the reserve's mirror, so that a busy reserve's commits share a sync.
pub const MIRROR_POLL_GAP: Duration = Duration::from_millis(10);
/// How often peers are asked for that mirror while the reserve is away, until all have answered.
pub const MIRROR_REFILL_GAP: Duration = Duration::from_secs(5);
/// How often all of that mirror is read, since nothing else would notice rot in an old record.
pub const MIRROR_SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// How often the reserve is asked for the mint's balance.
pub const BALANCE_INTERVAL: Duration = Duration::from_secs(2);
/// The pause between calls that ask it about credited deposits, while a full call's worth waits.
pub const INQUIRY_INTERVAL: Duration = Duration::from_millis(100);
/// An older balance is not shown, and nor is the verdict on it.
pub const BALANCE_AGE_MAX: Duration = Duration::from_secs(8);
/// With less disk left, `status` warns. Recent blocks alone may take 3 GB.
pub const DISK_FREE_BYTES_MIN: u64 = 8_000_000_000;
/// With less, requests are turned away. It is room for the lanes under way, and for a checkpoint's tail.
pub const DISK_MARGIN_BYTES: u64 = 1_000_000_000;
/// Each free inode counts for at most this much, so that margin also keeps 1,000 of them.
pub const ROOM_PER_INODE_BYTES: u64 = 1_000_000;
/// `status` warns with more of the machine's or the container's memory in use.
pub const MEMORY_USED_PERCENT_MAX: u64 = 85;
/// Guesses at the password are not slowed, so it has to be long.
pub const PASSWORD_CHARS_MIN: usize = 16;
/// Whoever steals a backup can guess at its passphrase for ever.
pub const PASSPHRASE_CHARS_MIN: usize = 16;
/// A longer name in the list of workers is cut.
pub const WORKER_NAME_CHARS_MAX: usize = 64;
/// The dashboard shows how busy they have been over this many samples,
pub const WORKERS_BUSY_SAMPLES: usize = 10;
/// and above this it says to add one. With f guardians down, each of the rest has two fifths more to do.
pub const WORKERS_BUSY_PERCENT_MAX: u64 = 60;
/// How long a start waits for the process before it to let go of the data folder.
pub const FOLDER_LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a guardian that is told to stop may take to hand over. A container is killed after 10 s.
pub const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a staged program may take to read the options and the keys.
pub const STAGED_CHECK_TIMEOUT: Duration = Duration::from_secs(60);
/// How long after a switch too few guardians may run the new program, before it gives up.
/// One that hangs for as long is ended. A switch waits as long for a guardian that is silent, which may only be restarting.
pub const TRIAL_TIMEOUT: Duration = Duration::from_secs(20);
