//! A shop cashes a token under its request's tag, and sweeps it.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use harbormint_protocol::{Amount, FederationId, PaymentRequest, Salt, Tag, Token};
use harbormint_wallet::{Kind, Order, PaidBy, Pointer, Sale, Seed, ShopRefusal};

use crate::{
    Member,
    fake::World,
    restores::{dies, restored},
    spendable, token,
};

fn ask(shop: &Member, amount: u64) -> PaymentRequest {
    let order = Order { amount: Amount(amount), ..Order::default() };
    shop.request_at(order, "https://shop.example/pay").unwrap()
}

/// The operation that has swept the token, unless another device has.
async fn take(
    world: &Arc<World>,
    shop: &Member,
    (request, token): (&PaymentRequest, &Token),
) -> Result<Option<u64>, ShopRefusal> {
    let tender = shop.read_tender(request, &token.to_string()).unwrap();
    let takings = shop.cash(&world.honest(), &tender).await.unwrap()?;
    Ok(shop.sweep(&world.honest(), &[takings]).await.unwrap()[0])
}

fn is_spent(world: &World, token: &Token) -> bool {
    token.notes.iter().any(|it| world.state().spent.contains(&it.note.serial.ledger_key()))
}

#[tokio::test(start_paused = true)]
async fn the_words_find_a_token_at_whatever_moment_the_shop_and_its_payer_are_lost() {
    lose_the_shop_at_each_moment(0).await;
}

#[tokio::test(start_paused = true)]
async fn so_they_do_once_the_short_page_is_full() {
    lose_the_shop_at_each_moment(16).await;
}

async fn lose_the_shop_at_each_moment(tags_used: usize) {
    for moment in 0.. {
        let world = World::new(1);
        let shop = Member::funded(&world, 100).await;
        let spent = token(&world, &[0]);
        world.state().spent.extend(spent.notes.iter().map(|it| it.note.serial.ledger_key()));
        let refused = shop.read_tender(&ask(&shop, 1), &spent.to_string()).unwrap();
        for _ in 0..tags_used {
            assert!(shop.cash(&world.honest(), &refused).await.unwrap().is_err());
        }
        let (request, token) = (ask(&shop, 11), token(&world, &[0, 1, 3]));
        let died = dies(&world, moment, take(&world, &shop, (&request, &token))).await;
        let heir = restored(&world, shop.seed(), None).await;
        let is_taken = is_spent(&world, &token);
        assert_eq!(heir.holds(), spendable(if is_taken { 111 } else { 100 }), "{moment}");
        assert_eq!(take(&world, &heir, (&request, &token)).await.unwrap().is_none(), is_taken);
        heir.prove(&world, 111).await;
        if !died {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_shop_cashes_a_token_of_its_next_page_in_one_request_and_the_words_find_it() {
    let world = World::new(1);
    let (shop, network) = (Member::funded(&world, 100).await, world.honest());
    let cash = async |exponent: u8| {
        let text = token(&world, &[exponent]).to_string();
        let tender = shop.read_tender(&ask(&shop, 1 << exponent), &text).unwrap();
        shop.cash(&network, &tender).await.unwrap().is_ok()
    };
    // Spent tokens use up all but the last tag of a short page and a long one.
    let spent = token(&world, &[0]);
    take(&world, &shop, (&ask(&shop, 1), &spent)).await.unwrap();
    let refused = shop.read_tender(&ask(&shop, 1), &spent.to_string()).unwrap();
    for _ in 2..16 + 1024 {
        assert!(shop.cash(&network, &refused).await.unwrap().is_err());
    }
    shop.point_ahead(&network).await.unwrap();

    let before = world.state().records.len();
    assert!(cash(1).await && cash(2).await);
    // Each has two tags.
    assert_eq!(world.state().records.len(), before + 4);
    assert_eq!(restored(&world, shop.seed(), None).await.holds(), spendable(107));
}

#[tokio::test(start_paused = true)]
async fn an_orders_id_is_enough_to_find_its_token_with_the_amount_and_the_notes() {
    let world = World::with_fee(1, 1);
    let (shop, network) = (Member::funded(&world, 100).await, world.honest());
    let (image, held) = (shop.copy(), shop.holds().spendable.0);
    let order = Order { amount: Amount(96), id: "A-1".into(), ..Order::default() };
    let request = shop.request_at(order, "https://shop.example/pay").unwrap();
    let tender = shop.read_tender(&request, &token(&world, &[5, 6]).to_string()).unwrap();
    assert!(shop.cash(&network, &tender).await.unwrap().is_ok());

    let payees = ["A-0", "A-1"].map(|id| image.order_payee(id));
    let mut found = image.find_sales(&network, &payees).await.unwrap();
    let Sale { amount, takings, may_be_unswept } = found.pop().flatten().unwrap();
    assert!(!may_be_unswept);
    assert!(found[0].is_none() && amount == Some(Amount(96)));
    image.sweep(&network, &[takings.unwrap()]).await.unwrap();
    assert!(image.holds().spendable.0 > held + 64);
    assert!(
        shop.find_sales(&network, &payees).await.unwrap()[1].as_ref().unwrap().takings.is_none()
    );
}

#[tokio::test(start_paused = true)]
async fn the_words_find_a_token_at_whatever_moment_a_shop_with_no_note_is_lost() {
    for (fee, moment) in [0, 1].into_iter().flat_map(|fee| (0..40).map(move |it| (fee, it))) {
        let world = World::with_fee(1, fee);
        let shop = Member::new(&world);
        let (request, token) = (ask(&shop, 96), token(&world, &[5, 6]));
        let died = dies(&world, moment, take(&world, &shop, (&request, &token))).await;
        assert!(moment < 39 || !died);
        let heir = restored(&world, shop.seed(), None).await;
        let is_taken = is_spent(&world, &token);
        let sales = heir.find_sales(&world.honest(), &[request.terms().payee]).await.unwrap();
        assert_eq!([sales[0].is_some(), heir.holds() != spendable(0)], [is_taken; 2], "{moment}");
        assert_eq!(take(&world, &heir, (&request, &token)).await.unwrap().is_none(), is_taken);
        if fee == 0 {
            heir.prove(&world, 96).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn whenever_a_shop_with_no_note_stops_its_image_takes_one_token_and_calls_none_spent() {
    for moment in 0.. {
        let world = World::new(1);
        let shop = Member::new(&world);
        let (request, image) = (ask(&shop, 11), shop.copy());
        let [first, second] = [(); 2].map(|()| token(&world, &[0, 1, 3]));
        let died = dies(&world, moment, take(&world, &shop, (&request, &first))).await;
        let is_taken = is_spent(&world, &first);
        let refusal = async |token| take(&world, &image, (&request, token)).await.err();
        assert_eq!(refusal(&second).await, is_taken.then_some(ShopRefusal::Late), "{moment}");
        assert_eq!(refusal(&first).await, (!is_taken).then_some(ShopRefusal::Late), "{moment}");
        assert_ne!(is_spent(&world, &first), is_spent(&world, &second));
        restored(&world, shop.seed(), None).await.prove(&world, 11).await;
        if !died {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn of_many_tokens_that_reach_a_shop_with_no_note_at_once_only_the_first_takes_a_counter() {
    let world = World::new(1);
    let shop = Member::new(&world);
    let sales = Vec::from_iter((0..8).map(|_| (ask(&shop, 3), token(&world, &[0, 1]))));
    let taken =
        join_all(sales.iter().map(|(request, token)| take(&world, &shop, (request, token))));
    assert!(taken.await.iter().all(|it| matches!(it, Ok(Some(_)))));
    // Each is cashed under two tags, and swept. One pointer serves all but the first.
    assert_eq!(world.state().records.len(), 3 * 8 + 1);
    shop.prove(&world, 24).await;
}

#[tokio::test(start_paused = true)]
async fn an_image_takes_no_second_token_and_counts_the_first_no_second_time() {
    let world = World::new(1);
    let shop = Member::new(&world);
    let (request, image) = (ask(&shop, 3), shop.copy());
    let [first, second] = [(); 2].map(|()| token(&world, &[0, 1]));
    let paid_by = async |token: &Token| {
        let tender = image.read_tender(&request, &token.to_string()).unwrap();
        image.paid_by(&world.honest(), &tender).await.unwrap()
    };
    assert_eq!(paid_by(&first).await, PaidBy::Nothing);
    assert_eq!(take(&world, &shop, (&request, &first)).await, Ok(Some(1)));
    assert_eq!([paid_by(&first).await, paid_by(&second).await], [PaidBy::This, PaidBy::Another]);
    assert_eq!(take(&world, &image, (&request, &second)).await, Err(ShopRefusal::Late));
    assert!(!is_spent(&world, &second));

    let reordered = Token { notes: first.notes.iter().rev().cloned().collect(), ..first.clone() };
    assert_eq!(take(&world, &image, (&request, &reordered)).await, Ok(None));
    assert_eq!(take(&world, &image, (&ask(&image, 3), &first)).await, Err(ShopRefusal::Spent));
    assert_eq!(image.holds(), spendable(0));
    shop.prove(&world, 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_shop_finishes_a_lost_sweep_and_the_reissue_after_an_accepted_loss_unasked() {
    let world = World::new(1);
    let (shop, network) = (Member::funded(&world, 100).await, world.honest());
    let tender = shop.read_tender(&ask(&shop, 3), &token(&world, &[0, 1]).to_string()).unwrap();
    let takings = [shop.cash(&network, &tender).await.unwrap().unwrap()];
    assert!(dies(&world, 0, shop.sweep(&network, &takings)).await);
    world.state().leapt += 1_000_000_000_000;
    let shop = shop.restart();
    // The first round learns of the loss.
    for _ in 0..2 {
        shop.resume_incoming(&network).await.unwrap();
    }
    assert!(shop.history(9).unwrap().iter().any(|it| matches!(it.kind, Kind::Restore(_))));
    shop.prove(&world, 103).await;
}

#[tokio::test(start_paused = true)]
async fn a_closed_keyset_pays_a_token_out_once() {
    let world = World::new(1);
    let shop = Member::new(&world);
    let (request, token) = (ask(&shop, 8), token(&world, &[3]));
    world.state().closed_with = Some(Amount(100));
    for _ in 0..2 {
        assert_eq!(take(&world, &shop, (&request, &token)).await, Ok(Some(1)));
    }
    let history = shop.history(9).unwrap();
    assert!(history.len() == 1 && history[0].cashed_out() == Amount(8));
    assert_eq!(shop.accounts().unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn one_pointer_serves_a_page_and_the_history_has_every_fee() {
    let world = World::with_fee(1, 1);
    let shop = Member::new(&world);
    for _ in 0..5 {
        take(&world, &shop, (&ask(&shop, 96), &token(&world, &[5, 6]))).await.unwrap();
    }
    assert_eq!(world.state().records.len(), 3 * 5 + 1);
    let fees: u64 = shop.history(99).unwrap().iter().map(|it| it.fee.0).sum();
    assert_eq!(shop.holds(), spendable(5 * 96 - fees));
}

#[test]
fn no_two_requests_of_a_shop_or_its_image_share_a_salt_or_a_part_of_one() {
    let world = World::new(1);
    let shop = Member::new(&world);
    let image = shop.copy();
    let salts = (0..1100).flat_map(|_| [&shop, &image]).map(|it| ask(it, 1).terms().payee.salt);
    let halves = salts
        .inspect(|it| assert!(it.is_marked()))
        .flat_map(|Salt(it)| [it[..6].to_vec(), it[6..12].to_vec()]);
    assert_eq!(BTreeSet::from_iter(halves).len(), 4400);
}

#[test]
fn the_tags_of_a_page_are_those_of_the_shared_vectors() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../../spec/payment-vectors.json")).unwrap();
    let text = |name: &str| vectors[name].as_str().unwrap();
    let keys = Seed::from_words(text("words")).unwrap().keys(FederationId([1; 32]));
    let tags = keys.tags_of_page(Pointer {
        salt: text("page_pointer").parse().unwrap(),
        ..Pointer::to_tag(Tag([0; 32]))
    });
    assert_eq!((tags.len(), hex::encode(tags[1].0)), (16, text("page_tag_1").into()));
}
