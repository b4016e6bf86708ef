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
