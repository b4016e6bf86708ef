//! Refunds whose tokens the owner takes back, beside backups and images.

use harbormint_protocol::Token;

use super::{going_back::go_back, restores::Business, *};

fn refund(it: &Business, key: &str) -> Value {
    it.post("orders/A/refunds", key, &json!({ "amount": 3000 }))
}

/// It leaves the shop stopped.
fn take_back(it: &mut Business, refund: &Value) {
    it.shop.kill();
    let wallet = Member(it.shop.folder.join("wallet"));
    wallet.command(&format!("take-back {}", refund["operation"])).output().unwrap();
}

#[test]
fn a_refund_keeps_no_number_of_the_history_before_a_restore() {
    let mut it = Business::open(0);
    it.sell("A", 5000);
    let made = refund(&it, "one");
    assert!(made["operation"].is_u64(), "{made}");
    it.back_up();
    it.put_back(true);
    let number = refund(&it, "one")["operation"].take();
    it.shop.kill();
    let wallet = Member(it.shop.folder.join("wallet"));
    assert!(number.is_null() || made["token"] == wallet.token(&format!("token {number}")));
}

#[test]
fn a_refund_that_was_taken_back_in_part_ends_after_a_restore() {
    let mut it = Business::open(0);
    it.sell("A", 5000);
    it.back_up();
    let made = refund(&it, "one");
    let mut part: Token = made["token"].as_str().unwrap().parse().unwrap();
    part.notes.truncate(1);
    it.payer.succeeds(&format!("receive {part}"));
    take_back(&mut it, &made);
    it.put_back(false);
    poll(|| Ok(refund(&it, "one")["status"] == "taken_back")).unwrap();
}

#[test]
fn an_image_learns_that_a_refund_was_taken_back() {
    let mut it = Business::open(0);
    it.sell("A", 5000);
    let made = refund(&it, "one");
    go_back(&mut it, |it| take_back(it, &made));
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "mine", 100), 751);
    it.shop.api.key = it.shop.command("key add owner").unwrap();
    poll(|| Ok(it.get("balance")["spendable"] == 5000)).unwrap();
    poll(|| Ok(refund(&it, "one")["status"] == "taken_back")).unwrap();
    assert_eq!(refund(&it, "two")["status"], "done");
    assert_eq!(refund(&it, "three")["error"]["code"], 755);
    it.assert_statement_adds_up();
}

#[test]
fn a_take_back_that_the_shop_has_finished_ends_its_refund() {
    let mut it = Business::open(0);
    it.sell("A", 5000);
    let made = refund(&it, "one");
    it.shop.kill();
    it.stop_mint();
    let command = format!("take-back {} --timeout 1", made["operation"]);
    Member(it.shop.folder.join("wallet")).command(&command).output().unwrap();
    it.resume_mint();
    it.shop.restart().unwrap();
    poll(|| Ok(it.get("balance")["spendable"] == 5000)).unwrap();
    poll(|| Ok(refund(&it, "one")["status"] == "taken_back")).unwrap();
}

#[test]
fn a_start_after_a_restore_from_the_words_finds_a_refund_that_was_taken_back() {
    let mut it = Business::open(0);
    it.sell("A", 5000);
    let made = refund(&it, "one");
    it.back_up();
    take_back(&mut it, &made);
    it.put_back(true);
    poll(|| Ok(refund(&it, "one")["status"] == "taken_back")).unwrap();
    it.assert_statement_adds_up();
}
