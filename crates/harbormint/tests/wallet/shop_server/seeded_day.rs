//! A seeded day of sales, refunds and payouts, with backups that are taken and put back at any step.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use rand::{RngExt, seq::SliceRandom};

use super::{restores::Business, *};

static EXTRA_SALES: AtomicU32 = AtomicU32::new(0);

/// A call of the shop's program, and the last answer that was not a refusal.
struct Call {
    path: String,
    key: String,
    body: Value,
    answer: Option<Value>,
}

impl Call {
    /// A refusal leaves the key free, so its repeat may succeed. Any other answer stands for ever.
    fn make(&mut self, it: &Business) {
        // A shop that holds nothing keeps a transfer pending until its next sale.
        let call = || it.shop.api.post(&format!("/v1/{}", self.path), Some(&self.key), &self.body);
        let mut first = call().ok();
        while first.as_ref().is_some_and(|made| made["status"] == "pending") {
            let held = it.get("balance");
            if self.answer.is_none() && held["spendable"] == 0 && held["pending"] == 0 {
                it.sell(&format!("extra-{}", EXTRA_SALES.fetch_add(1, Relaxed)), 100);
            }
            first = call().ok();
        }
        let made = (first.filter(|made| made["error"]["code"] != 757))
            .unwrap_or_else(|| it.post(&self.path, &self.key, &self.body));
        println!("{} {}: {made}", self.path, self.key);
        if let Some(first) = &self.answer {
            let fields = ["id", "status", "amount", "paid"];
            assert!(fields.iter().all(|it| made[it] == first[it]), "{first}\n{made}");
        }
        self.answer = Some(made).filter(|it| it.get("status").is_some());
    }
}

#[test]
fn nothing_is_paid_twice_and_the_statement_adds_up_whenever_a_backup_is_put_back() {
    let (mut rng, mut it) = (harbormint_seeds::rng(), Business::open(1));
    let (mut calls, mut prices) = (Vec::<Call>::new(), Vec::new());
    it.back_up();
    for round in 0..3 {
        let backup_at = rng.random_range(0..9);
        for step in 0..7 {
            if step == backup_at {
                it.back_up();
            }
            let (key, amount) = (format!("{round}-{step}"), rng.random_range(300..3000u64));
            let (path, body) = match rng.random_range(0..6) {
                kind if kind < 2 || prices.is_empty() => {
                    let sale = order(&it.shop.api, &prices.len().to_string(), amount);
                    if kind == 0 {
                        let token = it.payer.token(&format!("send {amount}"));
                        assert_eq!(settled(|| deliver(&it.shop.api, &sale, &token)), "paid");
                    } else {
                        it.payer.succeeds(&format!("pay {}", sale["request"].as_str().unwrap()));
                    }
                    prices.push(amount);
                    ("orders".into(), json!({ "id": sale["id"], "amount": amount }))
                }
                2 => ("payouts".into(), json!({ "amount": amount, "to": it.to })),
                kind => (
                    format!("orders/{}/refunds", rng.random_range(0..prices.len())),
                    match kind {
                        3 => json!({ "all": true, "to": it.to }),
                        _ => json!({ "amount": amount / 3, "to": it.to }),
                    },
                ),
            };
            calls.push(Call { path, key, body, answer: None });
            calls.last_mut().unwrap().make(&it);
        }
        it.put_back(rng.random());
        it.assert_statement_adds_up();
        calls.shuffle(&mut rng);
        calls.iter_mut().for_each(|call| call.make(&it));

        let mut paid = BTreeMap::<&str, u64>::new();
        for Call { path, answer, .. } in &calls {
            let amount = answer.as_ref().and_then(|it| it["paid"].as_u64());
            *paid.entry(path).or_default() += amount.unwrap_or(0);
        }
        assert_eq!(it.paid_out(), paid.values().sum::<u64>());
        for (id, price) in prices.iter().enumerate() {
            let order = it.get(&format!("orders/{id}"));
            let refunded = paid.get(&*format!("orders/{id}/refunds")).copied().unwrap_or(0);
            assert!(order["status"] == "paid" && order["refunded"] == refunded, "{order}");
            assert!(refunded <= *price, "{order}");
        }
        it.assert_statement_adds_up();
    }
}
