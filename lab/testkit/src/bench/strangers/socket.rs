//! A stranger's TCP connection. The runtime's own cannot choose the address that it calls from.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use commonware_runtime::{Error, IoBufs, Sink, Stream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{
        TcpSocket, lookup_host,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

use crate::bench::limits::STRANGER_SEND_BUFFER_BYTES;

pub struct Writer(OwnedWriteHalf);

pub struct Reader(BufReader<OwnedReadHalf>);

/// Calls `guardian` for the part `strangers-number`.
///
/// On loopback each part has an address of its own, after the gateways' 127.0.0.1. Elsewhere it
/// has `source`, or else its machine's.
pub async fn connect(
    number: u8,
    source: Option<Ipv4Addr>,
    guardian: &str,
) -> io::Result<(Writer, Reader)> {
    let guardian = lookup_host(guardian).await?.find(SocketAddr::is_ipv4);
    let guardian = guardian.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = TcpSocket::new_v4()?;
    let loopback = guardian.ip().is_loopback().then_some(Ipv4Addr::new(127, 0, 0, 2 + number));
    if let Some(source) = loopback.or(source) {
        socket.bind((source, 0).into())?;
    }
    socket.set_send_buffer_size(STRANGER_SEND_BUFFER_BYTES)?;
    let stream = socket.connect(guardian).await?;
    stream.set_nodelay(true)?;
    // Closing resets it, so a flood ends when its fault does, and uses up no ports.
    stream.set_zero_linger()?;
    let (reader, writer) = stream.into_split();
    Ok((Writer(writer), Reader(BufReader::new(reader))))
}

impl Sink for Writer {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        self.0.write_all_buf(&mut bytes.into()).await.map_err(|_| Error::SendFailed)
    }
}

impl Stream for Reader {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let mut bytes = vec![0; len];
        self.0.read_exact(&mut bytes).await.map_err(|_| Error::RecvFailed)?;
        Ok(bytes.into())
    }

    fn peek(&self, len_max: usize) -> &[u8] {
        let buffered = self.0.buffer();
        &buffered[..buffered.len().min(len_max)]
    }
}
