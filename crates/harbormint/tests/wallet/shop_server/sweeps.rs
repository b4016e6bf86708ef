//! What a restored shop knows of cheques that the ledger alone does not lead it to.

use axum::{
    body::Bytes,
    http::{Method, Uri},
};
use harbormint_known_bug::fails;
use harbormint_protocol::Cheque;

use super::{
    restores::Business,
    revocations::{make_code, marks},
    *,
};

#[test]
fn orders_that_old_cheques_have_paid_stay_paid_after_a_whole_payout_and_a_restore() {
    let mut it = Business::open(0);
    let (api, ids) = (&it.shop.api.clone(), Vec::from_iter((0..32).map(|at| format!("A{at}"))));
    let sales = Vec::from_iter(ids.iter().map(|id| {
        let sale = order(api, id, 8);
        let cheque = copies::cheque(&sale, &it.payer.token("send 8").parse().unwrap());
        (sale, cheque)
    }));
    it.back_up();
    thread::scope(|scope| {
        for (sale, cheque) in &sales {
            scope.spawn(move || assert_eq!(settled(|| deliver(api, sale, cheque)), "paid"));
        }
        // The sweeps are over long before their marks, and an outage outlasts the call for the payout.
        poll(|| {
            let held = it.get("balance");
            Ok(held["spendable"].as_u64().unwrap() + held["pending"].as_u64().unwrap() == 256)
        })
        .unwrap();
        it.stop_mint();
        let asked = api.post("/v1/payouts", Some("all"), &json!({ "amount": 256, "to": it.to }));
        it.resume_mint();
        asked.unwrap();
        it.transfer("payouts", "all", 256);
    });
    it.put_back(true);
    for id in ids {
        assert_eq!(it.get(&format!("orders/{id}"))["status"], "paid", "{id}");
    }
}

/// Kills the shop just as it hands `cheque` in, which the mint then accepts.
fn kill_at_cashing(it: &mut Business, sale: &Value, cheque: &Cheque) {
    let (gateway, memo) = (it.local.url(Node::Gateway(0)), cheque.memo.0);
    let (caught, requests) = mpsc::channel();
    let trap = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let is_cheque = body.windows(memo.len()).any(|it| it == memo);
        let request = http::CLIENT.request(method, format!("{gateway}{uri}"));
        let request = request.headers(headers).body(body);
        if is_cheque {
            let _ = caught.send(request);
            return std::future::pending().await;
        }
        let answer = request.send().await.unwrap();
        (answer.status(), answer.bytes().await.unwrap())
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let option = format!("--gateway=http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, Router::new().fallback(trap)).into_future());
    it.shop.launch.arguments.push(option.into());
    it.shop.restart().unwrap();
    it.shop.launch.arguments.pop();
    it.get("balance");
    let api = &it.shop.api.clone();
    thread::scope(|scope| {
        scope.spawn(|| deliver(api, sale, cheque));
        let request = requests.recv().unwrap();
        it.shop.kill();
        http::body(request).unwrap();
    });
}

/// Makes an order as release 0.5 did, whose id does not fix its tag.
fn old_order(it: &mut Business, id: &str, amount: u64) -> Value {
    let made = order(&it.shop.api, id, amount);
    it.shop.kill();
    let terms = harbormint_wallet::Order {
        amount: Amount(amount),
        id: String::new(),
        memo: String::new(),
        expires: made["expires"].as_u64(),
    };
    let wallet = Wallet::open(&it.shop.folder.join("wallet")).unwrap();
    let request = wallet.request_at(terms, &format!("{}/pay", it.shop.api.url)).unwrap();
    let books = rusqlite::Connection::open(it.shop.folder.join("shop.sqlite")).unwrap();
    let query = "UPDATE orders SET id = '', request = ? WHERE id = ?";
    books.execute(query, [&request.to_string(), id]).unwrap();
    json!({ "request": request.to_string() })
}

#[test]
fn an_old_cheque_that_a_lost_shop_has_only_cashed_is_swept_without_its_payer() {
    for is_old_order in [false, true] {
        let mut it = Business::open(0);
        it.sell("A", 1000);
        let sale =
            if is_old_order { old_order(&mut it, "B", 64) } else { order(&it.shop.api, "B", 64) };
        it.back_up();
        let cheque = copies::cheque(&sale, &it.payer.token("send 64").parse().unwrap());
        kill_at_cashing(&mut it, &sale, &cheque);
        // The second time, only the ledger can tell that it is swept.
        for _ in 0..2 {
            it.put_back(true);
            assert_eq!(it.get("orders")["data"][1]["status"], "paid");
            poll(|| Ok(it.get("balance")["pending"] == 0)).unwrap();
            assert_eq!(it.get("balance")["spendable"], 1064);
        }
    }
}

#[test]
fn an_old_cheque_costs_one_mark_and_a_spent_one_none() {
    let mut it = Business::open(0);
    it.sell("A", 1000);
    let (sale, spent) = (order(&it.shop.api, "B", 64), it.payer.token("send 64"));
    it.payer.succeeds(&format!("receive {spent}"));
    for (token, answer) in [(spent, "spent"), (it.payer.token("send 64"), "paid")] {
        let cheque = copies::cheque(&sale, &token.parse().unwrap());
        assert_eq!(settled(|| deliver(&it.shop.api, &sale, &cheque)), answer);
    }
    assert_eq!(marks(&mut it), 1);
}

#[test]
fn a_printed_codes_cheque_that_a_lost_shop_has_only_cashed_is_swept_without_its_payer() {
    let mut it = Business::open(0);
    let code = make_code(&it, "Coffee");
    it.back_up();
    let asked = it.shop.api.post(&format!("/pay/{code}"), None, &json!({})).unwrap();
    it.kill_after_cashing(&[asked]);
    it.put_back(true);
    let held = it.get("balance")["spendable"].take();
    fails(905, "holds 0", || assert!(held == 300, "the shop holds {held}"));
}
