//! The two halves of a connection. Each moves from TCP to QUIC and back by itself, between any two bytes.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BufMut};
use commonware_runtime::{Error, IoBufMut, IoBufs};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    time::timeout,
};

use super::{
    Host, Link,
    limits::{IO_TIMEOUT, OPENING_BYTES, READ_BUFFER_BYTES, UNSENT_BYTES_MAX},
    link::{Handover, Side},
    quic::{Incoming, Outgoing},
};

/// The sending half. After a call that fails or is cancelled, all later ones fail.
pub struct Sink {
    pub(super) link: Link,
    tcp: OwnedWriteHalf,
    quic: Arriving<Outgoing>,
    sent_bytes: u64,
    /// The kernel's congestion control, if we have asked for BBR in its place.
    before_bbr: Option<Vec<u8>>,
    is_broken: bool,
    host: Arc<Host>,
}

/// The receiving half. After a call that fails or is cancelled, all later ones fail.
pub struct Stream {
    source: BufReader<Source>,
    is_broken: bool,
    host: Arc<Host>,
}

struct Source {
    link: Link,
    tcp: OwnedReadHalf,
    quic: Arriving<Incoming>,
    received_bytes: u64,
}

/// One half's part of a QUIC connection, while there is one.
struct Arriving<T> {
    here: Option<T>,
    later: mpsc::UnboundedReceiver<T>,
}

pub(super) fn split(
    tcp: TcpStream,
    remote: SocketAddr,
    side: Side,
    host: Arc<Host>,
) -> io::Result<(Sink, Stream)> {
    // These fail only for a connection that is gone, which its first read will show.
    _ = tcp.set_nodelay(true);
    // A closed connection then holds no memory or port.
    _ = tcp.set_zero_linger();
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&tcp).set_tcp_notsent_lowat(UNSENT_BYTES_MAX);

    let (to_sink, outgoing) = mpsc::unbounded_channel();
    let (to_stream, incoming) = mpsc::unbounded_channel();
    let handover = Handover { to_sink, to_stream };
    let link = Link::new(tcp.local_addr()?, remote, side, host.clone(), handover);
    let (read, write) = tcp.into_split();
    let source = Source {
        link: link.clone(),
        tcp: read,
        quic: Arriving { here: None, later: incoming },
        received_bytes: 0,
    };
    let stream = Stream {
        source: BufReader::with_capacity(READ_BUFFER_BYTES, source),
        is_broken: false,
        host: host.clone(),
    };
    let sink = Sink {
        link,
        tcp: write,
        quic: Arriving { here: None, later: outgoing },
        sent_bytes: 0,
        before_bbr: None,
        is_broken: false,
        host,
    };
    Ok((sink, stream))
}

impl<T> Arriving<T> {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<&mut T> {
        // A task that has used up its turn is told to wait, and must not read TCP too far meanwhile.
        if self.here.is_none() {
            self.here = match self.later.try_recv() {
                Ok(it) => Some(it),
                Err(_) => ready!(self.later.poll_recv(context)),
            };
        }
        self.here.as_mut().map_or(Poll::Pending, Poll::Ready)
    }
}

impl Sink {
    async fn write(&mut self, mut bytes: IoBufs) -> io::Result<()> {
        if self.sent_bytes < OPENING_BYTES as u64 {
            self.link.note_sent(bytes.clone().coalesce().as_ref());
        }
        while bytes.has_remaining() {
            self.quic.here.take_if(|quic| quic.is_recalled());
            if let Some(quic) = &mut self.quic.here {
                return quic.write(self.sent_bytes, bytes).await;
            }
            self.ask_for_bbr_while_lossy();
            tokio::select! {
                biased;
                () = std::future::poll_fn(|context| self.quic.poll(context).map(drop)) => {}
                written = self.tcp.write_buf(&mut bytes) => {
                    self.link.count(&mut self.sent_bytes, written?);
                }
            }
        }
        Ok(())
    }

    /// On a clean path BBR is slower than the usual choice, since it stops now and then to measure.
    fn ask_for_bbr_while_lossy(&mut self) {
        #[cfg(target_os = "linux")]
        if self.link.is_lossy() != self.before_bbr.is_some() {
            let socket = SockRef::from(self.tcp.as_ref());
            let wanted = self.before_bbr.take().unwrap_or_else(|| {
                self.before_bbr = Some(socket.tcp_congestion().unwrap_or_default());
                b"bbr".to_vec()
            });
            // Most kernels refuse an ordinary user.
            let _ = socket.set_tcp_congestion(&wanted);
        }
    }
}

impl commonware_runtime::Sink for Sink {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let sent = async {
            if std::mem::replace(&mut self.is_broken, true) {
                return Err(Error::Closed);
            }
            let bytes = bytes.into();
            let len = bytes.len() as u64;
            let written = timeout(IO_TIMEOUT, self.write(bytes)).await;
            written.map_err(|_| Error::Timeout)?.map_err(|_| Error::SendFailed)?;
            self.host.counters.sent_bytes.inc_by(len);
            self.is_broken = false;
            Ok(())
        };
        let sent = sent.await;
        if sent.is_err() {
            _ = self.tcp.shutdown().await;
        }
        sent
    }
}

impl commonware_runtime::Stream for Stream {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        if std::mem::replace(&mut self.is_broken, true) {
            return Err(Error::Closed);
        }
        let read = async {
            let mut bytes = IoBufMut::with_capacity(len).limit(len);
            while bytes.has_remaining_mut() {
                if !matches!(self.source.read_buf(&mut bytes).await, Ok(1..)) {
                    return Err(Error::RecvFailed);
                }
            }
            Ok(bytes.into_inner())
        };
        let bytes = timeout(IO_TIMEOUT, read).await.map_err(|_| Error::Timeout)??;
        self.source.get_ref().link.note_received(bytes.as_ref());
        self.host.counters.received_bytes.inc_by(len as u64);
        self.is_broken = false;
        Ok(bytes.freeze().into())
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        let buffered = self.source.buffer();
        &buffered[..buffered.len().min(max_len)]
    }
}

impl AsyncRead for Source {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { link, tcp, quic, received_bytes } = self.get_mut();
        let (before, mut tcp_left) = (buffer.filled().len(), u64::MAX);
        if let Poll::Ready(Incoming { tcp_bytes, stream, .. }) = quic.poll(context) {
            tcp_left = tcp_bytes.saturating_sub(*received_bytes);
            if tcp_left == 0 {
                if stream.poll_read_buf(context, buffer)?.is_pending() {
                    // What comes over TCP is its end, or follows the stream's.
                    return match ready!(tcp.poll_peek(context, &mut ReadBuf::new(&mut [0])))? {
                        0 => Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into())),
                        _ => Poll::Pending,
                    };
                }
                if let Some(ended) = quic.here.take_if(|_| buffer.filled().len() == before) {
                    _ = ended.drained.send(());
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                return Poll::Ready(Ok(()));
            }
        }
        ready!(Pin::new(&mut tcp.take(tcp_left)).poll_read(context, buffer))?;
        link.count(received_bytes, buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}
