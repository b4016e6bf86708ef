//! Decides when a connection moves to QUIC, and says how it is doing.

use std::{
    any::Any,
    convert::Infallible,
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_utils::sync::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
    time::{Instant, sleep},
};

use super::{
    Sink,
    limits::{
        LOSS_MEMORY, OPENING_BYTES, ROUND_TRIP_MIN, SAMPLE_BYTES, SAMPLE_INTERVAL,
        SEGMENT_BYTES_MAX, SILENCE_TIMEOUT,
    },
    quic::{self, Admissions, Backoff, Connection, Incoming, Outgoing, Ticket},
    tcp_info::TcpInfo,
};

/// A handle on one connection of the real network. It does not keep the connection open.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

/// Why the other side may reach QUIC's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// It has proved a key that the operator knows.
    Known,
    /// It has done useful work. Anyone can, so such links are few and have less memory.
    Earned,
}

/// How a connection is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    /// What carries it now.
    pub transport: Transport,
    /// Smoothed.
    pub round_trip_ms: u64,
    /// Of a million packets that this end has sent on that transport, how many were lost.
    pub lost_per_million: u64,
}

/// What carries a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it")]
pub enum Transport {
    Tcp,
    Quic,
}

pub(super) enum Side {
    Dialler(Arc<Backoff>),
    Listener(Arc<Admissions>),
}

/// The ways to a connection's halves.
pub(super) struct Handover {
    pub to_sink: oneshot::Sender<Outgoing>,
    pub to_stream: oneshot::Sender<Incoming>,
    pub hung_up: oneshot::Receiver<Infallible>,
}

struct Shared {
    local: SocketAddr,
    remote: SocketAddr,
    side: Side,
    runtime: Handle,
    opening: Mutex<Vec<u8>>,
    ticket: OnceLock<Ticket>,
    /// Until QUIC is allowed.
    handover: Mutex<Option<Handover>>,
    traffic: Notify,
    is_lossy: AtomicBool,
    is_closed: AtomicBool,
    quic: Mutex<Option<quinn::Connection>>,
}

/// Tells a lossy path from one that has lost a packet.
#[derive(Default)]
struct LossDetector {
    counts: [u32; 2],
    last_loss: Option<Instant>,
}

impl Link {
    /// The connection that `sink` writes to, unless it is simulated.
    pub fn of(sink: &impl commonware_runtime::Sink) -> Option<Self> {
        (sink as &dyn Any).downcast_ref::<Sink>().map(|sink| sink.link.clone())
    }

    /// Lets the connection move to QUIC if it loses packets. Returns whether that is news.
    ///
    /// Both ends must call it, each after a handshake in which the dialler has sent something fresh.
    pub fn allow_quic(&self, trust: Trust) -> bool {
        let Some(&ticket) = self.0.ticket.get() else { return false };
        let Some(Handover { to_sink, to_stream, hung_up }) = self.0.handover.lock().take() else {
            return false;
        };
        let shared = self.0.clone();
        self.0.runtime.spawn(async move {
            let carry = async {
                let connection = shared.connect(ticket, trust).await;
                *shared.quic.lock() = Some(connection.quinn().clone());
                let began = Instant::now();
                let share = |tcp: TcpInfo| f64::from(tcp.resent) / f64::from(tcp.sent.max(1));
                let tcp_loss = shared.tcp_info().map_or(0.0, share);
                let has_failed = connection.carry(to_sink, to_stream, tcp_loss).await;
                if let Side::Dialler(backoff) = &shared.side
                    && has_failed
                {
                    backoff.note_failure(shared.remote, began.elapsed());
                }
            };
            tokio::select! {
                biased;
                () = carry => {}
                _ = hung_up => {}
            }
            shared.is_closed.store(true, Relaxed);
            shared.quic.lock().take();
        });
        true
    }

    /// The other side's address.
    pub fn remote(&self) -> SocketAddr {
        self.0.remote
    }

    /// Whether the connection has ended, after [`Self::allow_quic`].
    pub fn is_closed(&self) -> bool {
        self.0.is_closed.load(Relaxed)
    }

    /// `None` if it has ended, or if it is on TCP and the system does not tell.
    pub fn report(&self) -> Option<LinkReport> {
        let quic = self.0.quic.lock().clone();
        let (transport, round_trip, lost, sent) = match quic.map(|it| it.stats().path) {
            Some(path) => (Transport::Quic, path.rtt, path.lost_packets, path.sent_packets),
            None => {
                let tcp = self.0.tcp_info().filter(|_| !self.is_closed())?;
                (Transport::Tcp, tcp.round_trip, tcp.resent.into(), tcp.sent.into())
            }
        };
        let round_trip_ms = round_trip.as_millis() as u64;
        Some(LinkReport {
            transport,
            round_trip_ms,
            lost_per_million: lost * 1_000_000 / sent.max(1),
        })
    }

    pub(super) fn new(
        local: SocketAddr,
        remote: SocketAddr,
        side: Side,
        runtime: Handle,
        handover: Handover,
    ) -> Self {
        Self(Arc::new(Shared {
            local,
            remote,
            side,
            runtime,
            opening: Mutex::default(),
            ticket: OnceLock::new(),
            handover: Mutex::new(Some(handover)),
            traffic: Notify::new(),
            is_lossy: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
            quic: Mutex::default(),
        }))
    }

    pub(super) fn is_lossy(&self) -> bool {
        self.0.is_lossy.load(Relaxed)
    }

    pub(super) fn note_sent(&self, bytes: &[u8]) {
        if matches!(self.0.side, Side::Dialler(_)) {
            self.0.note_opening(bytes);
        }
    }

    pub(super) fn note_received(&self, bytes: &[u8]) {
        if matches!(self.0.side, Side::Listener(_)) {
            self.0.note_opening(bytes);
        }
    }

    /// Adds to the `total` that one half has moved over TCP.
    pub(super) fn count(&self, total: &mut u64, bytes: usize) {
        let before = std::mem::replace(total, *total + bytes as u64);
        if before / SAMPLE_BYTES != *total / SAMPLE_BYTES {
            self.0.traffic.notify_one();
        }
    }
}

impl Shared {
    fn note_opening(&self, bytes: &[u8]) {
        if self.ticket.get().is_none() {
            let mut opening = self.opening.lock();
            let missing = OPENING_BYTES - opening.len();
            opening.extend(bytes.iter().take(missing));
            if opening.len() == OPENING_BYTES {
                self.ticket.get_or_init(|| Ticket::of(&opening));
            }
        }
    }

    fn tcp_info(&self) -> Option<TcpInfo> {
        TcpInfo::of(self.local, self.remote)
    }

    async fn connect(&self, ticket: Ticket, trust: Trust) -> Connection {
        let mut detector = LossDetector::default();
        match &self.side {
            Side::Dialler(backoff) => loop {
                let round_trip = self.next_loss(&mut detector).await;
                // A closed port refuses at once, and should be asked no more often than a silent one.
                let pause = sleep(SILENCE_TIMEOUT);
                if backoff.allows(self.remote) {
                    match quic::dial(self.local, self.remote, ticket, trust, round_trip).await {
                        Ok(connection) => return connection,
                        Err(error) => tracing::debug!(%error, to = %self.remote, "no QUIC"),
                    }
                }
                pause.await;
            },
            Side::Listener(admissions) => {
                let called = admissions.admit(self.local, self.remote.ip(), ticket, trust);
                tokio::pin!(called);
                tokio::select! {
                    connection = &mut called => connection,
                    _ = self.next_loss(&mut detector) => called.await,
                }
            }
        }
    }

    /// Waits until a long path shows loss, and returns its round trip.
    async fn next_loss(&self, detector: &mut LossDetector) -> Duration {
        loop {
            self.traffic.notified().await;
            let round_trip = match self.tcp_info() {
                Some(tcp) => detector.observe(&tcp, Instant::now()).then_some(tcp.least_round_trip),
                // To move a clean link costs some CPU, and to leave a lossy one costs most of the rate.
                None => (!self.remote.ip().to_canonical().is_loopback())
                    .then_some(quic::ROUND_TRIP_GUESS),
            };
            if let Some(round_trip) = round_trip {
                self.is_lossy.store(true, Relaxed);
                return round_trip;
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }
}

impl LossDetector {
    /// Whether this sample shows that the connection would do better on QUIC.
    fn observe(&mut self, tcp: &TcpInfo, now: Instant) -> bool {
        let counts = [tcp.resent, tcp.out_of_order];
        std::mem::replace(&mut self.counts, counts) != counts
            && self.last_loss.replace(now).is_some_and(|last| now - last < LOSS_MEMORY)
            && tcp.least_round_trip >= ROUND_TRIP_MIN
            && tcp.segment_bytes <= SEGMENT_BYTES_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAR: TcpInfo = TcpInfo {
        segment_bytes: 1_448,
        round_trip: Duration::from_millis(80),
        least_round_trip: Duration::from_millis(80),
        sent: 0,
        resent: 0,
        out_of_order: 0,
    };

    /// Each sample is its second, and the segments resent and received out of order so far.
    fn verdicts<const N: usize>(path: TcpInfo, samples: [(u64, u32, u32); N]) -> [bool; N] {
        let (mut detector, start) = (LossDetector::default(), Instant::now());
        samples.map(|(second, resent, out_of_order)| {
            let now = start + Duration::from_secs(second);
            detector.observe(&TcpInfo { resent, out_of_order, ..path }, now)
        })
    }

    #[test]
    fn only_repeated_loss_on_a_long_path_with_small_packets_is_a_reason_to_move() {
        let samples = [(0, 0, 0), (1, 9, 0), (2, 9, 0), (20, 10, 0), (21, 10, 5), (22, 11, 5)];
        assert_eq!(verdicts(FAR, samples), [false, false, false, false, true, true]);
        let near = TcpInfo { least_round_trip: Duration::from_millis(1), ..FAR };
        assert_eq!(verdicts(near, samples), [false; 6]);
        assert_eq!(verdicts(TcpInfo { segment_bytes: 8_948, ..FAR }, samples), [false; 6]);
    }
}
