//! What a wallet's requests show the guardians beyond what they must.

use std::{collections::BTreeSet, sync::Arc};

use harbormint_protocol::{Amount, Request, Tag, Token};
use harbormint_wallet::{Balance, Status};

use crate::{
    Member,
    fake::{Conduct::*, World},
    paid_once::{pay, request_for},
    spendable, token,
};

fn last_request(world: &World) -> Arc<Request> {
    world.state().seen.last().unwrap().clone()
}

/// The tags of all requests so far.
fn shown_tags(world: &World) -> BTreeSet<Tag> {
    world.state().seen.iter().map(|request| request.terms.tag).collect()
}

fn spent_token(world: &World, exponents: &[u8]) -> Token {
    let token = token(world, exponents);
    world.state().spent.extend(token.notes.iter().map(|owned| owned.note.serial.ledger_key()));
    token
}

#[tokio::test(start_paused = true)]
async fn a_deposit_does_not_show_what_was_paid_away() {
    let (world, mut shapes) = (World::new(1), BTreeSet::new());
    for price in [1, 22, 57, 100, 127] {
        let mut alice = Member::funded(&world, 1000).await;
        alice.send(Amount(price)).unwrap();
        alice.faucet(&world.honest(), Amount(1000)).await.unwrap();
        alice.deposit(&world.honest(), Amount(1000)).await.unwrap();
        let outputs = &last_request(&world).terms.outputs;
        shapes.insert(outputs.iter().map(|output| output.denomination).collect::<Vec<_>>());
    }
    assert!(shapes.len() <= 2, "a whole stock or none");
}

#[tokio::test(start_paused = true)]
async fn a_payee_does_not_show_which_notes_were_locked_to_it() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let mut bob = Member::funded(&world, 1000).await;
    for price in [64, 85, 127] {
        let (_, token) = alice.lock(&network, Amount(price), bob.payee().unwrap()).await.unwrap();
        bob.accept(&network, &token).await.unwrap();
        let request = last_request(&world);
        let inputs = request.inputs.notes();
        let exponents: BTreeSet<_> = inputs.iter().map(|n| n.denomination.exponent()).collect();
        assert_eq!((inputs.len(), exponents), (7, (0..7).collect()));
        assert!(inputs.is_sorted_by_key(|note| note.serial));
    }
    bob.prove(&world, 1000 + 64 + 85 + 127).await;
}

#[tokio::test(start_paused = true)]
async fn a_payer_who_asks_after_a_locked_token_does_not_tell_it_from_the_padding() {
    let world = World::new(1);
    let (mut alice, bob) = (Member::funded(&world, 100).await, Member::new(&world));
    let (_, token) = alice.lock(&world.honest(), Amount(85), bob.payee().unwrap()).await.unwrap();
    alice.check_sent(&world.honest()).await.unwrap();
    let largest = token.plain_notes().into_iter().max_by_key(|note| note.denomination).unwrap();
    assert_eq!(world.state().asked, [[largest.serial]]);
}

#[tokio::test(start_paused = true)]
async fn padding_is_not_set_aside_unless_the_mint_answers() {
    let world = World::new(1);
    let (mut alice, mut bob) = (Member::funded(&world, 99).await, Member::funded(&world, 99).await);
    let (_, token) = alice.lock(&world.honest(), Amount(16), bob.payee().unwrap()).await.unwrap();
    bob.accept(&world.network(&[Stalls], Honest), &token).await.unwrap_err();
    assert_eq!(bob.holds(), Balance { locked: Amount(16), ..spendable(99) });
}

#[tokio::test(start_paused = true)]
async fn padding_that_another_device_has_spent_does_not_fail_a_locked_payment() {
    let world = World::new(1);
    let (mut alice, mut bob) = (Member::funded(&world, 99).await, Member::funded(&world, 99).await);
    let (_, token) = alice.lock(&world.honest(), Amount(16), bob.payee().unwrap()).await.unwrap();
    Member::with_seed(&world, bob.seed()).restore(&world.honest(), None).await.unwrap();

    let before = world.state().seen.len();
    let payment = bob.accept(&world.honest(), &token).await.unwrap();
    assert_eq!((payment.status, payment.lost), (Status::Done, Amount::ZERO));
    assert_eq!(world.state().seen.len(), before + 2, "it pads only once");
    bob.check_held(&world.honest()).await.unwrap();
    bob.prove(&world, 16).await;
}

/// The serials of a refused request are shown again when they are spent.
#[tokio::test(start_paused = true)]
async fn a_token_that_may_be_spent_is_never_padded() {
    let world = World::new(1);
    let mut bob = Member::funded(&world, 99).await;
    bob.receive(&world.honest(), &token(&world, &[4])).await.unwrap();
    assert_eq!(last_request(&world).inputs.notes().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn spent_tokens_do_not_make_a_wallet_use_a_tag_again() {
    let world = World::new(1);
    let (network, mut bob) = (world.honest(), Member::new(&world));
    for _ in 0..70 {
        let refused = bob.receive(&network, &spent_token(&world, &[0])).await.unwrap_err();
        assert_eq!(refused.code(), 201);
    }
    let shown = shown_tags(&world);
    bob.receive(&network, &token(&world, &[3])).await.unwrap();
    assert!(!shown.contains(&last_request(&world).terms.tag));
    bob.prove(&world, 8).await;
}

#[tokio::test(start_paused = true)]
async fn a_payer_who_wins_every_race_never_sees_a_tag_that_names_the_account() {
    let world = World::new(1);
    let (network, mut bob) = (world.honest(), Member::funded(&world, 100).await);
    let racing = world.network(&[Races], Honest);
    bob.receive(&racing, &token(&world, &[0; 110])).await.unwrap_err();

    let (shown, address) = (shown_tags(&world), bob.address());
    bob.redeem(&network, Amount(7), address).await.unwrap();
    assert!(!shown.contains(&last_request(&world).terms.tag));
    bob.receive(&network, &token(&world, &[3])).await.unwrap();

    let mut heir = Member::with_seed(&world, bob.seed());
    heir.restore(&network, None).await.unwrap();
    heir.prove(&world, 101).await;
}

#[tokio::test(start_paused = true)]
async fn a_spent_token_puts_no_mark_on_the_next_payment() {
    let world = World::new(1);
    let mut bob = Member::funded(&world, 100).await;
    bob.receive(&world.honest(), &spent_token(&world, &[3])).await.unwrap_err();
    assert_eq!(pay(&world, &mut bob, &request_for(&world, 8)).await, None);
    assert!(world.state().seen.iter().all(|request| request.restore_notice().is_none()));
}
