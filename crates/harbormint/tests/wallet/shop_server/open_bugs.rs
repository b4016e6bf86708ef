//! Bugs of the shop that are still open. Each test says what should hold, and is expected to fail.

use harbormint_known_bug::fails;

use super::{restores::Business, *};

#[test]
fn a_replaced_webhook_secret_stays_replaced_after_a_restore() {
    let mut it = Business::open(0);
    it.sell("A", 100);
    it.back_up();
    let new = it.shop.command("webhook-secret --rotate").unwrap();
    it.put_back(false);
    let used = it.shop.command("webhook-secret").unwrap();
    fails(1100, "the old secret is back", || assert!(used == new, "the old secret is back"));
}

#[test]
fn an_order_whose_refund_was_taken_back_can_be_refunded_again() {
    let mut it = Business::open(0);
    it.sell("A", 100);
    let refund = it.post("orders/A/refunds", "first", &json!({ "all": true }));
    it.shop.kill();
    Member(it.shop.folder.join("wallet")).succeeds(&format!("take-back {}", refund["operation"]));
    it.shop.restart().unwrap();
    let again = it.transfer("orders/A/refunds", "second", 100);
    fails(1102, "755", || assert_eq!(again, "done"));
}

#[test]
fn a_customers_token_does_not_wait_behind_a_payout_whose_reserve_is_silent() {
    let mut it = Business::open(0);
    it.sell("A", 1000);
    let (order, token) = (order(&it.shop.api, "B", 100), it.payer.token("send 100"));
    it.local.pause(Node::Reserve).unwrap();
    let log = it.local.layout().log(Node::Reserve).with_file_name("shop.log");
    let waits =
        || fs::read_to_string(&log).unwrap().matches("a refund or payout is waiting").count();
    // This returns two thirds into the payout's first wait.
    it.shop.api.post("/v1/payouts", Some("waits"), &json!({ "amount": 10, "to": it.to })).unwrap();
    let before = waits();
    assert_eq!(settled(|| deliver(&it.shop.api, &order, &token)), "paid");
    fails(1103, "waited", || assert!(waits() == before, "it has waited the reserve out"));
}
