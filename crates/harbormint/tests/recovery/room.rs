//! What a guardian needs of its disk, and what it does without it.

use std::{
    fs,
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use harbormint_guardian::Phase;
use harbormint_protocol::EpochRules;
use harbormint_store::PARTITION;
use harbormint_testkit::local::SlowDisk;
use rustix::{
    io::Errno,
    process::{Pid, Resource, Rlimit, prlimit},
};

use crate::{
    folder,
    stage::{PATIENCE, SHORT_EPOCHS, Stage, node, play},
};

fn free_mb(stage: &Stage) -> u64 {
    let disk = rustix::fs::statvfs(stage.data(0)).unwrap();
    disk.f_bavail * disk.f_frsize / 1_000_000
}

fn relaunch(stage: &mut Stage, guardian: u8, setting: &'static str, value: u64) {
    stage.kill(&[guardian]);
    stage.local.launch(node(guardian)).environment.push((setting, value.to_string().into()));
    stage.launch(guardian);
}

/// A limit on the length of files stands in for a full disk, because it needs no privilege.
#[test]
fn a_full_disk_stops_a_guardian_with_a_message_until_there_is_room() {
    play(4, EpochRules::default(), |stage| {
        let pid = Pid::from_raw(stage.local.pid(node(3)).unwrap() as i32);
        let bytes = Some(64 << 10);
        prlimit(pid, Resource::Fsize, Rlimit { current: bytes, maximum: bytes }).unwrap();
        stage.under_load(|stage| {
            let since = Instant::now();
            while stage.local.take_ended() != [node(3)] {
                assert!(since.elapsed() < PATIENCE, "it did not stop");
                thread::sleep(Duration::from_millis(20));
            }
            let log = stage.log(3);
            let last = log.lines().last().unwrap();
            assert!(last.starts_with("error: ") && last.contains("full?"), "{log}");
            stage.members.spend();
            stage.start(&[3]);
        });
        assert!(!stage.log(3).contains("empty or old"));
        stage.rely_on(3);
    });
}

#[test]
fn a_guardian_whose_disk_fills_at_once_waits_for_room() {
    waits_while_another_program_takes(|filler| {
        let mut file =
            fs::File::options().create(true).append(true).open(filler.join("bytes")).unwrap();
        let full = io::copy(&mut io::repeat(0).take(1 << 30), &mut file).unwrap_err();
        assert_eq!(full.kind(), io::ErrorKind::StorageFull);
    });
}

#[test]
fn a_guardian_whose_disk_has_no_inodes_left_waits_for_room() {
    waits_while_another_program_takes(|filler| {
        assert!((0..1000).any(|name| fs::File::create(filler.join(name.to_string())).is_err()));
    });
}

/// So a thin volume, or a network file system with a quota, behaves. It shows room all the while.
#[test]
fn a_guardian_whose_disk_is_full_only_at_fsync_waits_for_room() {
    play(4, EpochRules::default(), |stage| {
        stage.kill(&[3]);
        let disk = SlowDisk::new(stage.data(3).with_extension("syncs"));
        disk.install(stage.local.launch(node(3))).unwrap();
        stage.start(&[3]);
        stage.under_load(|stage| {
            for error in [Errno::NOSPC, Errno::DQUOT] {
                disk.set_error(error.raw_os_error()).unwrap();
                stage.wait_for("it to wait", |it| {
                    it.status(3).filter(|it| it.phase == Phase::DiskFull)
                });
                stage.members.spend();
                disk.set_error(0).unwrap();
                stage.wait_until_live(3);
            }
        });
        stage.rely_on(3);
    });
}

/// Guardian 3 gets a small disk of its own, in a namespace. `fill` is given a folder on that.
fn waits_while_another_program_takes(fill: impl Fn(&Path) + Sync) {
    play(4, EpochRules::default(), |stage| {
        stage.kill(&[3]);
        let data = stage.data(3);
        let (script, saved) = (data.with_extension("sh"), data.with_extension("saved"));
        fs::rename(&data, &saved).and_then(|()| fs::create_dir(&data)).unwrap();
        let program = std::mem::replace(&mut stage.local.launch(node(3)).program, script.clone());
        let mount = format!("mount -t tmpfs -o size=160m,nr_inodes=500 disk {data:?}");
        let start = format!("{mount} && cp -r {saved:?}/. {data:?} && exec \"$0\" \"$@\"");
        fs::write(
            &script,
            format!("#!/bin/sh\nexec unshare -rm sh -c '{start}' {program:?} \"$@\""),
        )
        .unwrap();
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
        stage.local.launch(node(3)).environment.push(("HARBORMINT_DISK_MARGIN_MB", "100".into()));
        stage.start(&[3]);

        let pid = stage.local.pid(node(3)).unwrap();
        let filler = PathBuf::from(format!("/proc/{pid}/root{}/filler", data.display()));
        stage.under_load(|stage| {
            for _ in 0..3 {
                stage.members.spend();
                fs::create_dir(&filler).unwrap();
                stage.wait_for("it to wait", |it| {
                    // The guardian deletes old files of its own, which makes room again.
                    fill(&filler);
                    it.status(3).filter(|it| it.phase == Phase::DiskFull)
                });
                fs::remove_dir_all(&filler).unwrap();
                stage.wait_until_live(3);
            }
        });
        stage.rely_on(3);
    });
}

/// A margin that is larger than the free space stands in for a disk that is nearly full.
#[test]
fn a_nearly_full_disk_makes_a_guardian_busy_and_then_idle_but_not_dead() {
    play(4, EpochRules::default(), |stage| {
        let free_mb = free_mb(stage);
        let relaunch = |stage: &mut Stage, guardian, margin_mb| {
            relaunch(stage, guardian, "HARBORMINT_DISK_MARGIN_MB", margin_mb);
        };
        relaunch(stage, 3, u64::MAX);
        stage.wait_for("it to say why it waits", |stage| {
            stage.status(3).filter(|status| status.phase == Phase::DiskFull)
        });
        stage.members.spend();

        (0..4).for_each(|guardian| relaunch(stage, guardian, free_mb * 7 / 5));
        for guardian in 0..4 {
            stage.wait_for("it to be live, and to say that it admits nothing", |stage| {
                stage
                    .ready(guardian)
                    .filter(|(code, why)| *code == 503 && why.contains("turns requests away"))
            });
        }
        assert!(stage.members.is_turned_away());
        stage.members.check_all();
        stage.members.collect_all();

        (0..4).for_each(|guardian| relaunch(stage, guardian, 0));
        (0..4).for_each(|guardian| stage.wait_until_live(guardian));
        stage.members.spend();
    });
}

#[test]
fn a_guardian_that_waits_for_room_tells_prometheus_of_itself_and_not_of_its_peers() {
    play(4, EpochRules::default(), |stage| {
        relaunch(stage, 3, "HARBORMINT_DISK_MARGIN_MB", u64::MAX);
        stage.wait_for("it to wait", |it| it.status(3).filter(|it| it.phase == Phase::DiskFull));
        let metrics = |stage: &Stage| stage.local.get(node(3), "/metrics").unwrap();
        for line in ["live 0", r#"obstacle{reason="not_live"} 1"#, r#"outage{reason="unknown"} 1"#]
        {
            assert!(metrics(stage).contains(&format!("\nharbormint_{line}\n")), "no {line}");
        }
        stage.wait_for("a sample that counts no peers", |stage| {
            let unwanted = ["health_disk_free_bytes 0", "health_voting", "health_absent"];
            Some(metrics(stage)).filter(|page| unwanted.iter().all(|it| !page.contains(it)))
        });
        relaunch(stage, 3, "HARBORMINT_DISK_MARGIN_MB", 0);
        stage.wait_until_live(3);
    });
}

/// Guardian 3 stays behind, since the others donate it next to nothing.
#[test]
fn nothing_is_held_for_a_peer_that_is_behind_once_the_disk_nears_its_margin() {
    play(4, SHORT_EPOCHS, |stage| {
        let set = |stage: &mut Stage, setting, value| {
            (0..3).for_each(|guardian| relaunch(stage, guardian, setting, value));
            (0..3).for_each(|guardian| stage.wait_until_live(guardian));
        };
        let is_pruned = |stage: &Stage| {
            let sealed_max = 3 * stage.members.receipts() as u64 / SHORT_EPOCHS.segment_entries_min;
            folder::files(&stage.data(0).join(PARTITION)).len() as u64 <= 1 + sealed_max + 3
        };
        stage.pass_epochs(0, 2);
        stage.kill(&[3]);
        fs::remove_dir_all(stage.data(3)).unwrap();
        set(stage, "HARBORMINT_DONATE_BYTES_PER_S", 1);
        stage.pass_epochs(0, 3);
        stage.launch(3);
        stage.wait_for("old tails to be held", |stage| {
            stage.members.spend();
            (!is_pruned(stage) && folder::files(&stage.data(0).join(PARTITION)).len() > 20)
                .then_some(())
        });

        set(stage, "HARBORMINT_DISK_MARGIN_MB", free_mb(stage) * 7 / 10);
        stage.wait_for("what was held to go", |stage| is_pruned(stage).then_some(()));
        stage.pass_epochs(0, 12);
        stage.wait_for("no more to be held", |stage| is_pruned(stage).then_some(()));
        assert_ne!(stage.status(3).unwrap().phase, Phase::Live);
        set(stage, "HARBORMINT_DONATE_BYTES_PER_S", 40_000_000);
    });
}

#[test]
fn only_the_segments_grow_under_load_and_nothing_when_idle() {
    play(4, SHORT_EPOCHS, |stage| {
        let names = |stage: &Stage, name: &str| folder::files(&stage.data(3).join(name));
        let journals = ["checkpoints", "ordering-log", "ordering-votes"];
        stage.pass_epochs(3, 2);
        let early: Vec<_> = journals.iter().flat_map(|name| names(stage, name)).collect();
        stage.pass_epochs(3, 6);
        stage.wait_for("the journals to be pruned", |_| {
            early.iter().all(|file| !file.exists()).then_some(())
        });

        // Old tails go too: what stays is the past, the sealed segments, and a tail for each of
        // the checkpoints kept and the one under way.
        let sealed_max = 3 * stage.members.receipts() / SHORT_EPOCHS.segment_entries_min as usize;
        stage.wait_for("old tails to be removed", |stage| {
            (names(stage, "segments").len() <= 1 + sealed_max + 3).then_some(())
        });

        // Votes on heartbeats come and go, so the least size over a while is what counts.
        let least = |stage: &Stage| {
            let size = |_| {
                thread::sleep(Duration::from_millis(50));
                folder::bytes(&stage.data(3))
            };
            (0..60).map(size).min().unwrap()
        };
        // Copies of the last requests may still be on their way. A guardian whose batch has waited
        // through all of this is not ready.
        let (before, height) = stage.wait_for("the mint to be idle", |stage| {
            let (height, before) = (stage.status(3)?.height, least(stage));
            let is_idle =
                |it| stage.status(it).is_some_and(|it| it.height == height && it.is_ready());
            (0..4).all(is_idle).then_some((before, height))
        });
        least(stage);
        let after = least(stage);
        assert_eq!(stage.status(3).unwrap().height, height);
        assert!(after <= before + (32 << 10), "it grew from {before} to {after} bytes");
    });
}
