//! Every timeout and bound of the transport.
//!
//! The timeouts let connections form and last while every packet takes 5 s one way.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use commonware_utils::{NZU32, NZUsize};

/// A handshake is three messages, one after another.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

/// Covers resolving a name, connecting and the handshake.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(30);

/// A client calls a name's next address when the last has not answered for this long.
pub const ADDRESS_HEAD_START: Duration = Duration::from_millis(250);

/// How many of a name's addresses it calls.
pub const ADDRESSES_RACED_MAX: usize = 16;

/// How often a guardian shows each peer that it is alive.
pub const PING_INTERVAL: Duration = Duration::from_secs(1);

/// A peer's connection that has carried nothing for this long, not even a ping, is replaced.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// So much of a longer message ends a silence too. A connection thus needs 13 kbit/s.
pub const SIGN_OF_LIFE_BYTES: usize = 16 << 10;

/// A missing peer is dialled again after one and a half times this long.
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(200);

/// Guardians that start together find each other's ports closed at first. So a start's first so many
/// dials to each peer come sooner,
pub const FIRST_DIALS: usize = 8;

/// after one to two times this long.
pub const FIRST_DIALS_INTERVAL: Duration = Duration::from_millis(40);

/// The pause between dials to different peers, so that reaching thirty takes 0.3 s.
pub const DIAL_SPACING: Duration = Duration::from_millis(10);

/// A ban is short, because a repaired guardian may be needed for the quorum.
pub const BAN_DURATION: Duration = Duration::from_secs(10);

/// Messages waiting for one peer, at each of the two priorities. More are dropped.
pub const PEER_QUEUE_MESSAGES_MAX: NonZeroUsize = NZUsize!(512);

/// How far the reading of a peer's connection may run ahead of its rate.
pub const PEER_READ_BURST: Duration = Duration::from_millis(20);

/// How fast one peer's connection is read, since even junk has to be decrypted. An honest peer's
/// lane, answers and segments come to less.
pub const PEER_READ_BYTES_PER_S: u64 = 160 << 20;

/// Waiting messages that are encrypted together and written in one system call.
pub const WRITE_BATCH_MESSAGES_MAX: NonZeroUsize = NZUsize!(16);

/// Calls to the peers' port that have yet to knock. A newer one pushes out the oldest.
pub const UNKNOWN_CALLERS_MAX: usize = 1_024;

/// Each peer's latest knocks, which are refused if they come again.
pub const KNOCKS_REMEMBERED: usize = 1_024;

/// A peer may begin one handshake in each [`REDIAL_INTERVAL`], and save up this many.
pub const HANDSHAKE_BURST: NonZeroU32 = NZU32!(4);

/// What one peer can hold open at that rate, until they time out.
pub const HANDSHAKES_OPEN_PER_PEER: u32 =
    HANDSHAKE_BURST.get() + (HANDSHAKE_TIMEOUT.as_millis() / REDIAL_INTERVAL.as_millis()) as u32;

/// How often the log says that one peer, or any caller, speaks another version.
pub const MISMATCH_REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// Gateways and workers whose connections `harbormint status` lists.
pub const CLIENT_LINKS_SHOWN_MAX: usize = 32;

// The policer.

/// A muting is short, because a repaired guardian may be needed for the quorum. A cheat that
/// offends again each time costs one failed check in this long.
pub const MUTE_DURATION: Duration = Duration::from_secs(5);

/// How much of its time on a channel a peer may save up, for what piles up during a pause.
pub const ALLOWANCE_SAVED_MAX: Duration = Duration::from_secs(1);

/// A waiting message counts as at least this much, so that one bound covers bytes and messages.
pub const QUEUED_MESSAGE_BYTES_MIN: usize = 256;

// Fair shares.

/// Earnings fade at the rate that would use them up in this time.
pub const EARNINGS_LIFE: Duration = Duration::from_secs(5);

/// A budget halves all sources' counts of useful work when they add up to this. At 15,000 requests a
/// second that is every 9 s.
pub const WEIGHTS_MAX: u64 = 1 << 18;

/// How far out of order useful work may be shown, and still be rewarded.
pub const REWARDS_REMEMBERED: usize = 1 << 18;

/// The unfinished work that a budget has paid for is one part in this many of what it gives in a second.
pub const RUNNING_PARTS: u32 = 10;

/// The same for HTTP. Its work waits for nothing but a thread, first come first served, and a call waits
/// behind all of it at each of its dozen steps.
pub const HTTP_RUNNING_PARTS: u32 = 500;

/// A quota is overfull while evicted holders still hold over one part in this many of it.
pub const LEAVING_PARTS: usize = 8;

/// One part in this many of a room may be excused for useful work,
pub const EXCUSED_PARTS: usize = 2;

/// and one in this many for wear. In a room that was all excused, any newcomer would hold the most.
pub const EXCUSED_WEAR_PARTS: usize = 4;

// HTTP.

/// Connections that may wait to be accepted.
pub const LISTEN_BACKLOG: u32 = 4_096;

/// Connections that are accepted, let in or turned away before other tasks get a turn.
pub const ACCEPTED_IN_ONE_GO: usize = 512;

/// How many may be on their way through a door, for each thread, at least.
pub const PLACES_PER_THREAD: usize = 8;

/// It may become so many times more,
pub const PLACES_GROWTH_MAX: usize = 32;

/// while the way in takes less than this. A longer time makes each step of a call slower in an
/// overload, and a shorter one leaves the threads of a virtual machine idle.
pub const PLACE_TIME: Duration = Duration::from_millis(30);

/// One connection in this many may be waiting at the door.
pub const LINE_PARTS: usize = 8;

/// Nobody is turned away from a line that is no longer than this.
pub const LINE_MIN: usize = 32;

/// Of so many calls that have waited too long in their socket, one is let in. Refusing the others
/// costs a gateway less than serving that one.
pub const LATE_CALLS_PER_ENTRY: u64 = 8;

/// A door forgets all debts this often.
pub const DEBT_MEMORY: Duration = Duration::from_secs(10);

/// How many visits a useful one makes up for. Members who share an address also come only to look.
pub const DEBT_PER_REWARD: i32 = 4;

/// So many of a connection's first calls do not wait at the door again, and are never turned away there.
pub const VISIT_CALLS: u32 = 8;

/// They are also paid for in advance while its source's debt is at most this.
pub const VISIT_DEBT_MAX: u32 = 64;

/// Connections that have been thrown out and are not yet closed.
pub const CLOSING_MAX: usize = 32;

/// How long such a connection stays open for its calls' errors to be written. It is short, since a
/// newcomer may be waiting for the socket.
pub const FAREWELL: Duration = Duration::from_millis(2);

/// The pause after the system has failed to accept a connection.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A connection with no call under way is closed after one to two times this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A request line with its headers, and what HTTP/1.1 reads at a time.
pub const HEAD_BYTES_MAX: usize = 16 << 10;

/// What a connection pays for at a time, before it is read.
pub const READ_BYTES_PREPAID: usize = 8 << 10;

/// What the same price buys of HTTP/2, if it is not paid from earnings. Ten bytes of that make a
/// frame, and one a header.
pub const READ_BYTES_DENSE: usize = 1 << 10;

/// A shorter read counts as this long, for its system call.
pub const READ_BYTES_MIN: usize = 512;

/// What HTTP/2 gathers for one write. A usual request or answer fits.
pub const GATHERED_BYTES_MAX: usize = 4 << 10;

/// Calls under way on one HTTP/2 connection.
pub const STREAMS_MAX: u32 = 1_024;

/// What one HTTP/2 connection may send ahead of our reading.
pub const WINDOW_BYTES: u32 = 256 << 10;

/// What a call or an answer is taken to cost in memory, apart from its headers and body.
pub const CALL_BYTES: usize = 4 << 10;

/// A page this long is paid for before it is made,
pub const PAGE_BYTES_MIN: usize = 4 << 10;

/// for so many paths. Only the reserve has more, and it prices them itself.
pub const PAGES_MAX: usize = 64;

/// What a header or a piece of a body is taken to cost, apart from its bytes.
pub const PIECE_BYTES: usize = 128;

/// What an HTTP/1.1 connection's buffers count as.
pub const HTTP1_BYTES: usize = 16 << 10;

/// The same for a new HTTP/2 connection, with a head that is half decoded.
pub const HTTP2_BYTES: usize = 64 << 10;

/// Its tables grow with use and never shrink. So it also counts all that it has read, this much for
/// each call,
pub const WEAR_BYTES_PER_CALL: usize = 1 << 10;

/// and this much at most. That is over half of what the tables for [`STREAMS_MAX`] calls can take,
/// with the buffers that remembered headers point into.
pub const WEAR_BYTES_MAX: usize = 1_280 << 10;

/// Sources whose connections' buffers count as no more than this make way by age alone.
pub const MODEST_BYTES: usize = 256 << 10;

/// What TLS adds to a connection's buffers.
pub const TLS_BYTES: usize = 16 << 10;

/// What a TLS handshake counts as while it lasts: the largest message that rustls will gather.
pub const TLS_HANDSHAKE_BYTES: usize = 64 << 10;

/// What TLS holds for a client that does not read.
pub const TLS_UNSENT_BYTES_MAX: usize = 16 << 10;

/// How often a server looks whether its certificate has been renewed.
pub const TLS_READ_INTERVAL: Duration = Duration::from_secs(1);

/// A port that serves only metrics has few callers.
pub const METRICS_CONNECTIONS_MAX: usize = 16;
