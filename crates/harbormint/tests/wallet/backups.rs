//! Copies and backups of a wallet's folder pay nothing twice, and take nothing back unasked.

use super::*;

impl Member {
    pub fn request(&self, amount: u64) -> String {
        self.succeeds(&format!("request {amount}"))["request"]["text"].as_str().unwrap().into()
    }

    pub fn error(&self, arguments: &str) -> Value {
        self.exits(1, &format!("{arguments} --timeout 600"))["error"]["code"].clone()
    }

    /// Copies the files into the folder `name`, over any that are there.
    pub fn copy_to(&self, name: &str) -> Self {
        let copy = Self(self.0.with_file_name(name));
        let status = Command::new("cp").arg("-a").args([&self.0.join("."), &copy.0]).status();
        assert!(status.unwrap().success());
        copy
    }

    /// Repeats a command for as long as a busy machine keeps the mint from answering its first questions.
    fn when_answered(&self, arguments: &str) -> Value {
        let answered = |_| Some(self.reads(arguments, "")).filter(|it| it["warning"].is_null());
        (0..20).find_map(answered).unwrap()
    }
}

pub fn alice_and_bob(folder: &Path) -> (Local, Member, Member) {
    let local = federation(folder);
    let (alice, bob) = (Member::funded(&local, folder), Member::join(&local, folder.join("bob")));
    (local, alice, bob)
}

#[test]
fn an_overtaken_device_does_not_give_its_accounts_as_all() {
    let folder = tempfile::tempdir().unwrap();
    let (local, old, _) = alice_and_bob(folder.path());
    let (new, _) = Member(old.0.clone()).restore(&local, "--direct");
    assert_eq!(
        [old, new].map(|it| it.when_answered("account")["is_partial"].clone()),
        [true, false]
    );
}

#[test]
fn a_copy_that_takes_a_token_says_why_it_cannot_spend_it() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let said = bob.copy_to("copy").says(&format!("receive {}", alice.token("send 5")));
    assert!(said.contains("Received 5.") && said.contains("These files are a copy"), "{said}");
}

#[test]
fn a_restored_wallet_pays_no_request_again_whether_or_not_its_token_is_claimed() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    let requests = [(); 2].map(|()| bob.request(100));
    let tokens = requests.each_ref().map(|request| alice.token(&format!("pay {request}")));
    bob.succeeds(&format!("receive {}", tokens[0]));
    let (alice, _) = alice.restore(&local, "--direct");
    for request in requests {
        assert_eq!(alice.error(&format!("pay {request}")), 731);
        assert_eq!(alice.error(&format!("pay --offline {request}")), 731);
    }
}

#[test]
fn a_backup_from_before_pending_work_was_finished_is_noticed_when_it_is_copied_back() {
    let folder = tempfile::tempdir().unwrap();
    let local = charging(folder.path(), 1);
    let alice = Member::funded(&local, folder.path());
    let bob = Member::join(&local, folder.path().join("bob"));
    bob.succeeds(&format!("receive {}", alice.token("send 65")));
    bob.succeeds(&format!("receive --offline {}", alice.token("send 100")));
    let backup = bob.copy_to("backup");
    bob.succeeds("check");
    backup.copy_to("bob");
    assert_eq!(bob.error("send 32 --offline"), 727);
}

#[test]
fn a_scripts_commands_on_a_backup_leave_a_payees_token_good() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let backup = alice.copy_to("backup");
    bob.succeeds(&format!("receive --offline {}", alice.token("send 500 --offline")));
    backup.copy_to("alice");
    for command in ["check", "send 1", "redeem 1"] {
        assert_eq!(alice.error(command), 727);
    }
    alice.succeeds("faucet 5");
    alice.succeeds("deposit 5");
    assert_eq!(bob.succeeds("check")["balance"]["spendable"], 500);
}

#[test]
fn a_wallet_that_was_moved_takes_the_payments_that_it_asks_for() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let moved = bob.copy_to("moved");
    let tokens = [10, 20].map(|price| alice.token(&format!("pay {}", moved.request(price))));
    moved.succeeds(&format!("receive {}", tokens[0]));
    moved.succeeds("restore");
    assert_eq!(moved.succeeds(&format!("receive {}", tokens[1]))["balance"]["spendable"], 30);
}

#[test]
fn a_disk_image_that_is_out_of_date_shows_no_spent_money_and_prints_no_spent_token() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let [looker, sender] = ["looker", "sender"].map(|name| alice.image(name));
    assert_eq!(looker.when_answered("balance")["balance"]["spendable"], 1000);
    // This leaves no trace under the words' tags.
    bob.succeeds(&format!("receive {}", alice.token("send 512 --offline")));
    assert_eq!(sender.image("first").when_answered("send 1000")["error"]["code"], 201);

    let token = alice.when_answered("send 100")["token"].clone();
    bob.succeeds(&format!("receive {}", token.as_str().unwrap()));
    let shown = looker.when_answered("balance");
    assert!(shown["balance"]["spendable"] == 0 && shown["is_copy"] == true, "{shown}");
    assert_eq!(looker.error("send 1"), 727);
    assert_eq!(looker.succeeds("restore")["balance"]["spendable"], 388);
}

#[test]
fn a_restore_that_was_killed_as_it_made_the_folder_can_be_run_again() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, _) = alice_and_bob(folder.path());
    let heir = Member(folder.path().join("heir"));
    fs::create_dir(&heir.0).unwrap();
    fs::write(heir.0.join("wallet.sqlite"), "").unwrap();
    assert_eq!(heir.reads("restore", alice.says("words"))["balance"]["spendable"], 1000);
}

#[test]
fn a_backup_that_takes_payments_does_not_make_its_original_a_copy() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    bob.succeeds(&format!("receive {}", alice.token("send 100")));
    let (backup, request) = (bob.copy_to("backup"), bob.request(20));
    backup.succeeds(&format!("receive {}", alice.token("send 10")));
    assert_eq!(bob.when_answered("balance")["is_copy"], false);

    // This one's first request is for work that it finds pending.
    bob.succeeds(&format!("receive --offline {}", alice.token("send 10")));
    bob.copy_to("later").when_answered("balance");
    assert_eq!(bob.when_answered("balance")["is_copy"], false);
    bob.succeeds(&format!("receive {}", alice.token(&format!("pay {request}"))));
    alice.succeeds(&format!("receive {}", bob.token("send 50")));
    assert_eq!(bob.succeeds("restore")["balance"]["spendable"], 90);
}
