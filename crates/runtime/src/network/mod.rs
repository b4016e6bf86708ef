//! The real network: TCP connections, which move to QUIC when they lose packets.
//!
//! TCP is the cheapest way to carry bytes on a clean path. But its usual congestion control takes
//! every lost packet for a full link, and at 80 ms and 0.1% loss carries under 6 Mbit/s.
//!
//! Every connection begins on TCP, so strangers meet nothing else. Once its user has a reason to
//! trust the other side, it calls [`Link::allow_quic`]. If the connection then loses a packet, or
//! is new while others have:
//!
//! 1. Each end that sees loss asks its kernel for BBR, which helps where the rest fails.
//! 2. The end that dialled calls the same port over UDP, and is let in at the [`quic::Door`].
//! 3. Each end tells the other how many bytes it has written to TCP, and writes the rest to QUIC.
//! 4. Once both have long seen no loss, each ends its stream and goes on over TCP.
//!
//! Users see one stream of bytes throughout. They encrypt and authenticate it themselves, so no
//! security claim rests on QUIC's TLS. The TCP connection stays open, because the kernel closes it
//! at once when a process dies. If either fails, the user dials again. See journal/quic.md.

mod detectors;
mod halves;
mod limits;
mod link;
mod quic;
mod tcp_info;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use commonware_runtime::{
    Error, Metrics,
    telemetry::metrics::{Counter, MetricsExt as _},
};
use tokio::{
    net::{TcpListener, TcpStream, lookup_host},
    runtime::Handle,
    time::timeout,
};

pub use self::{
    halves::{Sink, Stream},
    link::{Link, LinkReport, Transport, Trust},
};
use self::{
    limits::CONNECT_TIMEOUT,
    link::{Moved, Side},
    quic::{Admissions, Backoff, Door},
};

/// One runtime's sockets. What it has bound or dialled runs QUIC on that runtime's threads.
pub struct Network {
    host: Arc<Host>,
    backoff: Arc<Backoff>,
}

/// A TCP port, and the UDP port of the same number.
pub struct Listener {
    tcp: TcpListener,
    door: Option<Door>,
    admissions: Arc<Admissions>,
    host: Arc<Host>,
}

/// What all connections of a [`Network`] share.
struct Host {
    runtime: Handle,
    counters: Counters,
    moved: Moved,
}

struct Counters {
    accepted: Counter,
    dialled: Counter,
    received_bytes: Counter,
    sent_bytes: Counter,
}

impl Network {
    /// `root` is the first context of the runtime on which this is called.
    pub(crate) fn new(root: &impl Metrics) -> Self {
        // With the names and texts of commonware's own network, the registry returns its counters.
        let counter = |name, help| root.counter(format!("runtime_{name}"), help);
        let counters = Counters {
            accepted: counter("inbound_connections", "Number of connections created by dialing us"),
            dialled: counter(
                "outbound_connections",
                "Number of connections created by dialing others",
            ),
            received_bytes: counter(
                "inbound_bandwidth",
                "Bandwidth used by receiving data from others",
            ),
            sent_bytes: counter("outbound_bandwidth", "Bandwidth used by sending data to others"),
        };
        let host = Host { runtime: Handle::current(), counters, moved: Moved::new(0) };
        Self { host: Arc::new(host), backoff: Arc::default() }
    }
}

impl commonware_runtime::Network for Network {
    type Listener = Listener;

    async fn bind(&self, address: SocketAddr) -> Result<Listener, Error> {
        let tcp = TcpListener::bind(address).await.map_err(|_| Error::BindFailed)?;
        let (address, _entered) = (tcp.local_addr()?, self.host.runtime.enter());
        let door = Door::open(address).inspect_err(|error| {
            tracing::warn!("cannot listen on UDP {address}, so calls there stay on TCP: {error}");
        });
        Ok(Listener { tcp, door: door.ok(), admissions: Arc::default(), host: self.host.clone() })
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        let connected = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await;
        let tcp = connected.map_err(|_| Error::Timeout)?.map_err(|_| Error::ConnectionFailed)?;
        self.host.counters.dialled.inc();
        let side = Side::Dialler(self.backoff.clone());
        Ok(halves::split(tcp, address, side, self.host.clone())?)
    }
}

impl commonware_runtime::Resolver for Network {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        let found = lookup_host((host, 0)).await;
        let found = found.map_err(|error| Error::ResolveFailed(error.to_string()))?;
        Ok(found.map(|address| address.ip()).collect())
    }
}

impl commonware_runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    /// Calls over UDP are answered meanwhile, so a flood of them takes no more than this one task.
    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        let (tcp, address) = loop {
            let udp = async { self.door.as_ref()?.answer(&self.admissions).await.ok() };
            tokio::select! {
                biased;
                accepted = self.tcp.accept() => break accepted.map_err(|_| Error::Closed)?,
                Some(()) = udp => {}
            }
        };
        self.host.counters.accepted.inc();
        let side = Side::Listener(self.admissions.clone());
        let (sink, stream) = halves::split(tcp, address, side, self.host.clone())?;
        Ok((address, sink, stream))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }
}
