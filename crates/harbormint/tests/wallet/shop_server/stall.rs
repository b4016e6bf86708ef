//! A stall's printed codes, and the end of its day.

use super::*;

/// The text of a file that the shop serves.
pub fn download(api: &ShopApi, path: &str) -> String {
    let call = http::CLIENT.get(format!("{}{path}", api.url)).bearer_auth(&api.key);
    String::from_utf8(http::body(call).unwrap()).unwrap()
}

#[test]
fn a_printed_code_is_paid_by_many_and_only_payments_reach_the_books() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let (api, mut till) = (shop.api.clone(), shop.api.clone());
    till.key = shop.command("key add counter --till").unwrap();
    let make = |body: Value| till.post("/v1/codes", None, &body).unwrap();
    let cake = make(json!({ "memo": "=Käse, Kuchen", "price": "2,50" }));
    assert_eq!(make(json!({ "memo": " =Käse, Kuchen ", "amount": 250 })), cake);
    assert_eq!(make(json!({ "memo": "a\nb" }))["error"]["code"], 733);
    let tips = make(json!({ "memo": "Tips" }));
    let id = |code: &Value| code["id"].as_str().unwrap().to_owned();
    let ask = |code, body: Value| api.post(&format!("/pay/{}", id(code)), None, &body).unwrap();
    let pay =
        |asked: &Value| alice.succeeds(&format!("pay {}", asked["request"].as_str().unwrap()));
    let orders = || api.get("/v1/orders").unwrap()["data"].as_array().unwrap().len();

    assert_eq!(ask(&cake, json!({ "price": "0.01" }))["error"]["code"], 750);
    let [first, second, unused] = [(); 3].map(|()| ask(&cake, json!({})));
    let spent = alice.token("send 2.50");
    alice.succeeds(&format!("receive {spent}"));
    assert_eq!(settled(|| deliver(&api, &first, &spent)), "spent");
    assert_eq!(deliver(&api, &first, alice.token("send 0.01")).unwrap(), "too_little");
    assert_eq!(orders(), 0);
    shop.restart().unwrap();
    [first.clone(), second, ask(&tips, json!({ "price": "1" }))]
        .iter()
        .for_each(|it| drop(pay(it)));
    assert_eq!(deliver(&api, &first, alice.token("send 2.50")).unwrap(), "late");
    till.post(&format!("/v1/codes/{}/remove", id(&cake)), None, &json!({})).unwrap();
    assert_eq!(deliver(&api, &unused, alice.token("send 2.50")).unwrap(), "late");
    assert_eq!(ask(&cake, json!({}))["error"]["code"], 752);
    assert_eq!((orders(), events(&api, "order.paid")), (3, 3));

    // The day may end during the test, so the period begins a little earlier.
    let began = jiff::Timestamp::from_second(harbormint_wallet::now_s().cast_signed() - 3600);
    let days = format!("from={}&zone=UTC", began.unwrap().strftime("%F"));
    let sales = |search| till.get(&format!("/v1/sales?{days}&search={search}")).unwrap();
    assert_eq!(
        (sales("")["count"].take(), sales("")["price"].take()),
        (3.into(), "6.00 EUR".into())
    );
    assert_eq!(sales("K%C3%84SE+2,50")["amount"], 500);
    assert_eq!(till.get("/v1/sales?from=2020-01-01").unwrap()["error"]["code"], 751);
    assert_eq!(api.get("/v1/sales?to=2020-01-01").unwrap()["count"], 0);
    assert_eq!(api.get("/v1/sales?from=1.2.2027").unwrap()["error"]["code"], 750);
    let file = download(&till, &format!("/v1/sales.csv?{days}"));
    assert_eq!(file.matches(",\"'=Käse, Kuchen\"\n").count(), 2, "{file}");
}

#[test]
fn the_shops_statement_adds_up_to_its_balance_at_a_mint_with_a_fee() {
    let folder = tempfile::tempdir().unwrap();
    let local = charging(folder.path(), 1);
    let alice = Member::funded(&local, folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let api = &shop.api;
    sell(api, &alice, "A", 700);
    let (by_token, token) = (order(api, "B", 55), alice.token("send 55"));
    assert_eq!(settled(|| deliver(api, &by_token, &token)), "paid");
    for (path, amount) in [("orders/A/refunds", 123), ("payouts", 77)] {
        let made = || api.post(&format!("/v1/{path}"), Some(path), &json!({ "amount": amount }));
        assert_eq!(settled(made)["status"], "done");
    }

    let sums = |query: &str| {
        let file = download(api, &format!("/v1/ledger.csv{query}"));
        let rows = Vec::from_iter(harbormint_sheet::rows(&file, b',').skip(1));
        [2, 3, 4].map(|at| rows.iter().map(|it| it.cells[at].parse::<u64>().unwrap()).sum::<u64>())
    };
    // The shop may be making change by itself.
    poll(|| {
        let [came, went, fees] = sums("");
        assert!((came, went) == (755, 200) && fees > 0, "{came} {went} {fees}");
        Ok(api.get("/v1/balance")?["spendable"] == came - went - fees)
    })
    .unwrap();
    assert_eq!([sums("?to=2020-01-01"), sums("?from=2999-01-01")], [[0; 3]; 2]);
}
