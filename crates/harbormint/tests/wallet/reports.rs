//! The commands tell a member what the wallet knows, and no more.

use std::{
    io::Write,
    path::Path,
    process::{Command, Output},
};

use harbormint_protocol::{Invite, Token};
use harbormint_testkit::local::{Local, Node};
use serde_json::{Value, json};

use crate::{Member, PROGRAM, federation};

impl Member {
    pub fn funded(local: &Local, folder: &Path) -> Self {
        let member = Self::join(local, folder.join("alice"));
        member.succeeds("faucet 1000");
        member.succeeds("deposit 1000");
        member
    }

    /// What a command prints for people.
    fn prints(&self, arguments: &str) -> Output {
        let mut command = Command::new(PROGRAM);
        command.args(["wallet", "--timeout", "600"]).args(arguments.split(' '));
        command.env("HARBORMINT_WALLET", &self.0).output().unwrap()
    }

    pub fn says(&self, arguments: &str) -> String {
        let Output { stdout, stderr, .. } = self.prints(arguments);
        String::from_utf8([stdout, stderr].concat()).unwrap()
    }

    fn status_of(&self, operation: &Value) -> Value {
        let history = self.succeeds("history --offline");
        let mut all = history["operations"].as_array().unwrap().iter();
        all.find(|it| it["number"] == operation["number"]).unwrap()["status"].clone()
    }
}

#[test]
fn a_device_that_a_restore_has_overtaken_says_so_and_pays_nobody() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (old, bob) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("bob")));
    Member(old.0.clone()).restore(&local, "--direct");

    // Offline it cannot know.
    let void = old.succeeds("send 100 --offline");
    let receive = format!("receive {} --timeout 600", void["token"].as_str().unwrap());
    assert_eq!(bob.exits(1, &receive)["error"]["code"], 201);
    let twin = old.image("twin");

    let said = old.says("check");
    assert!(said.contains("Another device with your 12 words has taken 900"), "{said}");
    assert!(said.contains("100 is gone") && said.contains("Ask the payee"), "{said}");
    assert_eq!(old.status_of(&void["operation"]), "overtaken");
    assert_eq!(old.succeeds("balance --offline")["balance"]["spendable"], 0);

    // Any other command has only a few seconds to ask, which a busy machine may not fit into.
    let refusal = |_| {
        let output = twin.start("send 1").wait_with_output().unwrap();
        (!output.status.success()).then(|| serde_json::from_slice(&output.stdout).unwrap())
    };
    let refused: Value = (0..3).find_map(refusal).expect("it pays with spent notes");
    assert_eq!(refused["error"]["code"], 712);
    assert_eq!(refused["finished"][0]["kind"], "overtaken");
}

#[test]
fn a_wallet_that_could_not_learn_whether_it_is_overtaken_says_so() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    for command in ["balance", "send 5"] {
        let warning = &alice.exits(0, &format!("{command} --timeout 1"))["warning"];
        assert!(warning.as_str().is_some_and(|it| it.contains("is not answering")), "{command}");
    }
    assert!(alice.succeeds("balance --offline")["warning"].is_null());
}

#[test]
fn an_overtaken_device_does_not_add_a_deposit_to_money_that_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let old = Member::funded(&local, folder.path());
    Member(old.0.clone()).restore(&local, "--direct");
    old.succeeds("faucet 5");
    // A busy machine may not answer in the few seconds that it has, and the wallet then warns.
    let deposit = old.succeeds("deposit 5");
    assert!(deposit["balance"]["spendable"] == 5 || deposit["warning"].is_string(), "{deposit}");
    assert_eq!(old.succeeds("check")["balance"]["spendable"], 5);
}

#[test]
fn a_backup_that_is_put_back_is_brought_up_to_date_before_it_pays() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, bob) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("bob")));
    let backup = Member(folder.path().join("backup"));
    assert!(Command::new("cp").arg("-a").args([&alice.0, &backup.0]).status().unwrap().success());
    bob.succeeds(&format!("receive {}", alice.token("send 200")));

    assert_eq!(backup.exits(1, "send 200 --offline")["error"]["code"], 727);
    // To look at it shows nothing false, and takes nothing from the original.
    assert_eq!(backup.succeeds("balance")["balance"]["spendable"], 0);
    assert!(backup.succeeds("account")["amount"].is_null());
    // Nor does a script's `check` or payment, while the original is there.
    for command in ["check", "send 200"] {
        let error = &backup.exits(1, command)["error"];
        assert_eq!(error["code"], 727);
        assert!(error["message"].as_str().unwrap().contains("`restore`"), "{error}");
    }
    assert_eq!(alice.succeeds("check")["balance"]["spendable"], 800);

    std::fs::remove_dir_all(&alice.0).unwrap();
    // It may be on another machine, so only a person's yes shows that the backup is to take over.
    for command in ["check", "send 200"] {
        assert_eq!(backup.exits(1, command)["error"]["code"], 727);
    }
    assert!(backup.on_terminal("check", Some("y\n")).contains("has been restored"));
    let sent = backup.succeeds("send 200");
    assert_eq!(sent["balance"]["spendable"], 600);
    bob.succeeds(&format!("receive {}", sent["token"].as_str().unwrap()));
}

#[test]
fn a_token_that_is_partly_spent_is_called_neither_spent_nor_unclaimed() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, bob) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("bob")));
    let mut cut: Token = alice.token("send 65 --offline").parse().unwrap();
    cut.notes.retain(|owned| owned.note.denomination.exponent() > 0);
    bob.succeeds(&format!("receive {cut}"));
    let said = alice.says("check 3") + &alice.says("balance");
    assert!(said.contains("for 65, 64 is spent") && said.contains(" 1 sent, and not"), "{said}");
    assert!(alice.says("history").contains("64 of it spent"));
    assert_eq!(alice.exits(1, "take-back 3 --timeout 600")["error"]["kept"], 1);
    assert!(alice.says("history").contains("64 spent, the rest returned"));
}

/// The original makes the payment or takes the token, and its backup then meets spent notes.
#[test]
fn a_backup_warns_that_what_was_pending_in_it_may_not_have_failed() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, shop) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("shop")));
    shop.succeeds(&format!("receive --offline {}", alice.token("send 10")));
    let [first, second] = ["first", "second"].map(|name| shop.image(name));
    assert_eq!(shop.succeeds("check")["balance"]["spendable"], 10);

    let said = first.says("check");
    assert!(said.contains("FAILED to receive 10") && said.contains("has a copy"), "{said}");
    assert!(first.says("history").contains("has a copy"));
    let ended = &second.succeeds("check")["finished"][0];
    assert!(ended["warning"].as_str().is_some_and(|it| it.contains("has a copy")), "{ended}");
}

#[test]
fn a_copy_takes_no_locked_token_for_a_payment_and_one_that_it_recovers_has_not_failed() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, shop) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("shop")));
    let payee = shop.succeeds("address")["address"].as_str().unwrap().to_owned();
    let copy = Member(folder.path().join("copy"));
    assert!(Command::new("cp").arg("-a").args([&shop.0, &copy.0]).status().unwrap().success());
    let locked = alice.token(&format!("lock 16 --to {payee}"));
    assert_eq!(copy.exits(1, &format!("receive --offline {locked}"))["error"]["code"], 718);

    copy.succeeds("restore");
    copy.succeeds(&format!("recover {locked}"));
    assert_eq!(shop.exits(3, &format!("receive {locked} --timeout 600"))["error"]["code"], 726);
    let said = shop.says("history");
    assert!(said.contains("not known") && !said.contains("failed"), "{said}");
}

#[test]
fn a_deposit_that_another_device_has_claimed_is_not_called_failed() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::join(&local, folder.path().join("alice"));
    alice.succeeds("faucet 20");
    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    alice.exits(3, "deposit 20 --timeout 1");
    let copy = Member(folder.path().join("copy"));
    assert!(Command::new("cp").arg("-a").args([&alice.0, &copy.0]).status().unwrap().success());
    local.guardians().for_each(|guardian| local.resume(guardian).unwrap());
    // The restore claims it under a tag of its new series.
    assert_eq!(copy.succeeds("restore")["balance"]["spendable"], 20);

    let said = alice.says("check") + &alice.says("history");
    assert!(said.contains("has claimed") && !said.to_lowercase().contains("failed"), "{said}");
    assert_eq!(alice.status_of(&json!({ "number": 2 })), "elsewhere");
}

/// The original asks again under another tag, so the backup's request is not the one that was paid.
#[test]
fn a_backup_does_not_say_that_a_payout_failed_which_the_original_has_made() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let copy = |name| alice.image(name);
    // This takes the tag that the redemption will ask for.
    let twin = copy("twin");
    twin.succeeds("faucet 1");
    twin.succeeds("deposit 1");
    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    alice.exits(3, "redeem 300 --timeout 1");
    let [first, second] = ["first", "second"].map(copy);
    local.guardians().for_each(|guardian| local.resume(guardian).unwrap());
    alice.succeeds("check");
    assert_eq!(alice.succeeds("account")["amount"], 300);

    for (command, words) in [("check", "The reserve paid 300"), ("history", "300  done")] {
        let said = first.says(command);
        assert!(said.contains(words) && !said.to_lowercase().contains("failed"), "{said}");
    }
    let (checked, history) = (second.succeeds("check"), second.succeeds("history"));
    for op in [&checked["finished"][0], &history["operations"][2]] {
        assert_eq!(json!([op["kind"], op["status"], op["error"]]), json!(["redeem", "done", null]));
    }
    assert_eq!(alice.succeeds("account")["amount"], 300);
}

#[test]
fn notes_that_a_restore_took_do_not_vanish_in_silence_as_padding() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, old) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("old")));
    old.succeeds(&format!("receive {}", alice.token("send 1")));
    let payee = old.succeeds("address")["address"].as_str().unwrap().to_owned();
    old.succeeds(&format!("receive --offline {}", alice.token(&format!("lock 16 --to {payee}"))));
    Member(old.0.clone()).restore(&local, "--direct");

    let said = old.says("check");
    assert!(said.contains("Another device with your 12 words has taken 1,"), "{said}");
}

#[test]
fn a_repeated_receive_is_no_payment_and_tells_how_the_first_stands() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, bob) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("bob")));
    let again = |arguments: String| {
        let json = bob.exits(1, &format!("receive {arguments} --timeout 600"));
        let (error, first) = (&json["error"], &json["operation"]);
        json!([error["code"], first["number"], first["status"], first["error"]["code"]])
    };
    let good = alice.token("send 10");
    bob.succeeds(&format!("receive --offline {good}"));
    assert_eq!(again(format!("--offline {good}")), json!([715, 1, "pending", null]));
    assert_eq!(again(good), json!([715, 1, "done", null]));

    let void = alice.succeeds("send 20");
    alice.succeeds(&format!("take-back {}", void["operation"]["number"]));
    assert_eq!(alice.status_of(&void["operation"]), "returned");
    let void = void["token"].as_str().unwrap();
    assert_eq!(bob.exits(1, &format!("receive {void} --timeout 600"))["error"]["code"], 201);
    assert_eq!(again(void.into()), json!([715, 2, "failed", 201]));

    let payee = bob.succeeds("address")["address"].as_str().unwrap().to_owned();
    let locked = alice.token(&format!("lock 30 --to {payee}"));
    assert!(alice.says(&format!("check {locked}")).contains("locked to another address"));
    bob.succeeds(&format!("receive {locked}"));
    // The address has changed, but the wallet still knows what it did with the token.
    bob.succeeds("restore");
    assert_eq!(again(locked), json!([715, 3, "done", null]));
}

#[test]
fn the_backup_has_all_that_a_restore_needs_and_says_what_it_leaves_out() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, bob) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("bob")));
    let payee = bob.succeeds("address")["address"].as_str().unwrap().to_owned();
    let locked = alice.token(&format!("lock 77 --to {payee}"));
    bob.succeeds(&format!("receive --offline {locked}"));
    assert_eq!(bob.succeeds("words")["not_covered"], 77);
    assert!(bob.says("words").contains("not cover 77"));

    let backup = String::from_utf8(alice.prints("words").stdout).unwrap();
    let line = |prefix| backup.lines().find(|line| line.starts_with(prefix)).expect(prefix);
    let heir = Member(folder.path().join("heir"));
    // Without an invite a restore reads no words, so it must not send the member to `join` alone.
    assert!(heir.says("restore").contains("invite code to `join`, or to `restore`"));
    let restore = format!("restore {} --paid {} --timeout 600", line("hminvite"), line("hmpayee"));
    let mut restore = heir.start(&restore);
    restore.stdin.take().unwrap().write_all(backup.as_bytes()).unwrap();
    assert!(restore.wait_with_output().unwrap().status.success());
    let balance = &heir.succeeds("balance --offline")["balance"];
    assert_eq!((&balance["spendable"], &balance["unclaimed"]), (&923.into(), &77.into()));
    assert!(bob.says("restore").contains("this wallet's own words"));
}

#[test]
fn joining_goes_by_the_gateway_that_is_given_and_keeps_it() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, url) = (Member(folder.path().join("alice")), local.url(Node::Gateway(0)));
    let moved = Invite::new(local.federation(), vec!["http://127.0.0.1:1".into()]);
    let moved = Invite { guardians: Vec::new(), ..moved };
    alice.exits(0, &format!("join {moved} --gateway {url} --timeout 60"));
    let kept: Invite = alice.succeeds("words")["invite"].as_str().unwrap().parse().unwrap();
    assert_eq!(kept.gateways, [url]);

    // Only the gateway has the file, and `--direct` must not ask it.
    let through = Invite { guardians: Vec::new(), ..kept };
    assert_eq!(
        alice.exits(1, &format!("join {through} --direct --timeout 1"))["error"]["code"],
        721
    );
}

#[test]
fn a_sum_that_javascript_would_round_is_a_string() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::join(&local, folder.path().join("alice"));
    for verb in ["faucet", "deposit"] {
        alice.succeeds(&format!("{verb} {}", 1u64 << 45));
    }
    // So many deposits would take long.
    let query = "WITH RECURSIVE n(i) AS (VALUES (1) UNION SELECT i + 1 FROM n WHERE i < 256)
        INSERT INTO notes (serial, note, key, state, operation)
        SELECT randomblob(32), note, key, state, operation FROM notes, n";
    rusqlite::Connection::open(alice.0.join("wallet.sqlite")).unwrap().execute(query, ()).unwrap();
    let spendable = &alice.succeeds("balance --offline")["balance"]["spendable"];
    assert_eq!(*spendable, (257u64 << 45).to_string());
}
