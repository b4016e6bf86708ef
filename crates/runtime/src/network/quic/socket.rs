//! A link's UDP socket, which adds and uses [`parity`](super::parity) where QUIC does not see it.

use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use commonware_utils::sync::Mutex;
use quinn::{
    AsyncUdpSocket, Runtime as _, TokioRuntime, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use socket2::SockRef;

use super::{
    Gauges,
    parity::{Decoder, Encoder, is_parity},
};
use crate::network::limits::SOCKET_BYTES;

/// One task sends and one receives, so neither lock is contended. Each is taken once for a system call.
#[derive(Debug)]
pub struct Socket {
    udp: Arc<dyn AsyncUdpSocket>,
    remote: SocketAddr,
    gauges: Arc<Gauges>,
    encoder: Mutex<Encoder>,
    /// With the datagrams that QUIC gets before the kernel is asked for more.
    decoder: Mutex<(Decoder, VecDeque<Vec<u8>>)>,
}

impl Socket {
    /// `first` is a datagram of `remote`'s that another socket has read.
    pub fn connect(
        udp: UdpSocket,
        remote: SocketAddr,
        first: Option<Vec<u8>>,
        gauges: Arc<Gauges>,
    ) -> io::Result<Self> {
        // From here on the kernel gives this socket nobody else's datagrams. Earlier ones are dropped.
        udp.connect(remote)?;
        udp.set_nonblocking(true)?;
        while udp.recv_from(&mut [0]).is_ok_and(|(_, sender)| sender != remote) {}
        SockRef::from(&udp).set_recv_buffer_size(SOCKET_BYTES)?;
        let decoder = Mutex::new((Decoder::default(), first.into_iter().collect()));
        let udp = TokioRuntime.wrap_udp_socket(udp)?;
        Ok(Self { udp, remote, gauges, encoder: Mutex::default(), decoder })
    }
}

impl AsyncUdpSocket for Socket {
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.udp.try_send(transmit)?;
        if self.gauges.sends_parity.load(Relaxed) {
            let datagrams = transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX));
            let mtu = self.gauges.mtu.load(Relaxed).into();
            if let Some(contents) = self.encoder.lock().sent(datagrams, mtu) {
                // If the socket is full, the group goes without.
                _ = self.udp.try_send(&Transmit { contents, segment_size: None, ..*transmit });
            }
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let (decoder, waiting) = &mut *self.decoder.lock();
        if let Some(datagram) = waiting.pop_front() {
            let len = datagram.len().min(buffers[0].len());
            buffers[0][..len].copy_from_slice(&datagram[..len]);
            metas[0] = RecvMeta { addr: self.remote, len, stride: len, ..RecvMeta::default() };
            return Poll::Ready(Ok(1));
        }
        let count = ready!(self.udp.poll_recv(context, buffers, metas))?;
        for (buffer, meta) in buffers.iter().zip(metas).take(count) {
            let datagrams = buffer[..meta.len].chunks(meta.stride.max(1));
            for lost in datagrams.filter_map(|it| decoder.received(it)) {
                self.gauges.rebuilt_packets.fetch_add(1, Relaxed);
                waiting.push_back(lost);
            }
            // QUIC would drop it too, but only after copying it.
            if meta.len <= meta.stride && is_parity(buffer) {
                meta.len = 0;
            }
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.udp.clone().create_io_poller()
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.udp.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.udp.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.udp.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.udp.may_fragment()
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    /// A link's socket, and the plain one at its other end.
    fn pair(first: Option<Vec<u8>>) -> (Socket, UdpSocket) {
        let [near, far] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        far.connect(near.local_addr().unwrap()).unwrap();
        let gauges = Gauges { mtu: 1_200.into(), sends_parity: true.into(), ..Gauges::default() };
        (Socket::connect(near, far.local_addr().unwrap(), first, gauges.into()).unwrap(), far)
    }

    async fn send(socket: &Socket, contents: &[u8]) {
        let mut poller = socket.udp.clone().create_io_poller();
        poll_fn(|context| poller.as_mut().poll_writable(context)).await.unwrap();
        let (destination, segment_size) = (socket.remote, None);
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        socket.try_send(&transmit).unwrap();
    }

    async fn receive(socket: &Socket) -> Vec<u8> {
        let (mut buffer, mut metas) = ([0; 2_000], [RecvMeta::default()]);
        while metas[0].len == 0 {
            let buffers = &mut [IoSliceMut::new(&mut buffer)];
            poll_fn(|context| socket.poll_recv(context, buffers, &mut metas)).await.unwrap();
        }
        buffer[..metas[0].len].to_vec()
    }

    #[tokio::test]
    async fn quic_gets_the_doors_datagram_and_one_that_was_lost_and_no_parity() {
        let datagram = |fill, len| [&[0x40; 9][..], &vec![fill; len]].concat();
        let [call, lost, last, next] =
            [(1, 1_191), (2, 1_191), (3, 300), (4, 300)].map(|(fill, len)| datagram(fill, len));
        let ((sender, from), (receiver, to)) = (pair(None), pair(Some(call.clone())));
        let take = || {
            let mut buffer = [0; 2_000];
            let len = from.recv(&mut buffer).unwrap();
            buffer[..len].to_vec()
        };
        send(&sender, &lost).await;
        send(&sender, &last).await;
        sender.gauges.sends_parity.store(false, Relaxed);
        send(&sender, &next).await;
        send(&sender, &next).await;
        assert_eq!(take(), lost);
        let wire = [(); 4].map(|()| take());
        assert_eq!(wire.each_ref().map(|it| is_parity(it)), [false, true, false, false]);
        wire.iter().for_each(|it| _ = to.send(it).unwrap());
        for expected in [call, last, lost, next] {
            assert_eq!(receive(&receiver).await, expected);
        }
        assert_eq!(receiver.gauges.rebuilt_packets.load(Relaxed), 1);
    }
}
