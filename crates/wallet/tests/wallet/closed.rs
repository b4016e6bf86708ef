//! A mint that has closed its keyset.

use harbormint_protocol::Amount;
use harbormint_wallet::Status;

use crate::{Member, fake::World, spendable, token};

#[tokio::test(start_paused = true)]
async fn the_member_keeps_the_notes_hears_why_and_can_redeem_what_the_mint_has_left() {
    let world = World::new(1);
    let (mut alice, network) = (Member::funded(&world, 100).await, world.honest());
    let (address, payee) = (alice.address(), alice.payee().unwrap());
    world.state().closed_with = Some(Amount(70));

    assert_eq!(alice.lock(&network, Amount(5), payee).await.unwrap_err().code(), 203);
    assert_eq!(alice.redeem(&network, Amount(100), address).await.unwrap_err().code(), 204);
    assert_eq!(alice.holds(), spendable(100));

    alice.redeem(&network, Amount(70), address).await.unwrap();
    assert_eq!((alice.holds(), alice.at_reserve(&world).await), (spendable(30), 70));
}

#[tokio::test(start_paused = true)]
async fn what_comes_in_is_paid_to_the_account() {
    let world = World::with_fee(1, 1);
    let (mut alice, mut bob) = (Member::funded(&world, 1000).await, Member::new(&world));
    let network = world.honest();
    let (_, locked) = alice.lock(&network, Amount(8), bob.payee().unwrap()).await.unwrap();
    bob.faucet(&network, Amount(50)).await.unwrap();
    world.state().closed_with = Some(Amount(500));

    assert_eq!(bob.deposit(&network, Amount(50)).await.unwrap().cashed_out(), Amount(49));
    assert_eq!(bob.accept(&network, &locked).await.unwrap().cashed_out(), Amount(8));
    assert_eq!(bob.receive(&network, &token(&world, &[4])).await.unwrap().cashed_out(), Amount(16));
    world.pay_out().await;
    assert_eq!((bob.holds(), bob.at_reserve(&world).await), (spendable(0), 73));

    assert_eq!(bob.receive(&network, &token(&world, &[9])).await.unwrap_err().code(), 204);
    assert_eq!(bob.holds(), spendable(512));
}

#[tokio::test(start_paused = true)]
async fn the_padding_of_a_locked_token_is_not_paid_out() {
    let world = World::new(1);
    let (mut alice, mut bob) =
        (Member::funded(&world, 100).await, Member::funded(&world, 900).await);
    let (_, locked) = alice.lock(&world.honest(), Amount(8), bob.payee().unwrap()).await.unwrap();
    world.state().closed_with = Some(Amount(500));

    assert_eq!(bob.accept(&world.honest(), &locked).await.unwrap().cashed_out(), Amount(8));
    assert!(world.state().seen.iter().rev().nth(1).unwrap().inputs.notes().len() > 1);
    assert_eq!(bob.holds(), spendable(900));
}

#[tokio::test(start_paused = true)]
async fn more_notes_than_a_request_holds_are_redeemed_although_they_cannot_be_merged() {
    let world = World::new(1);
    let (mut shop, network) = (Member::new(&world), world.honest());
    // Each of these deposits brings at least 30 notes.
    let (each, all) = (Amount((1 << 30) - 1), Amount(9 * ((1 << 30) - 1)));
    shop.faucet(&network, all).await.unwrap();
    for _ in 0..9 {
        shop.deposit(&network, each).await.unwrap();
    }
    let address = shop.address();
    world.state().closed_with = Some(all);

    assert_eq!(shop.redeem(&network, all, address).await.unwrap().receipts.len(), 2);
    assert_eq!((shop.holds(), shop.at_reserve(&world).await), (spendable(0), all.0));
}

#[tokio::test(start_paused = true)]
async fn the_wallet_stops_tidying_once_it_has_been_refused() {
    let world = World::new(1);
    let (mut alice, network) = (Member::funded(&world, 1000).await, world.honest());
    while alice.send(Amount(1)).is_ok() {}
    world.state().closed_with = Some(Amount(1000));

    assert_eq!(alice.restock(&network).await.unwrap_err().code(), 203);
    assert!(alice.restock(&network).await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_redemption_that_is_the_first_to_meet_it_fails_and_the_next_has_the_exact_notes() {
    let world = World::new(1);
    let (mut alice, network) = (Member::funded(&world, 100).await, world.honest());
    let address = alice.address();
    world.state().closed_with = Some(Amount(100));
    assert_eq!(alice.redeem(&network, Amount(7), address).await.unwrap_err().code(), 203);
    assert_eq!((alice.holds(), alice.at_reserve(&world).await), (spendable(100), 0));
    alice.redeem(&network, Amount(7), address).await.unwrap();
    assert_eq!((alice.holds(), alice.at_reserve(&world).await), (spendable(93), 7));
}

#[tokio::test(start_paused = true)]
async fn a_token_that_its_payee_spends_after_a_refused_take_back_is_not_called_returned() {
    let world = World::new(1);
    let (mut alice, network) = (Member::funded(&world, 100).await, world.honest());
    let (address, (payment, paid)) = (alice.address(), alice.send(Amount(30)).unwrap());
    world.state().closed_with = Some(Amount(0));
    assert_eq!(alice.take_back(&network, payment.number).await.unwrap_err().code(), 204);

    world.state().spent.extend(paid.plain_notes().iter().map(|note| note.serial.ledger_key()));
    assert_eq!(alice.redeem(&network, Amount(100), address).await.unwrap_err().code(), 201);
    let history = alice.history(u32::MAX).unwrap();
    let payment = history.iter().find(|op| op.number == payment.number).unwrap();
    assert_eq!((payment.status, alice.holds()), (Status::Done, spendable(70)));
}

#[tokio::test(start_paused = true)]
async fn a_check_too_learns_what_the_payee_has_spent_after_a_refused_take_back() {
    let world = World::new(1);
    let (mut alice, network) = (Member::funded(&world, 100).await, world.honest());
    let (payment, paid) = alice.send(Amount(30)).unwrap();
    world.state().closed_with = Some(Amount(0));
    assert_eq!(alice.take_back(&network, payment.number).await.unwrap_err().code(), 204);

    let note = paid.plain_notes()[0];
    world.state().spent.insert(note.serial.ledger_key());
    assert!(alice.check_held(&network).await.unwrap().is_none(), "no other device took it");
    let history = alice.history(u32::MAX).unwrap();
    let payment = history.iter().find(|op| op.number == payment.number).unwrap();
    assert_eq!(payment.lost, note.denomination.amount());
}
