//! One QUIC connection, on a UDP socket of its own that hears only the other side.

mod backoff;
mod door;
mod parity;
mod permits;
mod room;
mod socket;
mod throttling;
mod tls;
mod window;

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Buf;
use commonware_runtime::IoBufs;
use quinn::{
    AckFrequencyConfig, ConnectionError, ConnectionId, Endpoint, EndpointConfig, RecvStream,
    SendStream, ServerConfig, TokioRuntime, TransportConfig, VarInt,
};
use tokio::{io::AsyncReadExt, sync::oneshot, time::timeout};

use self::socket::Socket;
pub use self::{
    backoff::Backoff,
    door::{Admissions, Door, Ticket},
    permits::Work,
};
use super::{
    Trust,
    limits::{
        ACK_DELAY_MAX, EARNED_WINDOW_BYTES, KEEP_ALIVE_INTERVAL, KNOWN_WINDOW_BYTES,
        PACKETS_PER_ACK, QUEUE_MAX, SILENCE_TIMEOUT, UNSENT_BYTES_MAX,
    },
    link::Handover,
    tcp_info::TcpInfo,
};

/// For the first packets, where TCP has not told.
const ROUND_TRIP_GUESS: Duration = Duration::from_millis(100);

/// The code with which an end closes a connection that is throttled.
const THROTTLED: VarInt = VarInt::from_u32(1);

/// Dropping it closes the connection.
pub struct Connection {
    quinn: quinn::Connection,
    window: Window,
    /// Its share of the port's limits, if it has one.
    permit: Option<Arc<permits::Permit>>,
}

/// This end's stream, which begins with the number of bytes that went over TCP before it.
pub struct Outgoing {
    quinn: quinn::Connection,
    stream: Option<SendStream>,
    window: Window,
    /// What quinn was last told that it may hold.
    buffer_bytes: u64,
    is_recalled: Arc<AtomicBool>,
}

/// The other end's stream, and where in the connection's bytes it begins.
pub struct Incoming {
    pub tcp_bytes: u64,
    pub stream: RecvStream,
    /// To be told when the stream has been read to its end.
    pub drained: oneshot::Sender<()>,
}

/// How a connection ended.
#[derive(Debug, PartialEq, Eq)]
pub enum End {
    /// The link goes on over TCP.
    Returned,
    /// UDP has fallen silent, or is throttled.
    Blocked,
    Failed,
}

/// Makes a connection's congestion controller, which begins with what TCP has learnt of the path.
#[derive(Clone)]
struct Window {
    gauges: Arc<Gauges>,
    bytes_max: u32,
    round_trip: Duration,
    has_queue: bool,
    tcp_bytes: u64,
}

/// What the congestion controller and the socket show each other, and the connection.
#[derive(Debug, Default)]
struct Gauges {
    window_bytes: AtomicU64,
    mtu: AtomicU16,
    sends_parity: AtomicBool,
    rebuilt_packets: AtomicU64,
}

/// Calls the other side of the TCP connection between these addresses.
pub async fn dial(
    local: SocketAddr,
    remote: SocketAddr,
    ticket: Ticket,
    trust: Trust,
) -> io::Result<Connection> {
    let (window, mut config) = (Window::new(trust, TcpInfo::of(local, remote)), tls::client());
    let udp = UdpSocket::bind((local.ip(), 0))?;
    let socket = Socket::connect(udp, remote, None, window.gauges.clone())?;
    config
        .transport_config(transport(&window))
        .initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&ticket.0)));
    let call = endpoint(socket, None)?.connect_with(config, remote, tls::NAME);
    Ok(Connection { quinn: call.map_err(io::Error::other)?.await?, window, permit: None })
}

/// Takes one call, whose first datagram the door has read.
async fn answer(udp: UdpSocket, call: door::Call, window: Window) -> io::Result<Connection> {
    let socket = Socket::connect(udp, call.caller, Some(call.datagram), window.gauges.clone())?;
    let mut config = tls::server();
    config
        .transport_config(transport(&window))
        .migration(false)
        .max_incoming(1)
        .incoming_buffer_size_total(UNSENT_BYTES_MAX.into());
    let endpoint = endpoint(socket, Some(config))?;
    let handshake = async {
        let call = endpoint.accept().await.ok_or(io::ErrorKind::ConnectionAborted)?.accept()?;
        endpoint.set_server_config(None);
        Ok(Connection { quinn: call.await?, window, permit: None })
    };
    timeout(SILENCE_TIMEOUT, handshake).await?
}

fn endpoint(socket: Socket, server: Option<ServerConfig>) -> io::Result<Endpoint> {
    let mut config = EndpointConfig::default();
    // That bit tells a parity from a packet.
    config.grease_quic_bit(false);
    Endpoint::new_with_abstract_socket(config, server, Arc::new(socket), Arc::new(TokioRuntime))
}

fn transport(window: &Window) -> Arc<TransportConfig> {
    let (mut config, mut acks) = (TransportConfig::default(), AckFrequencyConfig::default());
    acks.ack_eliciting_threshold((PACKETS_PER_ACK - 1).into()).max_ack_delay(Some(ACK_DELAY_MAX));
    config
        .congestion_controller_factory(Arc::new(window.clone()))
        .initial_rtt(window.round_trip.min(SILENCE_TIMEOUT / 10))
        .ack_frequency_config(Some(acks))
        .stream_receive_window(window.bytes_max.into())
        .receive_window(window.bytes_max.into())
        .max_concurrent_uni_streams(1_u8.into())
        .max_concurrent_bidi_streams(1_u8.into())
        .datagram_receive_buffer_size(None)
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .max_idle_timeout(Some(SILENCE_TIMEOUT.try_into().expect("it is short")));
    Arc::new(config)
}

impl Connection {
    pub fn quinn(&self) -> &quinn::Connection {
        &self.quinn
    }

    /// Tells how many lost packets this end has rebuilt from parity, of which QUIC may know nothing.
    pub fn rebuilt_packets(&self) -> impl Fn() -> u64 + use<> {
        let gauges = self.window.gauges.clone();
        move || gauges.rebuilt_packets.load(Relaxed)
    }

    /// Hands its streams to the halves, and waits for its end.
    ///
    /// The link goes back to TCP once `calm` has returned at the caller, and then at the other end.
    /// `tcp_loss` is the share of this end's packets that were lost before the move.
    pub async fn carry(
        self,
        handover: &Handover,
        tcp_loss: f64,
        calm: impl Future<Output = ()>,
    ) -> End {
        let is_recalled = Arc::<AtomicBool>::default();
        _ = handover.to_sink.send(Outgoing {
            quinn: self.quinn.clone(),
            stream: None,
            window: self.window.clone(),
            buffer_bytes: 0,
            is_recalled: is_recalled.clone(),
        });
        let carried = async {
            let mut stream = self.quinn.accept_uni().await.ok()?;
            let (tcp_bytes, (drained, is_drained)) =
                (stream.read_u64_le().await.ok()?, oneshot::channel());
            handover.to_stream.send(Incoming { tcp_bytes, stream, drained }).ok()?;
            let (mut say, mut hear) = self.agree(calm).await?;
            is_recalled.store(true, Relaxed);
            is_drained.await.ok()?;
            // Closing discards what is under way. So the caller does it, once both have read all.
            if self.quinn.side().is_client() {
                hear.read_u8().await.ok().map(drop)
            } else {
                say.write_all(&[0]).await.ok()?;
                _ = timeout(SILENCE_TIMEOUT, self.quinn.closed()).await;
                Some(())
            }
        };
        let revoked = async {
            self.permit.as_ref()?.revoked().await;
            Some(())
        };
        let carried = tokio::select! {
            biased;
            Some(()) = revoked => return End::Failed,
            carried = carried => carried,
            _ = self.quinn.closed() => None,
            () = throttling::notice(&self.quinn, tcp_loss) => {
                tracing::info!(to = %self.quinn.remote_address(), "UDP loses too much: back to TCP");
                self.quinn.close(THROTTLED, &[]);
                return End::Blocked;
            }
        };
        match (carried, self.quinn.close_reason()) {
            (Some(()), _) => End::Returned,
            (None, Some(ConnectionError::TimedOut)) => End::Blocked,
            (None, Some(ConnectionError::ApplicationClosed(close)))
                if close.error_code == THROTTLED =>
            {
                End::Blocked
            }
            (None, _) => End::Failed,
        }
    }

    /// Each end in turn sends a byte when it is `calm`, on a stream for that alone.
    async fn agree(&self, calm: impl Future<Output = ()>) -> Option<(SendStream, RecvStream)> {
        let is_caller = self.quinn.side().is_client();
        let stream =
            if is_caller { self.quinn.open_bi().await } else { self.quinn.accept_bi().await };
        let (mut say, mut hear) = stream.ok()?;
        calm.await;
        say.write_all(&[0]).await.ok()?;
        hear.read_u8().await.ok()?;
        Some((say, hear))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.quinn.close(0_u8.into(), &[]);
    }
}

impl Outgoing {
    /// Whether the next bytes belong on TCP. Dropping this then ends its stream, with nothing lost.
    pub fn is_recalled(&self) -> bool {
        self.is_recalled.load(Relaxed)
    }

    /// `tcp_bytes` have been written to TCP, and none will follow until this is recalled.
    pub async fn write(&mut self, tcp_bytes: u64, mut bytes: IoBufs) -> io::Result<()> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            none => {
                let stream = none.insert(self.quinn.open_uni().await?);
                stream.write_all(&tcp_bytes.to_le_bytes()).await?;
                stream
            }
        };
        while bytes.has_remaining() {
            let mut chunk = [bytes.copy_to_bytes(bytes.chunk().len())];
            while !chunk[0].is_empty() {
                // quinn has one limit for what is under way and what is unsent.
                let wanted =
                    self.window.gauges.window_bytes.load(Relaxed) + u64::from(UNSENT_BYTES_MAX);
                if wanted.abs_diff(self.buffer_bytes) > u64::from(UNSENT_BYTES_MAX / 4) {
                    self.quinn.set_send_window(wanted);
                    self.buffer_bytes = wanted;
                }
                stream.write_chunks(&mut chunk).await?;
            }
        }
        Ok(())
    }
}

impl Window {
    fn new(trust: Trust, tcp: Option<TcpInfo>) -> Self {
        let bytes_max = match trust {
            Trust::Known => KNOWN_WINDOW_BYTES,
            Trust::Earned => EARNED_WINDOW_BYTES,
        };
        Self {
            gauges: Arc::default(),
            bytes_max,
            round_trip: tcp.map_or(ROUND_TRIP_GUESS, |it| it.least_round_trip),
            has_queue: tcp.is_some_and(|it| it.round_trip >= it.least_round_trip + QUEUE_MAX),
            tcp_bytes: tcp.map_or(0, |it| u64::from(it.window) * u64::from(it.segment_bytes)),
        }
    }
}
