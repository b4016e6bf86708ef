//! Every timeout and bound of the real network, but for those of the congestion window.

use std::time::Duration;

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// A read or a write that takes longer ends the connection.
pub const IO_TIMEOUT: Duration = Duration::from_secs(60);

pub const READ_BUFFER_BYTES: usize = 64 << 10;

/// What a connection takes beyond what it may send at once. Anything more waits with its user, who
/// can still put an urgent message first.
pub const UNSENT_BYTES_MAX: u32 = 64 << 10;

// When to move.

/// The kernel is asked about a connection after this much traffic, so an idle one costs nothing,
pub const SAMPLE_BYTES: u64 = 4 << 10;

/// and no more often than this.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// A path is lossy if it loses a packet within this many of its first, or of its last loss. With one
/// loss in this many, CUBIC still carries 30 Mbit/s at 80 ms.
pub const LOSSY_PACKETS: u32 = 20_000;

/// TCP also sends a packet again if the other host has only paused. That host says so within this time.
pub const DOUBT_TIMEOUT: Duration = Duration::from_millis(500);

/// On a shorter path, TCP recovers from a loss before it matters.
pub const ROUND_TRIP_MIN: Duration = Duration::from_millis(5);

/// A path with larger segments is not the internet, and QUIC's small packets would cost many times as much.
pub const SEGMENT_BYTES_MAX: u32 = 1_500;

/// A link goes back to TCP after this many packets without a loss. At 0.1% loss, 50 would have been lost.
pub const CALM_PACKETS: u64 = 50_000;

/// It looks this often.
pub const CALM_INTERVAL: Duration = Duration::from_secs(2);

// QUIC.

/// The dialler's first bytes, which name the connection at the UDP port. They include a fresh key or nonce.
pub const OPENING_BYTES: usize = 96;

/// A handshake or a connection that hears nothing for this long has failed.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Jitter of more than this is taken for a queue.
pub const QUEUE_MAX: Duration = Duration::from_millis(25);

/// UDP is throttled if QUIC loses this share of its packets beyond twice what TCP lost on that path,
pub const THROTTLED_LOSS_MIN: f64 = 0.15;

/// and at least so many in one [`SILENCE_TIMEOUT`]. Fewer may be chance.
pub const THROTTLED_PACKETS_MIN: u64 = 10;

/// A host whose QUIC connections keep failing is left on TCP for a time that doubles, up to this.
pub const BACKOFF_MAX: Duration = Duration::from_secs(600);

/// A QUIC connection that has lasted this long shows that UDP works.
pub const STEADY_AFTER: Duration = Duration::from_secs(60);

/// What may be under way in each direction with a party that the operator knows,
pub const KNOWN_WINDOW_BYTES: u32 = 8 << 20;

/// and with any other. It carries 60 Mbit/s at 80 ms while packets are sent three times.
pub const EARNED_WINDOW_BYTES: u32 = 2 << 20;

/// How many of those others may use QUIC at one port,
pub const EARNED_LINKS_MAX: usize = 32;

/// and how many of them from one IPv4 address or IPv6 /48.
pub const EARNED_LINKS_PER_SOURCE_MAX: usize = 4;

/// Beyond that, a link takes the place of one that it has outworked so many times. Equals cut nobody off.
pub const OUTWORK_TIMES: f64 = 2.0;

/// A piece of work fades to a third in this time.
pub const WORK_LIFE: Duration = Duration::from_secs(5);

/// Asked for each link's UDP socket. The kernel grants at most `net.core.rmem_max`.
pub const SOCKET_BYTES: usize = 4 << 20;

/// One acknowledgement answers this many packets, since each costs a system call at both ends,
pub const PACKETS_PER_ACK: u32 = 10;

/// unless that takes this long. It is well below what the window takes for a queue.
pub const ACK_DELAY_MAX: Duration = Duration::from_millis(8);
