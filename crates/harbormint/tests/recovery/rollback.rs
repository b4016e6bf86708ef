//! Folders that are old or incomplete when all guardians start together.

use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use harbormint_guardian::Phase;

use crate::{
    folder,
    stage::{SHORT_EPOCHS, Stage, node, play},
};

#[test]
fn a_far_guardian_notices_its_rollback_after_a_joint_restart() {
    play(7, SHORT_EPOCHS, |stage| {
        let (far, near, absent) = (6, 5, 4);
        move_away(stage, far, Duration::from_millis(50));
        stage.members.spend();
        stage.kill(&[absent]);
        let copies = [far, near].map(|guardian| {
            let copy = stage.local.layout().root().join(format!("copy-{guardian}"));
            stage.local.pause(node(guardian)).unwrap();
            folder::copy(&stage.data(guardian), &copy);
            stage.local.resume(node(guardian)).unwrap();
            (guardian, copy)
        });
        // An epoch goes by, so that the far one is heard from however busy this machine is.
        stage.pass_epochs(far, 1);

        stage.kill(&[0, 1, 2, 3, near, far]);
        for (guardian, copy) in copies {
            fs::remove_dir_all(stage.data(guardian)).unwrap();
            fs::rename(copy, stage.data(guardian)).unwrap();
        }
        // These five are a quorum, of which three know nothing of the last spends.
        [far, near, absent, 0, 1].into_iter().for_each(|guardian| stage.launch(guardian));
        expect_recovery(stage, &[far, near]);
        stage.start(&[2, 3]);
        stage.everyone().into_iter().for_each(|guardian| stage.wait_until_live(guardian));
        stage.rely_on(far);
    });
}

#[test]
fn nobody_goes_live_when_all_lack_their_log() {
    play(4, SHORT_EPOCHS, |stage| {
        let everyone = stage.everyone();
        stage.members.spend();
        stage.kill(&everyone);
        let whole = |stage: &Stage, guardian| stage.data(guardian).with_extension("whole");
        for &guardian in &everyone {
            folder::image(&stage.data(guardian), &whole(stage, guardian));
            for name in ["ordering-log", "ordering-synced"] {
                fs::remove_dir_all(stage.data(guardian).join(name)).unwrap();
            }
            stage.launch(guardian);
        }
        expect_recovery(stage, &everyone);

        stage.kill(&everyone);
        for &guardian in &everyone {
            fs::remove_dir_all(stage.data(guardian)).unwrap();
            fs::rename(whole(stage, guardian), stage.data(guardian)).unwrap();
        }
        stage.start(&everyone);
    });
}

fn expect_recovery(stage: &mut Stage, guardians: &[u8]) {
    for &guardian in guardians {
        let status = stage.wait_for("a guardian to judge its disk", |stage| {
            stage.status(guardian).filter(|status| status.lost_disk || status.phase == Phase::Live)
        });
        assert_ne!(status.phase, Phase::Live, "guardian {guardian}");
    }
}

/// Restarts all, with `delay` each way between `far` and the others.
fn move_away(stage: &mut Stage, far: u8, delay: Duration) {
    let everyone = stage.everyone();
    let roster = stage.local.federation().charter().guardians.iter();
    let addresses: Vec<_> = roster.map(|guardian| guardian.peer_address.clone()).collect();
    stage.kill(&everyone);
    for &dialer in &everyone {
        let route = |(peer, address): (u8, &String)| match dialer == far || peer == far {
            true => proxy(address.clone(), delay),
            false => address.clone(),
        };
        let routes: Vec<_> = (0..).zip(&addresses).map(route).collect();
        stage.local.command_line(node(dialer)).extend(["--peers".into(), routes.join(",").into()]);
    }
    stage.start(&everyone);
}

/// Returns an address that leads to `target`.
fn proxy(target: String, delay: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&target) else { continue };
            carry(near.try_clone().unwrap(), far.try_clone().unwrap(), delay);
            carry(far, near, delay);
        }
    });
    address.to_string()
}

fn carry(mut from: TcpStream, mut to: TcpStream, delay: Duration) {
    let (send, in_flight) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(len @ 1..) = from.read(&mut buffer)
            && send.send((Instant::now() + delay, buffer[..len].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        to.set_nodelay(true)?;
        for (due, bytes) in in_flight {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)?;
        }
        to.shutdown(Shutdown::Both)
    });
}
