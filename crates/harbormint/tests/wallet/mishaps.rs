//! The exit status and the history agree through a bad disk, a closed output, Ctrl-C and a power cut.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use harbormint_protocol::Invite;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{Member, federation, preload::preloadable};

fn bad_disk(folder: &Path) -> PathBuf {
    preloadable(folder, include_str!("syncs.c"))
}

#[test]
fn a_token_that_was_printed_after_a_kill_outlasts_a_power_cut() {
    let folder = tempfile::tempdir().unwrap();
    let (local, disk) = (federation(folder.path()), bad_disk(folder.path()));
    let funded = Member::funded(&local, folder.path());
    let mut printed_after_a_kill = 0;
    for sync in 1.. {
        let alice = funded.image(&sync.to_string());
        let succeeds = |arguments, die_at: u32| {
            let mut command = alice.command(arguments);
            command.env("LD_PRELOAD", &disk).env("DIE_AT_SYNC", die_at.to_string());
            command.output().unwrap().status.success()
        };
        if succeeds("send 5 --offline", sync) {
            break;
        }
        if succeeds("token 3 --offline", 0) {
            printed_after_a_kill += 1;
            _ = fs::rename(alice.0.join("unsynced"), alice.0.join("wallet.sqlite-journal"));
            assert_eq!(alice.succeeds("balance --offline")["balance"]["spendable"], 995);
        }
    }
    assert!(printed_after_a_kill > 0);
}

#[test]
fn a_backup_that_is_put_back_after_a_power_cut_does_not_take_a_locked_token_again() {
    let folder = tempfile::tempdir().unwrap();
    let (local, disk) = (federation(folder.path()), bad_disk(folder.path()));
    let alice = Member::funded(&local, folder.path());
    let shop = Member::join(&local, folder.path().join("shop"));
    let payee = shop.succeeds("address")["address"].as_str().unwrap().to_owned();
    let receive = format!("receive --offline {}", alice.token(&format!("lock 16 --to {payee}")));
    let anchor = shop.anchor();
    let backup = fs::read(shop.0.join("wallet.sqlite")).unwrap();

    assert!(shop.command(&receive).env("LD_PRELOAD", &disk).output().unwrap().status.success());
    _ = fs::rename(shop.0.join("unsynced-anchor"), shop.0.join(anchor));
    fs::write(shop.0.join("wallet.sqlite"), backup).unwrap();
    assert_eq!(shop.exits(1, &receive)["error"]["code"], 718);
}

#[test]
fn whichever_sync_fails_a_redemption_with_status_1_is_never_paid_and_any_other_is() {
    let folder = tempfile::tempdir().unwrap();
    let (local, disk) = (federation(folder.path()), bad_disk(folder.path()));
    let (alice, mut statuses) = (Member::funded(&local, folder.path()), Vec::new());
    // These take it past the commit that writes it down, and past that of the mint's answer.
    for sync in 1..=15 {
        let mut redeem = alice.command("redeem 7 --timeout 600");
        redeem.env("LD_PRELOAD", &disk).env("FAIL_AT_SYNC", sync.to_string());
        statuses.push(redeem.output().unwrap().status.code().unwrap());
        let paid = 7 * statuses.iter().filter(|status| **status != 1).count();
        assert_eq!(alice.succeeds("check")["balance"]["spendable"], 1000 - paid, "{statuses:?}");
    }
    assert!(statuses.contains(&1) && statuses.contains(&3), "{statuses:?}");
}

#[test]
fn a_payment_that_cannot_be_printed_has_not_failed_but_a_backup_has() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let full = || File::create("/dev/full").unwrap();
    let run = |arguments, errors: Stdio| {
        let output = alice.command(arguments).stdout(full()).stderr(errors).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
    };
    let (status, said) = run("redeem 300 --timeout 600", Stdio::piped());
    assert!(status == 0 && said.contains("The reserve paid 300"), "{status}: {said}");
    let (status, said) = run("send 5 --timeout 600", Stdio::piped());
    assert!(status == 0 && said.contains("prints it"), "{status}: {said}");
    assert_eq!(run("redeem 300 --timeout 600", full().into()).0, 0);
    assert_eq!(run("words", Stdio::piped()).0, 1);
}

#[test]
fn a_member_who_gives_up_waiting_hears_whether_the_payment_will_be_made() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    let stopped = |arguments: &str| {
        let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", gateway.local_addr().unwrap());
        let command = alice.start(&format!("{arguments} --gateway {url} --timeout 600"));
        // Its first questions and its probes get no answer either.
        let mut held = Vec::new();
        for mut call in gateway.incoming().map(Result::unwrap) {
            let mut start = [0; 12];
            let is_request = call.read_exact(&mut start).is_ok() && start == *b"POST /submit";
            held.push(call);
            if is_request {
                break;
            }
        }
        kill_process(Pid::from_child(&command), Signal::INT).unwrap();
        let output = command.wait_with_output().unwrap();
        let said: Value = serde_json::from_slice(&output.stdout).unwrap();
        (output.status.code().unwrap(), said["error"]["code"].as_u64().unwrap())
    };
    assert_eq!(stopped("redeem 300"), (3, 722));
    // This one is stopped while it sends the first again.
    assert_eq!(stopped("redeem 200"), (1, 725));
    local.guardians().for_each(|guardian| local.resume(guardian).unwrap());
    assert_eq!(alice.succeeds("check")["balance"]["spendable"], 700);
}

#[test]
fn a_command_that_waits_for_its_token_does_not_hold_the_wallet() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let mut reader = alice.start("check - --timeout 600");
    // It is waiting for the rest once it has taken this from the pipe.
    let mut pipe = reader.stdin.take().unwrap();
    pipe.write_all(b" ").unwrap();
    while rustix::io::ioctl_fionread(&pipe).unwrap() > 0 {
        assert_eq!(reader.try_wait().unwrap(), None);
        thread::sleep(Duration::from_millis(10));
    }
    let token = alice.exits(0, "send 5 --offline --timeout 5")["token"].clone();
    pipe.write_all(token.as_str().unwrap().as_bytes()).unwrap();
    drop(pipe);
    assert!(reader.wait_with_output().unwrap().status.success());
}

#[test]
fn with_no_times_of_birth_a_till_outlasts_chmod_and_a_copy_is_still_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let unborn = preloadable(folder.path(), include_str!("unborn.c"));
    let [till, copy] = ["till", "copy"].map(|name| Member(folder.path().join(name)));
    let run = |member: &Member, arguments: &str| {
        let output = member.command(arguments).env("LD_PRELOAD", &unborn).output().unwrap();
        assert!(output.status.success());
        output.stdout
    };
    run(&till, &format!("join {} --timeout 600", Invite::new(local.federation(), Vec::new())));
    let address = run(&till, "address");
    assert!(Command::new("chmod").args(["-R", "a+rX"]).arg(&till.0).status().unwrap().success());
    assert!(Command::new("cp").arg("-a").args([&till.0, &copy.0]).status().unwrap().success());
    assert_eq!(run(&till, "address"), address);
    assert_ne!(run(&copy, "address"), address);
}
