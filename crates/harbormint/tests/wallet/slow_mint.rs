//! A payment takes a slow mint for neither a dead one nor a missing network.

use std::{thread::sleep, time::Duration};

use harbormint_wallet::limits::FIRST_QUESTIONS_TIMEOUT_MS;

use super::*;

#[test]
fn a_copy_hands_out_no_spent_note_while_the_mint_is_slow() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let copy = alice.image("copy");
    let bob = Member::join(&local, folder.path().join("bob"));
    bob.succeeds(&format!("receive {}", alice.token("send 16")));

    local.guardians().for_each(|it| local.pause(it).unwrap());
    local.guardians().for_each(|it| local.wait_until_paused(it).unwrap());
    let paying = copy.start("send 1000 --timeout 600");
    sleep(Duration::from_millis(FIRST_QUESTIONS_TIMEOUT_MS + 3_000));
    local.guardians().for_each(|it| local.resume(it).unwrap());
    let output = paying.wait_with_output().unwrap();
    let said: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(said["token"].is_null() && said["error"]["code"] == 727, "{said}");

    // With no way to the mint, a payment does not wait out its timeout.
    for node in local.nodes() {
        local.kill(node).unwrap();
    }
    let paid = bob.exits(0, "send 16 --timeout 100000");
    assert!(paid["token"].is_string(), "{paid}");
}
