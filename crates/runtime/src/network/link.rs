//! Decides when a connection moves to QUIC and back, and says how it is doing.

use std::{
    any::Any,
    convert::Infallible,
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use commonware_utils::sync::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::{Instant, sleep},
};

use super::{
    Host, Sink,
    detectors::{CalmDetector, LossDetector, Totals, is_untried},
    limits::{CALM_INTERVAL, OPENING_BYTES, SAMPLE_BYTES, SAMPLE_INTERVAL, SILENCE_TIMEOUT},
    quic::{self, Admissions, Backoff, Connection, End, Incoming, Outgoing, Ticket, Work},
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

/// Counts the links of one runtime that are on QUIC with a known party.
pub(super) type Moved = watch::Sender<usize>;

/// One of that count.
struct Counted<'a>(&'a Moved);

pub(super) enum Side {
    Dialler(Arc<Backoff>),
    Listener(Arc<Admissions>),
}

/// The ways to a connection's halves.
pub(super) struct Handover {
    pub to_sink: mpsc::UnboundedSender<Outgoing>,
    pub to_stream: mpsc::UnboundedSender<Incoming>,
}

struct Shared {
    local: SocketAddr,
    remote: SocketAddr,
    side: Side,
    host: Arc<Host>,
    opening: Mutex<Vec<u8>>,
    ticket: OnceLock<Ticket>,
    /// Until QUIC is allowed.
    handover: Mutex<Option<Handover>>,
    work: Arc<Work>,
    traffic: Notify,
    is_lossy: AtomicBool,
    is_closed: AtomicBool,
    quic: Mutex<Option<quinn::Connection>>,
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
        let Some(handover) = self.0.handover.lock().take() else {
            return false;
        };
        let shared = self.0.clone();
        self.0.host.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = shared.steer(ticket, trust, &handover) => {}
                () = handover.to_sink.closed() => {}
            }
            shared.is_closed.store(true, Relaxed);
            shared.quic.lock().take();
        });
        true
    }

    /// Counts one piece of useful work. Where [`Trust::Earned`] links are too many, the busiest get QUIC.
    pub fn add_work(&self) {
        self.0.work.add(1.0);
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
        host: Arc<Host>,
        handover: Handover,
    ) -> Self {
        Self(Arc::new(Shared {
            local,
            remote,
            side,
            host,
            opening: Mutex::default(),
            ticket: OnceLock::new(),
            handover: Mutex::new(Some(handover)),
            work: Arc::default(),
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

impl<'a> Counted<'a> {
    fn new(moved: &'a Moved) -> Self {
        moved.send_modify(|count| *count += 1);
        Self(moved)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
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

    /// Moves to QUIC and back, as often as the path calls for, until QUIC fails.
    async fn steer(&self, ticket: Ticket, trust: Trust, handover: &Handover) {
        let mut returned = None;
        loop {
            let connection = self.connect(ticket, trust, returned).await;
            let _counted = (trust == Trust::Known).then(|| Counted::new(&self.host.moved));
            let rebuilt_packets = connection.rebuilt_packets();
            let (quinn, began) = (connection.quinn().clone(), Instant::now());
            *self.quic.lock() = Some(quinn.clone());
            let share = |tcp: TcpInfo| f64::from(tcp.resent) / f64::from(tcp.sent.max(1));
            let tcp_loss = self.tcp_info().map_or(0.0, share);
            let (verdicts, mut verdict) = watch::channel(false);
            let calm = async { _ = verdict.wait_for(|is_calm| *is_calm).await };
            let end = tokio::select! {
                end = connection.carry(handover, tcp_loss, calm) => end,
                never = self.judge(quinn, rebuilt_packets, verdicts) => match never {},
            };
            match (end, &self.side) {
                (End::Returned, _) => {}
                (End::Blocked, Side::Dialler(backoff)) => {
                    return backoff.note_failure(self.remote, began.elapsed());
                }
                _ => return,
            }
            self.quic.lock().take();
            self.is_lossy.store(false, Relaxed);
            returned = self.tcp_info();
        }
    }

    /// Keeps saying whether TCP would do as well.
    async fn judge(
        &self,
        quinn: quinn::Connection,
        rebuilt_packets: impl Fn() -> u64,
        verdicts: watch::Sender<bool>,
    ) -> Infallible {
        let mut detector = CalmDetector::default();
        loop {
            sleep(CALM_INTERVAL).await;
            let stats = quinn.stats();
            let totals = Totals {
                packets: stats.udp_tx.datagrams + stats.udp_rx.datagrams,
                lost_packets: stats.path.lost_packets + rebuilt_packets(),
                sent_bytes: stats.udp_tx.bytes,
            };
            // Where the system does not tell of losses, the link would come straight back.
            let observe = |tcp: TcpInfo| detector.observe(totals, stats.path.rtt, tcp.threshold);
            verdicts.send_replace(self.tcp_info().is_some_and(observe));
        }
    }

    /// `returned` is TCP's state when the link last came back from QUIC, if it has.
    async fn connect(&self, ticket: Ticket, trust: Trust, returned: Option<TcpInfo>) -> Connection {
        let mut detector = returned.as_ref().map(LossDetector::after).unwrap_or_default();
        match &self.side {
            Side::Dialler(backoff) => loop {
                tokio::select! {
                    () = self.next_loss(&mut detector) => {}
                    () = self.others_have_moved(), if returned.is_none() => {}
                }
                // A closed port refuses at once, and should be asked no more often than a silent one.
                let pause = sleep(SILENCE_TIMEOUT);
                if backoff.allows(self.remote) {
                    match quic::dial(self.local, self.remote, ticket, trust).await {
                        Ok(connection) => return connection,
                        Err(error) => tracing::debug!(%error, to = %self.remote, "no QUIC"),
                    }
                }
                pause.await;
            },
            Side::Listener(admissions) => {
                let called = admissions.admit(self.local, self.remote, ticket, trust, &self.work);
                tokio::pin!(called);
                tokio::select! {
                    connection = &mut called => connection,
                    () = self.next_loss(&mut detector) => called.await,
                }
            }
        }
    }

    /// Returns if another link of this host is on QUIC while this one's path is still untried.
    /// That path is likely to lose packets too, and the load should not have to find that out.
    async fn others_have_moved(&self) {
        _ = self.host.moved.subscribe().wait_for(|count| *count > 0).await;
        if !self.tcp_info().is_some_and(|tcp| is_untried(&tcp)) {
            std::future::pending().await
        }
    }

    /// Waits until a long path shows loss.
    async fn next_loss(&self, detector: &mut LossDetector) {
        loop {
            self.traffic.notified().await;
            let is_lossy = match self.tcp_info() {
                Some(tcp) => detector.observe(&tcp, Instant::now()),
                // To move a clean link costs some CPU, and to leave a lossy one costs most of the rate.
                None => !self.remote.ip().to_canonical().is_loopback(),
            };
            if is_lossy {
                return self.is_lossy.store(true, Relaxed);
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }
}
