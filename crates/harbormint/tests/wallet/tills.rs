//! A payee that waits for a request loses no sale, and says truly what has come.

use std::{
    io::{BufRead, BufReader, Lines},
    process::ChildStdout,
};

use harbormint_wallet::Wallet;
use rustix::process::{Pid, Signal, kill_process};

use super::{backups::alice_and_bob, *};

/// `request --wait`, once it has printed its request.
struct Till {
    command: Child,
    said: Lines<BufReader<ChildStdout>>,
    request: String,
}

impl Till {
    fn open(payee: &Member, arguments: &str) -> Self {
        let mut command = payee.command(&format!("request {arguments} --wait"));
        let mut command = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(command.stdout.take().unwrap()).lines();
        let first: Value = serde_json::from_str(&said.next().unwrap().unwrap()).unwrap();
        Self { command, said, request: first["request"]["text"].as_str().unwrap().into() }
    }

    fn give(&mut self, token: &str) {
        writeln!(self.command.stdin.take().unwrap(), "{token}").unwrap();
    }

    fn ends(mut self, status: i32) -> Value {
        let said = serde_json::from_str(&self.said.next().unwrap().unwrap()).unwrap();
        assert_eq!(self.command.wait().unwrap().code(), Some(status), "{said}");
        said
    }
}

#[test]
fn a_token_that_is_worth_too_little_is_taken_and_is_no_success() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let mut till = Till::open(&bob, "740 --timeout 600");
    till.give(&alice.token("send 1"));
    let said = till.ends(1);
    assert!(said["error"]["code"] == 735 && said["missing"] == 739, "{said}");
    assert_eq!(bob.spendable(), 1);
}

#[test]
fn what_is_missing_is_told_while_the_mint_is_silent() {
    let folder = tempfile::tempdir().unwrap();
    let (mut local, alice, bob) = alice_and_bob(folder.path());
    let tokens = [1, 8].map(|amount| alice.token(&format!("send {amount}")));
    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    for (token, missing) in tokens.iter().zip([7, 0]) {
        let mut till = Till::open(&bob, "8 --timeout 1");
        till.give(token);
        let said = till.ends(3);
        assert!(said["error"]["code"] == 722 && said["missing"] == missing, "{said}");
    }
    local.guardians().for_each(|guardian| local.resume(guardian).unwrap());
    assert_eq!(bob.succeeds("check")["balance"]["spendable"], 9);
}

#[test]
fn what_is_missing_is_told_to_a_payee_who_stops_waiting_for_the_mint() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let gateway = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = gateway.local_addr().unwrap();
    // Each delays the way to the guardians by 2 s.
    let silent: String = (0..30).map(|it| format!(" --gateway http://{address}/{it}")).collect();
    let mut till = Till::open(&bob, &format!("8 --timeout 600{silent}"));
    till.give(&alice.token("send 1"));
    let _call = gateway.accept().unwrap();
    kill_process(Pid::from_child(&till.command), Signal::INT).unwrap();
    assert_eq!(till.ends(3)["missing"], 7);
}

#[test]
fn a_token_waits_for_as_long_as_another_command_has_the_wallet() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let mut till = Till::open(&bob, "740 --offline --timeout 1");
    let other = Wallet::open(&bob.0).unwrap();
    till.give(&alice.token(&format!("pay {}", till.request)));
    let mut aside = BufReader::new(till.command.stderr.take().unwrap()).lines();
    assert!(aside.any(|line| line.unwrap().contains("The token waits")));
    drop(other);
    assert_eq!(till.ends(0)["final"], true);
}

#[test]
fn a_token_is_written_down_before_the_mint_is_asked_anything() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let gateway = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let options = format!("740 --gateway http://{}", gateway.local_addr().unwrap());
    let mut till = Till::open(&bob, &options);
    let token = alice.token(&format!("pay {}", till.request));
    till.give(&token);
    let _call = gateway.accept().unwrap();
    till.command.kill().unwrap();
    till.command.wait().unwrap();
    assert_eq!(bob.error(&format!("receive --offline {token}")), 715);
}

#[test]
fn a_token_for_the_wallets_own_address_is_taken() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let address = bob.succeeds("address")["address"].as_str().unwrap().to_owned();
    let mut till = Till::open(&bob, "740 --timeout 600");
    till.give(&alice.token(&format!("lock 740 --to {address}")));
    assert_eq!(till.ends(0)["balance"]["spendable"], 740);
}

#[test]
fn a_till_that_knows_of_a_restore_elsewhere_calls_no_token_final() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    bob.succeeds(&format!("receive {}", alice.token("send 8")));
    let [mut online, mut offline] =
        ["100 --timeout 600", "100 --offline"].map(|options| Till::open(&bob, options));
    let (heir, _) = Member(bob.0.clone()).restore(&local, "--direct");
    let tokens = [&online, &offline].map(|till| alice.token(&format!("pay {}", till.request)));
    tokens.iter().for_each(|token| _ = heir.succeeds(&format!("recover {token}")));
    online.give(&tokens[0]);
    assert_eq!(online.ends(3)["error"]["code"], 726);
    bob.succeeds("check");
    offline.give(&tokens[1]);
    assert_eq!(offline.ends(1)["error"]["code"], 718);
}

#[test]
fn nor_does_a_till_from_which_that_restore_took_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    let mut till = Till::open(&bob, "100 --offline");
    let (heir, _) = Member(bob.0.clone()).restore(&local, "--direct");
    let token = alice.token(&format!("pay {}", till.request));
    heir.succeeds(&format!("recover {token}"));
    heir.succeeds("restore");
    bob.succeeds("check");
    till.give(&token);
    assert_eq!(till.ends(1)["error"]["code"], 718);
}

#[test]
fn a_sale_names_its_fee() {
    let folder = tempfile::tempdir().unwrap();
    let local = charging(folder.path(), 3);
    let alice = Member::funded(&local, folder.path());
    let bob = Member::join(&local, folder.path().join("bob"));
    let mut shell = terminals::Shell::open(&bob);
    shell.types("wallet request 740 --wait --timeout 600 | tee request\n");
    shell.shows("Paste the token");
    let read = |_| {
        thread::sleep(Duration::from_millis(50));
        fs::read_to_string(folder.path().join("request")).ok().filter(|it| it.ends_with('\n'))
    };
    let request = (0..2000).find_map(read).unwrap();
    shell.types(&(alice.token(&format!("pay {}", request.trim())) + "\n"));
    let said = shell.ends();
    assert!(said.contains(&format!("leaves {}.", bob.spendable())), "{said}");
}

#[test]
fn a_request_that_was_paid_offline_says_so_however_little_is_left() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let pay = format!("pay --offline {}", bob.request(1000));
    alice.succeeds(&pay);
    assert_eq!(alice.error(&pay), 731);
}

#[test]
fn a_restored_history_ends_with_the_lock_that_is_still_to_be_handed_over() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    let [first, _, last] =
        [64, 99, 32].map(|price| alice.token(&format!("pay {}", bob.request(price))));
    for token in [first, last] {
        bob.succeeds(&format!("receive {token}"));
    }
    let (heir, _) = alice.restore(&local, "--direct");
    assert_eq!(heir.succeeds("history --last 1")["operations"][0]["amount"], 99);
}

#[test]
fn a_token_counts_for_the_order_that_it_was_made_for_or_else_for_the_tills() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    for (id, how) in [("locked", ""), ("open", " --offline")] {
        let earlier = bob.succeeds(&format!("request 8 --id {id}"));
        let pay = format!("pay {}{how}", earlier["request"]["text"].as_str().unwrap());
        let mut till = Till::open(&bob, "8 --id shown --timeout 600");
        till.give(&alice.token(&pay));
        let said = till.ends(1);
        assert!(said["error"]["code"] == 735 && said["missing"] == 8, "{said}");
        assert_eq!([&said["request"]["id"], &said["counted_for"]["id"]], ["shown", id]);
    }
    let mut till = Till::open(&bob, "8 --id shown --timeout 600");
    till.give(&alice.token("send 8"));
    assert_eq!(till.ends(0)["request"]["id"], "shown");
    let history = bob.succeeds("history")["operations"].take();
    let ids = history.as_array().unwrap().iter().filter_map(|it| it["request"]["id"].as_str());
    assert_eq!(Vec::from_iter(ids), ["locked", "open", "shown"]);
}
