//! Whatever a shop says of a cheque, its payer ends with the money or with a proof.

use std::{sync::Arc, time::Duration};

use axum::{Json, Router, routing::post};
use harbormint_protocol::{Amount, Cheque, PaymentRequest, PaymentTerms, Salt};
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{Delivery, Keys, PaidBy, ShopRefusal, Status};
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};

use crate::{Member, fake::World, host, restores::restored, words};

const PRICE: Amount = Amount(41);

async fn request_at_shop(keys: &Keys) -> (PaymentRequest, TcpListener) {
    let (salt, listener) =
        (Salt(host().random()).marked(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let terms = PaymentTerms {
        payee: keys.payee(salt),
        amount: PRICE,
        id: String::new(),
        memo: String::new(),
        expires: None,
        deliver_to: Some(format!("http://{}/", listener.local_addr().unwrap())),
    };
    (PaymentRequest::sign(terms, &keys.payee_key(salt)).unwrap(), listener)
}

/// A shop that gives this `status` to every delivery, and perhaps `cashes` it first.
async fn shop(world: &Arc<World>, cashes: bool, status: &'static str) -> (Keys, PaymentRequest) {
    let keys = words().keys(world.dealt.federation.id());
    let (request, listener) = request_at_shop(&keys).await;
    let (world, key) = (world.clone(), keys.payee_key(request.terms().payee.salt));
    let signed = request.clone();
    let answer = move |Json(body): Json<Value>| async move {
        let cheque: Cheque = body["token"].as_str().unwrap().parse().unwrap();
        if cashes {
            world.order(cheque.endorse(&key).into()).unwrap();
        }
        Json(json!({ "status": status, "signature": signed.acknowledge(cheque.token_id(), &key) }))
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(answer))).into_future());
    (keys, request)
}

/// Returns the payment's number, and what the payer should have left if it is made.
async fn write(world: &Arc<World>, payer: &mut Member, request: &PaymentRequest) -> (u64, u64) {
    let fees = payer.quote_pay(request, &Proxy::default()).unwrap();
    let left = payer.holds().spendable.0 - PRICE.0 - fees.0;
    let written = payer.pay_at_shop(&world.honest(), request, &Proxy::default()).await.unwrap();
    (written.saved().unwrap().number, left)
}

async fn deliver(world: &Arc<World>, payer: &mut Member, number: u64) -> Delivery {
    let way = (&Proxy::default(), Duration::from_secs(600));
    payer.deliver(&world.honest(), way, number).await.unwrap()
}

#[tokio::test]
async fn a_cheque_that_is_cashed_is_paid_and_proved_whatever_the_shop_says() {
    for (fee, status) in [(0, "spent"), (1, "invalid"), (1, "paid")] {
        let world = World::with_fee(1, fee);
        let (mut ada, (_, request)) =
            (Member::funded(&world, 1000).await, shop(&world, true, status).await);
        let (number, left) = write(&world, &mut ada, &request).await;
        let Delivery::Paid(paid) = deliver(&world, &mut ada, number).await else { panic!() };
        assert_eq!((paid.status, paid.amount, paid.fee), (Status::Spent, PRICE, Amount(3 * fee)));
        ada.verify_proof(&ada.proof(number).unwrap().unwrap()).unwrap();
        assert_eq!((ada.holds(), ada.undelivered().unwrap()), (crate::spendable(left), vec![]));
        ada.restore(&world.honest(), None).await.unwrap();
        assert_eq!(ada.holds().unclaimed, Amount::ZERO, "the restore has listed it again");
    }
}

#[tokio::test]
async fn a_cheque_that_is_refused_comes_back_and_can_no_longer_be_cashed() {
    let world = World::new(1);
    let (mut ada, (keys, request)) =
        (Member::funded(&world, 1000).await, shop(&world, false, "stale").await);
    let (number, _) = write(&world, &mut ada, &request).await;
    let refused = deliver(&world, &mut ada, number).await;
    assert!(matches!(refused, Delivery::Refused(ShopRefusal::Stale, _)), "{refused:?}");
    let (cheque, key) =
        (ada.cheque(number).unwrap().unwrap(), keys.payee_key(request.terms().payee.salt));
    world.order(cheque.endorse(&key).into()).unwrap();
    assert!(!world.state().records.contains_key(&cheque.payee.tag()));
    ada.check_payable(&request, &Proxy::default()).unwrap();
    ada.prove(&world, 1000).await;
}

#[tokio::test]
async fn a_payer_asks_about_a_shops_tag_only_once_it_is_late_and_then_finds_its_originals_cheque() {
    let world = World::new(1);
    let (mut ada, (_, request)) =
        (Member::funded(&world, 1000).await, shop(&world, true, "late").await);
    let mut heir = Member::with_seed(&world, ada.seed());
    heir.receive(&world.honest(), &crate::token(&world, &[6])).await.unwrap();
    let (first, _) = write(&world, &mut ada, &request).await;
    assert!(!world.state().looked_up.contains(&request.terms().payee.tag()));
    assert!(matches!(deliver(&world, &mut ada, first).await, Delivery::Paid(_)));

    let (second, _) = write(&world, &mut heir, &request).await;
    let refused = deliver(&world, &mut heir, second).await;
    assert!(matches!(refused, Delivery::Refused(ShopRefusal::Late, _)), "{refused:?}");
    assert_eq!(heir.check_payable(&request, &Proxy::default()).unwrap_err().code(), 731);
    assert_eq!(heir.holds().spendable, Amount(64));
}

#[tokio::test]
async fn a_silent_shop_that_has_cashed_is_still_offered_the_cheque_and_a_restore_finds_it() {
    let world = World::new(1);
    let (mut ada, (keys, request)) =
        (Member::funded(&world, 1000).await, shop(&world, false, "pending").await);
    let (number, left) = write(&world, &mut ada, &request).await;
    let (cheque, key) =
        (ada.cheque(number).unwrap().unwrap(), keys.payee_key(request.terms().payee.salt));
    world.order(cheque.endorse(&key).into()).unwrap();
    let mut image = ada.copy();
    assert_eq!(ada.take_back(&world.honest(), number).await.unwrap_err().code(), 201);
    ada.verify_proof(&ada.proof(number).unwrap().unwrap()).unwrap();
    assert_eq!(ada.undelivered().unwrap(), [number]);

    let heir = restored(&world, ada.seed(), None).await;
    assert_eq!([heir.holds().spendable.0, heir.holds().unclaimed.0], [left, PRICE.0]);
    assert_eq!(heir.check_payable(&request, &Proxy::default()).unwrap_err().code(), 731);
    image.read_notices(&world.honest()).await.unwrap();
    assert!(image.overtaken_tokens().unwrap().is_empty());
    image.check_payment(&world.honest(), number).await.unwrap();
    assert!(image.proof(number).unwrap().is_some());
}

/// The shop has gone back to an image without the order, while its cashing is on its way to the mint.
#[tokio::test]
async fn a_shop_that_says_late_just_before_its_own_cashing_gets_the_money() {
    let (world, seed) = (World::new(1), words());
    let (mut ada, image) = (Member::funded(&world, 1000).await, Member::with_seed(&world, &seed));
    let (keys, network) = (seed.keys(world.dealt.federation.id()), world.honest());
    let (request, listener) = request_at_shop(&keys).await;
    let (door, mut posts) = mpsc::unbounded_channel();
    let pass_on = move |Json(body): Json<Value>| async move {
        let (answer, answered) = oneshot::channel::<Value>();
        door.send((body["token"].as_str().unwrap().to_owned(), answer)).unwrap();
        Json(answered.await.unwrap())
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(pass_on))).into_future());
    let serve = async {
        while let Some((text, answer)) = posts.recv().await {
            let tender = image.read_tender(&request, &text).unwrap();
            let said = if image.paid_by(&network, &tender).await.unwrap() == PaidBy::This {
                let takings = image.cash(&network, &tender).await.unwrap().unwrap();
                image.sweep(&network, &[takings]).await.unwrap();
                let signature = image.acknowledge(&request, tender.token_id());
                json!({ "status": "paid", "signature": signature })
            } else {
                let key = keys.payee_key(request.terms().payee.salt);
                world.order(text.parse::<Cheque>().unwrap().endorse(&key).into()).unwrap();
                json!({ "status": "late" })
            };
            answer.send(said).unwrap();
        }
    };
    let (number, left) = write(&world, &mut ada, &request).await;
    tokio::select! {
        biased;
        ended = deliver(&world, &mut ada, number) => assert!(matches!(ended, Delivery::Paid(_))),
        () = serve => panic!("the shop has stopped"),
    }
    assert_eq!(image.holds().spendable, PRICE, "the shop lacks its money");
    assert_eq!((ada.holds(), ada.undelivered().unwrap()), (crate::spendable(left), vec![]));
}

#[tokio::test]
async fn a_payment_that_the_shop_refuses_costs_no_more_than_its_quote() {
    let world = World::with_fee(1, 1);
    let keys = words().keys(world.dealt.federation.id());
    let (request, listener) = request_at_shop(&keys).await;
    let terms = PaymentTerms { amount: Amount(9216), ..request.terms().clone() };
    let request = PaymentRequest::sign(terms.clone(), &keys.payee_key(terms.payee.salt)).unwrap();
    let refuse = post(async || Json(json!({ "status": "late" })));
    tokio::spawn(axum::serve(listener, Router::new().route("/", refuse)).into_future());

    let (mut payer, proxy) = (Member::funded(&world, 10_000).await, Proxy::default());
    let (before, quote) = (payer.holds().spendable, payer.quote_pay(&request, &proxy).unwrap());
    let written = payer.pay_at_shop(&world.honest(), &request, &proxy).await.unwrap();
    let delivery = deliver(&world, &mut payer, written.saved().unwrap().number).await;
    assert!(matches!(delivery, Delivery::Refused(..)), "{delivery:?}");
    assert!(before.try_sub(payer.holds().spendable).unwrap() <= quote);
}
