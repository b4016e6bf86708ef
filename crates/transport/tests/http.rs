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

use axum::{Extension, Router, body::Bytes, response::IntoResponse, routing::get};
use futures::{FutureExt, future::select_all};
use harbormint_transport::{
    fair::Allowance,
    http::{self, CallProgress, Capacity, Site},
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
async fn an_idle_http2_connection_is_told_to_go_away_and_is_closed_even_if_it_does_not() {
    let address = serve(Router::new().fallback(async || "answer"), 1 << 20, Duration::from_secs(1));
    let (mut stream, mut heard) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let call = b"\0\0\x03\x01\x05\0\0\0\x01\x82\x86\x84".to_vec();
    stream.write_all(&[preface, frame(4, b""), call].concat()).await.unwrap();
    while !heard.ends_with(b"answer") {
        heard.push(stream.read_u8().await.unwrap());
    }
    tokio::time::pause();
    stream.read_to_end(&mut heard).await.unwrap();
    let go_away = &frame(7, &[0; 8])[..9];
    assert!(heard.windows(9).any(|it| it == go_away), "{heard:?}");
}

#[tokio::test]
async fn a_call_that_waits_for_its_answer_still_counts_as_memory() {
    let address = start(1 << 20, Duration::from_secs(1));
    let head = b"POST / HTTP/1.1\r\ncontent-length: 100000\r\n\r\n";
    let (call, mut hang_ups) = ([&head[..], &[0; 100_000]].concat(), Vec::new());
    for _ in 0..12 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&call).await.unwrap();
        hang_ups.push(
            async move {
                let mut heard = Vec::new();
                _ = stream.read_to_end(&mut heard).await;
                heard
            }
            .boxed(),
        );
        // Bodies that arrived together would be counted together in any case.
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let first = timeout(Duration::from_secs(20), select_all(hang_ups)).await;
    assert!(first.expect("all calls are still held").0.starts_with(b"HTTP/1.1 503"));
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

#[tokio::test]
async fn nor_one_that_has_no_earnings() {
    call_beside_a_crowd(Duration::ZERO, &unfinished_call()).await;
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

/// A server with a room of 1 MiB. `/` earns and answers, and other calls wait for ever.
fn start_with_excuses(connections: usize) -> SocketAddr {
    let listener = http::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, time_per_second) = (listener.local_addr().unwrap(), Duration::from_secs(1));
    let earn = async |Extension(it): Extension<Allowance>| it.earn(Duration::from_secs(100));
    let router =
        Router::new().route("/", get(earn)).fallback(async |_: Bytes| pending::<()>().await);
    let turned_out = |effect: CallProgress| format!("turned out: {effect:?}.").into_response();
    let capacity = Capacity { connections, bytes: 1 << 20, time_per_second };
    tokio::spawn(http::serve(listener, Site::new(router, turned_out), capacity, |_, it| {
        it.clone()
    }));
    address
}

/// Sends `frames` and a ping, and returns all that came before the ping's answer.
async fn exchange(stream: &mut TcpStream, frames: &[u8]) -> String {
    let mut heard = Vec::new();
    stream.write_all(frames).await.unwrap();
    // An answer may leave after the answer to a ping that came with its call.
    for ping in [b"ping one", b"ping two", b"ping six"] {
        stream.write_all(&frame(6, ping)).await.unwrap();
        while !heard.ends_with(ping) {
            heard.push(stream.read_u8().await.expect("it was hung up on"));
        }
    }
    String::from_utf8_lossy(&heard).into()
}

async fn multiplex_from(host: u8, address: SocketAddr) -> TcpStream {
    let mut stream = connect_from(host, address).await;
    exchange(&mut stream, &[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &*frame(4, b"")].concat()).await;
    stream
}

/// `POST /index.html`, once for each number. A body that is not whole never comes.
fn posts(numbers: std::ops::Range<u8>, is_whole: bool) -> Vec<u8> {
    let flags = 4 + u8::from(is_whole);
    numbers.flat_map(|it| [0, 0, 3, 1, flags, 0, 0, 0, 2 * it + 1, 0x83, 0x86, 0x85]).collect()
}

#[tokio::test]
async fn a_first_call_that_crosses_a_goaway_is_answered() {
    let router = Router::new().fallback(async || "served");
    let mut stream = multiplex_from(1, serve(router, 1 << 20, Duration::from_secs(1))).await;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(31)).await;
    tokio::time::resume();
    let mut heard = [0; 17];
    stream.read_exact(&mut heard).await.expect("it was hung up on");
    assert_eq!(heard[..], frame(7, &[0x7f, 0xff, 0xff, 0xff, 0, 0, 0, 0]), "GOAWAY, with no error");
    assert!(exchange(&mut stream, &posts(0..1, true)).await.contains("served"));
}

/// They come to twice the room, and each holds less than 20 calls do.
async fn crowd_at(address: SocketAddr) -> Vec<TcpStream> {
    let mut crowd = Vec::new();
    for host in 2..62 {
        crowd.push(connect_from(host, address).await);
        crowd.last_mut().unwrap().write_all(&unfinished_call()).await.unwrap();
        _ = crowd.last_mut().unwrap().read_u8().await;
    }
    crowd
}

#[tokio::test]
async fn the_largest_holder_is_told_of_each_call_that_makes_way_and_keeps_its_connection() {
    for (is_whole, effect) in [(false, "None"), (true, "Unknown")] {
        let address = start_with_excuses(100);
        let mut proxy = multiplex_from(1, address).await;
        assert!(!exchange(&mut proxy, &posts(0..50, is_whole)).await.contains("turned out"));
        let _crowd = crowd_at(address).await;
        let heard = exchange(&mut proxy, b"").await;
        let told = heard.matches(&format!("turned out: {effect}.")).count();
        assert!(told >= 30 && told == heard.matches("turned out").count(), "{heard}");
    }
}

#[tokio::test]
async fn the_calls_of_one_that_does_useful_work_do_not_make_way_for_strangers() {
    let address = start_with_excuses(100);
    let mut proxy = multiplex_from(1, address).await;
    exchange(&mut proxy, &[0, 0, 3, 1, 5, 0, 0, 0, 1, 0x82, 0x86, 0x84]).await;
    let heard = exchange(&mut proxy, &posts(1..50, true)).await;
    let _crowd = crowd_at(address).await;
    assert!(!(heard + &exchange(&mut proxy, b"").await).contains("turned out"));
}

#[tokio::test]
async fn a_connection_that_loses_its_seat_has_its_calls_answered_first() {
    let address = start_with_excuses(2);
    let mut multiplexed = multiplex_from(1, address).await;
    exchange(&mut multiplexed, &posts(0..50, true)).await;
    let mut plain = connect_from(2, address).await;
    plain.write_all(&unfinished_call()[..100]).await.unwrap();
    plain.read_u8().await.unwrap();

    let _newcomers = [connect_from(3, address).await, connect_from(4, address).await];
    for (mut stream, calls) in [(multiplexed, 50), (plain, 1)] {
        let mut heard = Vec::new();
        _ = stream.read_to_end(&mut heard).await;
        assert_eq!(String::from_utf8_lossy(&heard).matches("turned out").count(), calls);
    }
}

/// Prices are estimates, and a machine may be busy. Then paid work queues for the threads, unfairly.
#[tokio::test]
async fn a_member_waits_behind_few_of_a_flood_that_costs_more_than_it_pays() {
    const STRANGERS: u32 = 800;
    assert!(harbormint_transport::descriptors_max() > 4 * STRANGERS as usize);
    let (listener, served) = (http::listen(([127, 0, 0, 1], 0).into()).unwrap(), Arc::default());
    let (address, count) = (listener.local_addr().unwrap(), Arc::<AtomicU32>::clone(&served));
    let router = Router::new().fallback(async move || {
        std::thread::sleep(4 * price::MESSAGE);
        count.fetch_add(1, Relaxed).to_string() + "."
    });
    let time_per_second = Duration::from_secs(1);
    let capacity = Capacity { connections: 1_000, bytes: 1 << 30, time_per_second };
    tokio::spawn(http::serve(listener, router, capacity, |_, _| ()));

    let (mut member, mut flood) = (connect_from(1, address).await, Vec::new());
    for _ in 0..STRANGERS {
        flood.push(connect_from(2, address).await);
    }
    for stranger in &mut flood {
        stranger.write_all(&b"GET / HTTP/1.1\r\n\r\n".repeat(100)).await.unwrap();
    }
    while served.load(Relaxed) < 4 * STRANGERS {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let before = served.load(Relaxed);
    for _ in 0..10 {
        member.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        while member.read_u8().await.unwrap() != b'.' {}
    }
    let ahead = (served.load(Relaxed) - before) / 10;
    assert!(ahead < STRANGERS / 4, "{ahead} calls came between two of the member's");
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
#[tokio::test]
async fn no_more_calls_are_taken_in_than_their_read_has_paid_for() {
    assert_taken_in_unpaid_at_most(16).await;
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

/// Bug 581. Refusals earn nothing, and an overloaded server must give them as fast as calls come.
#[tokio::test(start_paused = true)]
async fn the_body_of_a_call_that_earns_nothing_is_not_priced_as_small_frames() {
    const CALLS: u8 = 100;
    const BODY_BYTES: usize = 2_000;
    let refused = Arc::new(AtomicU32::new(0));
    let count = refused.clone();
    let refuse = async move |_: Bytes| _ = count.fetch_add(1, Relaxed);
    // Small frames cost eight times the price of their bytes.
    let burst = (price::MESSAGE + 3 * price::bytes(BODY_BYTES)) * CALLS.into();
    let address = serve(Router::new().fallback(refuse), usize::MAX, burst);

    let [.., high, low] = BODY_BYTES.to_be_bytes();
    let mut frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(4, b"")].concat();
    for number in 0..CALLS {
        frames.extend(posts(number..number + 1, false));
        frames.extend([0, high, low, 0, 1, 0, 0, 0, 2 * number + 1]);
        frames.extend([0; BODY_BYTES]);
    }
    let _stream = tokio::spawn(async move {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&frames).await.map(|()| stream)
    });
    // The server's clock stands while this task is busy, so the burst must pay for all.
    let began = Instant::now();
    while refused.load(Relaxed) < CALLS.into() {
        assert!(began.elapsed() < Duration::from_secs(20), "only {refused:?} were refused");
        tokio::task::yield_now().await;
    }
}
