//! Paying a shop that is slow to answer.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
    mpsc,
};

use axum::{Json, Router, routing::post};
use harbormint_protocol::{PaymentRequest, PaymentTerms, Salt, Token};
use harbormint_seeds as seeds;
use harbormint_wallet::{Keys, Seed};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{backups::alice_and_bob, *};

/// It passes each token on to the test, and signs for it once it `answers`.
struct Shop {
    keys: Arc<Keys>,
    url: String,
    tokens: mpsc::Receiver<String>,
    answers: Arc<AtomicBool>,
    _runtime: tokio::runtime::Runtime,
}

impl Shop {
    fn open(local: &Local) -> Self {
        let keys = Arc::new(Seed::random(&mut seeds::rng()).keys(local.federation().id()));
        let ((came, tokens), answers) = (mpsc::channel(), Arc::<AtomicBool>::default());
        let (own_keys, may_answer) = (keys.clone(), answers.clone());
        let take = async move |Json(body): Json<Value>| {
            let [request, token] = ["request", "token"].map(|field| body[field].as_str().unwrap());
            _ = came.send(token.to_owned());
            let request: PaymentRequest = request.parse().unwrap();
            let key = own_keys.payee_key(request.terms().payee.salt);
            let signature = request.acknowledge(token.parse::<Token>().unwrap().id(), &key);
            let status = if may_answer.load(SeqCst) { "paid" } else { "pending" };
            Json(json!({ "status": status, "signature": signature }))
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, Router::new().route("/", post(take))).into_future());
        Self { keys, url, tokens, answers, _runtime: runtime }
    }

    fn pay(&self, amount: u64) -> String {
        let salt = Salt(seeds::random());
        let terms = PaymentTerms {
            payee: self.keys.payee(salt),
            amount: Amount(amount),
            id: String::new(),
            memo: String::new(),
            expires: None,
            deliver_to: Some(self.url.clone()),
        };
        format!("pay {}", PaymentRequest::sign(terms, &self.keys.payee_key(salt)).unwrap())
    }

    /// The number of a payment whose token `till` has taken, and for which `payer` has no receipt.
    fn takes_silently(&self, payer: &Member, till: &Member) -> Value {
        let paid = payer.succeeds(&(self.pay(16) + " --offline"));
        till.succeeds(&format!("receive {}", paid["token"].as_str().unwrap()));
        paid["operation"]["number"].clone()
    }

    /// What a command says that is stopped once the shop has its token.
    fn interrupts(&self, payer: &Member, arguments: &str) -> (Option<i32>, Value) {
        let command = payer.start(&format!("{arguments} --timeout 600"));
        self.tokens.recv().unwrap();
        kill_process(Pid::from_child(&command), Signal::INT).unwrap();
        let output = command.wait_with_output().unwrap();
        let said: Value = serde_json::from_slice(&output.stdout).unwrap();
        (output.status.code(), said["error"]["code"].clone())
    }
}

#[test]
fn a_payment_that_is_stopped_once_the_shop_has_the_token_is_not_finished() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = alice_and_bob(folder.path());
    let shop = Shop::open(&local);
    assert_eq!(shop.interrupts(&alice, &shop.pay(300)), (Some(3), json!(722)));
}

#[test]
fn a_silent_shop_holds_up_nothing_else_and_a_check_that_is_stopped_may_have_paid_it() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    let shop = Shop::open(&local);
    alice.succeeds(&(shop.pay(300) + " --offline"));
    bob.succeeds(&format!("receive {}", alice.token("send 1 --offline")));
    let stopped = shop.interrupts(&alice, "check");
    let has_asked = |_| {
        alice.start("check --all --timeout 2").wait_with_output().unwrap();
        alice.succeeds("balance --offline")["balance"]["unclaimed"] == 300
    };
    assert!((0..10).any(has_asked));
    assert_eq!(stopped, (Some(3), json!(722)));
}

#[test]
fn a_shop_is_asked_for_its_receipt_also_once_its_token_is_seen_spent() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    let shop = Shop::open(&local);
    let [asked, too_late, given_up] = [(); 3].map(|()| shop.takes_silently(&alice, &bob));
    assert_eq!(alice.succeeds(&format!("check {asked}"))["operation"]["status"], "spent");
    for (number, code) in [(&too_late, 201), (&given_up, 201), (&given_up, 716)] {
        assert_eq!(alice.error(&format!("take-back {number}")), code);
    }
    shop.answers.store(true, SeqCst);
    alice.succeeds("check");
    for number in [asked, too_late] {
        alice.succeeds(&format!("proof {number}"));
    }
    assert_eq!(alice.error(&format!("proof {given_up}")), 734);
}

#[test]
fn a_shop_gets_no_token_with_more_notes_than_it_takes() {
    let folder = tempfile::tempdir().unwrap();
    let local = charging(folder.path(), 1);
    let (alice, shop) = (Member::join(&local, folder.path().join("alice")), Shop::open(&local));
    alice.succeeds("faucet 40000");
    for _ in 0..35 {
        alice.succeeds("deposit 1000");
    }
    shop.answers.store(true, SeqCst);
    let all = alice.spendable();
    assert_eq!(alice.error(&shop.pay(all)), 712);
    assert_eq!(alice.error(&(shop.pay(all) + " --offline")), 713);
    assert_eq!(alice.spendable(), all);
    alice.succeeds(&shop.pay(all - 200));
    assert!(shop.tokens.recv().unwrap().parse::<Token>().unwrap().notes.len() <= 128);
}

#[test]
fn a_shops_token_that_a_restore_took_back_is_overtaken_unless_it_was_seen_spent_before() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    let shop = Shop::open(&local);
    let claimed = shop.takes_silently(&alice, &bob);
    alice.succeeds(&format!("check {claimed}"));
    let unseen = &alice.succeeds(&(shop.pay(16) + " --offline"))["operation"]["number"];
    Member(folder.path().join("heir")).reads("restore", alice.says("words"));
    shop.answers.store(true, SeqCst);
    alice.succeeds("check");
    assert_eq!(alice.succeeds(&format!("check {unseen}"))["operation"]["status"], "overtaken");
    assert_eq!(alice.error(&format!("token {unseen}")), 716);
    alice.succeeds(&format!("proof {claimed}"));
}

#[test]
fn a_first_take_back_of_a_token_that_was_seen_spent_keeps_the_shops_receipt() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    let shop = Shop::open(&local);
    let number = shop.takes_silently(&alice, &bob);
    alice.succeeds(&format!("check {number}"));
    assert_eq!(alice.error(&format!("take-back {number}")), 201);
    assert_eq!(alice.error(&format!("token {number}")), 716);
    shop.answers.store(true, SeqCst);
    alice.succeeds("check");
    alice.succeeds(&format!("proof {number}"));
}

#[test]
fn a_take_back_that_is_repeated_because_it_did_not_finish_keeps_the_shops_receipt() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = alice_and_bob(folder.path());
    let shop = Shop::open(&local);
    let number = shop.takes_silently(&alice, &bob);
    // This leaves what a take-back does that is killed.
    alice.succeeds(&format!("receive --offline {}", alice.token(&format!("token {number}"))));
    assert_eq!(alice.error(&format!("take-back {number}")), 201);
    shop.answers.store(true, SeqCst);
    alice.succeeds("check");
    alice.succeeds(&format!("proof {number}"));
}

#[test]
fn a_restore_tells_of_the_token_that_another_restore_has_taken_back() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = alice_and_bob(folder.path());
    alice.succeeds(&(Shop::open(&local).pay(16) + " --offline"));
    Member(folder.path().join("heir")).reads("restore", alice.says("words"));
    assert!(alice.says("restore").contains("Ask the payee"));
    assert!(alice.says("history").contains("has arrived. The token goes to"));
}
