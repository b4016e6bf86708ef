//! `/ready`, `harbormint status` and the metrics say whether the mint serves, and why not.
//!
//! How soon they say so is tested in simulated time, in `testkit/tests/cheats/readiness.rs`.

use std::{
    ffi::OsString,
    fs,
    net::SocketAddr,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use harbormint_devnet::http;
use harbormint_testkit::local::{Local, Node};
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::sleep,
};

use crate::{
    harness::{PATIENCE, PROGRAM, guardian, with_federation},
    preload::preloadable,
};

#[test]
fn nobody_is_ready_while_three_guardians_are_killed_or_frozen() {
    with_federation(7, async |local, _| {
        (4..7).for_each(|number| local.kill(guardian(number)).unwrap());
        until_stalled(local, 0..4, "no_quorum", "4 of 7 guardians vote, and it takes 5").await;
        local.start(guardian(4)).unwrap();
        until_open(local, 0..5).await;

        local.start_all().unwrap();
        (0..3).for_each(|number| local.pause(guardian(number)).unwrap());
        until_stalled(local, 3..7, "no_quorum", "4 of 7 guardians vote, and it takes 5").await;
        (0..3).for_each(|number| local.resume(guardian(number)).unwrap());
        until_open(local, 0..7).await;
    });
}

#[test]
fn nobody_is_ready_while_three_guardians_recover() {
    with_federation(7, async |local, member| {
        member.deposit(&[0]).await;
        (4..7).for_each(|number| local.kill(guardian(number)).unwrap());
        for node in (4..7).map(guardian) {
            fs::remove_dir_all(local.layout().data(node)).unwrap();
            local.start(node).unwrap();
        }
        until_stalled(local, 0..4, "no_quorum", "3 more are starting or recovering").await;
        until_unready(local, 4, "recovering: the data folder was empty or old").await;
    });
}

#[test]
fn one_guardian_that_is_cut_off_is_not_ready_and_three_that_are_muted_halt_the_mint() {
    with_federation(7, async |local, member| {
        let cuts = reconnect_through_relays(local).await;
        cuts.send_replace(|from, to| from == 6 || to == 6);
        until_unready(local, 6, "it may be cut off").await;
        member.deposit(&[0]).await;
        until_open(local, 0..6).await;

        cuts.send_replace(|_, _| false);
        until_open(local, 0..7).await;

        // Each of the three still hears four others, which with itself would be a quorum.
        cuts.send_replace(|from, _| from >= 4);
        until_stalled(local, 0..4, "no_quorum", "4 of 7 guardians vote").await;
        for number in 4..7 {
            until_unready(local, number, "").await;
        }
        cuts.send_replace(|_, _| false);
        until_open(local, 0..7).await;
    });
}

#[test]
fn the_mint_serves_and_its_gateway_is_ready_only_while_more_than_f_disks_have_room() {
    with_federation(4, async |local, member| {
        let run_short = async |local: &mut Local, number| {
            let margin = margin_above_free(local.layout().root());
            local.command_line(guardian(number)).push(margin);
            local.restart(guardian(number)).unwrap();
            until_unready(local, number, "turns requests away: its disk is nearly full").await;
        };
        for number in 2..4 {
            run_short(local, number).await;
        }
        member.deposit(&[0]).await;
        until("the mint to be open", || status(local, 0).1.contains("Ordering works")).await;
        // A new gateway has heard nothing from before the disks ran short.
        local.restart(Node::Gateway(0)).unwrap();
        until("the gateway to be ready", || ready(local, Node::Gateway(0)).0 == 200).await;

        run_short(local, 1).await;
        until_unready(local, 0, "turns requests away: too many others' disks").await;
        assert!((0..4).all(|number| !status(local, number).1.contains("Ordering works")));
        until("the gateway to be unready", || {
            let (code, why) = ready(local, Node::Gateway(0));
            code == 503 && why.contains("turns requests away")
        })
        .await;
    });
}

/// A guardian stops altogether only when under a quarter of its margin is free.
fn margin_above_free(folder: &Path) -> OsString {
    let disk = rustix::fs::statvfs(folder).unwrap();
    format!("--disk-margin-mb={}", disk.f_bavail * disk.f_frsize * 3 / 2 / 1_000_000).into()
}

#[test]
fn a_start_waits_for_nobody_elses_files_and_a_stuck_disk_shows_in_an_idle_mint() {
    with_federation(4, async |local, _| {
        let (node, root) = (guardian(0), local.layout().root().to_owned());
        let (library, stuck) = (preloadable(&root, include_str!("stuck.c")), root.join("stuck"));
        let environment = [("LD_PRELOAD", library.into()), ("STUCK", stuck.clone().into())];
        local.launch(node).environment.extend(environment);
        local.restart(node).unwrap();
        until_open(local, 0..4).await;

        fs::write(&stuck, "").unwrap();
        until_unready(local, 0, "disk").await;
        fs::remove_file(stuck).unwrap();
        until_open(local, 0..4).await;
    });
}

/// Waits until each of `guardians` and the gateway say, in every way, that the mint is stalled.
async fn until_stalled(local: &Local, guardians: impl Iterator<Item = u8>, label: &str, why: &str) {
    let series = format!("harbormint_outage{{reason=\"{label}\"}} 1\n");
    for number in guardians {
        until_unready(local, number, why).await;
        until(&series, || local.get(guardian(number), "/metrics").unwrap().contains(&series)).await;
    }
    until("the gateway to be unready", || ready(local, Node::Gateway(0)).0 == 503).await;
}

async fn until_unready(local: &Local, number: u8, why: &str) {
    until(&format!("guardian {number} to say `{why}`"), || {
        let ((code, answer), (exit, shown)) =
            (ready(local, guardian(number)), status(local, number));
        (code, exit) == (503, Some(1)) && answer.contains(why) && shown.contains(why)
    })
    .await;
}

async fn until_open(local: &Local, guardians: impl Iterator<Item = u8>) {
    for number in guardians {
        until(&format!("guardian {number} to be ready"), || {
            let (exit, shown) = status(local, number);
            (ready(local, guardian(number)).0, exit) == (200, Some(0))
                && shown.contains("Ordering works")
        })
        .await;
    }
    until("the gateway to be ready", || ready(local, Node::Gateway(0)).0 == 200).await;
}

async fn until(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        sleep(Duration::from_millis(100)).await;
    }
}

/// The status code and text of `/ready`, or 0 if there is no answer.
fn ready(local: &Local, node: Node) -> (u16, String) {
    let answer = http::send(http::CLIENT.get(local.url(node) + "/ready"));
    let (status, body) = answer.unwrap_or_default();
    (status, String::from_utf8(body).unwrap())
}

/// The exit code and text of `harbormint status`.
fn status(local: &Local, number: u8) -> (Option<i32>, String) {
    let url = local.url(guardian(number));
    let output = Command::new(PROGRAM).args(["status", &url]).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

/// Whether the bytes that one guardian sends to another are held up.
type Cuts = fn(u8, u8) -> bool;

/// Restarts the guardians with a relay between each two.
async fn reconnect_through_relays(local: &mut Local) -> watch::Sender<Cuts> {
    let cuts = watch::Sender::<Cuts>::new(|_, _| false);
    let roster = local.federation().charter().guardians.clone();
    for from in 0..roster.len() as u8 {
        let mut relays = Vec::new();
        for (to, peer) in (0..).zip(&roster) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            relays.push(listener.local_addr().unwrap().to_string());
            let target = peer.peer_address.parse().unwrap();
            tokio::spawn(relay(listener, target, (from, to), cuts.subscribe()));
        }
        local.command_line(guardian(from)).extend(["--peers".into(), relays.join(",").into()]);
        local.kill(guardian(from)).unwrap();
    }
    local.start_all().unwrap();
    cuts
}

async fn relay(
    listener: TcpListener,
    target: SocketAddr,
    (from, to): (u8, u8),
    cuts: watch::Receiver<Cuts>,
) {
    while let Ok((mut near, _)) = listener.accept().await {
        let Ok(mut far) = TcpStream::connect(target).await else { continue };
        let cuts = cuts.clone();
        tokio::spawn(async move {
            let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
            tokio::select! {
                _ = carry(from_near, to_far, (from, to), cuts.clone()) => {}
                _ = carry(from_far, to_near, (to, from), cuts) => {}
            }
        });
    }
}

async fn carry(
    mut source: impl AsyncRead + Unpin,
    mut sink: impl AsyncWrite + Unpin,
    (from, to): (u8, u8),
    mut cuts: watch::Receiver<Cuts>,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    while source.read_buf(&mut bytes).await? > 0 {
        cuts.wait_for(|is_cut| !is_cut(from, to)).await.map(drop).map_err(io::Error::other)?;
        sink.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}
