//! What the HTTP server does for honest callers when there are too many. Its clock is simulated.

#![allow(clippy::unwrap_used)]

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use axum::Router;
use futures::FutureExt;
use harbormint_transport::{
    fair::{Budget, Size},
    http::{self, Capacity, Options, Site},
    price,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Builder,
    task::{JoinHandle, yield_now},
    time::advance,
};

const PROXY: [u8; 4] = [127, 9, 0, 1];

fn router() -> Router {
    Router::new().fallback(async || "served")
}

fn with_server<T>(time_per_second: Duration, test: impl AsyncFnOnce(SocketAddr) -> T) -> T {
    with_site(router().into(), 100, time_per_second, test)
}

fn with_site<T>(
    site: Site,
    connections: usize,
    time_per_second: Duration,
    test: impl AsyncFnOnce(SocketAddr) -> T,
) -> T {
    let runtime = Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let trusted_proxies = vec![Ipv4Addr::from(PROXY).to_string().parse().unwrap()];
        let options = Options { trusted_proxies, ..Options::default() };
        let listener = options.open(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.listener.local_addr().unwrap();
        let capacity = Capacity { connections, bytes: 1 << 30, time_per_second };
        tokio::spawn(http::serve(listener, site, capacity, |_, _| ()));
        test(address).await
    })
}

async fn from(host: [u8; 4], address: SocketAddr) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind((host, 0).into()).unwrap();
    socket.connect(address).await.unwrap()
}

/// The clock must not run ahead of the sockets.
async fn pass(time: Duration) {
    for _ in 0..20 {
        yield_now().await;
    }
    advance(time).await;
}

/// How many members are served in the last half of a rush of 10 s, each on a new connection.
fn served_of(per_second: u32) -> usize {
    with_server(100 * price::MESSAGE, async |address| {
        let mut members = Vec::new();
        for number in 0..10 * per_second {
            // Each has an address of its own.
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket
                .bind(([127, 1, (number / 250) as u8, 1 + (number % 250) as u8], 0).into())
                .unwrap();
            members.push(tokio::spawn(async move {
                let (mut stream, mut heard) = (socket.connect(address).await.unwrap(), Vec::new());
                _ = stream.write_all(b"POST / HTTP/1.0\r\n\r\n").await;
                _ = stream.read_to_end(&mut heard).await;
                heard.ends_with(b"served")
            }));
            pass(Duration::from_secs(1) / per_second).await;
        }
        let late = members.split_off(members.len() / 2).into_iter();
        let ended = futures::future::join_all(late.filter(|it| it.is_finished())).await;
        ended.into_iter().filter(|it| *it.as_ref().unwrap()).count()
    })
}

#[test]
fn a_crowd_leaves_a_server_half_of_what_it_serves_when_calm() {
    let (calm, crowded) = (served_of(20), served_of(200));
    assert!(calm > 90, "{calm} of 100 are served");
    assert!(crowded >= calm / 2, "{crowded} are served in a crowd");
}

/// They share an address, as behind a proxy. Each makes four calls on one connection, as a wallet does.
#[test]
fn each_of_a_crowd_is_served_to_the_end_or_told_at_its_first_call_to_try_later() {
    const PER_SECOND: u32 = 500;
    let site = Site::from(router()).with_patience(Duration::from_millis(200));
    let ends = with_site(site, 10_000, 1_000 * price::MESSAGE, async |address| {
        let mut members = Vec::new();
        for _ in 0..4 * PER_SECOND {
            members.push(tokio::spawn(async move {
                let (mut stream, mut heard) = (TcpStream::connect(address).await.unwrap(), vec![]);
                let calls = b"POST / HTTP/1.1\r\n\r\n".repeat(3);
                _ = stream.write_all(&[&calls, &b"POST / HTTP/1.0\r\n\r\n"[..]].concat()).await;
                _ = stream.read_to_end(&mut heard).await;
                let heard = String::from_utf8(heard).unwrap();
                (heard.matches("served").count(), heard.matches(" 503 ").count())
            }));
            pass(Duration::from_secs(1) / PER_SECOND).await;
        }
        futures::future::try_join_all(members.into_iter().filter(|it| it.is_finished())).await
    });
    let ends = ends.unwrap();
    let [served, told] = [(4, 0), (0, 1)].map(|end| ends.iter().filter(|it| **it == end).count());
    assert_eq!(served + told, ends.len(), "{served} were served, and {told} told");
    // The budget pays for about 160 a second.
    assert!(served > 500 && told > 800, "{served} were served, and {told} told");
}

/// They take a quarter of the budget of a guardian's pages. The member comes more often than any of them.
#[test]
fn silent_connections_from_many_addresses_do_not_keep_a_member_waiting() {
    with_site(router().into(), 1_024, Duration::from_millis(100), async |address| {
        let (mut silent, mut members) = (Vec::new(), Vec::new());
        for number in 0..900 {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            let host = [127, 1, (number / 250) as u8, 1 + (number % 250) as u8];
            socket.bind((host, 0).into()).unwrap();
            silent.push(tokio::spawn(socket.connect(address)));
            if number % 100 == 0 {
                assert!(members.iter().all(JoinHandle::is_finished), "after {number} connections");
                members.push(tokio::spawn(async move {
                    let mut stream = TcpStream::connect(address).await.unwrap();
                    let mut heard = Vec::new();
                    stream.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
                    stream.read_to_end(&mut heard).await.unwrap();
                    assert!(heard.ends_with(b"served"));
                }));
            }
            pass(Duration::from_secs(1) / 300).await;
        }
        futures::future::try_join_all(members).await.unwrap();
    });
}

/// A gateway that is behind reads many calls at once, of which their callers have given up some.
#[test]
fn calls_that_were_given_up_do_not_break_the_others_on_their_connection() {
    let is_served_after = |given_up: u8| {
        with_server(Duration::from_secs(1), async |address| {
            let post = |number: u8| [0, 0, 3, 1, 5, 0, 0, 0, 2 * number + 1, 0x83, 0x86, 0x84];
            let cancel = |number: u8| [0, 0, 4, 3, 0, 0, 0, 0, 2 * number + 1, 0, 0, 0, 8];
            let mut frames = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
            frames.extend((0..given_up).flat_map(|it| [&post(it)[..], &cancel(it)].concat()));
            frames.extend(post(given_up));
            tokio::time::resume();
            let (mut stream, mut heard) = (TcpStream::connect(address).await.unwrap(), Vec::new());
            stream.write_all(&frames).await.unwrap();
            while !heard.ends_with(b"served") {
                let Ok(byte) = stream.read_u8().await else { return false };
                heard.push(byte);
            }
            true
        })
    };
    assert!(is_served_after(10));
    assert!(is_served_after(100), "the connection is closed");
}

/// Its connections fill the line, so most of their calls are turned away.
#[test]
fn a_client_pays_for_the_calls_that_are_turned_away() {
    let site = Site::from(router()).with_patience(Duration::from_millis(1));
    let heard = with_site(site, 1_000, 20_000 * price::MESSAGE, async |address| {
        let mut connections = Vec::new();
        for _ in 0..400 {
            let stream = TcpStream::connect(address).await.unwrap();
            connections.push((stream, Vec::new()));
            pass(Duration::from_millis(2)).await;
        }
        for (stream, _) in &mut connections {
            stream.write_all(&b"POST / HTTP/1.1\r\n\r\n".repeat(2_000)).await.unwrap();
        }
        for _ in 0..300 {
            pass(Duration::from_millis(10)).await;
            connections.iter_mut().for_each(|(stream, heard)| _ = stream.try_read_buf(heard));
        }
        String::from_utf8(connections.into_iter().flat_map(|it| it.1).collect()).unwrap()
    });
    let [served, told] = [" 200 ", " 503 "].map(|it| heard.matches(it).count());
    // The budget pays for 100,000.
    assert!(told > served && served + told <= 100_000, "{served} were served, and {told} told");
}

/// One read brings 400 calls. If they were all refused on credit, everybody would wait out the debt.
#[test]
fn refusals_of_pipelined_calls_do_not_keep_a_member_waiting() {
    let site = Site::from(router()).with_patience(Duration::from_millis(1));
    with_site(site, 1_000, 5_000 * price::MESSAGE, async |address| {
        let mut flood = Vec::new();
        for number in 0..400 {
            flood.push(from([127, 2, 0, (1 + number % 100) as u8], address).await);
            pass(Duration::from_millis(2)).await;
        }
        for stream in &mut flood {
            stream.write_all(&b"POST / HTTP/1.1\r\n\r\n".repeat(1_000)).await.unwrap();
        }
        for number in 1..=10 {
            let (mut stream, mut heard) = (from([127, 1, 0, number], address).await, Vec::new());
            stream.write_all(b"POST / HTTP/1.0\r\n\r\n").await.unwrap();
            for _ in 0..100 {
                pass(Duration::from_millis(5)).await;
            }
            _ = stream.try_read_buf(&mut heard);
            assert!(heard.starts_with(b"HTTP/1.0 200"), "member {number} waits");
        }
    });
}

/// Its newcomers wait for the budget behind its other connections, and those behind all other sources.
#[test]
fn one_address_cannot_hold_every_place_at_the_door() {
    with_site(router().into(), 4_000, 2_000 * price::MESSAGE, async |address| {
        let mut flood = Vec::new();
        for host in (1..=40).chain([0; 200]) {
            flood.push(from([127, 2, 0, host + 1], address).await);
            pass(Duration::from_millis(5)).await;
        }
        for stream in &mut flood {
            stream.write_all(&b"POST / HTTP/1.1\r\n\r\n".repeat(1_000)).await.unwrap();
        }
        for number in 1..=5 {
            for _ in 0..50 {
                flood.push(from([127, 2, 0, 1], address).await);
                pass(Duration::from_millis(5)).await;
            }
            let (mut stream, mut heard) = (from([127, 1, 0, number], address).await, Vec::new());
            stream.write_all(b"POST / HTTP/1.0\r\n\r\n").await.unwrap();
            for _ in 0..100 {
                pass(Duration::from_millis(5)).await;
            }
            _ = stream.try_read_buf(&mut heard);
            assert!(heard.starts_with(b"HTTP/1.0 200"), "member {number} waits");
        }
    });
}

/// Which of 3,000 calls are served that a proxy makes in 3 s, each on a new connection. The budget pays for 200 a second at most.
fn served_through_a_proxy(caller: fn(u32) -> u32) -> Vec<bool> {
    let site = Site::from(router()).with_patience(Duration::from_millis(200));
    with_site(site, 1_000, 200 * price::MESSAGE, async |address| {
        let mut calls = Vec::new();
        for number in 0..3_000 {
            calls.push(tokio::spawn(async move {
                let (mut stream, mut heard) = (from(PROXY, address).await, Vec::new());
                let caller = Ipv4Addr::from((10 << 24) + caller(number));
                let call = format!("POST / HTTP/1.0\r\nx-forwarded-for: {caller}\r\n\r\n");
                _ = stream.write_all(call.as_bytes()).await;
                _ = stream.read_to_end(&mut heard).await;
                heard.ends_with(b"served")
            }));
            pass(Duration::from_millis(1)).await;
        }
        for _ in 0..1_000 {
            pass(Duration::from_millis(10)).await;
        }
        futures::future::try_join_all(calls).await.unwrap()
    })
}

#[test]
fn behind_a_named_proxy_a_flood_is_turned_away_and_other_callers_are_not() {
    let served = served_through_a_proxy(|number| if number % 100 == 0 { number } else { 1 });
    assert_eq!(served.iter().step_by(100).filter(|it| !**it).count(), 0, "members were refused");
    assert!(served.iter().filter(|it| !**it).count() > 1_000);
}

#[test]
fn a_crowd_behind_a_named_proxy_is_served_at_the_budgets_pace() {
    let served = served_through_a_proxy(|number| number);
    let count = served[1_000..2_000].iter().filter(|it| **it).count();
    assert!((120..300).contains(&count), "{count} were served in a second");
}

/// A server accepts its connections in the task that pays those who wait.
#[tokio::test]
async fn paying_a_long_queue_leaves_time_for_other_work() {
    let second = Duration::from_secs(1);
    let budget = Budget::new(Size { per_second: second, burst: second }, Duration::default);
    let allowance = budget.allowance([10, 0, 0, 1].into());
    let prices = [second].into_iter().chain([Duration::from_nanos(1); 1_000]);
    let mut payments = Vec::from_iter(prices.map(|it| Box::pin(allowance.pay(it))));
    payments.retain_mut(|it| it.now_or_never().is_none());
    budget.top_up(second);
    assert_eq!(budget.waiting(), 1_000);
    assert!(budget.run(tokio::time::sleep).now_or_never().is_none());
    assert!((500..1_000).contains(&budget.waiting()), "{} wait", budget.waiting());
}
