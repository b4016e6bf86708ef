//! What the HTTP server does for honest callers when there are too many. Its clock is simulated.

#![allow(clippy::unwrap_used)]

use std::{net::SocketAddr, time::Duration};

use axum::Router;
use harbormint_transport::{
    http::{self, Capacity, Site},
    price,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Builder,
    task::yield_now,
    time::advance,
};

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
        let listener = http::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let capacity = Capacity { connections, bytes: 1 << 30, time_per_second };
        tokio::spawn(http::serve(listener, site, capacity, |_, _| ()));
        test(address).await
    })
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
            // The clock must not run ahead of the sockets.
            for _ in 0..20 {
                yield_now().await;
            }
            advance(Duration::from_secs(1) / per_second).await;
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
            for _ in 0..20 {
                yield_now().await;
            }
            advance(Duration::from_secs(1) / PER_SECOND).await;
        }
        futures::future::try_join_all(members.into_iter().filter(|it| it.is_finished())).await
    });
    let ends = ends.unwrap();
    let [served, told] = [(4, 0), (0, 1)].map(|end| ends.iter().filter(|it| **it == end).count());
    assert_eq!(served + told, ends.len(), "{served} were served, and {told} told");
    // The budget pays for about 160 a second.
    assert!(served > 500 && told > 800, "{served} were served, and {told} told");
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
