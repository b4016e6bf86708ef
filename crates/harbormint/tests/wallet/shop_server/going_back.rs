//! Images and backups that the shop's next tags alone do not give away, and keys that were used before them.

use super::{restores::Business, *};

/// Takes an image, lets the shop go on with `later`, and puts the image in its place. The shop is then stopped.
pub fn go_back(it: &mut Business, later: impl FnOnce(&mut Business)) {
    // An upkeep that is under way would give the image away.
    it.assert_statement_adds_up();
    it.shop.kill();
    let (image, key) =
        (it.shop.image(it.local.ports().web_wallet()).unwrap(), it.shop.api.key.clone());
    it.shop.restart().unwrap();
    later(it);
    it.shop.kill();
    fs::remove_dir_all(&it.shop.folder).unwrap();
    fs::rename(&image.folder, &it.shop.folder).unwrap();
    it.shop.api.key = key;
}

fn assert_noticed(it: &mut Business, held: &Value) {
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "mine", 100), 751);
    it.shop.api.key = it.shop.command("key add owner").unwrap();
    // Its restore pays the fee for some notes.
    let lost = held.as_u64().unwrap().checked_sub(it.get("balance")["spendable"].as_u64().unwrap());
    assert!(lost.is_some_and(|it| it < 100), "{lost:?}");
    // From then on it is no image.
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "mine", 100), "done");
}

#[test]
fn an_image_from_before_a_payout_of_notes_at_hand_is_noticed() {
    let (mut it, mut held) = (Business::open(1), Value::Null);
    it.sell("A", 20_000);
    it.sell("B", 10_000);
    go_back(&mut it, |it| {
        assert_eq!(it.transfer("payouts", "monday", 16_384), "done");
        held = it.get("balance")["spendable"].take();
    });
    assert_noticed(&mut it, &held);
}

/// Leaves a stopped image from before a restore, after which the shop has come to hold 8,500.
fn image_from_before_a_restore() -> Business {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    it.back_up();
    go_back(&mut it, |it| {
        it.put_back(true);
        it.sell("B", 6000);
    });
    it
}

#[test]
fn an_image_from_before_a_restore_is_noticed() {
    let mut it = image_from_before_a_restore();
    assert_noticed(&mut it, &8500.into());
    assert_eq!(it.transfer("orders/A/refunds", "whole", 2500), "done");
}

#[test]
fn an_image_from_before_a_restore_is_noticed_although_a_wallet_command_has_run_on_it() {
    let mut it = image_from_before_a_restore();
    Member(it.shop.folder.join("wallet")).succeeds("check");
    assert_noticed(&mut it, &8500.into());
}

#[test]
fn an_image_serves_no_void_key_while_it_waits_for_the_mint() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    order(&it.shop.api, "open", 100);
    let code = it.post("codes", "code", &json!({ "memo": "Coffee", "amount": 300 }))["id"].take();
    let refund = it.post("orders/A/refunds", "dent", &json!({ "amount": 100 }))["id"].take();
    // An image's order stays open only if a backup has it.
    it.back_up();
    go_back(&mut it, |it| it.sell("B", 6000));
    it.stop_mint();
    it.shop.restart().unwrap();
    let api = &it.shop.api.clone();
    let refund = format!("orders/A/refunds/{}", refund.as_str().unwrap());
    let remove = format!("codes/{}/remove", code.as_str().unwrap());
    let answers = thread::scope(|scope| {
        let late = scope.spawn(|| api.get("/v1/orders/open"));
        let reads =
            ["payouts", &refund].map(|path| scope.spawn(move || api.get(&format!("/v1/{path}"))));
        let removal = api.post(&format!("/v1/{remove}"), None, &json!({}));
        let mut answers =
            Vec::from_iter(reads.into_iter().chain([late]).map(|it| it.join().unwrap()));
        answers.push(removal);
        let later = [
            scope.spawn(|| api.get("/v1/sales")),
            scope.spawn(|| api.get("/v1/orders")),
            scope.spawn(|| api.post("/v1/orders/open/cancel", None, &json!({}))),
        ];
        it.resume_mint();
        answers.extend(later.map(|it| it.join().unwrap()));
        answers
    });
    for answer in answers.into_iter().map(Result::unwrap) {
        assert!([751, 757].iter().any(|code| answer["error"]["code"] == *code), "{answer}");
    }
    assert_eq!(it.get("balance")["error"]["code"], 751);
    it.shop.api.key = it.shop.command("key add owner").unwrap();
    assert_eq!(it.get("orders/open")["status"], "open");
    assert_eq!(it.get("codes")["data"][0]["id"], code);
}

#[test]
fn a_refund_that_was_taken_back_is_not_paid_anew_after_a_restore() {
    let mut it = Business::open(0);
    it.sell("A", 5000);
    it.sell("B", 10_000);
    it.back_up();
    let refund = |it: &Business, key, amount: u64| {
        it.post("orders/A/refunds", key, &json!({ "amount": amount }))
    };
    let (first, kept) = (refund(&it, "back", 4000), refund(&it, "kept", 1000));
    it.shop.kill();
    Member(it.shop.folder.join("wallet")).succeeds(&format!("take-back {}", first["operation"]));
    for from_words in [false, true] {
        it.put_back(from_words);
        let again = refund(&it, "back", 4000);
        assert!(again["status"] == "taken_back" && again["token"].is_null(), "{again}");
        assert!(refund(&it, "kept", 1000)["token"].is_string());
        it.assert_statement_adds_up();
        poll(|| Ok(it.get("balance")["spendable"] == 14_000)).unwrap();
    }
    it.payer.succeeds(&format!("receive {}", kept["token"].as_str().unwrap()));
}

#[test]
fn one_orders_refund_does_not_pass_for_anothers_after_a_restore() {
    let mut it = Business::open(0);
    it.sell("A", 3000);
    it.sell("B", 4000);
    it.back_up();
    let body = json!({ "amount": 3000, "to": it.to });
    assert_eq!(it.transfer("orders/A/refunds", "seven", 3000), "done");
    for from_words in [false, true] {
        it.put_back(from_words);
        let all = it.post("orders/B/refunds", "seven", &json!({ "all": true, "to": it.to }));
        assert_eq!(all["error"]["code"], 753, "{all}");
        // While the mint is silent, the shop can only take it down.
        it.get("balance");
        it.stop_mint();
        let early = it.shop.api.post("/v1/orders/B/refunds", Some("seven"), &body).unwrap();
        assert_eq!(early["status"], "pending", "{early}");
        it.resume_mint();
        assert_eq!(it.transfer("orders/B/refunds", "seven", 3000), 753);
        assert_eq!(it.transfer("orders/A/refunds", "seven", 3000), "done");
        assert_eq!((it.get("orders/B")["refunded"].take(), it.paid_out()), (0.into(), 3000.into()));
    }
}

#[test]
fn an_image_from_before_a_payout_of_the_whole_balance_is_noticed() {
    let mut it = Business::open(1);
    it.sell("A", 2000);
    go_back(&mut it, |it| {
        let all = it.get("balance")["spendable"].as_u64().unwrap();
        assert_eq!(it.transfer("payouts", "all", all), "done");
    });
    it.shop.restart().unwrap();
    assert_eq!(it.get("balance")["error"]["code"], 751);
    it.shop.api.key = it.shop.command("key add owner").unwrap();
    assert_eq!(it.get("balance")["spendable"], 0);
}

#[test]
fn a_payout_that_an_empty_shop_has_refused_is_not_paid_after_a_restore() {
    let mut it = Business::open(0);
    it.back_up();
    // With no note the shop could not make a failure last, so it tells of none yet.
    let payout = json!({ "amount": 3000, "to": it.to });
    let first = it.shop.api.post("/v1/payouts", Some("first"), &payout).unwrap();
    assert!(first["status"] == "pending" && first["error"].is_null(), "{first}");
    it.shop.restart().unwrap();
    it.sell("A", 10_000);
    let first = it.post("payouts", "first", &payout);
    assert!(first["status"] == "failed" && first["error"]["code"] == 712, "{first}");
    assert_eq!(it.transfer("payouts", "second", 3000), "done");
    it.put_back(false);
    assert_eq!(it.transfer("payouts", "first", 3000), "failed");
    assert_eq!(it.transfer("payouts", "rest", 7000), "done");
    // An empty shop still finds how each has ended.
    it.put_back(false);
    assert_eq!(it.transfer("payouts", "first", 3000), "failed");
    assert_eq!(it.transfer("payouts", "second", 3000), "done");
    assert_eq!(it.paid_out(), 10_000);
}

#[test]
fn a_refund_that_an_empty_shop_cannot_pay_fails_with_the_next_sale() {
    let mut it = Business::open(0);
    it.sell("A", 1000);
    assert_eq!(it.transfer("payouts", "all", 1000), "done");
    it.back_up();
    let all = json!({ "all": true });
    let first = it.shop.api.post("/v1/orders/A/refunds", Some("first"), &all).unwrap();
    assert_eq!(first["status"], "pending", "{first}");
    it.sell("B", 5000);
    for _ in 0..2 {
        assert_eq!(it.post("orders/A/refunds", "first", &all)["error"]["code"], 712);
        assert_eq!(it.get("orders/A")["refunded"], 0);
        it.put_back(false);
    }
}

#[test]
fn refunds_by_token_pass_a_payout_that_waits_for_the_reserve() {
    let mut it = Business::open(0);
    it.sell("A", 1000);
    it.local.pause(Node::Reserve).unwrap();
    let (api, payout) = (&it.shop.api, json!({ "amount": 10, "to": it.to }));
    api.post("/v1/payouts", Some("waits"), &payout).unwrap();
    let refund = |key| api.post("/v1/orders/A/refunds", Some(key), &json!({ "amount": 10 }));
    let log = it.local.layout().log(Node::Reserve).with_file_name("shop.log");
    let waits =
        || fs::read_to_string(&log).unwrap().matches("a refund or payout is waiting").count();
    let before = waits();
    for key in ["a", "b", "c", "d"] {
        assert_eq!(settled(|| refund(key))["status"], "done");
    }
    assert!(waits() - before < 3, "each refund has waited the reserve out");
    it.local.resume(Node::Reserve).unwrap();
    assert_eq!(it.transfer("payouts", "waits", 10), "done");
}

#[test]
fn an_order_whose_refund_was_taken_back_can_be_refunded_again_and_only_once() {
    for is_restored in [false, true] {
        let mut it = Business::open(0);
        it.sell("A", 100);
        it.sell("B", 1000);
        let refund = |it: &Business| it.post("orders/A/refunds", "first", &json!({ "all": true }));
        let first = refund(&it);
        it.back_up();
        it.shop.kill();
        Member(it.shop.folder.join("wallet"))
            .succeeds(&format!("take-back {}", first["operation"]));
        if is_restored {
            it.put_back(true);
        } else {
            it.shop.restart().unwrap();
            assert_eq!(it.get("orders/A")["refunded"], 0);
        }
        assert_eq!(it.transfer("orders/A/refunds", "second", 100), "done");
        let back = refund(&it);
        assert!(back["status"] == "taken_back" && back["paid"] == 0 && back["token"].is_null());
        assert_eq!(events(&it.shop.api, "refund.taken_back"), 1);
        it.assert_statement_adds_up();
        it.put_back(true);
        assert_eq!(it.transfer("orders/A/refunds", "third", 1), 755);
        assert_eq!(it.transfer("orders/A/refunds", "second", 100), "done");
        assert_eq!(it.paid_out(), 100);
    }
}
