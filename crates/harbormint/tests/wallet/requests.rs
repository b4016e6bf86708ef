//! Asking for a payment and paying it, at a mint whose money has a unit.

use std::{
    io::{BufRead, BufReader},
    sync::{Arc, Mutex},
};

use axum::{Json, Router, routing::post};
use harbormint_protocol::{PaymentRequest, PaymentTerms, Salt, Token, Unit};
use harbormint_seeds as seeds;
use harbormint_wallet::Seed;
use serde_json::json;

use super::*;

/// Alice has 1,000.00 EUR, and Bob has nothing.
pub fn euros(folder: &Path) -> (Local, Member, Member) {
    let layout = Layout::new(folder.join("mint"));
    let name =
        |charter: &mut Charter| charter.unit = Some(Unit { code: "EUR".into(), decimals: 2 });
    let mut local = seeded(Path::new(PROGRAM), layout, 4, name).unwrap();
    local.start_all().unwrap();
    let (alice, bob) = (Member::funded(&local, folder), Member::join(&local, folder.join("bob")));
    (local, alice, bob)
}

#[test]
fn a_request_is_paid_once_and_the_payee_sees_what_is_missing() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = euros(folder.path());
    assert!(alice.says("balance").contains("1000.00 EUR spendable"));
    assert_eq!(alice.exits(1, "send 1,250")["error"]["code"], 711);
    assert!(alice.says("send 2000").contains("only 1000.00 EUR"));

    let request = bob.succeeds("request 7,40 --memo <b>beans")["request"].clone();
    assert_eq!(request["amount"], 740);
    let text = request["text"].as_str().unwrap();
    let paid = alice.succeeds(&format!("pay https://wallet.example/#{text}"));
    let again = alice.exits(1, &format!("pay {text}"));
    assert!(
        again["error"]["code"] == 731
            && again["operation"]["number"] == paid["operation"]["number"]
    );
    let received = bob.succeeds(&format!("receive {}", paid["token"].as_str().unwrap()));
    assert!(received["missing"] == 0 && received["request"]["memo"] == "<b>beans", "{received}");
    let proof = alice.succeeds(&format!("proof {}", paid["operation"]["number"]));
    assert!(
        bob.says(&format!("proof {}", proof["proof"].as_str().unwrap()))
            .contains("7.40 EUR was paid")
    );

    let payee = text.parse::<PaymentRequest>().unwrap().terms().payee;
    let short = alice.token(&format!("lock 7.04 --to {payee}"));
    let unpaid = bob.exits(1, &format!("receive {short}"));
    assert!(unpaid["error"]["code"] == 735 && unpaid["missing"] == 36, "{unpaid}");
    let link = bob.succeeds("request 1 --wallet-url https://wallet.example")["link"].take();
    assert!(link.as_str().unwrap().starts_with("https://wallet.example/#hmrequest1"));
    assert!(bob.says("request 1 --qr").contains("█▀▀▀▀▀█"));
    let expired = bob.succeeds("request 1 --expires-in 0");
    let pay = format!("pay {}", expired["request"]["text"].as_str().unwrap());
    assert_eq!(alice.exits(1, &pay)["error"]["code"], 730);
}

#[test]
fn a_waiting_payee_is_paid_offline_and_no_copy_takes_that_token() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = euros(folder.path());
    let mut till = bob.start("request 5 --wait --offline");
    let mut said = BufReader::new(till.stdout.take().unwrap()).lines();
    let mut next = || serde_json::from_str::<Value>(&said.next().unwrap().unwrap()).unwrap();
    let token = alice.token(&format!("pay {}", next()["request"]["text"].as_str().unwrap()));
    let copy = bob.image("copy");
    assert_eq!(copy.exits(1, &format!("receive --offline {token}"))["error"]["code"], 718);

    writeln!(till.stdin.take().unwrap(), "{token}").unwrap();
    let taken = next();
    assert!(
        till.wait().unwrap().success() && taken["final"] == true && taken["missing"] == 0,
        "{taken}"
    );
    assert_eq!(bob.succeeds("check")["balance"]["spendable"], 500);
}

#[test]
fn a_payer_loses_nothing_whatever_a_shop_answers() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = euros(folder.path());
    let keys = Seed::random(&mut seeds::rng()).keys(local.federation().id());
    let (salt, status) = (Salt([1; 16]), Arc::new(Mutex::new("late")));
    let (key, answer, bob) = (Arc::new(keys.payee_key(salt)), status.clone(), Arc::new(bob));
    let (shop_key, till) = (key.clone(), bob.clone());
    let shop = async move |Json(body): Json<Value>| {
        let [request, text] = ["request", "token"].map(|field| body[field].as_str().unwrap());
        let (request, token): (PaymentRequest, Token) =
            (request.parse().unwrap(), text.parse().unwrap());
        let status = *answer.lock().unwrap();
        if ["paid", "invalid"].contains(&status) {
            till.succeeds(&format!("receive {text}"));
        }
        let signed = if status == "paid" { token.id() } else { request.digest() };
        let signature = request.acknowledge(signed, &shop_key);
        // A refusal counts whatever stands in that field.
        let signature = if status == "late" { json!("") } else { json!(signature) };
        let answer = json!({ "status": status.replace("forged", "paid"), "signature": signature });
        if status == "too_much" { format!("\u{feff}{answer}") } else { answer.to_string() }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let deliver_to = Some(format!("http://{}/pay", listener.local_addr().unwrap()));
    runtime.spawn(axum::serve(listener, Router::new().route("/pay", post(shop))).into_future());
    let pay = |id: &str| {
        let (payee, amount, deliver_to) = (keys.payee(salt), Amount(300), deliver_to.clone());
        let terms = PaymentTerms {
            payee,
            amount,
            id: id.into(),
            memo: String::new(),
            expires: None,
            deliver_to,
        };
        format!("pay {}", PaymentRequest::sign(terms, &key).unwrap())
    };
    let spendable = || alice.succeeds("balance --offline")["balance"]["spendable"].clone();

    assert_eq!(alice.exits(1, &(pay("a") + " --timeout 600"))["error"]["code"], 732);
    assert_eq!(spendable(), 100_000);

    // A receipt for something else is no answer. The payment stands, and `check` delivers it.
    *status.lock().unwrap() = "forged";
    let number = alice.succeeds(&(pay("a") + " --offline"))["operation"]["number"].clone();
    assert_eq!(
        alice.start("check --timeout 2").wait().unwrap().code().map(|it| it != 0),
        Some(true)
    );
    assert_eq!(alice.exits(1, &pay("a"))["error"]["code"], 731);
    assert_eq!(alice.exits(1, &format!("proof {number}"))["error"]["code"], 734);
    *status.lock().unwrap() = "paid";
    let checked = alice.succeeds("check");
    assert_eq!(checked["balance"]["unclaimed"], 0);
    assert_eq!(
        checked["finished"][0]["proof"],
        alice.succeeds(&format!("proof {number}"))["proof"]
    );
    assert!(alice.succeeds(&pay("b"))["proof"].is_string());

    // `check` tells a refusal too. This one begins with a byte-order mark.
    *status.lock().unwrap() = "too_much";
    alice.succeeds("check");
    alice.succeeds(&(pay("d") + " --offline"));
    assert_eq!(alice.succeeds("check")["finished"][0]["error"]["code"], 732);
    alice.succeeds(&(pay("d") + " --offline"));
    assert!(alice.says("check --timeout 600").contains("worth too much"));

    // This shop takes the token, and denies it.
    *status.lock().unwrap() = "invalid";
    alice.exits(3, &(pay("c") + " --timeout 600"));
    assert_eq!(alice.exits(1, &pay("c"))["error"]["code"], 731);
    assert_eq!(
        (spendable(), bob.succeeds("balance")["balance"]["spendable"].clone()),
        (json!(99_100), json!(900))
    );
}
