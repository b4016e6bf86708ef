//! Operators stage a program, and the guardians start it together.

use std::{
    cell::RefCell,
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
    time::Instant,
};

use harbormint::VERSION;
use harbormint_testkit::local::Local;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::{
    dashboard::until_shown,
    harness::{PROGRAM, guardian, with_federation},
    shell::wait_until,
};

#[test]
fn a_switch_waits_for_the_fourth_unless_it_is_down_and_then_it_follows() {
    with_federation(4, async |local, member| {
        watch_for_programs(local);
        let (next, version) = next_release(local);
        let notes = member.deposit(&[0]).await;
        for number in 0..3 {
            install(&next, &staged(local, number));
            until_shown(local, &[], &format!("no. {number} has staged {version}"));
        }
        let notes = member.reissue(&notes).await;
        assert!(!(0..4).any(|number| has_logged(local, number, "switching to version")));

        local.kill(guardian(3)).unwrap();
        wait_until(|| (0..3).any(|number| has_logged(local, number, "switching to version")));
        let began = Instant::now();
        wait_until(|| (0..3).all(|number| has_logged(local, number, "has opened: install it")));
        println!("all three had opened after {:?}", began.elapsed());
        let notes = member.reissue(&notes).await;
        local.start(guardian(3)).unwrap();
        wait_until(|| {
            (0..3).all(|number| runs(local, number, &version)) && runs(local, 3, VERSION)
        });

        install(&next, &staged(local, 3));
        wait_until(|| runs(local, 3, &version));

        // The installed program is still the old one.
        local.restart(guardian(0)).unwrap();
        wait_until(|| runs(local, 0, &version));
        member.reissue(&notes).await;
    });
}

#[test]
fn a_program_that_does_not_start_leaves_the_old_one_serving() {
    with_federation(4, async |local, member| {
        watch_for_programs(local);
        let notes = member.deposit(&[0]).await;
        script(&staged(local, 3), "exit 1");
        wait_until(|| has_logged(local, 3, "is not staged"));

        let fails_later = r#"case "$*" in *--check) echo broken ;; *) exit 1 ;; esac"#;
        (0..4).for_each(|number| script(&staged(local, number), fails_later));
        restart_as_they_end(local, 4);
        local.start_all().unwrap();
        member.reissue(&notes).await;
        wait_until(|| (0..4).all(|number| runs(local, number, VERSION)));
        assert!((0..4).all(|number| has_logged(local, number, "version broken did not open")));

        assert!(Command::new("touch").arg(staged(local, 1)).status().unwrap().success());
        until_shown(local, &[], "no. 1 has staged broken");
    });
}

#[test]
fn a_new_program_that_too_few_others_run_gives_way_to_the_old_one() {
    with_federation(4, async |local, member| {
        watch_for_programs(local);
        let notes = member.deposit(&[0]).await;
        let (next, version) = next_release(local);
        (0..4).for_each(|number| local.kill(guardian(number)).unwrap());
        fs::rename(next, staged(local, 0)).unwrap();
        let record = json!({ "from": VERSION, "to": version, "file": [0, 0], "has_opened": false });
        fs::write(local.layout().data(guardian(0)).join(".switch"), record.to_string()).unwrap();
        local.launch(guardian(0)).program = staged(local, 0);
        local.start(guardian(0)).unwrap();
        wait_until(|| has_logged(local, 0, "too few guardians run this version"));
        let local = RefCell::new(local);
        wait_until(|| !local.borrow_mut().take_ended().is_empty());

        let local = local.into_inner();
        local.launch(guardian(0)).program = PROGRAM.into();
        local.start_all().unwrap();
        member.reissue(&notes).await;
        wait_until(|| runs(local, 0, VERSION));
    });
}

#[test]
fn a_program_that_hangs_is_ended_and_the_old_one_serves() {
    with_federation(4, async |local, member| {
        watch_for_programs(local);
        let notes = member.deposit(&[0]).await;
        let hangs = r#"case "$*" in *--check) echo hanging ;; *) exec sleep 600 ;; esac"#;
        (0..4).for_each(|number| script(&staged(local, number), hangs));
        restart_as_they_end(local, 4);
        member.reissue(&notes).await;
        assert!((0..4).all(|number| has_logged(local, number, "version hanging did not open")));
    });
}

/// A script ends the first trial of guardian 3, as a kill would.
#[test]
fn a_guardian_whose_trial_was_cut_short_follows_those_that_have_opened() {
    with_federation(4, async |local, member| {
        watch_for_programs(local);
        let (next, version) = next_release(local);
        (0..3).for_each(|number| fs::hard_link(&next, staged(local, number)).unwrap());
        let ends_once = r#"case "$*" in *--check) ;; *) mkdir "$0.tried" && kill -9 $$ ;; esac"#;
        script(&staged(local, 3), &format!("{ends_once}\nexec {} \"$@\"", next.display()));
        restart_as_they_end(local, 1);
        wait_until(|| (0..4).all(|number| runs(local, number, &version)));
        assert!(has_logged(local, 3, "did not open"));
        member.deposit(&[0]).await;
    });
}

/// Guardian 0 has opened, 1 and 2 were killed on trial, and 3 is dead. The two programs here speak
/// one protocol, so guardian 2 stays off at first: otherwise they would make a quorum together.
#[test]
fn guardians_without_a_quorum_follow_a_single_one_that_has_opened() {
    with_federation(4, async |local, member| {
        watch_for_programs(local);
        let notes = member.deposit(&[0]).await;
        let (next, version) = next_release(local);
        (0..4).for_each(|number| local.kill(guardian(number)).unwrap());
        for number in 0..2 {
            install(&next, &staged(local, number));
            let file = fs::metadata(staged(local, number)).unwrap();
            let (file, has_opened) = ([file.ctime(), file.ctime_nsec()], number == 0);
            let record =
                json!({ "from": VERSION, "to": version, "file": file, "has_opened": has_opened });
            let path = local.layout().data(guardian(number)).join(".switch");
            fs::write(path, record.to_string()).unwrap();
            local.start(guardian(number)).unwrap();
        }
        wait_until(|| runs(local, 0, &version) && runs(local, 1, VERSION));
        wait_until(|| runs(local, 1, &version));
        local.start(guardian(2)).unwrap();
        member.reissue(&notes).await;
    });
}

/// The kernel keeps the alarm from a first process that does not handle it.
#[test]
fn a_program_that_hangs_is_ended_in_a_container_too() {
    with_federation(4, async |local, member| {
        watch_for_programs(local);
        let container = local.layout().root().join("container");
        script(&container, &format!("exec unshare -r --pid --kill-child {PROGRAM} \"$@\""));
        local.launch(guardian(3)).program = container;
        local.restart(guardian(3)).unwrap();
        let notes = member.deposit(&[0]).await;
        let hangs = r#"case "$*" in *--check) echo hanging ;; *) exec sleep 600 ;; esac"#;
        (0..4).for_each(|number| script(&staged(local, number), hangs));
        restart_as_they_end(local, 4);
        member.reissue(&notes).await;
        wait_until(|| has_logged(local, 3, "version hanging did not open"));

        // `unshare` has the first process as its only child.
        wait_until(|| runs(local, 3, VERSION));
        let children = format!("/proc/{0}/task/{0}/children", local.pid(guardian(3)).unwrap());
        let first = Pid::from_raw(fs::read_to_string(children).unwrap().trim().parse().unwrap());
        kill_process(first.unwrap(), Signal::TERM).unwrap();
        wait_until(|| has_logged(local, 3, "stopping: handing over"));
        restart_as_they_end(local, 1);
    });
}

/// As a service manager would.
fn restart_as_they_end(local: &mut Local, count: usize) {
    let (mut ended, local) = (0, RefCell::new(local));
    while ended < count {
        wait_until(|| local.borrow_mut().check_running().is_err());
        let mut local = local.borrow_mut();
        for node in local.take_ended() {
            local.start(node).unwrap();
            ended += 1;
        }
    }
}

/// Gives each guardian a place of its own for a staged program.
fn watch_for_programs(local: &mut Local) {
    for number in 0..4 {
        let variable = ("HARBORMINT_STAGED_PROGRAM", staged(local, number).into());
        local.launch(guardian(number)).environment.push(variable);
        local.kill(guardian(number)).unwrap();
    }
    local.start_all().unwrap();
}

fn staged(local: &Local, number: u8) -> PathBuf {
    local.layout().root().join(format!("staged-{number}"))
}

/// A copy of the program that has another version, and that version.
pub fn next_release(local: &Local) -> (PathBuf, String) {
    let (path, version) = (local.layout().root().join("next"), VERSION.replace("source", "staged"));
    let mut bytes = fs::read(PROGRAM).unwrap();
    let places =
        Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(VERSION.as_bytes())));
    assert!(!places.is_empty());
    for at in places {
        bytes[at..at + VERSION.len()].copy_from_slice(version.as_bytes());
    }
    write_program(&path, &bytes);
    (path, version)
}

/// As the manual says.
pub fn install(program: &Path, place: &Path) {
    assert!(Command::new("install").arg(program).arg(place).status().unwrap().success());
}

fn script(path: &Path, body: &str) {
    let draft = path.with_extension("draft");
    write_program(&draft, format!("#!/bin/sh\n{body}\n").as_bytes());
    fs::rename(draft, path).unwrap();
}

fn write_program(path: &Path, bytes: &[u8]) {
    fs::write(path, bytes).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

fn runs(local: &Local, number: u8, version: &str) -> bool {
    local.get(guardian(number), "/version").is_ok_and(|it| it == version)
}

fn has_logged(local: &Local, number: u8, words: &str) -> bool {
    fs::read_to_string(local.layout().log(guardian(number))).unwrap().contains(words)
}
