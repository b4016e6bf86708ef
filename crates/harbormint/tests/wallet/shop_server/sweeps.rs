//! What a restored shop knows of cheques that the ledger alone does not lead it to.

use harbormint_known_bug::fails;

use super::{restores::Business, revocations::make_code, *};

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
