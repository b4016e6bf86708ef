//! Carries connections over the [`Links`].

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
};

use bytes::Bytes;
use harbormint_protocol::GuardianId;
use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpSocket, TcpStream, lookup_host,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{Mutex, Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{End, Links};
use crate::bench::limits::{
    CAP_LOOPBACK_ROUND_TRIP, CAP_MACHINES_ROUND_TRIP, CAP_QUEUE, LINK_BACKLOG, LINK_BYTES_MAX,
    LINK_READ_BYTES, LINK_READS_MAX, PACKET_PAYLOAD_BYTES, POLL_INTERVAL,
};

impl Links {
    /// Listens at `at` for `dialer`'s connections, and carries them on to `target`, which is at
    /// `address`. Returns where it listens. It lasts as long as the Tokio runtime that calls it.
    pub fn proxy(
        &self,
        at: SocketAddr,
        dialer: End,
        target: GuardianId,
        address: String,
    ) -> io::Result<SocketAddr> {
        let socket = self.socket(at)?;
        socket.set_reuseaddr(true)?;
        socket.bind(at)?;
        let listener = socket.listen(LINK_BACKLOG)?;
        let at = listener.local_addr()?;
        tokio::spawn(self.clone().accept(listener, dialer, End::Guardian(target), address));
        Ok(at)
    }

    async fn accept(self, listener: TcpListener, dialer: End, target: End, address: String) {
        let mut connections = JoinSet::new();
        loop {
            let Ok((near, _)) = listener.accept().await else {
                sleep(POLL_INTERVAL).await;
                continue;
            };
            connections.spawn(self.clone().connect(near, dialer, target, address.clone()));
            while connections.try_join_next().is_some() {}
        }
    }

    async fn connect(
        self,
        mut near: TcpStream,
        dialer: End,
        target: End,
        address: String,
    ) -> io::Result<()> {
        let mut far = self.dial(near.peer_addr()?.ip(), &address).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
        let there = self.carry(near_in, far_out, dialer, target);
        let back = self.carry(far_in, near_out, target, dialer);
        tokio::try_join!(there, back).map(drop)
    }

    /// Calls a guardian on this machine from a loopback address that stands for `caller`, so that
    /// the guardian can tell strangers from gateways as it could without the proxy.
    async fn dial(&self, caller: IpAddr, address: &str) -> io::Result<TcpStream> {
        // The servers of a run listen on IPv4 alone.
        let guardian = lookup_host(address).await?.find(SocketAddr::is_ipv4);
        let guardian = guardian.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = self.socket(guardian)?;
        if let IpAddr::V4(caller) = caller
            && guardian.ip().is_loopback()
        {
            let [_, b, c, d] = caller.octets();
            socket.bind((Ipv4Addr::new(127, b, c, d), 0).into())?;
        }
        socket.connect(guardian).await
    }

    /// A socket that will listen at `address`, or call it.
    ///
    /// On loopback the kernel gives each end megabytes, which would hide a full link from the sender
    /// for seconds. It sizes the other end's buffer by the segments that this end asks for.
    fn socket(&self, address: SocketAddr) -> io::Result<TcpSocket> {
        let socket = TcpSocket::new_v4()?;
        if let Some(link) = self.caps.values().next() {
            let is_near = address.ip().is_loopback();
            let round_trip =
                if is_near { CAP_LOOPBACK_ROUND_TRIP } else { CAP_MACHINES_ROUND_TRIP };
            socket.set_recv_buffer_size(link.received.window_bytes(round_trip))?;
            socket.set_send_buffer_size(link.sent.window_bytes(CAP_MACHINES_ROUND_TRIP))?;
            SockRef::from(&socket).set_tcp_mss(PACKET_PAYLOAD_BYTES as u32)?;
        }
        Ok(socket)
    }

    /// Like TCP itself, a cut or full link loses nothing and keeps the order: it holds the bytes, and
    /// then the sender, until they can pass or an end gives up.
    async fn carry(
        &self,
        mut input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
        from: End,
        to: End,
    ) -> io::Result<()> {
        // What clients send is never delayed, and thousands of them may send without end.
        let room =
            &Semaphore::new(if from == End::Client { LINK_READ_BYTES } else { LINK_BYTES_MAX });
        let (sender, mut in_flight) = mpsc::channel(LINK_READS_MAX);
        let (caps, delivering) = (self.caps(from, to), &Mutex::new(()));
        let receive = async move {
            let mut buffer = vec![0; caps.first().map_or(LINK_READ_BYTES, |cap| cap.piece_bytes())];
            // A reset ends the stream as a close does: what was sent before it still arrives.
            while let Ok(len @ 1..) = input.read(&mut buffer).await {
                let now = Instant::now();
                let leaves = caps.iter().map(|cap| cap.enqueue(len, now)).max().unwrap_or(now);
                let due = leaves + self.delay(from, to);
                let space = room.acquire_many(len as u32).await.map_err(io::Error::other)?;
                let sent = sender.send((due, Bytes::copy_from_slice(&buffer[..len]), space)).await;
                sent.map_err(|_| io::ErrorKind::BrokenPipe)?;
                // At a full queue each connection adds one piece and waits, so all take turns.
                if leaves > now + CAP_QUEUE {
                    sleep_until(leaves - CAP_QUEUE).await;
                }
                // Bytes that piled up behind a cap would later arrive faster than it allows.
                if !caps.is_empty() {
                    drop(delivering.lock().await);
                }
            }
            Ok(())
        };
        let deliver = async {
            let mut troubles = self.troubles.subscribe();
            while let Some((due, bytes, _space)) = in_flight.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                let _delivering = delivering.lock().await;
                let healed = troubles.wait_for(|all| !all.values().any(|t| t.cuts(from, to)));
                healed.await.map(drop).map_err(io::Error::other)?;
                output.write_all(&bytes).await?;
            }
            output.shutdown().await
        };
        tokio::try_join!(receive, deliver).map(drop)
    }
}
