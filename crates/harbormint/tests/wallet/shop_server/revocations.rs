//! A cancelled order, a removed code and a removed key stay so when older books come back.

use harbormint_known_bug::fails;

use super::{going_back::go_back, restores::Business, *};

fn make_code(it: &Business, memo: &str) -> String {
    let code = it.post("codes", "any", &json!({ "memo": memo, "amount": 300 }));
    code["id"].as_str().unwrap().into()
}

/// Waits until the shop has filed every mark that is due.
fn until_filed(it: &Business) {
    let books = rusqlite::Connection::open(it.shop.folder.join("shop.sqlite")).unwrap();
    poll(|| Ok(!books.prepare("SELECT 1 FROM revocable WHERE due IS NOT NULL")?.exists(())?))
        .unwrap();
}

#[test]
fn a_cancelled_order_and_a_removed_code_stay_so_after_a_restore() {
    let mut it = Business::open(1);
    it.sell("A", 1000);
    let [cancelled, _] = ["cancelled", "kept"].map(|id| order(&it.shop.api, id, 100));
    let [removed, renewed, kept] = ["removed", "renewed", "kept"].map(|memo| make_code(&it, memo));
    it.back_up();
    assert_eq!(it.post("orders/cancelled/cancel", "any", &json!({}))["status"], "cancelled");
    for code in [removed, renewed.clone()] {
        it.post(&format!("codes/{code}/remove"), "any", &json!({}));
    }
    make_code(&it, "renewed");
    until_filed(&it);
    let token = it.payer.token("send 100");
    for from_words in [false, true] {
        it.put_back(from_words);
        assert_eq!(settled(|| deliver(&it.shop.api, &cancelled, &token)), "late");
        assert_eq!(it.get("orders/cancelled")["status"], "cancelled");
        assert_eq!(it.get("orders/kept")["status"], "open");
        let codes = it.get("codes")["data"].take();
        let codes = codes.as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap());
        assert_eq!(Vec::from_iter(codes), [&renewed, &kept]);
        it.assert_statement_adds_up();
    }
}

#[test]
fn a_key_that_was_removed_at_a_running_shop_stays_removed_on_an_image() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    go_back(&mut it, |it| {
        it.shop.command("key remove owner").unwrap();
        until_filed(it);
    });
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "mine", 100), 751);
}

#[test]
fn an_order_that_no_backup_has_stays_cancelled_on_an_image() {
    let mut it = Business::open(0);
    it.sell("A", 100);
    order(&it.shop.api, "B", 100);
    go_back(&mut it, |it| _ = it.post("orders/B/cancel", "any", &json!({})));
    it.shop.restart().unwrap();
    // The shop's upkeep may have given the image away, and voided its key.
    it.get("balance");
    it.shop.api.key = it.shop.command("key add second").unwrap();
    let status = it.get("orders/B")["status"].take();
    fails(1101, "open", || assert!(status != "open", "it is open"));
}

#[test]
fn a_removed_key_makes_no_code_on_an_image_while_the_mint_is_down() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    go_back(&mut it, |it| {
        it.shop.command("key remove owner").unwrap();
        until_filed(it);
    });
    it.stop_mint();
    it.shop.restart().unwrap();
    let made = it.shop.api.post("/v1/codes", None, &json!({ "memo": "Mine" })).unwrap();
    fails(1110, "Mine", || assert!(made["id"].is_null(), "{made}"));
}
