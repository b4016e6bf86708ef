//! Idle and slow clients, in their thousands, leave honest members served.

use std::{
    fs,
    net::SocketAddr,
    process::Command,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use harbormint_client::{Error, Mint, gateway::Gateway};
use harbormint_http2::multiplexed;
use harbormint_protocol::{limits::FRAME_BYTES_MAX, *};
use harbormint_reserve::{Accounts, HttpReserve};
use harbormint_seeds as seeds;
use harbormint_testkit::local::{Local, Node};
use harbormint_transport::descriptors_max;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    harness::{Folder, Member, PATIENCE, PROGRAM, guardian, with_federation, with_program},
    relay::{ELSEWHERE, relay},
};

/// The guardian under attack. Another is dead, so nothing is accepted without this one.
const TARGET: GuardianId = GuardianId(0);
const CROWD: usize = 10_000;

#[test]
fn ten_thousand_idle_sessions() {
    let _alone = alone();
    with_federation(4, async |local, member| {
        local.kill(guardian(3)).unwrap();
        let before = peak_memory_mb(local, guardian(0));
        let dials = stream::iter(0..CROWD).map(|_| member.line(TARGET));
        let _idle: Vec<_> = dials.buffer_unordered(64).collect().await;
        assert_served(local, &member, "10,000 idle sessions").await;
        eprintln!("they took {} MB", peak_memory_mb(local, guardian(0)) - before);
    });
}

/// Each server may open far fewer files than there are connections, and guardians open files often.
#[test]
fn ten_thousand_idle_connections_at_each_port() {
    let (_alone, folder) = (alone(), Folder::new());
    let (program, script) = (
        folder.path().join("limited"),
        format!("#!/bin/sh\nulimit -n 2048\nexec '{PROGRAM}' \"$@\""),
    );
    // A file that this process had open for writing could not be run by its children.
    let mut write = Command::new("sh");
    write.args(["-c", r#"printf %s "$1" > "$0" && chmod +x "$0""#]).arg(&program).arg(script);
    assert!(write.status().unwrap().success());

    let rules = EpochRules { blocks_max: 4, segment_entries_min: 1, ..EpochRules::default() };
    with_program(&program, 4, rules, async |local, member| {
        local.kill(guardian(3)).unwrap();
        let ([_, clients, http], ports) = (local.ports().guardian(TARGET), local.ports());
        for (name, port) in [
            ("client port", clients),
            ("HTTP port", http),
            ("gateway", ports.gateway(0)),
            ("reserve", ports.reserve()),
        ] {
            let _idle = crowd(port, CROWD, b"").await;
            assert_served(local, &member, &format!("10,000 idle connections at the {name}")).await;
        }
    });
}

#[test]
fn clients_that_stall_in_a_handshake_in_a_frame_or_before_reading() {
    let _alone = alone();
    with_federation(4, async |local, member| {
        local.kill(guardian(3)).unwrap();
        let (port, before) =
            (local.ports().guardian(TARGET)[1], peak_memory_mb(local, guardian(0)));
        let _in_a_handshake = crowd(port, 1_000, &[100, 0, 0]).await;

        let stalling = relay(ELSEWHERE, port, FRAME_BYTES_MAX as u64 - 1).await;
        let mut in_a_frame = Vec::new();
        for _ in 0..800 {
            let mut line = member.line_at(TARGET, stalling).await;
            line.send(vec![0; FRAME_BYTES_MAX]).await;
            in_a_frame.push(line);
        }

        let read = Query::Check { nonce: Nonce([0; 32]), serials: vec![Serial([0; 32]); 256] };
        let frame = encode(&vec![read; 120]);
        let never_reading = join_all((0..16).map(|_| async {
            let mut line = member.line(TARGET).await;
            for _ in 0..32 {
                line.send(frame.clone()).await;
            }
            std::future::pending::<()>().await
        }));
        tokio::select! {
            _ = never_reading => {}
            () = assert_served(local, &member, "stalled sessions") => {}
        }
        let grown_mb = peak_memory_mb(local, guardian(0)) - before;
        eprintln!("they took {grown_mb} MB");
        assert!(grown_mb < 512, "stalled sessions took {grown_mb} MB");
    });
}

#[test]
fn http_clients_that_stall_in_a_head_in_a_body_or_before_reading() {
    let _alone = alone();
    with_federation(4, async |local, member| {
        local.kill(guardian(3)).unwrap();
        let mut stalled = Vec::new();
        let unread = b"GET /federation HTTP/1.1\r\nhost: x\r\n\r\n".repeat(200);
        for port in [local.ports().guardian(TARGET)[2], local.ports().gateway(0)] {
            stalled.extend(crowd(port, 2_000, b"GET /ready HTTP/1.1\r\nhost: ").await);
            stalled.extend(crowd(port, 16, &unread).await);
        }

        // Large bodies fill the gateway, and smaller ones fill the gaps.
        let head = format!("POST /accuse HTTP/1.1\r\ncontent-length: {FRAME_BYTES_MAX}\r\n\r\n");
        for (count, bytes) in [(300, FRAME_BYTES_MAX - 1), (1_500, 8 << 10), (200, 64)] {
            let call = [head.as_bytes(), &vec![0; bytes]].concat();
            stalled.extend(crowd(local.ports().gateway(0), count, &call).await);
        }
        assert_served(local, &member, "stalled HTTP clients").await;
    });
}

#[test]
fn calls_that_wait_for_requests_that_do_not_exist() {
    let _alone = alone();
    with_federation(4, async |local, member| {
        let url = local.url(Node::Gateway(0));
        let gateways = [(); 8].map(|()| multiplexed(&url).unwrap());
        let terms = member.draft(&[0]).terms;
        let collect = |gateway: &'_ Gateway<_>| {
            let summary = Summary { inputs_digest: Digest(seeds::random()), terms: terms.clone() };
            let gateway = gateway.clone();
            tokio::spawn(async move { gateway.collect(summary).await })
        };
        let waiting: Vec<_> = gateways.iter().cycle().take(6_000).map(collect).collect();
        let (first, ..) = futures::future::select_all(waiting).await;
        assert!(matches!(first.unwrap(), Err(Error::Busy { .. })), "the gateway did not fill");
        assert_served(local, &member, "6,000 idle calls").await;
    });
}

#[test]
fn a_member_collects_past_a_stranger_who_waits_for_requests_that_do_not_exist() {
    let _alone = alone();
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0]).await;
        let request = member.replacing(&notes).spend(&notes);
        member.accepted(&request).await;

        let url = format!("http://{}", relay(ELSEWHERE, local.ports().gateway(0), u64::MAX).await);
        let (gateways, mut flood) = ([(); 8].map(|()| multiplexed(&url).unwrap()), JoinSet::new());
        for number in 0..6_000 {
            let gateway = gateways[number % gateways.len()].clone();
            let summary = Summary { inputs_digest: Digest(seeds::random()), ..request.summary() };
            flood.spawn(async move {
                loop {
                    _ = gateway.collect(summary.clone()).await;
                    sleep(Duration::from_secs(1)).await;
                }
            });
        }
        // All the questions that may wait,
        until_waiting(local, 3_072).await;
        // and then long enough for the flood to pay for the client's other slots, if it could have them.
        sleep(Duration::from_secs(4)).await;
        let tries = stream::iter(0..10).then(|_| member.gateway.collect(request.summary()));
        assert!(tries.any(async |collected| collected.is_ok()).await);
    });
}

/// Returns once the gateway has `count` calls that the guardians have not answered.
pub async fn until_waiting(local: &Local, count: u32) {
    let waiting = || {
        let metrics = local.get(Node::Gateway(0), "/metrics").ok()?;
        let mut samples = metrics.lines().filter_map(|line| line.split_once(' '));
        samples.find(|(name, _)| name.ends_with("quorum_waiting"))?.1.parse().ok()
    };
    let began = Instant::now();
    while waiting() < Some(count) {
        assert!(began.elapsed() < PATIENCE, "only {:?} calls wait", waiting());
        sleep(Duration::from_millis(50)).await;
    }
}

/// Each of these tests needs most of the files that a process may open. So they take turns under
/// `cargo test`, which runs them in one.
pub fn alone() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    assert!(descriptors_max() > CROWD + 2_000, "these tests need a higher `ulimit -Hn`");
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Connections that send `opening` and then nothing. The server may have closed any of them.
async fn crowd(port: SocketAddr, count: usize, opening: &[u8]) -> Vec<TcpStream> {
    let connect = async |_| {
        let mut stream =
            timeout(Duration::from_secs(2), TcpStream::connect(port)).await.ok()?.ok()?;
        let _ = stream.write_all(opening).await;
        Some(stream)
    };
    let attempts = stream::iter(0..).map(connect).buffer_unordered(64);
    let crowd = attempts.filter_map(std::future::ready).take(count).collect();
    timeout(PATIENCE, crowd).await.expect("the server takes no more connections")
}

/// A newcomer gets an answer from each server at its first try, and payments go through.
async fn assert_served(local: &mut Local, member: &Member, despite: &str) {
    // Lets the servers take in what is already on its way.
    sleep(Duration::from_millis(500)).await;
    let began = Instant::now();
    let gateway = Gateway::new(&local.url(Node::Gateway(0))).unwrap();
    gateway.check(Nonce(seeds::random()), vec![Serial([0; 32]); 256]).await.expect(despite);
    HttpReserve::new(&member.federation, None).balance(Account([0; 32])).await.expect(despite);
    local.status(guardian(0)).expect(despite);
    member.line(TARGET).await.drain().await;

    let mut notes = member.deposit(&[0, 1, 2]).await;
    for _ in 0..10 {
        notes = member.reissue(&notes).await;
    }
    local.check_running().expect(despite);
    eprintln!("{despite}: a deposit and 10 reissues took {:.1?}", began.elapsed());
}

pub fn peak_memory_mb(local: &Local, node: Node) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", local.pid(node).unwrap())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1_000
}
