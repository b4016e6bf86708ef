//! The wallet's commands, against a federation of real processes.

#![allow(clippy::unwrap_used, reason = "all of this is a test")]

mod amendments;
mod backups;
mod connections;
mod days;
mod limits;
mod lost_answers;
mod mishaps;
mod moves;
mod payroll_gaps;
mod payrolls;
mod people;
mod preload;
mod repeats;
mod replacements;
mod reports;
mod requests;
mod rosters;
mod rotations;
mod routes;
mod shop_server;
mod shops;
mod slow_mint;
mod terminals;
mod tills;
mod unshown;

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use harbormint_protocol::{Amount, Charter, Invite, NoteFee};
use harbormint_testkit::local::{Layout, Local, Node, seeded};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_harbormint");

/// A wallet's folder.
struct Member(PathBuf);

impl Member {
    fn join(local: &Local, folder: PathBuf) -> Self {
        let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
        let member = Self(folder);
        member.succeeds(&format!("join {invite}"));
        member
    }

    /// A copy as an image of the disk would give it, which cannot know that it is one.
    fn image(&self, name: &str) -> Self {
        let copy = Self(self.0.with_file_name(name));
        fs::create_dir(&copy.0).unwrap();
        fs::copy(self.0.join("wallet.sqlite"), copy.0.join("wallet.sqlite")).unwrap();
        fs::hard_link(self.0.join(self.anchor()), copy.0.join(self.anchor())).unwrap();
        copy
    }

    fn anchor(&self) -> std::ffi::OsString {
        let mut names = fs::read_dir(&self.0).unwrap().map(|file| file.unwrap().file_name());
        names.find(|name| name.to_string_lossy().starts_with("anchor-")).unwrap()
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(["wallet", "--json"]).args(arguments.split(' '));
        command.env("HARBORMINT_WALLET", &self.0).stdout(Stdio::piped());
        command
    }

    fn start(&self, arguments: &str) -> Child {
        self.command(arguments).stdin(Stdio::piped()).spawn().unwrap()
    }

    /// The same member on a new device, and its balance there.
    fn restore(self, local: &Local, options: &str) -> (Self, Value) {
        let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
        let (words, member) = (self.succeeds("words"), Self(self.0.with_extension("new")));
        let mut command = member.start(&format!("restore {invite} {options} --timeout 600"));
        writeln!(command.stdin.as_mut().unwrap(), "{}", words["words"].as_str().unwrap()).unwrap();
        let output = command.wait_with_output().unwrap();
        let json: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(output.status.success(), "{json}");
        (member, json["balance"].clone())
    }

    fn exits(&self, status: i32, arguments: &str) -> Value {
        let output = self.start(arguments).wait_with_output().unwrap();
        let json = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(status), "{arguments}: {json}");
        json
    }

    fn succeeds(&self, arguments: &str) -> Value {
        self.exits(0, &format!("{arguments} --timeout 600"))
    }

    fn token(&self, arguments: &str) -> String {
        self.succeeds(arguments)["token"].as_str().unwrap().into()
    }
}

fn federation(folder: &Path) -> Local {
    charging(folder, 0)
}

fn charging(folder: &Path, fee: u64) -> Local {
    let layout = Layout::new(folder.join("mint"));
    let charge = |charter: &mut Charter| charter.note_fee = NoteFee(Amount(fee));
    let mut local = seeded(Path::new(PROGRAM), layout, 4, charge).unwrap();
    local.start_all().unwrap();
    local
}

#[test]
fn a_member_pays_past_a_frozen_gateway_and_through_an_outage() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let [alice, bob] = ["alice", "bob"].map(|name| Member::join(&local, folder.path().join(name)));
    alice.succeeds("faucet 1000");
    alice.succeeds("deposit 900");
    local.pause(Node::Gateway(0)).unwrap();
    alice.succeeds("deposit 100");

    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    assert_eq!(alice.exits(3, "redeem 50 --timeout 1")["error"]["code"], 722);
    let token = alice.exits(0, "send 123 --timeout 6")["token"].as_str().unwrap().to_owned();
    // That is the note which covers it.
    assert_eq!(alice.exits(3, "check --timeout 1")["balance"]["pending"], 64);
    let offline = bob.succeeds(&format!("receive --offline {token}"));
    assert!(offline["warning"].as_str().unwrap().contains("double-spent"));
    assert_eq!(offline["balance"]["unconfirmed"], 123);

    local.guardians().for_each(|guardian| local.resume(guardian).unwrap());
    assert_eq!(bob.succeeds("check --direct")["balance"]["spendable"], 123);
    local.resume(Node::Gateway(0)).unwrap();
    assert_eq!(alice.exits(1, &format!("receive {token} --timeout 600"))["error"]["code"], 201);
    assert_eq!(alice.succeeds("check")["balance"]["spendable"], 827);
    assert_eq!(alice.succeeds("account")["amount"], 50);

    let address = alice.succeeds("account")["address"].as_str().unwrap().to_owned();
    let mistyped = &address[..address.len() - 1];
    assert_eq!(bob.exits(1, &format!("redeem 23 --to {mistyped}"))["error"]["code"], 152);
    assert_eq!(bob.succeeds(&format!("redeem 23 --to {address}"))["balance"]["spendable"], 100);
    assert_eq!(alice.succeeds("account")["amount"], 73);
}

#[test]
fn commands_that_run_at_once_and_are_killed_lose_no_money() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::join(&local, folder.path().join("alice"));
    alice.succeeds("faucet 100000");
    alice.succeeds("deposit 50000");

    for round in 0..30 {
        let commands = ["deposit 101", "redeem 77", "send 5"].map(|command| alice.start(command));
        thread::sleep(Duration::from_millis(30 + 11 * round));
        for mut command in commands {
            command.kill().unwrap();
            command.wait().unwrap();
        }
    }
    alice.succeeds("check");
    for operation in alice.succeeds("history --last 1000")["operations"].as_array().unwrap() {
        if operation["status"] == "unclaimed" {
            let token = alice.token(&format!("token {}", operation["number"]));
            alice.succeeds(&format!("receive {token}"));
        }
    }
    alice.succeeds(&format!("redeem {}", alice.succeeds("balance")["balance"]["spendable"]));
    assert_eq!(alice.succeeds("account")["amount"], 100_000);
}

#[test]
fn at_a_mint_with_a_fee_the_wallets_the_books_and_the_audit_agree_to_the_unit() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = charging(folder.path(), 3);
    let [alice, bob] = ["alice", "bob"].map(|name| Member::join(&local, folder.path().join(name)));
    let number = |value: &Value| value.as_u64().unwrap();
    let spendable = |member: &Member| number(&member.succeeds("balance")["balance"]["spendable"]);
    alice.succeeds("faucet 5000");
    assert_eq!(alice.exits(1, "deposit 6")["error"]["code"], 710);
    assert_eq!(alice.succeeds("deposit 100")["balance"]["spendable"], 64 + 16 + 8);
    assert_eq!(alice.exits(1, "send 87 --timeout 600")["error"]["code"], 712);
    assert_eq!(alice.exits(1, "send 3")["error"]["code"], 710);
    alice.succeeds("deposit 4900");
    for price in [4, 1234, 77, 77] {
        let token = alice.token(&format!("send {price}"));
        assert_eq!(bob.succeeds(&format!("receive {token}"))["operation"]["amount"], price);
    }
    let address = bob.succeeds("address")["address"].as_str().unwrap().to_owned();
    let token = alice.token(&format!("lock 333 --to {address}"));
    assert_eq!(bob.succeeds(&format!("receive {token}"))["operation"]["amount"], 333);
    alice.succeeds("redeem 101");
    assert_eq!(bob.succeeds(&format!("redeem {}", spendable(&bob)))["operation"]["fee"], 0);

    let (mut fees, mut redeemed) = (0, 0);
    for member in [&alice, &bob] {
        let history = member.succeeds("history --last 1000");
        fees += history["operations"]
            .as_array()
            .unwrap()
            .iter()
            .map(|op| number(&op["fee"]))
            .sum::<u64>();
        redeemed += number(&member.succeeds("account")["amount"]);
    }
    let (books, held) = (local.settled_status().unwrap(), spendable(&alice));
    assert_eq!(held + redeemed + fees, 5000);
    assert_eq!((books.fees, books.redeemed), (fees.into(), redeemed.into()));
    assert!(books.outstanding.values().eq([&u128::from(held)]));

    let invite = Invite::new(local.federation(), Vec::new()).to_string();
    let audit =
        Command::new(PROGRAM).args(["audit", &invite, "--timeout", "600"]).output().unwrap();
    let said = String::from_utf8(audit.stdout).unwrap();
    let shows =
        |row, amount| said.lines().any(|l| l.contains(row) && l.ends_with(&format!(" {amount}")));
    assert!(audit.status.success() && shows("owed to members", held), "{said}");
    assert!(shows("held at the reserve", held + fees) && shows("fees taken", fees), "{said}");

    let (alice, _) = alice.restore(&local, "--direct");
    let fee = local.settled_status().unwrap().fees - u128::from(fees);
    assert_eq!(u128::from(held - spendable(&alice)), fee);
}

#[test]
fn a_gateway_serves_tls_to_a_wallet_that_trusts_its_certificate() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let [(certificate, key), (stranger, _)] = ["ours", "other"].map(|name| {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let [certificate, key] =
            ["crt", "key"].map(|end| folder.path().join(name).with_extension(end));
        fs::write(&certificate, made.cert.pem()).unwrap();
        fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        (certificate, key)
    });
    let gateway = Node::Gateway(1);
    let flags = ["--tls-certificate".into(), certificate.clone(), "--tls-key".into(), key];
    local.command_line(gateway).extend(flags.map(Into::into));
    local.start(gateway).unwrap();

    // The invite names no other place that has the federation file.
    let url = local.url(gateway).replace("http:", "https:");
    let invite =
        Invite { guardians: Vec::new(), ..Invite::new(local.federation(), vec![url.clone()]) };
    let run = |authorities: &Path, arguments: String| {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).env("HARBORMINT_WALLET", folder.path().join("alice"));
        command.env("SSL_CERT_FILE", authorities).env_remove("SSL_CERT_DIR").output().unwrap()
    };
    for action in [&format!("join {invite}"), "faucet 100", "deposit 100", "redeem 30"] {
        let output = run(&certificate, format!("wallet {action} --gateway {url} --timeout 600"));
        assert!(output.status.success(), "{action}: {output:?}");
    }
    assert!(!run(&stranger, format!("wallet join {invite} --timeout 1")).status.success());
    assert!(local.get(gateway, "/federation").is_err(), "it answers without TLS");

    let authority = reqwest::Certificate::from_pem(&fs::read(certificate).unwrap()).unwrap();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let metrics = http.get(url + "/metrics").send().await.unwrap();
        assert_eq!(metrics.version(), reqwest::Version::HTTP_2);
        assert!(metrics.text().await.unwrap().contains("calls_total{"), "the wallet went past it");
    });
}

#[test]
fn any_next_command_finishes_what_is_pending() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let [alice, bob] = ["alice", "bob"].map(|name| Member::join(&local, folder.path().join(name)));
    alice.succeeds("faucet 1000");
    alice.succeeds("deposit 1000");
    let check = format!("check {}", alice.token("send 1"));
    for command in ["history", "account", "balance", &check, "send 1"] {
        bob.succeeds(&format!("receive --offline {}", alice.token("send 10")));
        assert_eq!(bob.succeeds("balance --offline")["balance"]["unconfirmed"], 10);
        // Each try has only a few seconds, which a busy machine may not fit into.
        let finishes = |_| bob.succeeds(command)["finished"][0]["status"] == "done";
        assert!((0..8).any(finishes), "{command}");
    }
}

#[test]
fn a_locked_payment_is_taken_offline_and_the_words_bring_back_the_rest() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let [alice, bob] = ["alice", "bob"].map(|name| Member::join(&local, folder.path().join(name)));
    alice.succeeds("faucet 1000");
    alice.succeeds("deposit 1000");
    let payee = bob.succeeds("address")["address"].as_str().unwrap().to_owned();
    let [handed, kept] = [123, 77].map(|price| alice.token(&format!("lock {price} --to {payee}")));
    let regretted = alice.succeeds("send 5")["operation"]["number"].clone();
    assert_eq!(alice.succeeds(&format!("take-back {regretted}"))["balance"]["spendable"], 800);
    assert_eq!(alice.exits(1, &format!("receive {handed}"))["error"]["code"], 717);

    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    let accepted = bob.succeeds(&format!("receive --offline {handed}"));
    assert_eq!((&accepted["final"], &accepted["balance"]["locked"]), (&false.into(), &123.into()));
    assert_eq!(bob.exits(1, &format!("receive --offline {handed}"))["error"]["code"], 715);
    local.guardians().for_each(|guardian| local.resume(guardian).unwrap());
    assert_eq!(bob.succeeds("check")["balance"]["spendable"], 123);

    // Both lose their devices, and with them the second token.
    let (alice, balance) = alice.restore(&local, "--direct");
    assert_eq!((&balance["spendable"], &balance["unclaimed"]), (&800.into(), &77.into()));
    assert_eq!(alice.token("token 3"), kept);
    let (bob, balance) = bob.restore(&local, "--direct");
    assert_eq!(balance["spendable"], 123);
    assert_eq!(bob.exits(1, &format!("receive --offline {handed}"))["error"]["code"], 718);
    assert_eq!(bob.succeeds(&format!("recover {kept}"))["balance"]["spendable"], 200);
    assert_eq!(bob.succeeds("redeem 200")["balance"]["spendable"], 0);
    // Only a payment that the member names is asked about.
    assert_eq!(alice.succeeds("check")["balance"]["unclaimed"], 77);
    assert_eq!(alice.succeeds("check 3")["balance"]["unclaimed"], 0);
}

#[test]
fn a_deposit_from_several_accounts_allows_for_the_reserves_fee_on_each() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let [first, second] = ["redeem 50", "redeem 30"].map(|command| alice.succeeds(command));
    assert_ne!(
        first["operation"]["payouts"][0]["address"],
        second["operation"]["payouts"][0]["address"]
    );
    local.kill(Node::Reserve).unwrap();
    local.command_line(Node::Reserve).push("--transfer-fee=2".into());
    local.start(Node::Reserve).unwrap();

    assert!(alice.says("deposit 77").contains("can pay only 76"));
    let said = alice.says("deposit 76");
    assert!(said.contains("reserve takes 2") && said.contains("You can spend 996"), "{said}");
    assert_eq!(alice.succeeds("account")["amount"], 0);
}
