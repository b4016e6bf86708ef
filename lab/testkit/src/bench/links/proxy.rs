//! TCP proxies that delay and cut what guardians send and receive.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use bytes::Bytes;
use harbormint_wan::Conditions;
use rand::{Rng, RngExt};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpSocket, TcpStream, lookup_host,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{End, Links};
use crate::bench::{
    descriptors,
    limits::{DESCRIPTORS_SPARED, LINK_BYTES_MAX, LINK_READ_BYTES, LINK_READS_MAX, POLL_INTERVAL},
};

impl Links {
    /// Carries the connections that `dialer` makes to `listener` on to `target`, which is at
    /// `address`. Dropping the future closes them all.
    pub async fn proxy(self, listener: TcpListener, dialer: End, target: End, address: String) {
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
        // Guardians keep their other connections, but open one for each call to the reserve that
        // finds none idle. So there the handshake's round trip counts.
        if target == End::Reserve {
            let [there, back] =
                [(dialer, target), (target, dialer)].map(|(a, b)| self.conditions(a, b).delay);
            sleep(there + back).await;
        }
        // A stranger who has left keeps its two descriptors here until the guardian has read all
        // that it sent, so the number of sessions does not bound them.
        let caller = near.peer_addr()?.ip();
        let is_stranger =
            dialer == End::Client && caller.is_loopback() && caller != Ipv4Addr::LOCALHOST;
        if is_stranger && !descriptors::leaves(DESCRIPTORS_SPARED) {
            return Ok(());
        }
        let mut far = dial(caller, &address).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
        let there = self.carry(near_in, far_out, dialer, target);
        let back = self.carry(far_in, near_out, target, dialer);
        tokio::try_join!(there, back).map(drop)
    }

    /// Like TCP itself, a cut link loses nothing and keeps the order: it holds the bytes, and then
    /// the sender, until it heals or an end gives up.
    async fn carry(
        &self,
        mut input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
        from: End,
        to: End,
    ) -> io::Result<()> {
        // A far gateway needs room for all that is under way. Strangers may be thousands that send
        // without end, so a client's room grows only as the guardian reads, as a TCP window does.
        let is_far = self.model.borrow().network.has_far_gateways();
        let room_at_first = if from == End::Client { LINK_READ_BYTES } else { LINK_BYTES_MAX };
        let mut growth = if is_far { LINK_BYTES_MAX - room_at_first } else { 0 };
        let room = &Semaphore::new(room_at_first);
        let (sender, mut in_flight) = mpsc::channel(LINK_READS_MAX);
        let receive = async move {
            let mut buffer = vec![0; LINK_READ_BYTES];
            let mut rng =
                self.seed.rng("jitter", format!("{:?} {:?}", from.guardian(), to.guardian()));
            // A reset ends the stream as a close does: what was sent before it still arrives.
            while let Ok(len @ 1..) = input.read(&mut buffer).await {
                let due = Instant::now() + self.delay(from, to, &mut rng);
                let space = room.acquire_many(len as u32).await.map_err(io::Error::other)?;
                let sent = sender.send((due, Bytes::copy_from_slice(&buffer[..len]), space)).await;
                sent.map_err(|_| io::ErrorKind::BrokenPipe)?;
            }
            Ok(())
        };
        let deliver = async {
            let mut model = self.model.subscribe();
            while let Some((due, bytes, _space)) = in_flight.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                let healed = model.wait_for(|model| !model.is_cut(from, to));
                healed.await.map(drop).map_err(io::Error::other)?;
                output.write_all(&bytes).await?;
                room.add_permits(bytes.len().min(growth));
                growth = growth.saturating_sub(bytes.len());
            }
            output.shutdown().await
        };
        tokio::try_join!(receive, deliver).map(drop)
    }

    fn delay(&self, from: End, to: End, rng: &mut impl Rng) -> Duration {
        let Conditions { delay, jitter, .. } = self.conditions(from, to);
        delay + jitter.mul_f64(rng.random())
    }

    fn conditions(&self, from: End, to: End) -> Conditions {
        self.model.borrow().conditions(from, to)
    }
}

/// Calls a server on this machine from a loopback address that stands for `caller`, so that the
/// server can tell strangers from gateways as it could without the proxy.
async fn dial(caller: IpAddr, address: &str) -> io::Result<TcpStream> {
    // The servers of a run listen on IPv4 alone.
    let server = lookup_host(address).await?.find(SocketAddr::is_ipv4);
    let server = server.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = TcpSocket::new_v4()?;
    if let IpAddr::V4(caller) = caller
        && server.ip().is_loopback()
    {
        let [_, b, c, d] = caller.octets();
        socket.bind((Ipv4Addr::new(127, b, c, d), 0).into())?;
    }
    socket.connect(server).await
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::GuardianId;
    use tokio::time::timeout;

    use super::*;
    use crate::bench::Seed;
    use crate::bench::{links::Trouble, workload::Network};

    const A: GuardianId = GuardianId(0);
    const B: GuardianId = GuardianId(1);

    /// Both ends of a connection from `dialer` to guardian B.
    async fn connection(links: &Links, dialer: End) -> (TcpStream, TcpStream) {
        let target = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(proxy.local_addr().unwrap()).await.unwrap();
        let address = target.local_addr().unwrap().to_string();
        tokio::spawn(links.clone().proxy(proxy, dialer, End::Guardian(B), address));
        (near, target.accept().await.unwrap().0)
    }

    async fn transit_ms(from: &mut TcpStream, to: &mut TcpStream) -> u128 {
        let sent = Instant::now();
        from.write_u8(7).await.unwrap();
        assert_eq!(to.read_u8().await.unwrap(), 7);
        sent.elapsed().as_millis()
    }

    #[tokio::test]
    async fn delays_add_up_and_a_slow_guardian_is_slow_to_clients_too() {
        let links = Links::new(
            Network { round_trip_ms: 80.0, jitter_ms: 5.0, ..Network::default() },
            None,
            Seed(0),
        );
        let (mut a, mut b) = connection(&links, End::Guardian(A)).await;
        let (mut client, mut served) = connection(&links, End::Client).await;
        assert!(transit_ms(&mut a, &mut b).await >= 40);
        links.begin(0, Trouble::Slow(vec![B], Duration::from_millis(100)));
        assert!(transit_ms(&mut b, &mut a).await >= 140);
        assert!(transit_ms(&mut served, &mut client).await >= 100);
        assert_eq!(
            links.delay(End::Client, End::Guardian(B), &mut harbormint_seeds::rng()),
            Duration::ZERO
        );
    }

    #[tokio::test]
    async fn a_far_gateway_is_delayed_both_ways() {
        let links = Links::new(
            Network { gateway_round_trip_ms: 80.0, ..Network::default() },
            None,
            Seed(0),
        );
        let (mut client, mut served) = connection(&links, End::Client).await;
        assert!(transit_ms(&mut client, &mut served).await >= 40);
        assert!(transit_ms(&mut served, &mut client).await >= 40);
    }

    #[tokio::test]
    async fn a_partition_holds_bytes_between_guardians_until_it_heals() {
        let links = Links::new(Network::default(), None, Seed(0));
        let (mut a, mut b) = connection(&links, End::Guardian(A)).await;
        let (mut client, mut served) = connection(&links, End::Client).await;
        links.begin(0, Trouble::Partition(vec![A, B]));
        transit_ms(&mut a, &mut b).await;
        links.begin(1, Trouble::Partition(vec![B]));
        transit_ms(&mut served, &mut client).await;

        a.write_all(b"held").await.unwrap();
        drop(a);
        assert!(timeout(Duration::from_millis(200), b.read_u8()).await.is_err());
        links.end(1);
        let mut arrived = Vec::new();
        b.read_to_end(&mut arrived).await.unwrap();
        assert_eq!(arrived, b"held");
    }
}
