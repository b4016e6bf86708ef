//! What the HTTP server lets a stranger have, over real sockets.

#![allow(clippy::unwrap_used)]

use std::{
    future::pending,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{Extension, Router, body::Bytes, routing::get};
use futures::{FutureExt, future::select_all};
use harbormint_transport::{
    fair::Allowance,
    http::{self, Capacity},
    price,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

/// A server that reads each call's body, and never answers.
fn start(bytes: usize, time_per_second: Duration) -> SocketAddr {
    serve(Router::new().fallback(async |_: Bytes| pending::<()>().await), bytes, time_per_second)
}

fn serve(router: Router, bytes: usize, time_per_second: Duration) -> SocketAddr {
    let listener = http::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let capacity = Capacity { connections: 100, bytes, time_per_second };
    tokio::spawn(http::serve(listener, router, capacity, |_, _| ()));
    address
}

/// An HTTP/2 frame that belongs to no call.
fn frame(kind: u8, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, 0, 0, 0, 0, 0], payload].concat()
}

#[tokio::test]
async fn frames_that_belong_to_no_call_are_read_only_as_fast_as_they_are_paid_for() {
    let (settings, ping, unknown) = (4, 6, 0x77);
    let junk = frame(unknown, b"").repeat(20_000);
    // HTTP/2 costs eight times as much. The burst pays for one half, and the other takes a second.
    let address = start(1 << 20, 8 * price::bytes(junk.len() / 2));
    let (began, mut stream) = (Instant::now(), TcpStream::connect(address).await.unwrap());
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let frames = [preface, frame(settings, b""), junk, frame(ping, b"all read")];
    stream.write_all(&frames.concat()).await.unwrap();

    let mut heard = Vec::new();
    while !heard.ends_with(b"all read") {
        heard.push(stream.read_u8().await.unwrap());
    }
    assert!(began.elapsed() >= Duration::from_secs(1), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_call_that_waits_for_its_answer_still_counts_as_memory() {
    let address = start(1 << 20, Duration::from_secs(1));
    let head = b"POST / HTTP/1.1\r\ncontent-length: 100000\r\n\r\n";
    let (call, mut hang_ups) = ([&head[..], &[0; 100_000]].concat(), Vec::new());
    for _ in 0..12 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&call).await.unwrap();
        hang_ups.push(async move { stream.read_u8().await }.boxed());
        // Bodies that arrived together would be counted together in any case.
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let first = timeout(Duration::from_secs(20), select_all(hang_ups)).await;
    assert!(first.expect("all calls are still held").0.is_err());
}

/// Others would have to wait until the overdraft was made up for. `HEAD` has a page made too.
#[tokio::test]
async fn long_pages_are_made_only_as_fast_as_they_are_paid_for() {
    for method in ["GET", "HEAD"] {
        let (page, made) = (Bytes::from(vec![0; 1 << 20]), Arc::new(AtomicU32::new(0)));
        let (price, count) = (price::bytes(page.len()), made.clone());
        let make = async move || {
            count.fetch_add(1, Relaxed);
            page
        };
        let began = Instant::now();
        let address = serve(Router::new().route("/", get(make)), usize::MAX, 10 * price);

        // The method as a literal, and `http` and `/` from the static table.
        let head = [&[2, method.len() as u8], method.as_bytes(), &[0x86, 0x84]].concat();
        let call = |number: u8| {
            [&[0, 0, head.len() as u8, 1, 5, 0, 0, 0, 2 * number + 1], &head[..]].concat()
        };
        let mut frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(4, b"")].concat();
        frames.extend((0..100).flat_map(call));
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&frames).await.unwrap();

        while made.load(Relaxed) < 15 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let (made, paid_for) = (made.load(Relaxed), 10.0 * (1.0 + began.elapsed().as_secs_f64()));
        assert!(f64::from(made) <= paid_for + 1.0, "{method}: {made} pages");
    }
}

async fn connect_from(host: u8, address: SocketAddr) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    socket.connect(address).await.unwrap()
}

/// Each call of 12 bytes leaves 64 KiB unread, and they come to 25 times the room.
#[tokio::test]
async fn unread_answers_do_not_turn_out_a_slow_member_from_elsewhere() {
    let router = Router::new().fallback(async |_: Bytes| vec![0; 64 << 10]);
    let address = serve(router, 1 << 20, Duration::from_secs(10));
    let mut member = connect_from(1, address).await;
    member.write_all(b"POST / HTTP/1.1\r\ncontent-length: 2\r\n\r\n.").await.unwrap();

    let no_window = frame(4, &[0, 4, 0, 0, 0, 0]);
    let mut frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), no_window].concat();
    frames.extend((0..100).flat_map(|it| [0, 0, 3, 1, 5, 0, 0, 0, 2 * it + 1, 0x82, 0x86, 0x84]));
    for _ in 0..4 {
        let mut stranger = connect_from(2, address).await;
        stranger.write_all(&frames).await.unwrap();
        _ = stranger.read_to_end(&mut Vec::new()).await;
    }
    let mut answer = [0; 12];
    member.write_all(b".").await.unwrap();
    member.read_exact(&mut answer).await.unwrap();
    assert_eq!(&answer, b"HTTP/1.1 200");
}

/// Their buffers fill the room, and the newcomer's are larger than any one of theirs.
#[tokio::test]
async fn idle_connections_from_many_addresses_make_way_for_a_newcomer() {
    let address = serve(Router::new(), 1 << 20, Duration::from_secs(1));
    let mut idle = Vec::new();
    for host in 2..80 {
        let mut stream = connect_from(host, address).await;
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        stream.read_u8().await.unwrap();
        idle.push(stream);
    }
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let (mut newcomer, mut heard) = (connect_from(1, address).await, Vec::new());
    newcomer.write_all(&[preface, frame(4, b"")].concat()).await.unwrap();
    for ping in [b"let in 1", b"let in 2", b"still in"] {
        newcomer.write_all(&frame(6, ping)).await.unwrap();
        while !heard.ends_with(ping) {
            heard.push(newcomer.read_u8().await.unwrap());
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let closed = timeout(Duration::from_secs(20), idle[0].read_to_end(&mut heard)).await;
    assert!(closed.is_ok(), "the oldest connection is still open");
}

/// A proxy's one connection soon counts as more than any idle one, and carries many members' calls.
#[tokio::test]
async fn idle_connections_do_not_turn_out_a_busy_one() {
    call_beside_a_crowd(Duration::ZERO, b"GET /other HTTP/1.1\r\n\r\n").await;
}

#[tokio::test]
async fn unfinished_calls_do_not_turn_out_a_worn_connection_that_does_useful_work() {
    call_beside_a_crowd(Duration::from_secs(1), &unfinished_call()).await;
}

#[test]
fn nor_one_that_has_no_earnings() {
    harbormint_known_bug::may_fail(66, || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.unwrap().block_on(call_beside_a_crowd(Duration::ZERO, &unfinished_call()));
    });
}

fn unfinished_call() -> Vec<u8> {
    let head = b"POST /other HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 50000\r\n\r\n";
    [&head[..], &[0; 30_000]].concat()
}

/// One connection makes 500 calls with this `reward`, while 250 addresses each send `opening`.
async fn call_beside_a_crowd(reward: Duration, opening: &[u8]) {
    let listener = http::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let earn = async move |Extension(it): Extension<Allowance>| it.earn(reward);
    let router = Router::new().route("/", get(earn)).fallback(async |_: Bytes| ());
    let time_per_second = Duration::from_secs(1);
    let capacity = Capacity { connections: 1_000, bytes: 2 << 20, time_per_second };
    tokio::spawn(http::serve(listener, router, capacity, |_, allowance| allowance.clone()));

    let (mut proxy, mut idle) = (connect_from(1, address).await, Vec::new());
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    proxy.write_all(&[preface, frame(4, b"")].concat()).await.unwrap();
    for number in 0..500_u32 {
        let stream = (2 * number + 1).to_be_bytes();
        let call = [&[0, 0, 3, 1, 5], &stream[..], b"\x82\x86\x84"].concat();
        proxy.write_all(&call).await.unwrap();
        let mut heard = Vec::new();
        while !heard.ends_with(&[&[1, 5], &stream[..]].concat()) {
            heard
                .push(proxy.read_u8().await.unwrap_or_else(|_| panic!("cut off in call {number}")));
        }
        if number % 2 == 0 {
            let mut other = connect_from(2 + (number / 2) as u8, address).await;
            other.write_all(opening).await.unwrap();
            _ = other.read_u8().await;
            idle.push(other);
        }
    }
}

/// Counts its clones, of which the server makes one for each call that it takes in.
struct Counting(Arc<AtomicU32>);

impl Clone for Counting {
    fn clone(&self) -> Self {
        self.0.fetch_add(1, Relaxed);
        Self(self.0.clone())
    }
}

#[tokio::test]
async fn few_calls_are_taken_in_ahead_of_what_is_paid_for() {
    assert_taken_in_unpaid_at_most(350).await;
}

/// One read's price covers the decoding of about 16.
#[test]
fn no_more_calls_are_taken_in_than_their_read_has_paid_for() {
    harbormint_known_bug::may_fail(64, || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.unwrap().block_on(assert_taken_in_unpaid_at_most(16));
    });
}

async fn assert_taken_in_unpaid_at_most(calls: u32) {
    let (listener, taken_in) = (http::listen(([127, 0, 0, 1], 0).into()).unwrap(), Arc::default());
    let (address, count) = (listener.local_addr().unwrap(), Arc::<AtomicU32>::clone(&taken_in));
    let (began, time_per_second) = (Instant::now(), price::MESSAGE * 25);
    let capacity = Capacity { connections: 100, bytes: 1 << 30, time_per_second };
    let greet = move |_, _: &_| Counting(count.clone());
    tokio::spawn(http::serve(listener, Router::new(), capacity, greet));

    let call =
        |it: u32| [&[0, 0, 3, 1, 5], &(2 * it + 1).to_be_bytes()[..], b"\x82\x86\x84"].concat();
    let mut frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(4, b"")].concat();
    frames.extend((0..1_000).flat_map(call));
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(&frames).await.unwrap();
    while taken_in.load(Relaxed) == 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let (taken_in, paid_for) =
        (taken_in.load(Relaxed), 25.0 * (1.0 + began.elapsed().as_secs_f64()));
    assert!(f64::from(taken_in) < paid_for + f64::from(calls), "{taken_in} calls");
}
