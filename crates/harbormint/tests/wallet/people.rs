//! What a person at a terminal is shown and asked, and how pasted input is read.

use std::{
    ffi::OsStr,
    fs::File,
    io::{Read, Write},
    os::unix::{ffi::OsStrExt, process::CommandExt},
    process::Command,
};

use harbormint_protocol::Invite;
use harbormint_seeds as seeds;
use harbormint_testkit::local::Node;
use harbormint_wallet::{Seed, Wallet};
use rustix::{
    fs::{Mode, OFlags},
    pty::{OpenptFlags, openpt, ptsname, unlockpt},
};
use serde_json::Value;

use crate::{Member, PROGRAM, charging, federation};

impl Member {
    /// What a terminal shows. With `keys` a person has typed the command, and otherwise a script runs it.
    pub fn on_terminal(&self, arguments: &str, keys: Option<&str>) -> String {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut screen = File::from(openpt(flags).unwrap());
        unlockpt(&screen).unwrap();
        let name = ptsname(&screen, Vec::new()).unwrap();
        let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC;
        let terminal =
            || rustix::fs::open(OsStr::from_bytes(name.as_bytes()), flags, Mode::empty()).unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["wallet", "--timeout", "600"]).args(arguments.split(' '));
        command
            .env("HARBORMINT_WALLET", &self.0)
            .stdin(terminal())
            .stdout(terminal())
            .stderr(terminal());
        if keys.is_some() {
            command.process_group(0);
        }
        screen.write_all(keys.unwrap_or("n\n").as_bytes()).unwrap();
        let mut running = command.spawn().unwrap();
        drop(command);
        let mut shown = Vec::new();
        // A terminal that nobody has open ends with an error.
        _ = screen.read_to_end(&mut shown);
        running.wait().unwrap();
        String::from_utf8(shown).unwrap()
    }

    pub fn reads(&self, arguments: &str, input: impl AsRef<[u8]>) -> Value {
        let mut command = self.start(&format!("{arguments} --timeout 600"));
        _ = command.stdin.take().unwrap().write_all(input.as_ref());
        serde_json::from_slice(&command.wait_with_output().unwrap().stdout).unwrap()
    }

    pub fn spendable(&self) -> u64 {
        self.succeeds("balance --offline")["balance"]["spendable"].as_u64().unwrap()
    }
}

#[test]
fn a_person_sees_the_words_at_the_join_and_is_reminded_until_they_are_confirmed() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member(folder.path().join("alice"));
    let join =
        format!("join {}", Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]));
    let (shown, logged) = (alice.on_terminal(&join, Some("")), alice.says(&join));
    let words = alice.succeeds("words")["words"].as_str().unwrap().to_owned();
    assert!(
        shown.contains(&words) && !logged.contains(&words) && logged.contains("words --confirm")
    );

    let others = Seed::random(&mut seeds::rng()).words();
    assert_eq!(alice.reads("words --confirm", &*others)["error"]["code"], 719);
    assert_eq!(alice.succeeds("balance")["needs_backup"], true);
    assert_eq!(alice.reads("words --confirm", words)["confirmed"], true);
    assert!(alice.succeeds("balance")["needs_backup"].is_null());
}

#[test]
fn a_person_confirms_payee_fee_and_what_is_left_and_a_script_is_only_told() {
    let folder = tempfile::tempdir().unwrap();
    let local = charging(folder.path(), 3);
    let alice = Member::join(&local, folder.path().join("alice"));
    alice.succeeds("faucet 1000");
    let said = alice.says("deposit 1000");
    let held = alice.spendable();
    assert!(said.contains(&format!("{held} of the 1000 will arrive")), "{said}");
    assert!(said.contains(&format!("Deposited {held}. That is after")), "{said}");

    let to = alice.succeeds("account")["address"].as_str().unwrap().to_owned();
    let redeem = format!("redeem 101 --to {to}");
    let asked = alice.on_terminal(&redeem, Some("\n"));
    assert!(asked.contains(&to) && alice.spendable() == held, "{asked}");
    alice.on_terminal(&redeem, Some("y\n"));
    let left = alice.spendable();
    let terms = format!("fee is {}, and you will have {left} left", held - 101 - left);
    assert!(asked.contains(&terms), "{asked}");

    let take_back = format!("take-back {}", alice.succeeds("send 64")["operation"]["number"]);
    let asked = alice.on_terminal(&take_back, Some("no\n"));
    assert!(asked.contains("loses the money") && asked.contains("error 725"), "{asked}");
    let told = alice.on_terminal(&take_back, None);
    assert!(told.contains("Received") && !told.contains("Go on?"), "{told}");
}

#[test]
fn tokens_and_backups_are_found_on_standard_input() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, bob) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("bob")));
    let (one, other) = (alice.token("send 21"), alice.token("send 4"));
    assert_eq!(bob.reads("receive", format!("{one} {other}"))["error"]["code"], 155);
    assert_eq!(bob.reads("receive", vec![b'q'; 3 << 20])["error"]["code"], 152);
    let letter = format!("\u{feff}For the ferry: \"{one}\".");
    let utf_16: Vec<_> = letter.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(bob.reads("receive", utf_16)["balance"]["spendable"], 21);

    let heir = Member(folder.path().join("heir"));
    assert_eq!(heir.reads("restore", bob.says("words"))["balance"]["spendable"], 21);
}

#[test]
fn more_than_12_words_restore_a_wallet_that_has_a_past_and_make_no_new_one() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let [old, new] = ["old", "new"].map(|name| Member(folder.path().join(name)));
    let (words, gateways) =
        (format!("{}art", "abandon ".repeat(23)), vec![local.url(Node::Gateway(0))]);
    let restore = format!("restore {}", Invite::new(local.federation(), gateways.clone()));
    assert_eq!(new.reads(&restore, &words)["error"]["code"], 719);
    assert!(!new.0.exists());

    Wallet::recall(&old.0, local.federation(), &gateways, &Seed::from_words(&words).unwrap())
        .unwrap();
    old.succeeds("faucet 50");
    old.succeeds("deposit 50");
    assert_eq!(new.reads(&restore, &words)["balance"]["spendable"], 50);
}

#[test]
fn no_fee_is_announced_for_a_token_that_a_silent_mint_cannot_reissue() {
    let folder = tempfile::tempdir().unwrap();
    let local = charging(folder.path(), 1);
    let alice = Member::funded(&local, folder.path());
    drop(local);
    let shown = alice.on_terminal("send 512 --timeout 1", None);
    assert!(shown.contains("hmtoken1") && !shown.contains("fee is"), "{shown}");
}
