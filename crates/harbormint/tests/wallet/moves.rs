//! A wallet hears of amendments before it carries on, and while it waits.

use std::io::{BufRead, BufReader};

use super::{
    amendments::{carry, restart_with, wait_for_link},
    *,
};

/// Serves the reserve at another address, and has the mint name that.
fn move_reserve(local: &mut Local) {
    let address = local.ports().gateway(5);
    carry(local, &["--reserve-url", &format!("http://{address}")]);
    restart_with(local, Node::Reserve, &[("--listen", address.to_string())]);
    wait_for_link(&local.url(Node::Gateway(0)), 1);
}

#[test]
fn what_is_pending_is_finished_at_the_reserves_new_address() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    local.kill(Node::Reserve).unwrap();
    alice.exits(3, "faucet 50 --timeout 1");
    local.start(Node::Reserve).unwrap();
    move_reserve(&mut local);
    assert_eq!(alice.exits(0, "check")["finished"][0]["kind"], "faucet");
}

#[test]
fn a_deposit_that_waits_follows_the_reserve_to_its_new_address() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let bob = Member::join(&local, folder.path().join("bob"));
    let to = bob.succeeds("account")["address"].take();
    let mut waiting = bob.command("deposit 50 --wait").stderr(Stdio::piped()).spawn().unwrap();
    let mut told = BufReader::new(waiting.stderr.take().unwrap()).lines();
    assert!(told.next().unwrap().unwrap().contains("reference"));
    move_reserve(&mut local);
    alice.succeeds(&format!("redeem 50 --to {}", to.as_str().unwrap()));
    let said: Value = serde_json::from_slice(&waiting.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(said["balance"]["spendable"], 50);
}

#[test]
fn a_payment_does_not_go_past_a_gateway_that_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let said = alice.exits(3, "redeem 10 --gateway http://127.0.0.1:1 --timeout 2");
    assert!(said["went_direct"].is_null(), "{said}");
}
