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
fn a_refunds_key_does_not_pass_for_another_order_that_has_no_id() {
    let mut it = Business::open(0);
    it.sell("A", 3000);
    let call = || it.shop.api.post("/v1/orders", None, &json!({ "amount": 3000 }));
    let unnamed = settled(call);
    it.payer.succeeds(&format!("pay {}", unnamed["request"].as_str().unwrap()));
    let path = format!("orders/{}", unnamed["id"].as_str().unwrap());
    assert_eq!(it.get(&path)["status"], "paid");
    it.back_up();
    assert_eq!(it.transfer("orders/A/refunds", "seven", 1000), "done");
    it.put_back(false);
    let other = it.transfer(&format!("{path}/refunds"), "seven", 1000);
    fails(1107, "done", || assert_eq!(other, 753));
}
