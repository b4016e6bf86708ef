//! A shop whose books have gone back pays nothing twice, and answers only what it knows.

use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::Network;

use super::*;

/// A running shop at a mint with this fee, a payer, and a member who is paid at the reserve.
pub struct Business {
    pub local: Local,
    pub shop: LocalShop,
    pub payer: Member,
    pub payee: Member,
    pub to: Value,
    backup: PathBuf,
    _folder: tempfile::TempDir,
}

impl Business {
    pub fn open(fee: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let local = charging(folder.path(), fee);
        let payer = Member::funded(&local, folder.path());
        payer.succeeds("faucet 100000");
        payer.succeeds("deposit 100000");
        let payee = Member::join(&local, folder.path().join("payee"));
        let (mut shop, to) =
            (LocalShop::new(&local).unwrap(), payee.succeeds("account")["address"].take());
        shop.restart().unwrap();
        Self {
            local,
            shop,
            payer,
            payee,
            to,
            backup: folder.path().join("backup"),
            _folder: folder,
        }
    }

    pub fn back_up(&self) {
        self.shop.command(&format!("backup {}", self.backup.display())).unwrap();
    }

    /// Puts the backup back, beside the whole wallet or one that is restored `from_words`.
    pub fn put_back(&mut self, from_words: bool) {
        if from_words {
            return lose_and_restore(&self.local, &mut self.shop, Some(&self.backup));
        }
        let lost = self.lose();
        fs::rename(lost.0, self.shop.folder.join("wallet")).unwrap();
        self.shop.restart().unwrap();
    }

    /// Leaves only the backup in the shop's folder, and returns its wallet.
    fn lose(&mut self) -> Member {
        self.shop.kill();
        let (folder, lost) = (&self.shop.folder, self.shop.folder.with_extension("wallet"));
        fs::rename(folder.join("wallet"), &lost).unwrap();
        fs::remove_dir_all(folder).and_then(|()| fs::create_dir(folder)).unwrap();
        fs::copy(&self.backup, folder.join("shop.sqlite")).unwrap();
        self.shop.api.key = self.shop.command("key add owner").unwrap();
        Member(lost)
    }

    pub fn sell(&self, id: &str, amount: u64) {
        sell(&self.shop.api, &self.payer, id, amount);
    }

    /// Makes or repeats a call until the shop has an answer to it.
    pub fn post(&self, path: &str, key: &str, body: &Value) -> Value {
        known(|| self.shop.api.post(&format!("/v1/{path}"), Some(key), body))
    }

    pub fn get(&self, path: &str) -> Value {
        known(|| self.shop.api.get(&format!("/v1/{path}")))
    }

    /// The status of a transfer of `amount` to the payee, or else the error's code.
    pub fn transfer(&self, path: &str, key: &str, amount: u64) -> Value {
        let mut made = self.post(path, key, &json!({ "amount": amount, "to": self.to }));
        made.get("status").cloned().unwrap_or_else(|| made["error"]["code"].take())
    }

    pub fn paid_out(&self) -> Value {
        self.payee.succeeds("account")["amount"].take()
    }

    pub fn assert_statement_adds_up(&self) {
        let mut file = String::new();
        // The shop may be making change by itself.
        let adds_up = poll(|| {
            let held = self.get("balance")["spendable"].take();
            file = stall::download(&self.shop.api, "/v1/ledger.csv");
            let rows = Vec::from_iter(harbormint_sheet::rows(&file, b',').skip(1));
            let sum =
                |at: usize| rows.iter().map(|it| it.cells[at].parse::<i64>().unwrap()).sum::<i64>();
            Ok(held == sum(2) - sum(3) - sum(4))
        });
        assert!(adds_up.is_ok(), "{file}{}", self.get("balance"));
    }

    /// Kills the shop, and leaves its wallet as if it had cashed a cheque for each request, and swept none.
    pub fn kill_after_cashing(&mut self, asked: &[Value]) {
        self.shop.kill();
        let mut payer = Wallet::open(&self.payer.0).unwrap();
        let shop = Wallet::open(&self.shop.folder.join("wallet")).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (proxy, patience) = (Proxy::default(), Duration::from_secs(600));
            let network = Network::over(shop.federation(), &shop.gateways(), &proxy, patience);
            for it in asked {
                let request = it["request"].as_str().unwrap().parse().unwrap();
                let written = payer.pay_at_shop(&network, &request, &proxy).await.unwrap();
                let cheque = payer.cheque(written.saved().unwrap().number).unwrap().unwrap();
                let tender = shop.read_tender(&request, &cheque.to_string()).unwrap();
                assert!(shop.cash(&network, &tender).await.unwrap().is_ok());
            }
        });
    }

    pub fn stop_mint(&mut self) {
        let guardians = self.local.guardians();
        guardians.clone().for_each(|it| self.local.pause(it).unwrap());
        guardians.for_each(|it| self.local.wait_until_paused(it).unwrap());
    }

    pub fn resume_mint(&mut self) {
        self.local.guardians().for_each(|it| self.local.resume(it).unwrap());
    }
}

fn known(call: impl Fn() -> anyhow::Result<Value>) -> Value {
    settled(|| call().map(|it| if it["error"]["code"] == 757 { "pending".into() } else { it }))
}

#[test]
fn an_order_that_came_after_the_backup_is_paid_once() {
    let mut it = Business::open(1);
    it.sell("first", 100);
    it.back_up();
    let calls = [
        json!({ "id": "by-cheque", "amount": 700, "memo": "Beans" }),
        json!({ "id": "by-token", "amount": 555 }),
        json!({ "amount": 300 }),
        json!({ "id": "unpaid", "amount": 200 }),
    ];
    let make = |it: &Business, at: usize| it.post("orders", &at.to_string(), &calls[at]);
    let pay = |it: &Business, order: &Value| {
        it.payer.succeeds(&format!("pay {}", order["request"].as_str().unwrap()))
    };
    let made = [0, 1, 2, 3].map(|at| make(&it, at));
    let token = it.payer.token("send 555");
    assert_eq!(settled(|| deliver(&it.shop.api, &made[1], &token)), "paid");
    for at in [0, 2] {
        pay(&it, &made[at]);
    }
    let event_ids = |it: &Business| {
        let events = it.get("events")["data"].take();
        BTreeSet::from_iter(events.as_array().unwrap().iter().map(|it| it["id"].to_string()))
    };
    let announced = event_ids(&it);

    for from_words in [false, true] {
        it.put_back(from_words);
        it.assert_statement_adds_up();
        let other = it.post("orders", "other", &json!({ "id": "by-token", "amount": 554 }));
        assert_eq!(other["error"]["code"], 753, "{other}");
        for (id, amount) in [("by-cheque", 700), ("by-token", 555)] {
            let read = it.get(&format!("orders/{id}"));
            assert!(read["status"] == "paid" && read["amount"] == amount, "{read}");
        }
        for (at, first) in made.iter().enumerate().take(3) {
            let again = make(&it, at);
            assert_eq!(again["status"], "paid", "{again}");
            assert!(["id", "amount", "memo"].iter().all(|it| again[it] == first[it]), "{again}");
        }
        assert_eq!(event_ids(&it), announced);
        it.assert_statement_adds_up();
    }
    // Its customer still has the first request, and another has the second.
    let again =
        it.post("orders", "longer", &json!({ "id": "unpaid", "amount": 200, "expires_in": 2000 }));
    pay(&it, &made[3]);
    let token = it.payer.token("send 200");
    assert_eq!(settled(|| deliver(&it.shop.api, &again, &token)), "late");
    assert_eq!(it.get("orders/unpaid")["status"], "paid");
}

#[test]
fn a_transfer_that_has_failed_is_not_paid_after_a_restore() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    assert_eq!(it.transfer("payouts", "friday", 2000), "done");
    it.stop_mint();
    let waiting = json!({ "amount": 3000, "to": it.to });
    assert_eq!(
        it.shop.api.post("/v1/payouts", Some("waiting"), &waiting).unwrap()["status"],
        "pending"
    );
    it.back_up();
    it.resume_mint();
    let fail = |it: &Business| {
        assert_eq!(it.transfer("payouts", "waiting", 3000), "failed");
        assert_eq!(it.transfer("orders/A/refunds", "first try", 2500), "failed");
    };
    fail(&it);
    it.sell("B", 9000);
    assert_eq!(it.transfer("orders/A/refunds", "second try", 2500), "done");
    for from_words in [false, true] {
        it.put_back(from_words);
        fail(&it);
        assert_eq!(it.transfer("orders/A/refunds", "second try", 2500), "done");
        assert_eq!(it.transfer("payouts", "friday", 2000), "done");
        assert_eq!(
            (it.paid_out(), it.get("balance")["spendable"].take()),
            (4500.into(), 7000.into())
        );
        assert_eq!(it.get("payouts")["data"][1]["error"]["code"], 712);
    }
}

#[test]
fn refunds_that_the_books_have_lost_still_count_against_their_order() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    it.sell("B", 6000);
    it.back_up();
    let rest = json!({ "all": true, "to": it.to });
    assert_eq!(it.transfer("orders/A/refunds", "dent", 250), "done");
    assert_eq!(it.post("orders/A/refunds", "rest", &rest)["paid"], 2250);
    assert_eq!(it.transfer("payouts", "friday", 100), "done");

    it.put_back(true);
    assert_eq!(it.transfer("orders/A/refunds", "new", 1), 755);
    assert_eq!(it.transfer("orders/A/refunds", "dent", 251), 753);
    assert_eq!(it.transfer("payouts", "friday", 101), 753);
    assert_eq!(it.post("orders/A/refunds", "rest", &rest)["paid"], 2250);
    assert_eq!(it.transfer("orders/A/refunds", "dent", 250), "done");
    assert_eq!(it.transfer("payouts", "friday", 100), "done");
    assert_eq!((it.get("orders/A")["refunded"].take(), it.paid_out()), (2500.into(), 2600.into()));

    // Until the mint answers, the shop can only take a new one down.
    it.put_back(false);
    it.get("balance");
    it.stop_mint();
    let new = json!({ "amount": 1, "to": it.to });
    assert_eq!(
        it.shop.api.post("/v1/orders/A/refunds", Some("new"), &new).unwrap()["status"],
        "pending"
    );
    it.resume_mint();
    let ended = it.post("orders/A/refunds", "new", &new);
    assert!(ended["status"] == "failed" && ended["error"]["code"] == 755, "{ended}");
    assert_eq!(it.paid_out(), 2600);
}

#[test]
fn a_shop_finishes_its_restore_and_asks_the_ledger_before_it_answers() {
    let mut it = Business::open(0);
    let [short, long] = [("short", 600), ("long", 90_000)].map(|(id, life_s)| {
        it.post("orders", id, &json!({ "id": id, "amount": 1000, "expires_in": life_s }))
    });
    it.back_up();
    for order in [short, long] {
        it.payer.succeeds(&format!("pay {}", order["request"].as_str().unwrap()));
    }
    let words = it.lose().succeeds("words")["words"].take();
    let heir = Member(it.shop.folder.join("wallet"));
    let invite = Invite::new(it.local.federation(), vec![it.local.url(Node::Gateway(0))]);
    it.stop_mint();
    let mut restore = heir.start(&format!("restore {invite} --timeout 5"));
    writeln!(restore.stdin.take().unwrap(), "{}", words.as_str().unwrap()).unwrap();
    assert_eq!(restore.wait().unwrap().code(), Some(3));

    restart_ahead(&mut it.shop, "+20m");
    let api = &it.shop.api;
    thread::scope(|scope| {
        let reads = ["orders/short", "orders", "balance", "sales"]
            .map(|path| scope.spawn(move || api.get(&format!("/v1/{path}"))));
        let writes = [("orders/long/cancel", json!({})), ("payouts", json!({ "amount": 1 }))].map(
            |(path, body)| scope.spawn(move || api.post(&format!("/v1/{path}"), Some("a"), &body)),
        );
        for answer in reads.into_iter().chain(writes).map(|it| it.join().unwrap().unwrap()) {
            assert_eq!(answer["error"]["code"], 757, "{answer}");
        }
    });
    it.shop.restart().unwrap();
    it.resume_mint();
    assert_eq!(
        ["short", "long"].map(|id| it.get(&format!("orders/{id}"))["status"].take()),
        ["paid"; 2]
    );
    assert_eq!(it.get("balance")["spendable"], 2000);
    assert_eq!(it.transfer("orders/short/refunds", "dent", 100), "done");
}

#[test]
fn a_shop_on_an_old_image_voids_its_keys_and_catches_up_before_it_answers() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    it.shop.kill();
    let image = it.shop.image(it.local.ports().web_wallet()).unwrap();
    it.shop.restart().unwrap();
    it.sell("B", 6000);
    assert_eq!(it.transfer("orders/A/refunds", "first", 2500), "done");
    let seen = it.get("events")["data"][2]["number"].take();

    it.shop.kill();
    fs::remove_dir_all(&it.shop.folder).unwrap();
    fs::rename(&image.folder, &it.shop.folder).unwrap();
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "mine", 100), 751);
    it.shop.api.key = it.shop.command("key add owner").unwrap();
    assert_eq!(it.get("balance")["spendable"], 6000);
    assert_eq!(it.transfer("orders/A/refunds", "second", 2500), 755);
    it.sell("C", 100);
    assert_eq!(it.get(&format!("events?after={seen}"))["data"][0]["data"]["order"]["id"], "C");
    it.assert_statement_adds_up();

    // A shop that is only restarted is no image.
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "mine", 100), "done");
}

#[test]
fn a_refund_by_token_does_not_wait_out_each_payout_to_a_silent_reserve() {
    let mut it = Business::open(0);
    it.sell("A", 1000);
    it.local.pause(Node::Reserve).unwrap();
    let (api, body) = (&it.shop.api, &json!({ "amount": 10, "to": it.to }));
    thread::scope(|scope| {
        for key in ["a", "b", "c", "d", "e", "f"] {
            scope.spawn(move || api.post("/v1/payouts", Some(key), body).unwrap());
        }
    });
    assert_eq!(it.post("orders/A/refunds", "token", &json!({ "amount": 10 }))["status"], "done");
    let log = it.local.layout().log(Node::Reserve).with_file_name("shop.log");
    let waits = fs::read_to_string(log).unwrap().matches("a refund or payout is waiting").count();
    assert!(waits < 6, "it has waited for the reserve {waits} times");
    it.local.resume(Node::Reserve).unwrap();
    assert_eq!(it.transfer("payouts", "f", 10), "done");
}

#[test]
fn two_shops_give_their_events_different_ids() {
    let ids = [(); 2].map(|()| {
        let it = Business::open(0);
        it.sell("A", 100);
        assert_eq!(it.transfer("payouts", "friday", 100), "done");
        it.get("events")["data"][1]["id"].take()
    });
    assert_ne!(ids[0], ids[1]);
}

#[test]
fn a_refused_cheque_in_the_backup_hides_no_payment() {
    let mut it = Business::open(0);
    let (sale, spent) = (order(&it.shop.api, "A", 64), it.payer.token("send 64"));
    it.payer.succeeds(&format!("receive {spent}"));
    let cheque = copies::cheque(&sale, &spent.parse().unwrap());
    it.stop_mint();
    assert_eq!(deliver(&it.shop.api, &sale, &cheque).unwrap(), "pending");
    it.back_up();
    it.resume_mint();
    assert_eq!(settled(|| deliver(&it.shop.api, &sale, &cheque)), "spent");
    it.payer.succeeds(&format!("pay {}", sale["request"].as_str().unwrap()));
    it.put_back(true);
    assert_eq!(it.get("orders/A")["status"], "paid");
}

#[test]
fn a_cheque_that_a_lost_shop_has_only_cashed_is_swept_without_its_payer() {
    let mut it = Business::open(0);
    let known = order(&it.shop.api, "known", 1250);
    it.back_up();
    let later = order(&it.shop.api, "later", 300);
    it.kill_after_cashing(&[known, later]);
    it.put_back(true);
    for (id, held) in [("known", 1250), ("later", 1550)] {
        assert_eq!(it.get(&format!("orders/{id}"))["status"], "paid");
        assert_eq!(it.get("balance")["spendable"], held);
    }
}

#[test]
fn a_shop_moves_to_a_new_gateway_by_itself() {
    let mut it = Business::open(0);
    let [old, new] = [0, 1].map(|at| it.local.url(Node::Gateway(at)));
    let token = it.payer.token("send 32");
    // It starts on the old gateway, and reads the amendment in its first upkeep.
    it.shop.kill();
    crate::amendments::carry(&it.local, &["--add-gateway", &new, "--remove-gateway", &old]);
    crate::amendments::wait_for_link(&old, 1);
    // A stand-in at the new gateway's address tells when it has.
    let stand_in = std::net::TcpListener::bind(new.trim_start_matches("http://")).unwrap();
    stand_in.set_nonblocking(true).unwrap();
    it.shop.restart().unwrap();
    poll(|| Ok(stand_in.accept().is_ok())).expect("the shop never calls the new gateway");
    drop(stand_in);

    it.local.kill(Node::Gateway(0)).unwrap();
    it.local.start(Node::Gateway(1)).unwrap();
    it.local.wait_until_ready(Node::Gateway(1)).unwrap();
    let sale = order(&it.shop.api, "A", 32);
    assert_eq!(settled(|| deliver(&it.shop.api, &sale, &token)), "paid");
}

#[test]
fn a_shop_saves_new_keys_before_it_says_paid() {
    let mut it = Business::open(0);
    crate::rotations::rotate(&it.local, &["--note-fee", "1"]);
    it.payer.succeeds("balance");
    it.sell("A", 2500);
    it.shop.kill();
    assert_eq!(Wallet::open(&it.shop.folder.join("wallet")).unwrap().fee(), NoteFee(Amount(1)));
    it.local.kill(Node::Gateway(0)).unwrap();
    it.shop.restart().unwrap();
    assert_eq!(it.transfer("payouts", "friday", 1000), "done");
}

#[test]
fn a_tills_key_sees_no_order_from_before_yesterday() {
    let mut it = Business::open(0);
    it.sell("A", 100);
    let mut till = it.shop.api.clone();
    till.key = it.shop.command("key add counter --till").unwrap();
    assert_eq!(till.get("/v1/orders/A").unwrap()["status"], "paid");
    restart_ahead(&mut it.shop, "+3d");
    for answer in [
        till.get("/v1/orders/A"),
        till.post("/v1/orders", None, &json!({ "id": "A", "amount": 100 })),
        till.post("/v1/orders/A/cancel", None, &json!({})),
    ] {
        assert_eq!(answer.unwrap()["error"]["code"], 751);
    }
    assert_eq!(it.get("orders/A")["status"], "paid");
}
