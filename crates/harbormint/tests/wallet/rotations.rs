//! Keys and fees change under members and guardians who are busy, or asleep.

use harbormint_client::amendments::follow;
use harbormint_devnet::LocalShop;
use harbormint_protocol::{Change, Dealt, Denomination, Federation, GuardianId, KeysetId, Token};
use harbormint_seeds as seeds;
use harbormint_testkit::local::Ports;

use super::{amendments::carry, *};

/// Rotates without delay, until the gateway shows that the old keys are retired. Returns the new keyset.
pub fn rotate(local: &Local, options: &[&str]) -> KeysetId {
    let federation = local.federation().clone();
    let catch_up = |url: String| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        _ = runtime.block_on(follow(&federation, &url, &Default::default()));
    };
    let rotations = |federation: &Federation| {
        federation.amendments().changes().filter(|it| matches!(it, Change::RetireBefore(_))).count()
    };
    catch_up(local.url(Node::Gateway(0)));
    let before = rotations(&federation);
    carry(local, &[&["--rotate-keys", "--notice", "0s", "--overlap", "0s"], options].concat());
    let is_over = (0..3000).any(|_| {
        thread::sleep(Duration::from_millis(100));
        catch_up(local.url(Node::Gateway(0)));
        rotations(&federation) > before
    });
    assert!(is_over, "the rotation is stuck");
    federation.active_keyset().id()
}

pub fn with_known_keys(folder: &Path) -> (Local, Dealt) {
    let (layout, ports) =
        (Layout::new(folder.join("mint")), Ports::drawn(&mut seeds::rng()).unwrap());
    let dealt = Dealt::new(4, &mut seeds::rng(), |charter| ports.assign(charter)).unwrap();
    harbormint_testkit::local::write_keys(&layout, &dealt).unwrap();
    let mut local = Local::new(Path::new(PROGRAM), dealt.federation.clone(), layout, ports);
    local.start_all().unwrap();
    (local, dealt)
}

pub fn forge(dealt: &Dealt, exponent: u8) -> String {
    let key = harbormint_crypto::ed25519::SigningKey::random(&mut seeds::rng());
    let notes = vec![dealt.mint(Denomination::new(exponent).unwrap(), key)];
    Token { root: None, federation: dealt.federation.id(), notes }.to_string()
}

fn guardian(number: u8) -> Node {
    Node::Guardian(GuardianId(number))
}

fn is_all_of(keyset: KeysetId, token: &str) -> bool {
    token.parse::<Token>().unwrap().notes.iter().all(|it| it.note.keyset == keyset)
}

fn address(member: &Member) -> String {
    member.succeeds("address")["address"].as_str().unwrap().to_owned()
}

impl Member {
    fn checked(&self) -> Value {
        self.succeeds("check")["balance"]["spendable"].clone()
    }
}

#[test]
fn a_gateway_that_has_missed_a_rotation_rejects_no_sound_request() {
    let (folder, gateway) = (tempfile::tempdir().unwrap(), Node::Gateway(0));
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    rotate(&local, &[]);
    let payment = format!("lock 1 --to {}", address(&alice));
    alice.succeeds(&payment);

    // It has forgotten the chain, and the first guardian that it asks is down.
    local.kill(guardian(0)).unwrap();
    local.command_line(gateway).push("--receipt-file=none".into());
    local.restart(gateway).unwrap();
    local.wait_until_ready(gateway).unwrap();
    alice.succeeds(&payment);
    assert!(!local.get(gateway, "/metrics").unwrap().contains(r#"code="106""#));
}

#[test]
fn members_and_a_guardian_sleep_through_three_rotations_and_lose_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let [bob, carol, dave] =
        ["bob", "carol", "dave"].map(|it| Member::join(&local, folder.path().join(it)));
    let (open, locked) =
        (alice.token("send 100"), alice.token(&format!("lock 50 --to {}", address(&bob))));
    carol.succeeds(&format!("receive {}", alice.token("send 200")));

    // Their requests are signed for the first keyset, and reach nobody.
    dave.succeeds("faucet 70");
    local.guardians().for_each(|it| local.kill(it).unwrap());
    dave.exits(3, "deposit 70 --timeout 1 --direct");
    alice.exits(3, "redeem 333 --timeout 1 --direct");
    bob.exits(3, &format!("receive {open} --timeout 1 --direct"));
    let twin = alice.image("twin");
    (0..3).for_each(|number| local.start(guardian(number)).unwrap());
    (0..3).for_each(|number| local.wait_until_ready(guardian(number)).unwrap());

    let erin = Member::join(&local, folder.path().join("erin"));
    erin.succeeds("faucet 3");
    let [_, _, keyset] = [(); 3].map(|()| {
        let keyset = rotate(&local, &[]);
        erin.succeeds("deposit 1");
        keyset
    });
    // No note is signed without the guardian that slept, nor without the one that has only its key file.
    local.start(guardian(3)).unwrap();
    local.wait_until_ready(guardian(3)).unwrap();
    local.kill(guardian(2)).unwrap();
    fs::remove_dir_all(local.layout().data(guardian(2))).unwrap();
    local.start(guardian(2)).unwrap();
    local.wait_until_ready(guardian(2)).unwrap();
    local.kill(guardian(0)).unwrap();

    assert_eq!([&alice, &bob, &dave].map(Member::checked), [317, 100, 70]);
    // The original has moved the old notes meanwhile.
    twin.exits(1, "check --timeout 600");
    let past = twin.succeeds("history")["operations"].as_array().unwrap().clone();
    assert_eq!(past.iter().find(|it| it["kind"] == "redeem").unwrap()["status"], "done");
    assert_eq!(alice.succeeds("account")["amount"], 333);
    assert_eq!(bob.succeeds(&format!("receive {locked}"))["balance"]["spendable"], 150);
    assert_eq!(dave.exits(1, &format!("receive {open} --timeout 600"))["error"]["code"], 201);
    assert_eq!(erin.restore(&local, "--direct").1["spendable"], 3);

    // Carol has still heard nothing.
    let payment = bob.token(&format!("lock 25 --to {}", address(&carol)));
    let refusal = carol.exits(1, &format!("receive --offline {payment}"))["error"].to_string();
    assert!(refusal.contains("mint-update --after 0"), "{refusal}");
    let update = bob.succeeds("mint-update --after 0")["update"].as_str().unwrap().to_owned();
    let mut receiving = carol.start("receive --offline -");
    writeln!(receiving.stdin.take().unwrap(), "Here: {payment} and {update}").unwrap();
    assert!(receiving.wait_with_output().unwrap().status.success());
    assert_eq!(carol.checked(), 225);
    assert!(is_all_of(keyset, &carol.token("send 225 --offline")));
    for node in [guardian(1), guardian(2), guardian(3), Node::Gateway(0)] {
        assert_eq!(local.get(node, "/proofs").unwrap(), "[]");
    }
}

#[test]
fn a_new_fee_binds_nobody_unasked_and_is_paid_out_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = charging(folder.path(), 1);
    let [alice, keeper] =
        ["alice", "keeper"].map(|it| Member::join(&local, folder.path().join(it)));
    let saver = Member::join(&local, folder.path().join("saver"));
    saver.succeeds("faucet 4");
    alice.succeeds("faucet 2000");
    let before = alice.succeeds("deposit 1026")["balance"]["spendable"].clone();
    local.guardians().for_each(|it| local.kill(it).unwrap());
    alice.exits(3, &format!("lock 32 --to {} --timeout 1 --direct", address(&keeper)));
    saver.exits(3, "deposit 4 --timeout 1 --direct");
    local.guardians().for_each(|it| local.start(it).unwrap());
    local.guardians().for_each(|it| local.wait_until_ready(it).unwrap());
    rotate(&local, &["--note-fee", "5"]);

    saver.start("check --timeout 600").wait().unwrap();
    assert_eq!(alice.checked(), before);
    assert!(alice.says("history").contains("changed its fee"), "{}", alice.says("history"));
    let after = alice.succeeds("deposit 74")["balance"]["spendable"].as_u64().unwrap();
    assert_eq!(after, before.as_u64().unwrap() + 64);

    let account = keeper.succeeds("account")["address"].as_str().unwrap().to_owned();
    for amount in ["7", "1000000", "1"] {
        carry(&local, &["--pay-fees", amount, "--to", &account]);
    }
    assert_eq!(local.settled_status().unwrap().fees, 0);
    assert_eq!(keeper.succeeds("account")["amount"], 1101 - after);
    assert_eq!(saver.succeeds("account")["amount"], 3);
    let invite = Invite::new(local.federation(), Vec::new()).to_string();
    let audit = Command::new(PROGRAM).args(["audit", &invite]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
    alice.succeeds(&format!("redeem {after}"));
}

#[test]
fn a_leaked_old_key_takes_only_what_is_left_in_its_keyset() {
    let folder = tempfile::tempdir().unwrap();
    let (local, dealt) = with_known_keys(folder.path());
    let alice = Member::funded(&local, folder.path());
    let [sleeper, thief] =
        ["sleeper", "thief"].map(|it| Member::join(&local, folder.path().join(it)));
    sleeper.succeeds(&format!("receive {}", alice.token("send 64")));
    rotate(&local, &[]);
    assert_eq!(alice.checked(), 936);

    let forged = |exponent| format!("receive {} --timeout 600", forge(&dealt, exponent));
    assert_eq!(thief.exits(1, &forged(7))["error"]["code"], 204);
    thief.exits(0, &forged(6));
    assert_eq!(thief.exits(1, &forged(0))["error"]["code"], 204);

    // The notes that the thief has robbed of their worth do not hold up the sleeper's new ones.
    sleeper.succeeds(&format!("receive {}", alice.token("send 100")));
    sleeper.start("check --timeout 600").wait().unwrap();
    sleeper.succeeds("redeem 100");
    alice.succeeds("redeem 836");
}

#[test]
fn a_running_shop_takes_old_and_new_notes_and_none_that_overdraw_their_keyset() {
    use super::shop_server::{copies::cheque, deliver, order, settled};
    let folder = tempfile::tempdir().unwrap();
    let (local, dealt) = with_known_keys(folder.path());
    let (alice, mut shop) =
        (Member::funded(&local, folder.path()), LocalShop::new(&local).unwrap());
    shop.restart().unwrap();
    let old = alice.token("send 64");
    let keyset = rotate(&local, &[]);
    alice.checked();
    let new = alice.token("send 100");
    assert!(is_all_of(keyset, &new));

    let sale = order(&shop.api, "64", 64);
    assert_eq!(
        settled(|| deliver(&shop.api, &sale, cheque(&sale, &old.parse().unwrap()))),
        "stale"
    );
    for (token, amount, answer) in
        [(new, 100, "paid"), (forge(&dealt, 7), 128, "spent"), (old, 64, "paid")]
    {
        let sale = order(&shop.api, &amount.to_string(), amount);
        assert_eq!(settled(|| deliver(&shop.api, &sale, &token)), answer);
    }
    assert_eq!(shop.api.get("/v1/balance").unwrap()["spendable"], 164);

    // A fee that forbids a new order must not hide one that is paid.
    rotate(&local, &["--note-fee", "64"]);
    shop.restart().unwrap();
    harbormint_devnet::poll(|| Ok(shop.api.get("/v1/mint")?["note_fee"] == 64)).unwrap();
    assert_eq!(order(&shop.api, "64", 64)["status"], "paid");
    assert_eq!(order(&shop.api, "new", 64)["error"]["code"], 710);
}

#[test]
fn a_refund_that_waits_while_the_fee_changes_is_made() {
    use super::shop_server::{sell, settled};
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let (alice, mut shop) =
        (Member::funded(&local, folder.path()), LocalShop::new(&local).unwrap());
    shop.restart().unwrap();
    sell(&shop.api, &alice, "A", 900);
    let (api, refund) =
        (shop.api.clone(), serde_json::json!({ "amount": 333, "to": address(&alice) }));
    let ask = || api.post("/v1/orders/A/refunds", Some("first"), &refund);
    let stopped = [Node::Gateway(0), guardian(1), guardian(2)];
    stopped.iter().for_each(|node| local.kill(*node).unwrap());
    assert_eq!(ask().unwrap()["status"], "pending");
    shop.kill();
    stopped.iter().rev().for_each(|node| local.start(*node).unwrap());
    rotate(&local, &["--note-fee", "3"]);
    shop.restart().unwrap();
    let made = settled(ask);
    assert!(made["status"] == "done" && made["paid"] == 333, "{made}");
}

#[test]
fn a_paid_wage_that_the_new_fee_exceeds_is_printed_again() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, file) = (Member::funded(&local, folder.path()), folder.path().join("wages.csv"));
    fs::write(&file, format!("payee,amount\n{},7\n", address(&alice))).unwrap();
    let command = format!("pay-many {} --key may", file.display());
    let first = alice.succeeds(&command)["payments"].take();
    rotate(&local, &["--note-fee", "10"]);
    alice.succeeds("balance");
    assert_eq!(alice.succeeds(&command)["payments"], first);
}
