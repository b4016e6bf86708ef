//! An order is paid once, and no payment is denied, whichever copy of the shop runs.

use harbormint_devnet::draft;
use harbormint_protocol::{Cheque, KeysetId, PaymentRequest};

use super::*;

/// Tokens for 2, 4, 8 and so on, which take no network to make.
fn tokens(payer: &Member, count: usize) -> Vec<Token> {
    let mut wallet = Wallet::open(&payer.0).unwrap();
    (0..count).map(|at| wallet.send(Amount(2 << (at % 12))).unwrap().saved().unwrap().1).collect()
}

fn request_of(order: &Value) -> PaymentRequest {
    order["request"].as_str().unwrap().parse().unwrap()
}

pub fn cheque(order: &Value, token: &Token) -> Cheque {
    draft::cheque(token, request_of(order).terms().payee, token.amount().unwrap())
}

/// An order, and a cheque for it at every other place in a list. The others are paid with their tokens.
fn sale(api: &ShopApi, at: usize, token: &Token) -> (Value, String) {
    let sale = order(api, &at.to_string(), token.amount().unwrap().0);
    let tender = tender(at, &sale, token);
    (sale, tender)
}

fn tender(at: usize, order: &Value, token: &Token) -> String {
    if at.is_multiple_of(2) { cheque(order, token).to_string() } else { token.to_string() }
}

fn deliver_at_once<'a>(
    all: impl IntoIterator<Item = (&'a ShopApi, &'a Value, &'a String)>,
) -> Vec<Value> {
    thread::scope(|scope| {
        let pay =
            |(api, order, tender)| scope.spawn(move || settled(|| deliver(api, order, tender)));
        Vec::from_iter(all.into_iter().map(pay)).into_iter().map(|it| it.join().unwrap()).collect()
    })
}

fn status(api: &ShopApi, id: impl std::fmt::Display) -> Value {
    api.get(&format!("/v1/orders/{id}")).unwrap()["status"].take()
}

fn worth(tokens: &[Token]) -> u64 {
    tokens.iter().map(|it| it.amount().unwrap().0).sum()
}

/// Each order gets two payments at once, one at each of two shops that cannot tell which is the copy.
#[test]
fn two_images_of_a_shop_take_one_payment_for_each_order() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let all = tokens(&alice, 24);
    let (firsts, seconds) = all.split_at(12);
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let sales = Vec::from_iter(firsts.iter().enumerate().map(|(at, it)| sale(&shop.api, at, it)));
    let rivals = Vec::from_iter((0..12).map(|at| tender(at / 2, &sales[at].0, &seconds[at])));
    shop.kill();
    let mut image = shop.image(local.ports().web_wallet()).unwrap();
    shop.restart().and_then(|_| image.restart()).unwrap();

    let pay = |apis: [&ShopApi; 2]| {
        let both = |at: usize| {
            [(apis[0], &sales[at].0, &sales[at].1), (apis[1], &sales[at].0, &rivals[at])]
        };
        deliver_at_once((0..12).flat_map(both))
    };
    let answers = pay([&shop.api, &image.api]);
    assert_eq!(pay([&image.api, &shop.api]), answers);
    for (at, told) in answers.chunks(2).enumerate() {
        assert!(told == ["paid", "late"] || told == ["late", "paid"], "{at}: {told:?}");
        assert_eq!([&shop, &image].map(|it| status(&it.api, at)), ["paid"; 2]);
        alice.succeeds(&format!(
            "receive {}",
            if told[0] == "late" { &firsts[at] } else { &seconds[at] }
        ));
    }
    let [heard, heard_too] = [&shop, &image].map(|it| {
        let all = it.api.get("/v1/events").unwrap();
        BTreeSet::from_iter(all["data"].as_array().unwrap().iter().map(|it| it["id"].to_string()))
    });
    assert!(heard.len() == 12 && heard == heard_too);
    drop(image);
    lose_and_restore(&local, &mut shop, None);
    assert_eq!(shop.api.get("/v1/balance").unwrap()["spendable"], worth(firsts));
}

/// Orders 0 to 7 are in the backup, and 8 to 11 are not. All but 6 and 7 are paid before the loss.
#[test]
fn a_restored_shop_owns_to_each_payment_takes_no_second_one_and_keeps_its_open_orders() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let (all, backup) = (tokens(&alice, 24), folder.path().join("backup"));
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let mut sales = Vec::from_iter((0..8).map(|at| sale(&shop.api, at, &all[at])));
    shop.command(&format!("backup {}", backup.display())).unwrap();
    sales.extend((8..12).map(|at| sale(&shop.api, at, &all[at])));
    let paid = || (0..6).chain(8..12);
    let pay = |api: &ShopApi| deliver_at_once(paid().map(|at| (api, &sales[at].0, &sales[at].1)));
    assert_eq!(pay(&shop.api), ["paid"; 10]);

    lose_and_restore(&local, &mut shop, Some(&backup));
    let api = &shop.api;
    poll(|| Ok((0..6).all(|at| status(api, at) == "paid"))).unwrap();
    let rivals = Vec::from_iter((0..12).map(|at| tender(at / 2, &sales[at].0, &all[12 + at])));
    for at in [0, 1, 2, 3, 8, 11] {
        assert_eq!(settled(|| deliver(api, &sales[at].0, &rivals[at])), "late");
    }
    assert_eq!(pay(api), ["paid"; 10]);
    assert_eq!(deliver_at_once([6, 7].map(|at| (api, &sales[at].0, &sales[at].1))), ["paid"; 2]);
    assert_eq!(events(api, "order.paid"), 12);
    assert_eq!(api.get("/v1/balance").unwrap()["spendable"], worth(&all[..12]));
}

#[test]
fn a_shop_that_cannot_ask_the_ledger_refuses_no_payment_for_being_late() {
    let folder = tempfile::tempdir().unwrap();
    let (mut local, alice, _) = euros(folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let (sale, tender) = sale(&shop.api, 0, &tokens(&alice, 1)[0]);
    shop.api.post("/v1/orders/0/cancel", None, &json!({})).unwrap();
    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    local.guardians().for_each(|guardian| local.wait_until_paused(guardian).unwrap());
    assert_eq!(deliver(&shop.api, &sale, &tender).unwrap(), "pending");
    local.guardians().for_each(|guardian| local.resume(guardian).unwrap());
    assert_eq!(settled(|| deliver(&shop.api, &sale, &tender)), "late");
}

#[test]
fn each_bad_cheque_has_its_answer_and_holds_up_no_good_one() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let [little, good, much, spent] = ["0.06", "0.07", "0.08", "0.07"]
        .map(|it| alice.token(&format!("send {it}")).parse::<Token>().unwrap());
    alice.succeeds(&format!("receive {spent}"));
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let [sale, other] = ["A", "B"].map(|id| order(&shop.api, id, 7));
    assert!(request_of(&sale).terms().payee.salt.is_marked());
    let (whole, payee) = (cheque(&sale, &good), request_of(&sale).terms().payee);
    let mut forged = good.clone();
    forged.notes[0].note.signature = much.notes[0].note.signature;
    for (cheque, answer) in [
        (cheque(&sale, &forged), "invalid"),
        (cheque(&other, &good), "invalid"),
        (Cheque { payee, ..cheque(&other, &good) }, "invalid"),
        (draft::cheque(&little, payee, Amount(7)), "invalid"),
        (Cheque { keyset: KeysetId([1; 8]), ..whole.clone() }, "stale"),
        (cheque(&sale, &little), "too_little"),
        (cheque(&sale, &much), "too_much"),
        (cheque(&sale, &spent), "spent"),
        (whole.clone(), "paid"),
        (whole, "paid"),
    ] {
        assert_eq!(settled(|| deliver(&shop.api, &sale, &cheque)), answer);
    }
    assert_eq!(settled(|| deliver(&shop.api, &other, cheque(&other, &good))), "spent");
    assert_eq!(shop.api.get("/v1/balance").unwrap()["spendable"], 7);
}

#[test]
fn a_rush_is_paid_whole() {
    let folder = tempfile::tempdir().unwrap();
    let (local, dealt) = crate::rotations::with_known_keys(folder.path());
    let _backing = Member::funded(&local, folder.path());
    let mut shop = LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    let token = || crate::rotations::forge(&dealt, 2).parse().unwrap();
    let sales = Vec::from_iter((0..200).map(|at| sale(&shop.api, at, &token())));
    assert_eq!(deliver_at_once(sales.iter().map(|(a, b)| (&shop.api, a, b))), ["paid"; 200]);
    // Its upkeep may be merging some of the notes.
    let held = shop.api.get("/v1/balance").unwrap();
    let sum = |field: &str| held[field].as_u64().unwrap();
    assert_eq!((sum("spendable") + sum("pending"), sum("unconfirmed")), (800, 0), "{held}");
    poll(|| Ok(shop.api.get("/v1/balance")?["spendable"] == 800)).unwrap();
}
