//! In HTTP/2 a few bytes make a call, and one byte a header. A burst of them fills no server.

use std::{
    fs::{self, File},
    net::SocketAddr,
    process::{Command, Stdio},
    time::Duration,
};

use futures::future::join_all;
use harbormint_protocol::GuardianId;
use harbormint_testkit::local::Node;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    crowds::{alone, peak_memory_mb},
    harness::{PATIENCE, PROGRAM, guardian, with_federation},
};

/// Twice what a guardian's pages may take for calls and for connections.
const GROWTH_MB_MAX: u64 = 2 * (64 + 64);

#[test]
fn a_burst_of_calls_neither_fills_a_guardian_nor_stops_its_votes() {
    burst(|number| head(number, 100));
}

/// The library keeps such a head to itself until it ends.
#[test]
fn nor_do_calls_that_leave_their_connections_large_and_heads_that_never_end() {
    burst(|number| match number {
        ..999 => frame(HEADERS, END_STREAM | END_HEADERS, number, b"\x82\x86\x84"),
        _ => frame(HEADERS, 0, number, &[&b"\x82\x86\x84\x40\x01a\x00"[..], &[0xbe; 480]].concat()),
    });
}

/// The library warns of each answer to a ping that it never sent.
#[test]
fn a_stranger_cannot_fill_a_servers_log() {
    const STRAYS: usize = 1_000;
    with_federation(4, async |local, _| {
        let ports = local.ports();
        for (node, port) in [
            (guardian(0), ports.guardian(GuardianId(0))[2]),
            (Node::Gateway(0), ports.gateway(0)),
            (Node::Reserve, ports.reserve()),
        ] {
            answer_unsent_pings(port, STRAYS).await;
            let lines = fs::read_to_string(local.layout().log(node)).unwrap().lines().count();
            assert!(lines < STRAYS / 4, "{node} has logged {lines} lines");
        }
    });
}

#[test]
fn nor_when_its_operator_asks_for_all_warnings() {
    const STRAYS: usize = 10_000;
    with_federation(4, async |local, _| {
        let log = local.layout().log(Node::Reserve);
        local.kill(Node::Reserve).unwrap();
        let mut reserve = Command::new(PROGRAM);
        reserve.args(local.command_line(Node::Reserve).iter()).arg("--tethered");
        reserve.env("HARBORMINT_LOG", "info").stderr(File::create(&log).unwrap());
        let mut reserve = reserve.stdin(Stdio::piped()).spawn().unwrap();
        while !fs::read_to_string(&log).unwrap().contains("reserve ready") {
            assert_eq!(reserve.try_wait().unwrap(), None);
            sleep(Duration::from_millis(20)).await;
        }
        answer_unsent_pings(local.ports().reserve(), STRAYS).await;
        let lines = fs::read_to_string(&log).unwrap().lines().count();
        reserve.kill().unwrap();
        reserve.wait().unwrap();
        assert!((2..STRAYS / 4).contains(&lines), "{lines} lines");
    });
}

/// Returns once the server has read them all.
async fn answer_unsent_pings(port: SocketAddr, count: usize) {
    let ping =
        |flags, payload: &[u8; 8]| [&[0, 0, 8, PING, flags, 0, 0, 0, 0], &payload[..]].concat();
    let frames = [ping(ACK, b"unasked!").repeat(count), ping(0, b"all read")].concat();
    let (mut stream, mut heard) = (open(port).await, Vec::new());
    stream.write_all(&frames).await.unwrap();
    while !heard.ends_with(b"all read") {
        heard.push(stream.read_u8().await.unwrap());
    }
}

const HEADERS: u8 = 1;
const PING: u8 = 6;
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

/// A thousand connections each send a thousand calls at once, to a guardian that the mint needs.
fn burst(call: impl Fn(u32) -> Vec<u8>) {
    let _alone = alone();
    let calls: Vec<_> = (0..1_000).flat_map(call).collect();
    with_federation(4, async |local, member| {
        local.kill(guardian(3)).unwrap();
        let mut notes = member.deposit(&[0]).await;
        let before = peak_memory_mb(local, guardian(0));
        let mut crowd = Vec::new();
        for _ in 0..1_000 {
            crowd.push(open(local.ports().guardian(GuardianId(0))[2]).await);
        }
        // The guardian greets each connection that it has taken up, or hangs up.
        let greetings = join_all(crowd.iter().map(async |stream| stream.peek(&mut [0]).await));
        timeout(PATIENCE, greetings).await.expect("the guardian takes no more connections");
        // The guardian may hang up, or stop reading.
        let send = join_all(crowd.iter_mut().map(|stream| stream.write_all(&calls)));
        _ = timeout(Duration::from_secs(2), send).await;
        for _ in 0..10 {
            notes = member.reissue(&notes).await;
            sleep(Duration::from_millis(300)).await;
        }
        let grown_mb = peak_memory_mb(local, guardian(0)) - before;
        eprintln!("the burst took {grown_mb} MB");
        assert!(grown_mb < GROWTH_MB_MAX, "the burst took {grown_mb} MB");
    });
}

async fn open(port: SocketAddr) -> TcpStream {
    let mut stream = TcpStream::connect(port).await.unwrap();
    _ = stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await;
    stream
}

/// `HEAD /metrics` with so many headers. The first call spells them out, and the others refer to it.
fn head(number: u32, headers: usize) -> Vec<u8> {
    let head = match number {
        0 => b"\x42\x04HEAD\x86\x44\x08/metrics\x40\x01a\x00".to_vec(),
        _ => [&b"\xc0\x86\xbf"[..], &vec![0xbe; headers]].concat(),
    };
    frame(HEADERS, END_STREAM | END_HEADERS, number, &head)
}

fn frame(kind: u8, flags: u8, call: u32, payload: &[u8]) -> Vec<u8> {
    let (len, stream) = ((payload.len() as u32).to_be_bytes(), (2 * call + 1).to_be_bytes());
    [&len[1..], &[kind, flags], &stream, payload].concat()
}
