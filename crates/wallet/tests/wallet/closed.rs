//! A mint that has closed its keyset.

use std::sync::Arc;

use harbormint_protocol::{Amount, Token};
use harbormint_wallet::{Kind, Status};

use crate::{
    Member,
    fake::World,
    fees::{NOTES, holding},
    spendable, token,
};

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

    assert_eq!(alice.restock(&network).await.unwrap()[0].code(), Some(203));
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
    assert_eq!((payment.status, alice.holds()), (Status::Spent, spendable(70)));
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

#[tokio::test(start_paused = true)]
async fn no_other_device_is_blamed_for_what_a_payer_takes_back_from_an_overdrawn_mint() {
    let world = World::new(1);
    let (mut bob, token) = with_a_refused_token(&world).await;
    let note = token.plain_notes()[0];
    world.state().spent.insert(note.serial.ledger_key());
    let blamed = bob.check_held(&world.honest()).await.unwrap();
    assert!(blamed.is_none(), "another device is blamed");
    let gone = note.denomination.amount().0;
    assert_eq!((losses(&bob), bob.holds()), (vec![(Kind::Gone, gone)], spendable(31 - gone)));
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_after_those_notes_have_been_through_other_operations() {
    let world = World::new(1);
    let ((mut bob, token), network) = (with_a_refused_token(&world).await, world.honest());
    let address = bob.address();
    assert_eq!(bob.redeem(&network, Amount(31), address).await.unwrap_err().code(), 204);
    assert_eq!(bob.restore(&network, None).await.unwrap_err().code(), 204);
    world.state().spent.extend(token.plain_notes().iter().map(|note| note.serial.ledger_key()));
    let mut bob = bob.restart();
    bob.check_held(&network).await.unwrap();
    assert_eq!((losses(&bob), bob.holds()), (vec![(Kind::Gone, 30)], spendable(1)));
}

#[tokio::test(start_paused = true)]
async fn a_second_device_at_an_overdrawn_mint_is_blamed_for_just_what_it_has_taken() {
    let world = World::new(1);
    let ((mut phone, token), network) = (with_a_refused_token(&world).await, world.honest());
    let [mut laptop, mut thief] = [(); 2].map(|()| Member::with_seed(&world, phone.seed()));
    assert_eq!(laptop.restore(&network, None).await.unwrap_err().code(), 204);
    world.state().closed_with = Some(Amount(1));
    assert_eq!(thief.restore(&network, None).await.unwrap().cashed_out(), Amount(1));
    world.state().spent.extend(token.plain_notes().iter().map(|note| note.serial.ledger_key()));

    assert_eq!(phone.check_held(&network).await.unwrap().unwrap().amount, Amount(1));
    assert_eq!(losses(&phone), [(Kind::Overtaken, 1), (Kind::Gone, 30)]);
    // What a restore has found was in no token, although it was not reissued either.
    laptop.check_held(&network).await.unwrap();
    assert_eq!(losses(&laptop), [(Kind::Overtaken, 1)]);
}

#[tokio::test(start_paused = true)]
async fn no_part_of_a_redemption_is_paid_if_a_payee_has_spent_a_note_of_the_last() {
    let world = World::with_fee(1, 1);
    let exponents = [vec![2; NOTES as usize], vec![11]].concat();
    let (mut shop, network) = (holding(&world, &exponents), world.honest());
    let (address, (payment, paid)) = (shop.address(), shop.send(Amount(2048)).unwrap());
    world.state().closed_with = Some(Amount(2000));
    assert_eq!(shop.take_back(&network, payment.number).await.unwrap_err().code(), 204);
    world.state().spent.extend(paid.plain_notes().iter().map(|note| note.serial.ledger_key()));

    let all = shop.holds().spendable;
    assert_eq!(shop.redeem(&network, all, address).await.unwrap_err().code(), 712);
    assert_eq!((losses(&shop), shop.holds()), (vec![(Kind::Gone, 2048)], spendable(4 * NOTES)));
}

/// A member with 1 of their own, and the notes of a token for 30 that the mint had no money for.
async fn with_a_refused_token(world: &Arc<World>) -> (Member, Token) {
    let (mut alice, mut bob) = (Member::funded(world, 100).await, Member::funded(world, 1).await);
    let (_, token) = alice.send(Amount(30)).unwrap();
    world.state().closed_with = Some(Amount(0));
    assert_eq!(bob.receive(&world.honest(), &token).await.unwrap_err().code(), 204);
    (bob, token)
}

/// The lines of the history that drop spent notes, newest first.
fn losses(member: &Member) -> Vec<(Kind, u64)> {
    let history = member.history(u32::MAX).unwrap().into_iter().map(|op| (op.kind, op.amount.0));
    history.filter(|(kind, _)| matches!(kind, Kind::Overtaken | Kind::Gone)).collect()
}
