//! A cancelled order, a removed code or key and a replaced secret stay so when older books come back.

use harbormint_known_bug::fails;

use super::{going_back::go_back, restores::Business, *};

pub fn make_code(it: &Business, memo: &str) -> String {
    let code = it.post("codes", "any", &json!({ "memo": memo, "amount": 300 }));
    code["id"].as_str().unwrap().into()
}

/// Waits until the shop has filed every mark that is due.
pub fn until_filed(it: &Business) {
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
fn a_key_that_was_removed_at_a_stopped_shop_stays_removed_on_an_image() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    go_back(&mut it, |it| {
        it.shop.kill();
        it.shop.command("key remove owner").unwrap();
    });
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "mine", 100), 751);
}

#[test]
fn a_replaced_webhook_secret_stays_replaced_after_a_restore() {
    let mut it = Business::open(1);
    it.sell("A", 100);
    it.back_up();
    it.shop.command("webhook-secret --rotate").unwrap();
    it.shop.kill();
    let new = it.shop.command("webhook-secret --rotate").unwrap();
    for from_words in [false, true] {
        it.put_back(from_words);
        it.get("balance");
        assert!(it.shop.command("webhook-secret").unwrap() == new, "an old secret is back");
    }
}

#[test]
fn a_secret_that_an_empty_shop_has_replaced_stays_replaced_beside_its_wallet_and_is_filed_later() {
    let mut it = Business::open(0);
    it.back_up();
    let new = it.shop.command("webhook-secret --rotate").unwrap();
    for from_words in [false, true] {
        it.put_back(from_words);
        it.get("balance");
        assert!(it.shop.command("webhook-secret").unwrap() == new, "an old secret is back");
        it.sell(&from_words.to_string(), 100);
        until_filed(&it);
    }
}

/// Starts an image that the shop will notice.
fn start_image(it: &mut Business) {
    it.shop.restart().unwrap();
    assert_eq!(it.get("balance")["error"]["code"], 751);
    it.shop.api.key = it.shop.command("key add second").unwrap();
}

#[test]
fn an_image_takes_no_payment_for_an_order_that_may_have_been_cancelled() {
    let mut it = Business::open(0);
    it.sell("A", 100);
    let [cancelled, paid] = ["cancelled", "paid"].map(|id| order(&it.shop.api, id, 100));
    go_back(&mut it, |it| {
        it.post("orders/cancelled/cancel", "any", &json!({}));
        it.payer.succeeds(&format!("pay {}", paid["request"].as_str().unwrap()));
    });
    start_image(&mut it);
    let token = it.payer.token("send 100");
    assert_eq!(settled(|| deliver(&it.shop.api, &cancelled, &token)), "late");
    assert_eq!(it.get("orders/cancelled")["status"], "expired");
    assert_eq!(it.get("orders/paid")["status"], "paid");
}

/// With nothing new in the ledger, an image is the same as a shop that was only stopped.
#[test]
fn a_cancelled_order_that_an_unnoticed_image_opens_again_is_paid_once_and_announced() {
    let mut it = Business::open(0);
    let sale = order(&it.shop.api, "B", 100);
    go_back(&mut it, |it| _ = it.post("orders/B/cancel", "any", &json!({})));
    it.shop.restart().unwrap();
    let answers = [(); 2].map(|()| it.payer.token("send 100"));
    let answers = answers.map(|token| settled(|| deliver(&it.shop.api, &sale, &token)));
    assert_eq!(answers, ["paid", "late"]);
    assert_eq!(events(&it.shop.api, "order.paid"), 1);
    poll(|| Ok(it.get("balance")["spendable"] == 100)).unwrap();
}

#[test]
fn a_removed_code_that_no_backup_has_stays_removed_on_an_image() {
    let mut it = Business::open(0);
    it.sell("A", 100);
    let [removed, kept] = ["removed", "kept"].map(|memo| make_code(&it, memo));
    go_back(&mut it, |it| {
        it.post(&format!("codes/{removed}/remove"), "any", &json!({}));
        until_filed(it);
    });
    start_image(&mut it);
    it.get("balance");
    let codes = it.get("codes")["data"].take();
    assert_eq!(Vec::from_iter(codes.as_array().unwrap().iter().map(|it| &it["id"])), [&kept]);
}

#[test]
fn while_the_mint_is_down_a_removed_key_makes_no_code_on_an_image_and_reads_nothing() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    go_back(&mut it, |it| {
        it.shop.command("key remove owner").unwrap();
        until_filed(it);
    });
    it.stop_mint();
    it.shop.restart().unwrap();
    let api = &it.shop.api;
    thread::scope(|scope| {
        let reads = ["events", "codes", "orders/A", "orders/A/qr.svg", "orders?status=pending"]
            .map(|path| scope.spawn(move || api.get(&format!("/v1/{path}")).unwrap()));
        let made = api.post("/v1/codes", None, &json!({ "memo": "Mine" })).unwrap();
        for answer in reads.map(|it| it.join().unwrap()).into_iter().chain([made]) {
            assert_eq!(answer["error"]["code"], 757, "{answer}");
        }
    });
}

#[test]
fn events_hold_no_refunds_token() {
    let it = Business::open(0);
    it.sell("A", 2500);
    let token = it.post("orders/A/refunds", "dent", &json!({ "amount": 100 }))["token"].take();
    let events = it.get("events").to_string();
    assert!(events.contains("refund.done") && !events.contains(token.as_str().unwrap()));
}

/// Goes back to an image that the shop does not notice. Its upkeep may give the first ones away.
fn go_back_unnoticed(
    it: &mut Business,
    before: impl Fn(&Business, &str),
    later: impl Fn(&mut Business, &str),
) -> String {
    for id in (0..5).map(|round| format!("B{round}")) {
        before(it, &id);
        go_back(it, |it| later(it, &id));
        it.shop.restart().unwrap();
        if it.get("balance")["error"].is_null() {
            return id;
        }
        it.shop.api.key = it.shop.command(&format!("key add after-{id}")).unwrap();
    }
    "none".into()
}

fn till(it: &Business) -> ShopApi {
    let mut till = it.shop.api.clone();
    till.key = it.shop.command("key add counter --till").unwrap();
    till
}

fn cancel(api: &ShopApi, id: &str) {
    let answer = api.post(&format!("/v1/orders/{id}/cancel"), None, &json!({})).unwrap();
    assert_eq!(answer["status"], "cancelled");
}

#[test]
fn an_order_that_no_backup_has_stays_cancelled_on_an_image() {
    let mut it = Business::open(1);
    it.sell("A", 1000);
    for (id, by_till) in [("B", false), ("C", true)] {
        order(&it.shop.api, id, 100);
        go_back(&mut it, |it| {
            cancel(&if by_till { till(it) } else { it.shop.api.clone() }, id);
            until_filed(it);
        });
        start_image(&mut it);
        assert_eq!(it.get(&format!("orders/{id}"))["status"], "expired");
    }
}

#[test]
fn a_code_that_a_till_has_removed_before_any_sale_stays_removed_on_an_image() {
    let mut it = Business::open(1);
    it.sell("A", 1000);
    let code = make_code(&it, "removed");
    go_back(&mut it, |it| {
        till(it).post(&format!("/v1/codes/{code}/remove"), None, &json!({})).unwrap();
        until_filed(it);
    });
    start_image(&mut it);
    assert_eq!(it.get("codes")["data"], json!([]));
}

#[test]
fn an_image_takes_down_no_payment_before_it_has_heard_the_mint() {
    let mut it = Business::open(0);
    it.sell("A", 100);
    let (sale, token) = (order(&it.shop.api, "B", 100), it.payer.token("send 100"));
    go_back(&mut it, |it| {
        cancel(&it.shop.api, "B");
        it.sell("C", 100);
    });
    it.stop_mint();
    it.shop.restart().unwrap();
    assert_eq!(deliver(&it.shop.api, &sale, &token).unwrap(), "pending");
    it.resume_mint();
    assert_eq!(settled(|| deliver(&it.shop.api, &sale, &token)), "late");
}

/// The marks in the history of the shop, which is then stopped.
pub fn marks(it: &mut Business) -> usize {
    until_filed(it);
    it.shop.kill();
    let wallet = Wallet::open(&it.shop.folder.join("wallet")).unwrap();
    (1..=wallet.last_number().unwrap()).filter_map(|number| wallet.label(number).unwrap()).count()
}

#[test]
fn cancellations_that_wait_together_share_a_mark() {
    let mut it = Business::open(1);
    it.sell("A", 1000);
    let (api, ids) = (&it.shop.api.clone(), Vec::from_iter((0..16).map(|at| format!("B{at}"))));
    ids.iter().for_each(|id| _ = order(api, id, 100));
    it.stop_mint();
    thread::scope(|scope| {
        ids.iter().for_each(|id| _ = scope.spawn(|| cancel(api, id)));
        poll(|| Ok(it.get("orders?status=cancelled")["data"][15].is_object())).unwrap();
        it.resume_mint();
    });
    let marks = marks(&mut it);
    assert!((1..=2).contains(&marks), "{marks}");
}

#[test]
fn a_till_costs_four_marks_at_most_between_two_sales() {
    let mut it = Business::open(1);
    let till = till(&it);
    for sale in ["A", "B"] {
        it.sell(sale, 1000);
        for id in (0..6).map(|at| format!("{sale}{at}")) {
            order(&till, &id, 100);
            cancel(&till, &id);
            until_filed(&it);
        }
    }
    assert_eq!(marks(&mut it), 8);
}

/// The stop for an image would renew the ration, so this looks for the mark that would give one away.
#[test]
fn a_cancellation_beyond_a_tills_ration_is_filed() {
    let mut it = Business::open(1);
    it.sell("A", 1000);
    let till = till(&it);
    for id in (0..5).map(|at| format!("B{at}")) {
        order(&till, &id, 100);
        cancel(&till, &id);
        until_filed(&it);
    }
    let marks = marks(&mut it);
    fails(1101, "4 marks", || assert!(marks == 5, "{marks} marks"));
}

/// A shop that has had notes, and has paid them all out.
fn emptied() -> Business {
    let it = Business::open(0);
    it.sell("A", 100);
    it.assert_statement_adds_up();
    assert_eq!(it.transfer("payouts", "all", 100), "done");
    it
}

#[test]
fn an_order_that_was_cancelled_after_a_whole_payout_stays_cancelled_on_an_image() {
    let id = go_back_unnoticed(
        &mut emptied(),
        |it, id| _ = order(&it.shop.api, id, 100),
        |it, id| cancel(&it.shop.api, id),
    );
    fails(1101, "open", || assert!(id == "none", "it is open"));
}

#[test]
fn a_key_that_was_removed_after_a_whole_payout_stays_removed_on_an_image() {
    let mut it = emptied();
    let id = go_back_unnoticed(
        &mut it,
        |_, _| (),
        |it, _| {
            it.shop.kill();
            it.shop.command("key remove owner").unwrap();
        },
    );
    fails(1098, "works again", || assert!(id == "none", "the key works again"));
}

#[test]
fn a_secret_that_was_replaced_after_a_whole_payout_stays_replaced_after_a_restore() {
    let mut it = emptied();
    it.back_up();
    it.shop.kill();
    let new = it.shop.command("webhook-secret --rotate").unwrap();
    it.put_back(true);
    it.get("balance");
    let secret = it.shop.command("webhook-secret").unwrap();
    fails(1100, "old secret", || assert!(secret == new, "an old secret is back"));
}

#[test]
fn a_payout_lets_a_mark_that_is_due_go_first() {
    let mut it = Business::open(0);
    it.sell("A", 64);
    it.back_up();
    // Both wait for the mint, and the next start finds both.
    it.stop_mint();
    let all = json!({ "amount": 64, "to": it.to });
    assert_eq!(it.shop.api.post("/v1/payouts", Some("all"), &all).unwrap()["status"], "pending");
    it.shop.kill();
    let new = it.shop.command("webhook-secret --rotate").unwrap();
    it.resume_mint();
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "all", 64), "done");
    it.put_back(true);
    it.get("balance");
    assert!(it.shop.command("webhook-secret").unwrap() == new, "an old secret is back");
}
