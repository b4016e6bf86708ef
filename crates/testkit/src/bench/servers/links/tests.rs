//! Real sockets and real time. So these bound only how soon and how much can arrive, never how late.

use std::{
    cell::Cell,
    net::{Ipv4Addr, SocketAddr},
};

use futures::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, repeat, sink},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep, timeout},
};

use super::*;
use crate::bench::limits::CAP_QUEUE;

const A: GuardianId = GuardianId(0);
const B: GuardianId = GuardianId(1);
const C: GuardianId = GuardianId(2);
const FROM_A: End = End::Guardian(A);

/// Mostly the sender's own socket, which takes up to 1 MB here and up to 4 MB on plain loopback.
const HELD_BYTES_MAX: usize = 1_500_000;

/// A megabyte a second.
fn capped() -> Network {
    Network { link_mbit_s: Some(8.0), ..Network::default() }
}

/// A proxy from `dialer` to `target`, and the listener that stands for the target.
async fn route(links: &Links, dialer: End, target: GuardianId) -> (SocketAddr, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (links.proxy((Ipv4Addr::LOCALHOST, 0).into(), dialer, target, address).unwrap(), listener)
}

/// The dialer's end of a connection, and the target's.
async fn connection(links: &Links, dialer: End, target: GuardianId) -> (TcpStream, TcpStream) {
    let (proxy, listener) = route(links, dialer, target).await;
    (TcpStream::connect(proxy).await.unwrap(), listener.accept().await.unwrap().0)
}

async fn transit_ms(from: &mut TcpStream, to: &mut TcpStream) -> u128 {
    let sent = Instant::now();
    from.write_u8(7).await.unwrap();
    assert_eq!(to.read_u8().await.unwrap(), 7);
    sent.elapsed().as_millis()
}

/// How long it takes to send 200 kB from the first end to the second, on all connections at once.
async fn bulk_ms(connections: impl IntoIterator<Item = (TcpStream, TcpStream)>) -> u128 {
    let send = async |(mut from, mut to): (TcpStream, TcpStream)| {
        let sent: Vec<u8> = (0..200_000).map(|_| rand::random()).collect();
        let mut arrived = vec![0; sent.len()];
        tokio::try_join!(from.write_all(&sent), to.read_exact(&mut arrived)).unwrap();
        assert!(arrived == sent);
    };
    let began = Instant::now();
    join_all(connections.into_iter().map(send)).await;
    began.elapsed().as_millis()
}

/// How much `from` is let write in a second.
async fn written_bytes(from: &mut TcpStream) -> usize {
    let mut written = 0;
    let write = async {
        while let Ok(len) = from.write(&[0; 4096]).await {
            written += len;
        }
    };
    timeout(Duration::from_secs(1), write).await.unwrap_err();
    written
}

#[tokio::test]
async fn delays_add_up_and_a_slow_guardian_is_slow_to_clients_too() {
    let network = Network { round_trip_ms: 80.0, jitter_ms: 5.0, ..Network::default() };
    let links = Links::new(network, [A, B]);
    let (mut a, mut b) = connection(&links, FROM_A, B).await;
    let (mut client, mut served) = connection(&links, End::Client, B).await;
    assert!(transit_ms(&mut a, &mut b).await >= 40);
    assert_eq!(links.delay(End::Guardian(B), End::Client), Duration::ZERO);
    links.begin(0, Trouble::Slow(vec![B], Duration::from_millis(100)));
    assert!(transit_ms(&mut b, &mut a).await >= 140);
    assert!(transit_ms(&mut served, &mut client).await >= 100);
    assert_eq!(links.delay(End::Client, End::Guardian(B)), Duration::ZERO);
    assert_eq!(links.delay(End::Guardian(B), End::Proxy), Duration::ZERO, "not twice");
}

#[tokio::test]
async fn a_far_client_waits_for_its_round_trip() {
    let links = Links::new(Network { gateway_round_trip_ms: 80.0, ..Network::default() }, [A, B]);
    let (mut client, mut served) = connection(&links, End::Client, B).await;
    let there_ms = transit_ms(&mut client, &mut served).await;
    assert!(there_ms + transit_ms(&mut served, &mut client).await >= 80);
    let round_trip = links.delay(End::Client, FROM_A) + links.delay(FROM_A, End::Client);
    assert_eq!(round_trip, Duration::from_millis(80));
    assert_eq!(links.delay(FROM_A, End::Guardian(B)), Duration::ZERO);
}

#[tokio::test]
async fn a_guardian_sees_each_client_at_its_own_address() {
    let (proxy, target) = route(&Links::new(Network::default(), [B]), End::Client, B).await;
    let (stranger, socket) = (Ipv4Addr::new(127, 0, 0, 9), TcpSocket::new_v4().unwrap());
    socket.bind((stranger, 0).into()).unwrap();
    let _near = socket.connect(proxy).await.unwrap();
    assert_eq!(target.accept().await.unwrap().1.ip(), stranger);
}

#[tokio::test]
async fn a_partition_holds_bytes_between_guardians_until_it_heals() {
    let links = Links::new(Network::default(), [A, B]);
    let (mut a, mut b) = connection(&links, FROM_A, B).await;
    let (mut client, mut served) = connection(&links, End::Client, B).await;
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

#[tokio::test]
async fn peers_and_clients_share_one_cap_each_way_whoever_dialled() {
    let links = Links::new(capped(), [A, B, C]);
    let swap = |(dialer, target)| (target, dialer);
    let into_b = async || {
        [
            connection(&links, FROM_A, B).await,
            swap(connection(&links, End::Guardian(B), C).await),
            connection(&links, End::Proxy, B).await,
            connection(&links, End::Client, B).await,
        ]
    };
    assert!(bulk_ms(into_b().await).await >= 800);
    assert!(bulk_ms(into_b().await.map(swap)).await >= 800);

    let [there, back] =
        [(FROM_A, End::Client), (End::Client, FROM_A)].map(|(a, b)| links.caps(a, b));
    assert!(!std::ptr::eq(there[0], back[0]), "each direction has the whole rate");
}

#[tokio::test]
async fn a_vote_on_a_connection_of_its_own_waits_behind_bulk() {
    let links = Links::new(capped(), [A, B, C]);
    let (mut voter, mut counter) = connection(&links, FROM_A, B).await;
    let (mut from, mut to) = connection(&links, FROM_A, C).await;
    tokio::spawn(async move { copy(&mut repeat(0), &mut from).await });
    tokio::spawn(async move { copy(&mut to, &mut sink()).await });
    let mut slowest_ms = 0;
    for _ in 0..10 {
        slowest_ms = slowest_ms.max(transit_ms(&mut voter, &mut counter).await);
    }
    assert!(slowest_ms >= CAP_QUEUE.as_millis() * 9 / 10, "{slowest_ms} ms");
}

#[tokio::test]
async fn a_full_or_cut_link_pushes_back_on_the_sender() {
    let links = Links::new(capped(), [A, B]);
    let (mut a, mut b) = connection(&links, FROM_A, B).await;
    tokio::spawn(async move { copy(&mut b, &mut sink()).await });
    let began = Instant::now();
    let held = written_bytes(&mut a).await.saturating_sub(began.elapsed().as_micros() as usize);
    assert!(held < HELD_BYTES_MAX, "{held} bytes more than the link can have carried");

    let links = Links::new(capped(), [A, B]);
    let (mut a, _b) = connection(&links, FROM_A, B).await;
    links.begin(0, Trouble::Partition(vec![B]));
    let held = written_bytes(&mut a).await;
    assert!(held < HELD_BYTES_MAX, "{held} bytes");
}

/// The figures in `journal/honest-bench.md`.
#[tokio::test]
#[ignore = "it measures, and asserts nothing"]
async fn measure_a_full_link() {
    for (mbit_s, flows) in [(50.0, 0), (50.0, 1), (50.0, 6), (50.0, 96), (1000.0, 1), (1000.0, 6)] {
        let network = Network { round_trip_ms: 80.0, link_mbit_s: Some(mbit_s), ..capped() };
        let links = Links::new(network, [A, B]);
        let (mut voter, mut counter) = connection(&links, FROM_A, B).await;
        let (written, read) = (&Cell::new(0), &Cell::new(0));
        let flow = async |_| {
            let (mut from, mut to) = connection(&links, FROM_A, B).await;
            let write = async {
                loop {
                    let len = from.write(&[0; 1 << 16]).await.unwrap();
                    written.update(|all| all + len);
                }
            };
            let mut buffer = vec![0; 1 << 16];
            let read = async {
                while let Ok(len @ 1..) = to.read(&mut buffer).await {
                    read.update(|all| all + len);
                }
            };
            tokio::join!(write, read)
        };
        let measure = async {
            sleep(Duration::from_secs(2)).await;
            let (began, before, mut votes_ms) = (Instant::now(), read.get(), Vec::new());
            while began.elapsed().as_secs() < 4 {
                votes_ms.push(transit_ms(&mut voter, &mut counter).await);
            }
            votes_ms.sort();
            let carried = (read.get() - before) as f64 * 8.0 / began.elapsed().as_micros() as f64;
            println!(
                "{flows} flows carry {carried:.1} of {mbit_s} Mbit/s, with {} kB each under way. \
                 A vote takes {} ms, at worst {}",
                (written.get() - read.get()) / flows.max(1) / 1000,
                votes_ms[votes_ms.len() / 2],
                votes_ms[votes_ms.len() - 1],
            );
        };
        tokio::select! { _ = join_all((0..flows).map(flow)), if flows > 0 => {}, () = measure => {} }
    }
}
