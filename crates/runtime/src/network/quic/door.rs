//! The UDP port, which keeps strangers' datagrams from QUIC's parser.
//!
//! A caller's first packet has its [`Ticket`] as the connection id. The door compares those bytes,
//! parses nothing, and never replies. For a ticket that is admitted, from the address of its TCP
//! connection, a socket on the same port is connected to the caller, and given that packet. So each
//! link has a buffer of its own in the kernel, which a flood at the door cannot fill.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use commonware_utils::sync::Mutex;
use socket2::{Domain, Socket, Type};
use tokio::{net::UdpSocket, sync::mpsc};

use super::{
    Connection, Window,
    permits::{Permits, Work},
};
use crate::network::{Trust, limits::SEGMENT_BYTES_MAX, tcp_info::TcpInfo};

/// The longest connection id that QUIC allows.
const TICKET_BYTES: usize = 20;

/// A long header's flags, version and length of the id: RFC 9000, section 17.2.
const TICKET_OFFSET: usize = 1 + 4 + 1;

/// Names a TCP connection. Only its ends, and those on the path between them, know it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub(super) [u8; TICKET_BYTES]);

pub struct Door(UdpSocket);

/// A first packet with a ticket that is admitted.
pub struct Call {
    pub caller: SocketAddr,
    pub datagram: Vec<u8>,
}

/// Whom one port lets in.
#[derive(Default)]
pub struct Admissions {
    expected: Mutex<BTreeMap<(IpAddr, Ticket), mpsc::Sender<Call>>>,
    permits: Permits,
}

/// Forgets an expected caller when it is dropped.
struct Expected<'a>(&'a Admissions, (IpAddr, Ticket));

impl Ticket {
    pub fn of(opening: &[u8]) -> Self {
        let hash = blake3::derive_key("harbormint QUIC ticket", opening);
        Self(*hash.first_chunk().expect("a hash is longer"))
    }
}

impl Door {
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        UdpSocket::from_std(bind_shared(address)?).map(Self)
    }

    /// Reads one datagram. Cancelling the wait loses nothing.
    pub async fn answer(&self, admissions: &Admissions) -> io::Result<()> {
        let mut buffer = [0; SEGMENT_BYTES_MAX as usize];
        let (len, caller) = self.0.recv_from(&mut buffer).await?;
        let ticket = Ticket(*buffer[TICKET_OFFSET..].first_chunk().expect("it has room for one"));
        if let Some(link) = admissions.expected.lock().get(&(caller.ip(), ticket)) {
            // If the link is busy with an earlier call, the caller tries again.
            _ = link.try_send(Call { caller, datagram: buffer[..len].to_vec() });
        }
        Ok(())
    }
}

impl Admissions {
    /// Waits until the other end of a TCP connection has connected over QUIC too.
    pub async fn admit(
        &self,
        local: SocketAddr,
        remote: SocketAddr,
        ticket: Ticket,
        trust: Trust,
        work: &Arc<Work>,
    ) -> Connection {
        let (link, mut calls) = mpsc::channel(1);
        self.expected.lock().insert((remote.ip(), ticket), link);
        let _expected = Expected(self, (remote.ip(), ticket));
        while let Some(call) = calls.recv().await {
            let permit = (trust == Trust::Earned).then(|| self.permits.take(remote.ip(), work));
            if matches!(permit, Some(None)) {
                continue;
            }
            // A handshake costs a signature, so a caller whose handshakes fail gets few.
            let pause = tokio::time::sleep(super::SILENCE_TIMEOUT);
            let window = Window::new(trust, TcpInfo::of(local, remote));
            match async { super::answer(bind_shared(local)?, call, window).await }.await {
                Ok(mut connection) => {
                    connection.permit = permit.flatten();
                    return connection;
                }
                Err(error) => tracing::debug!(%error, from = %remote, "no QUIC"),
            }
            pause.await;
            // That one came before the attempt.
            _ = calls.try_recv();
        }
        // The caller has opened another connection with the same bytes.
        std::future::pending().await
    }
}

impl Drop for Expected<'_> {
    fn drop(&mut self) {
        self.0.expected.lock().remove(&self.1);
    }
}

/// Only sockets of the same user can share the port.
fn bind_shared(address: SocketAddr) -> io::Result<std::net::UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}
