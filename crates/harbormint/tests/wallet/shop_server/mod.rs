//! `harbormint shop`, as its owner's program and its payers see it.

mod books;
pub mod copies;
mod going_back;
mod restores;
mod revocations;
mod seeded_day;
mod stall;
mod taken_back;
mod webhooks;

use std::{
    collections::BTreeSet,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
};

use axum::{
    Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use harbormint_devnet::http;
use harbormint_devnet::{LocalShop, ShopApi, poll};
use harbormint_protocol::{FederationId, Token};
use harbormint_wallet::Wallet;
use serde_json::json;

use super::{requests::euros, *};

pub fn order(api: &ShopApi, id: &str, amount: u64) -> Value {
    api.post("/v1/orders", None, &json!({ "id": id, "amount": amount })).unwrap()
}

pub fn deliver(api: &ShopApi, order: &Value, token: impl ToString) -> anyhow::Result<Value> {
    let body = json!({ "request": order["request"], "token": token.to_string() });
    Ok(api.post("/pay", None, &body)?["status"].take())
}

/// Repeats a call until the shop is up, and has more to say than "pending".
pub fn settled(call: impl Fn() -> anyhow::Result<Value>) -> Value {
    loop {
        match call() {
            Ok(answer) if answer != "pending" && answer["status"] != "pending" => return answer,
            _ => thread::sleep(Duration::from_millis(10)),
        }
    }
}

pub fn sell(api: &ShopApi, payer: &Member, id: &str, amount: u64) {
    payer.succeeds(&format!("pay {}", order(api, id, amount)["request"].as_str().unwrap()));
}

/// Restarts the shop with its wall clock off by so much, such as `+20m`.
fn restart_ahead(shop: &mut LocalShop, offset: &str) {
    shop.launch.environment = vec![
        ("LD_PRELOAD", harbormint_testkit::local::find_libfaketime().unwrap().into()),
        ("FAKETIME", offset.into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ];
    shop.restart().unwrap();
}

/// Loses the shop's folder, and brings it back as the manual says: from its words, and perhaps a `backup`.
fn lose_and_restore(local: &Local, shop: &mut LocalShop, backup: Option<&Path>) {
    shop.kill();
    let lost = shop.folder.with_extension("lost");
    fs::rename(&shop.folder, &lost).unwrap();
    let (heir, _) = Member(lost.join("wallet")).restore(local, "--direct");
    fs::create_dir(&shop.folder).unwrap();
    fs::rename(heir.0, shop.folder.join("wallet")).unwrap();
    fs::remove_dir_all(lost).unwrap();
    backup.inspect(|it| _ = fs::copy(it, shop.folder.join("shop.sqlite")).unwrap());
    shop.api.key = shop.command("key add owner").unwrap();
    shop.restart().unwrap();
}

fn events(api: &ShopApi, kind: &str) -> usize {
    let all = api.get("/v1/events?limit=1000").unwrap();
    all["data"].as_array().unwrap().iter().filter(|event| event["type"] == kind).count()
}

#[test]
fn a_sale_is_announced_until_it_is_heard_and_can_be_refunded_and_paid_out() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = euros(folder.path());
    let ((heard, hooks), count) = (mpsc::channel(), &*Box::leak(Box::new(AtomicUsize::new(0))));
    let receiver = async move |headers: HeaderMap, body: String| {
        let _ = heard.send((headers, body.parse::<Value>().unwrap()));
        if count.fetch_add(1, Relaxed) < 2 { StatusCode::BAD_GATEWAY } else { StatusCode::OK }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut shop = LocalShop::new(&local).unwrap();
    shop.launch
        .arguments
        .push(format!("--webhook=http://{}/", listener.local_addr().unwrap()).into());
    runtime.spawn(axum::serve(listener, Router::new().route("/", post(receiver))).into_future());
    shop.restart().unwrap();
    let (api, mut till) = (shop.api.clone(), shop.api.clone());
    let code = |answer: anyhow::Result<Value>| answer.unwrap()["error"]["code"].clone();

    till.key = shop.command("key add counter --till").unwrap();
    let sale =
        |price| till.post("/v1/orders", Some("sale"), &json!({ "price": price, "memo": "<b>" }));
    let made = sale("12,50").unwrap();
    assert!(made["amount"] == 1250 && made["price"] == "12.50 EUR", "{made}");
    assert_eq!((sale("12.50").unwrap(), code(sale("13"))), (made.clone(), json!(753)));
    let path = format!("/v1/orders/{}", made["id"].as_str().unwrap());
    let refund = |key, body: Value| settled(|| api.post(&format!("{path}/refunds"), key, &body));
    assert_eq!(refund(Some("early"), json!({ "all": true }))["error"]["code"], 754);

    let mut payer =
        alice.start(&format!("pay {} --timeout 600", made["request"].as_str().unwrap()));
    while till.get(&format!("{path}?wait=60")).unwrap()["status"] != "paid" {}
    assert!(payer.wait().unwrap().success());
    let first = [(); 2].map(|()| hooks.recv().unwrap().1);
    shop.restart().unwrap();
    let (headers, third) = hooks.recv().unwrap();
    assert!(first == [third.clone(), third.clone()] && third["data"]["order"]["id"] == made["id"]);
    assert_eq!(third["id"], headers["webhook-id"].to_str().unwrap());

    assert_eq!(code(till.post(&format!("{path}/cancel"), None, &json!({}))), 754);
    assert_eq!(code(till.post(&format!("{path}/refunds"), Some("a"), &json!({}))), 751);
    assert_eq!(code(till.get("/v1/orders")), 751);
    shop.command("key remove counter").unwrap();
    assert_eq!(code(till.get(&path)), 751);

    let part = json!({ "amount": 250, "to": alice.succeeds("address")["address"] });
    assert_eq!(refund(None, part.clone())["error"]["code"], 750);
    let refunded = refund(Some("a"), part.clone());
    assert_eq!(refund(Some("a"), part), refunded);
    alice.succeeds(&format!("receive {}", refunded["token"].as_str().unwrap()));
    assert_eq!(refund(Some("b"), json!({ "amount": 1001 }))["error"]["code"], 755);

    let all = json!({ "amount": 1000, "to": bob.succeeds("account")["address"] });
    let too_much = settled(|| api.post("/v1/payouts", Some("more"), &json!({ "amount": 1001 })));
    assert!(too_much["status"] == "failed" && too_much["error"]["code"] == 712, "{too_much}");
    assert_eq!(settled(|| api.post("/v1/payouts", Some("out"), &all))["status"], "done");
    assert_eq!(bob.succeeds("account")["amount"], 1000);
    assert_eq!(api.get("/v1/orders?status=paid").unwrap()["data"][0]["refunded"], 250);

    let described = api.get("/openapi.json").unwrap();
    let names = |it: &Value| BTreeSet::from_iter(it.as_object().unwrap().keys().cloned());
    for (name, shown) in [("Order", &made), ("Transfer", &refunded), ("Event", &third)] {
        assert_eq!(names(&described["components"]["schemas"][name]["properties"]), names(shown));
    }
    for (path, methods) in
        described["paths"].as_object().unwrap().iter().filter(|it| it.0 != "/pay")
    {
        let path = path.replace(['{', '}'], "");
        assert!(methods["get"].is_null() || code(till.get(&path)) == 751, "{path}");
        assert!(methods["post"].is_null() || code(till.post(&path, None, &json!({}))) == 751);
    }
}

#[test]
fn each_bad_payment_has_its_answer_and_its_payer_loses_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let api = &shop.api;
    let [little, much, torn, good, late] = ["0.06", "0.08", "0.07", "0.07", "0.07"]
        .map(|price| alice.token(&format!("send {price}")).parse::<Token>().unwrap());
    alice.succeeds(&format!("receive {}", Token { notes: torn.notes[..1].into(), ..torn.clone() }));
    let (mut forged, foreign) =
        (good.clone(), Token { federation: FederationId([1; 32]), ..good.clone() });
    forged.notes[0].note.signature = much.notes[0].note.signature;

    let sale = order(api, "a/b ?", 7);
    assert_eq!(deliver(api, &sale, "hello").unwrap(), "invalid");
    for (token, answer) in [
        (&forged, "invalid"),
        (&foreign, "other_mint"),
        (&little, "too_little"),
        (&much, "too_much"),
        (&torn, "spent"),
        (&torn, "spent"),
        (&good, "paid"),
        (&good, "paid"),
        (&late, "late"),
    ] {
        assert_eq!(settled(|| deliver(api, &sale, token)), answer);
    }
    assert_eq!(api.get("/v1/orders/a%2Fb%20%3F").unwrap()["status"], "paid");
    let other = order(api, "other", 7);
    assert_eq!(settled(|| deliver(api, &other, &good)), "spent");
    assert_eq!(
        api.post("/v1/orders/other/cancel", None, &json!({})).unwrap()["status"],
        "cancelled"
    );
    let expired = api.post("/v1/orders", None, &json!({ "amount": 7, "expires_in": 0 })).unwrap();
    assert_eq!([&other, &expired].map(|it| deliver(api, it, &late).unwrap()), ["late"; 2]);

    for token in [little, much, late, Token { notes: torn.notes[1..].into(), ..torn }] {
        alice.succeeds(&format!("receive {token}"));
    }
    assert_eq!(alice.succeeds("balance")["balance"]["spendable"], 100_000 - 7);
    for (body, code) in [
        (json!({ "amount": 12.5 }), 750),
        (json!({ "amount": 1, "price": "1" }), 750),
        (json!({ "amount": 1, "memmo": "" }), 750),
        (json!({ "amount": u64::MAX }), 711),
        (json!({ "price": "1,250" }), 711),
        (json!({ "amount": 1, "memo": "a\nb" }), 733),
        (json!({ "amount": 1, "expires_in": u64::MAX }), 733),
        (json!({ "amount": 8, "id": "other" }), 753),
    ] {
        assert_eq!(api.post("/v1/orders", None, &body).unwrap()["error"]["code"], code, "{body}");
    }
}

/// Each token is delivered twice at once to its own order, and at the same time to a rival order.
#[test]
fn each_token_pays_one_order_once_through_kills_and_a_lost_quorum() {
    let folder = tempfile::tempdir().unwrap();
    let (mut local, alice, bob) = euros(folder.path());
    let mut wallet = Wallet::open(&alice.0).unwrap();
    let prices: Vec<u64> = (0..24).map(|at| 2 << (at % 12)).collect();
    let send = |price: &u64| wallet.send(Amount(*price)).unwrap().saved().unwrap().1;
    let tokens: Vec<_> = prices.iter().map(send).collect();
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let (api, released) = (&shop.api.clone(), &AtomicUsize::new(4));
    let orders = |(at, price): (usize, &u64)| {
        ["own", "rival"].map(|it| order(api, &format!("{it}-{at}"), *price))
    };
    let orders: Vec<_> = prices.iter().enumerate().map(orders).collect();
    let refund = &json!({ "amount": 1, "to": bob.succeeds("account")["address"] });
    let lost: Vec<_> = local.guardians().take(2).collect();
    lost.iter().for_each(|guardian| local.pause(*guardian).unwrap());
    lost.iter().for_each(|guardian| local.wait_until_paused(*guardian).unwrap());

    let answers: Vec<_> = thread::scope(|scope| {
        let pay = |at: usize, which: usize| {
            let (order, token) = (&orders[at][which], &tokens[at]);
            scope.spawn(move || {
                while released.load(Relaxed) <= at {
                    thread::sleep(Duration::from_millis(5));
                }
                let answer = settled(|| deliver(api, order, token));
                let path = format!("/v1/orders/{}/refunds", order["id"].as_str().unwrap());
                if answer == "paid" && at.is_multiple_of(4) {
                    assert_eq!(settled(|| api.post(&path, Some(&path), refund))["status"], "done");
                }
                answer
            })
        };
        let payers: Vec<_> =
            (0..tokens.len()).map(|at| [0, 0, 1].map(|which| pay(at, which))).collect();
        while api.get("/v1/orders?status=pending").unwrap()["data"][3].is_null() {}
        shop.restart().unwrap();
        let paid_without_a_quorum = events(api, "order.paid");
        lost.iter().for_each(|guardian| local.resume(*guardian).unwrap());
        for round in 0..20 {
            released.fetch_add(1, Relaxed);
            thread::sleep(Duration::from_millis(round * 37 % 200));
            shop.restart().unwrap();
        }
        assert_eq!(paid_without_a_quorum, 0);
        payers.into_iter().map(|three| three.map(|payer| payer.join().unwrap())).collect()
    });

    let is_paid = |id: String| api.get(&format!("/v1/orders/{id}")).unwrap()["status"] == "paid";
    for (at, told) in answers.iter().enumerate() {
        let paid = ["own", "own", "rival"].map(|it| is_paid(format!("{it}-{at}")));
        assert!(paid[0] != paid[2], "{at}: {paid:?}");
        assert_eq!(*told, paid.map(|it| if it { "paid" } else { "spent" }), "{at}");
    }
    assert_eq!((events(api, "order.paid"), events(api, "refund.done")), (24, 6));
    assert_eq!(bob.succeeds("account")["amount"], 6);
    shop.kill();
    let (_, balance) = Member(shop.folder.join("wallet")).restore(&local, "--direct");
    assert_eq!(balance["spendable"], prices.iter().sum::<u64>() - 6);
}

#[test]
fn the_metrics_show_what_is_stuck_and_only_at_their_own_port() {
    let folder = tempfile::tempdir().unwrap();
    let (mut local, alice, _) = euros(folder.path());
    let (mut shop, token) = (LocalShop::new(&local).unwrap(), alice.token("send 0.07"));
    let (api, private) = (&shop.api.clone(), local.ports().web_wallet());

    let read =
        |url: &str| String::from_utf8(http::get(&format!("{url}/metrics")).unwrap()).unwrap();
    let shows = |sample: &str| {
        let line = format!("\nharbormint_shop_{sample}\n");
        poll(|| Ok(read(&format!("http://{private}")).contains(&line))).expect(sample);
    };
    shop.restart().unwrap();
    assert_eq!(read(&api.url), "");

    // The shop has no such page, so each webhook fails.
    let options = [format!("--listen-metrics={private}"), format!("--webhook={}/none", api.url)];
    shop.launch.arguments.extend(options.map(Into::into));
    shop.restart().unwrap();
    shows("mint_up 1");
    let (sale, lost) = (order(api, "a", 7), Vec::from_iter(local.guardians().take(2)));
    lost.iter().for_each(|guardian| local.pause(*guardian).unwrap());
    lost.iter().for_each(|guardian| local.wait_until_paused(*guardian).unwrap());
    let payer = api.clone();
    let payer = thread::spawn(move || settled(|| deliver(&payer, &sale, &token)));
    shows("pending_orders 1");
    lost.iter().for_each(|guardian| local.resume(*guardian).unwrap());
    assert_eq!(payer.join().unwrap(), "paid");
    shows("pending_orders 0");
    shows("payment_seconds_count 1");
    shows("deliveries_total{status=\"paid\"} 1");
    shop.restart().unwrap();
    shows("pending_webhooks 1");
}

#[test]
fn a_mints_link_is_taken_and_a_wrong_field_folder_gateway_or_invite_is_named() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [own, other] = folders.each_ref().map(|it| federation(it.path()));
    let mut shop = LocalShop::new(&own).unwrap();
    shop.launch.arguments.push("--wallet-url=https://mint.example/#hminvite1".into());
    shop.restart().unwrap();
    let link = order(&shop.api, "first", 1)["link"].take();
    assert!(link.as_str().unwrap().starts_with("https://mint.example/#hmrequest1"), "{link}");
    let refusal = shop.api.post("/v1/orders", None, &json!({ "id": 7, "amount": 1 })).unwrap();
    assert!(refusal.to_string().contains("id: invalid type"), "{refusal}");
    shop.kill();

    let complaint = |words: &str, data: &Path| {
        let output = Command::new(PROGRAM).args(["shop", words, "--data"]).arg(data).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    assert_eq!(complaint("webhook-secret", &shop.folder), "");
    assert!(complaint("webhook-secret", &shop.folder.with_extension("typo")).contains("new shop"));
    assert!(complaint("--gateway=no-scheme", &shop.folder).contains("no-scheme"));

    let invite = Invite::new(other.federation(), vec![other.url(Node::Gateway(0))]);
    assert!(complaint(&format!("--invite={invite}"), &shop.folder).contains("another mint"));
}

#[test]
fn the_sale_in_the_manual_works_as_printed() {
    let folder = tempfile::tempdir().unwrap();
    let (local, ..) = euros(folder.path());
    let manual = include_str!("../../../../../docs/shop.md").split("```").nth(1).unwrap();
    let address = local.ports().shop().to_string();
    let script = manual.strip_prefix("sh").unwrap().replace("127.0.0.1:7420", &address);
    let programs = Path::new(PROGRAM).parent().unwrap().display();
    let output = Command::new("bash")
        .args(["-ec", &format!("trap 'kill $!' EXIT; set -o pipefail; {script}")])
        .env_clear()
        .env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()))
        .env(
            "INVITE",
            Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]).to_string(),
        )
        .env("HARBORMINT_LISTEN", address)
        .env("HOME", folder.path())
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains(r#""status":"paid""#), "{output:?}");
    assert!(said.contains(r#""id":"ref_"#) && said.contains(r#""id":"out_"#), "{said}");
}
