//! A payment with no key, whose command has ended without showing it, and is run again.

use super::*;

fn spendable(member: &Member) -> Value {
    member.succeeds("balance")["balance"]["spendable"].take()
}

fn run_unseen(member: &Member, command: &str) {
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    member.command(&format!("{command} --timeout 600")).stdout(full).status().unwrap();
}

/// The number of the operation for which `command` is refused.
fn refused_for(member: &Member, command: &str) -> Value {
    let mut refusal = member.exits(3, &format!("{command} --timeout 600"));
    assert_eq!(refusal["error"]["code"], 731, "{refusal}");
    refusal["operation"]["number"].take()
}

#[test]
fn a_payment_whose_token_could_not_be_shown_is_not_made_again_by_a_repeat() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let bob = Member::join(&local, folder.path().join("bob"));
    let to = bob.succeeds("address")["address"].take();
    for command in ["send 30".into(), format!("lock 30 --to {}", to.as_str().unwrap())] {
        run_unseen(&alice, &command);
        let number = refused_for(&alice, &command);
        run_unseen(&alice, &format!("token {number}"));
        alice.succeeds(&command.replace(" 30", " 1"));
        assert_eq!(refused_for(&alice, &command), number);
        for token in [alice.token(&format!("token {number}")), alice.token(&command)] {
            bob.succeeds(&format!("receive {token}"));
        }
    }
    assert_eq!([&alice, &bob].map(spendable), [878, 120]);

    run_unseen(&alice, "send 30");
    alice.succeeds(&format!("take-back {}", refused_for(&alice, "send 30")));
    alice.succeeds("send 30");
    assert_eq!(spendable(&alice), 848);
}

#[test]
fn a_redemption_or_transfer_that_could_not_be_shown_is_refused_once() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let bob = Member::join(&local, folder.path().join("bob"));
    let to = bob.succeeds("account")["address"].take();
    alice.succeeds("redeem 100");
    for (verb, paid) in [("redeem", 30), ("transfer", 90)] {
        let command = format!("{verb} 30 --to {}", to.as_str().unwrap());
        run_unseen(&alice, &command);
        refused_for(&alice, &command);
        assert_eq!(bob.succeeds("account")["amount"], paid);
        alice.succeeds(&command);
    }
    assert_eq!(bob.succeeds("account")["amount"], 120);
}

#[test]
fn a_redemption_that_was_never_shown_does_not_stop_the_next_days() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let to = alice.succeeds("account")["address"].take();
    let command = format!("redeem 30 --to {} --timeout 600", to.as_str().unwrap());
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut yesterday = alice.command(&command);
    yesterday.env("LD_PRELOAD", harbormint_testkit::local::find_libfaketime().unwrap());
    yesterday.envs([("FAKETIME", "-1d"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
    yesterday.stdout(full).status().unwrap();
    alice.exits(0, &command);
    assert_eq!(spendable(&alice), 940);
}
