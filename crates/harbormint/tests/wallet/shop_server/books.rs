//! Books that are damaged, put back from a backup, or locked by another program.

use std::os::unix::fs::{FileExt, PermissionsExt};

use rusqlite::Connection;

use super::*;

fn pay_out(api: &ShopApi, key: &str) -> Value {
    settled(|| api.post("/v1/payouts", Some(key), &json!({ "amount": 300 })))
}

fn spendable(api: &ShopApi) -> Value {
    api.get("/v1/balance").unwrap()["spendable"].take()
}

fn newest_event(api: &ShopApi) -> Value {
    let all = api.get("/v1/events").unwrap();
    all["data"].as_array().unwrap().last().unwrap()["number"].clone()
}

/// The books have gone back to before the payout `friday` and the event with the number `seen`.
fn assert_nothing_is_repeated(
    shop: &mut LocalShop,
    payer: &Member,
    (first, seen): (&Value, &Value),
) {
    let old = shop.api.clone();
    shop.api.key = shop.command("key add owner").unwrap();
    shop.restart().unwrap();
    assert_eq!(old.get("/v1/mint").unwrap()["error"]["code"], 751);
    let before = spendable(&shop.api);
    let second = pay_out(&shop.api, "friday");
    assert!(["id", "status", "operation"].iter().all(|it| second[it] == first[it]), "{second}");
    assert_eq!(spendable(&shop.api), before);
    sell(&shop.api, payer, "next", 1);
    let news = shop.api.get(&format!("/v1/events?after={seen}")).unwrap();
    assert!(news.to_string().contains(r#""id":"next""#), "{news}");
}

#[test]
fn books_that_have_lost_commits_are_refused_untouched_and_pay_nothing_twice_once_accepted() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    sell(&shop.api, &alice, "A", 1000);
    let (books, log) = (shop.folder.join("shop.sqlite"), shop.folder.join("shop.sqlite-wal"));
    let (at, first) = (fs::metadata(&log).unwrap().len() + 100, pay_out(&shop.api, "friday"));
    let seen = newest_event(&shop.api);
    shop.kill();

    let (whole, main) = (fs::read(&log).unwrap(), fs::read(&books).unwrap());
    let is_refused = |shop: &LocalShop| {
        let why = shop.command("key list").unwrap_err().to_string();
        assert!(why.contains("damaged, old or missing") || why.contains("is empty"), "{why}");
    };
    fs::write(&books, "").unwrap();
    is_refused(&shop);
    assert!(fs::read(&log).unwrap() == whole);
    fs::write(&books, &main).unwrap();
    fs::remove_file(&log).unwrap();
    is_refused(&shop);
    fs::write(&log, &whole).unwrap();
    let flip = |bit| {
        let file = fs::File::options().write(true).open(&log).unwrap();
        file.write_all_at(&[whole[at as usize] ^ bit], at).unwrap();
    };
    flip(1);
    is_refused(&shop);
    assert!(shop.restart().is_err());
    assert!(fs::read(&books).unwrap() == main && fs::read(&log).unwrap().len() == whole.len());

    fs::remove_file(shop.folder.join("commits")).unwrap();
    assert_nothing_is_repeated(&mut shop, &alice, (&first, &seen));
}

#[test]
fn a_backup_is_private_and_revives_no_key_number_or_payment() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let (mut shop, backup) = (LocalShop::new(&local).unwrap(), folder.path().join("backup"));
    shop.restart().unwrap();
    shop.command(&format!("backup {}", backup.display())).unwrap();
    fs::set_permissions(&backup, fs::Permissions::from_mode(0o644)).unwrap();
    sell(&shop.api, &alice, "A", 1000);
    shop.command(&format!("backup {}", backup.display())).unwrap();
    assert_eq!(fs::metadata(&backup).unwrap().permissions().mode() & 0o777, 0o600);
    let books = shop.folder.join("shop.sqlite");
    assert!(shop.command(&format!("backup {}", books.display())).is_err());
    let (first, seen) = (pay_out(&shop.api, "friday"), newest_event(&shop.api));
    shop.kill();

    fs::copy(&backup, &books).unwrap();
    assert!(shop.command("key list").unwrap_err().to_string().contains("log of other books"));
    fs::remove_file(shop.folder.join("shop.sqlite-wal")).unwrap();
    assert_nothing_is_repeated(&mut shop, &alice, (&first, &seen));
    assert_eq!(shop.api.get("/v1/orders/A").unwrap()["status"], "paid");
}

#[test]
fn a_folder_that_is_written_over_with_its_copy_revives_no_key() {
    let folder = tempfile::tempdir().unwrap();
    let shop = LocalShop::new(&federation(folder.path())).unwrap();
    let copy = Member(shop.folder.clone()).copy_to("copy");
    shop.command("key remove owner").unwrap();
    copy.copy_to("shop");
    assert_eq!(shop.command("key list").unwrap(), "");
}

#[test]
fn a_transfer_that_a_lost_wallet_may_have_made_is_not_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let (mut local, alice, _) = euros(folder.path());
    let (mut shop, backup) = (LocalShop::new(&local).unwrap(), folder.path().join("backup"));
    shop.restart().unwrap();
    sell(&shop.api, &alice, "A", 1000);
    let refund = json!({ "amount": 400, "to": alice.succeeds("account")["address"] });
    let ask = |api: &ShopApi| api.post("/v1/orders/A/refunds", Some("dent"), &refund);
    local.pause(Node::Reserve).unwrap();
    assert_eq!(ask(&shop.api).unwrap()["status"], "pending");
    shop.command(&format!("backup {}", backup.display())).unwrap();
    local.resume(Node::Reserve).unwrap();
    assert_eq!(settled(|| ask(&shop.api))["status"], "done");

    lose_and_restore(&local, &mut shop, Some(&backup));
    assert_eq!(settled(|| ask(&shop.api))["status"], "done");
    assert_eq!(shop.api.get("/v1/orders/A").unwrap()["refunded"], 400);
    assert_eq!((events(&shop.api, "refund.done"), spendable(&shop.api)), (1, json!(600)));

    // The backup lacks this one altogether.
    let first = pay_out(&shop.api, "friday");
    let left = spendable(&shop.api);
    lose_and_restore(&local, &mut shop, Some(&backup));
    assert_eq!((&pay_out(&shop.api, "friday")["to"], spendable(&shop.api)), (&first["to"], left));
}

#[test]
fn the_shop_outwaits_another_writer() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let other = Connection::open(shop.folder.join("shop.sqlite")).unwrap();
    other.execute_batch("BEGIN IMMEDIATE").unwrap();
    thread::scope(|scope| {
        let made = scope.spawn(|| order(&shop.api, "A", 7));
        let log = local.layout().log(Node::Reserve).with_file_name("shop.log");
        poll(|| Ok(fs::read_to_string(&log)?.contains("another program is writing"))).unwrap();
        drop(other);
        assert_eq!(made.join().unwrap()["status"], "open");
    });
}

#[test]
fn an_order_that_was_called_expired_stays_so_when_the_clock_is_put_back() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let [read, listed] = ["read", "listed"].map(|id| order(&shop.api, id, 7));
    restart_ahead(&mut shop, "+20m");
    assert_eq!(shop.api.get("/v1/orders/read").unwrap()["status"], "expired");
    assert_eq!(shop.api.get("/v1/orders?status=expired").unwrap()["data"][1]["id"], "listed");
    restart_ahead(&mut shop, "+0");
    let token = alice.token("send 0.07");
    for sale in [read, listed] {
        assert_eq!(settled(|| deliver(&shop.api, &sale, &token)), "late");
    }
    assert_eq!(shop.api.get("/v1/orders?status=open").unwrap()["data"], json!([]));
}

#[test]
fn a_refund_whose_amount_is_lost_refunds_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    sell(&shop.api, &alice, "A", 5000);
    let refund = |query: &str, body: &Value| {
        settled(|| shop.api.post(&format!("/v1/orders/A/refunds{query}"), Some("a"), body))
    };
    for body in [
        json!({ "amount": null }),
        json!({}),
        json!(null),
        json!([null, true, null]),
        json!({ "all": false }),
        json!({ "amount": null, "all": true }),
        json!({ "amount": 250, "all": true }),
        json!({ "amount": 250, "to": null }),
    ] {
        assert_eq!(refund("", &body)["error"]["code"], 750, "{body}");
    }
    assert_eq!(refund("?amount=250", &json!({ "all": true }))["error"]["code"], 750);
    assert_eq!(refund("", &json!({ "all": true }))["paid"], 5000);
}
