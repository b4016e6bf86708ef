//! What a member does, with an honest mint.

use harbormint_protocol::{Address, Amount, Denomination, KeysetId, Token};
use harbormint_reserve::Accounts;
use harbormint_wallet::{AnyToken, Balance, Error, Failure, Status, limits::AMOUNT_MAX};

use crate::{
    Member,
    fake::{Conduct, World},
    spendable, token,
};

#[tokio::test(start_paused = true)]
async fn money_goes_from_the_reserve_through_two_wallets_and_back() {
    let world = World::new(1);
    let network = world.honest();
    let (mut alice, mut bob) = (Member::funded(&world, 1000).await, Member::new(&world));
    let (_, token) = alice.send(Amount(123)).unwrap();
    assert_eq!(alice.holds(), Balance { unclaimed: Amount(123), ..spendable(877) });
    assert!(alice.check_sent(&network).await.unwrap().is_empty());

    bob.receive_offline(&token.to_string().parse().unwrap()).unwrap();
    assert_eq!(bob.holds(), Balance { unconfirmed: Amount(123), ..spendable(0) });
    assert_eq!(bob.send(Amount(1)).unwrap_err().code(), 712);
    assert_eq!(bob.check_token(&network, &AnyToken::Open(token)).await.unwrap(), Amount(0));
    assert_eq!(bob.resume(&network).await.unwrap()[0].status, Status::Done);
    assert_eq!(alice.check_sent(&network).await.unwrap().len(), 1);

    let address = bob.address();
    bob.redeem(&network, Amount(100), address).await.unwrap();
    assert_eq!(bob.at_reserve(&world).await, 100);
    assert_eq!(world.reserve.balance(world.dealt.federation.account()).await, Ok(Amount(900)));
    alice.prove(&world, 877).await;
    bob.prove(&world, 23).await;
}

#[tokio::test(start_paused = true)]
async fn change_is_made_when_the_small_notes_run_out() {
    let world = World::new(1);
    let mut alice = Member::funded(&world, 1000).await;
    let mut paid = 0;
    while alice.send(Amount(1)).is_ok() {
        paid += 1;
    }
    assert!(
        paid >= 3
            && matches!(
                alice.send(Amount(1)),
                Err(Error::NoChange { below: None, above: Some(Amount(2)) })
            )
    );
    alice.make_change(&world.honest(), Amount(1)).await.unwrap();
    for _ in 0..3 {
        alice.send(Amount(1)).unwrap();
    }
    assert_eq!(alice.holds().spendable, Amount(1000 - paid - 3));
}

#[tokio::test(start_paused = true)]
async fn a_bad_token_gets_its_number_and_changes_nothing() {
    let world = World::new(1);
    let (mut bob, good) = (Member::new(&world), token(&world, &[0, 1]));
    let damaged = |damage: fn(&mut Token)| {
        let mut token = good.clone();
        damage(&mut token);
        token
    };
    for (bad, code) in [
        (damaged(|t| t.notes[1].note.denomination = Denomination::LARGEST), 111),
        (damaged(|t| t.notes[1].note.signature.0 = [0; 96]), 111),
        (damaged(|t| t.notes[1].note.keyset = KeysetId([0; 8])), 106),
        (damaged(|t| t.notes[1] = t.notes[0].clone()), 107),
        (damaged(|t| t.notes[1].key = t.notes[0].key.clone()), 112),
        (damaged(|t| t.notes.clear()), 103),
        (token(&World::new(2), &[0]), 714),
    ] {
        assert_eq!(bob.receive_offline(&bad).unwrap_err().code(), code);
    }
    assert!(bob.history(1).unwrap().is_empty());

    bob.receive_offline(&good).unwrap();
    let mut padded = token(&world, &[5]);
    padded.notes.push(good.notes[0].clone());
    assert_eq!(bob.receive_offline(&padded).unwrap_err().code(), 715);
    bob.resume(&world.honest()).await.unwrap();
    assert_eq!(bob.receive_offline(&good).unwrap_err().code(), 715);
    bob.prove(&world, 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_double_spent_token_is_found_out_and_what_is_left_is_kept() {
    let world = World::new(1);
    let (mut bob, mut carol) = (Member::new(&world), Member::new(&world));
    let whole = token(&world, &[0, 1, 2]);
    let part = Token { notes: whole.notes[..2].to_vec(), ..whole.clone() };
    bob.receive_offline(&whole).unwrap();
    carol.receive(&world.honest(), &part).await.unwrap();

    let failure = bob.resume(&world.honest()).await.unwrap()[0].failure();
    assert!(matches!(failure, Some(Failure::Spent { lost: Amount(3), kept: Amount(4) })));
    assert_eq!(Member::new(&world).receive(&world.honest(), &whole).await.unwrap_err().code(), 201);
    bob.prove(&world, 4).await;
}

#[tokio::test(start_paused = true)]
async fn an_unclaimed_token_can_be_shown_again_and_taken_back() {
    let world = World::new(1);
    let mut alice = Member::funded(&world, 100).await;
    let (payment, token) = alice.send(Amount(37)).unwrap();
    let mut alice = alice.restart();
    assert_eq!(alice.token(payment.number).unwrap().to_string(), token.to_string());
    alice.receive(&world.honest(), &token).await.unwrap();
    assert_eq!(alice.token(payment.number).unwrap_err().code(), 716);
    assert_eq!(Member::new(&world).receive(&world.honest(), &token).await.unwrap_err().code(), 201);
    alice.prove(&world, 100).await;
}

#[tokio::test(start_paused = true)]
async fn two_devices_on_one_seed_lose_nothing() {
    let world = World::new(1);
    let network = world.honest();
    let mut phone = Member::funded(&world, 100).await;
    let (mut laptop, address) = (phone.copy(), phone.address());
    phone.redeem(&network, Amount(1), address).await.unwrap();

    // The laptop hands in one note that is spent, and keeps the others.
    let refused = laptop.redeem(&network, Amount(100), address).await;
    assert!(matches!(refused.unwrap_err().failure(), Some(Failure::Spent { lost: Amount(1), .. })));
    assert_eq!(laptop.holds(), spendable(99));

    // Its next tag is one that the phone has used. Its redemption has passed the one before.
    phone.receive(&network, &token(&world, &[3])).await.unwrap();
    phone.redeem(&network, Amount(2), address).await.unwrap();
    let before = world.state().seen.len();
    laptop.receive(&network, &token(&world, &[3])).await.unwrap();
    assert_eq!(world.state().seen.len(), before + 2);

    assert_eq!(laptop.check_held(&network).await.unwrap().unwrap().amount, Amount(2));
    laptop.prove(&world, 97 + 8).await;
}

#[tokio::test(start_paused = true)]
async fn more_notes_than_a_request_holds_take_several() {
    let world = World::new(1);
    let network = world.honest();
    let mut shop = Member::funded(&world, 1 << 12).await;
    assert_eq!(shop.receive(&network, &token(&world, &[0; 600])).await.unwrap().receipts.len(), 3);

    for _ in 0..300 {
        shop.receive(&network, &token(&world, &[0])).await.unwrap();
    }
    let (address, all) = (shop.address(), shop.holds().spendable);
    Member::funded(&world, 900).await;
    assert_eq!(shop.redeem(&network, all, address).await.unwrap().receipts.len(), 1);
    assert_eq!(shop.holds(), spendable(0));
    assert_eq!(shop.at_reserve(&world).await, (1 << 12) + 900);
}

#[tokio::test(start_paused = true)]
async fn the_largest_amount_works_and_bad_orders_move_nothing() {
    let world = World::new(1);
    let network = world.honest();
    let mut alice = Member::funded(&world, AMOUNT_MAX.0).await;
    let (own, mint) = (alice.address(), Address(world.dealt.federation.account()));
    assert_eq!(alice.deposit(&network, Amount(1)).await.unwrap_err().code(), 602);
    assert_eq!(alice.deposit(&network, Amount(u64::MAX)).await.unwrap_err().code(), 711);
    assert_eq!(alice.redeem(&network, Amount(0), own).await.unwrap_err().code(), 711);
    assert_eq!(alice.redeem(&network, Amount(1), mint).await.unwrap_err().code(), 114);
    alice.prove(&world, AMOUNT_MAX.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_note_that_was_sent_cannot_come_back_worth_more() {
    let world = World::new(1);
    let mut alice = Member::funded(&world, 1000).await;
    let (_, mut token) = alice.send(Amount(1)).unwrap();
    // The payee buys a large note with the same serial, which the mint signs unseen.
    token.notes[0] = world.dealt.mint(Denomination::new(10).unwrap(), token.notes[0].key.clone());
    let received = alice.receive(&world.honest(), &token).await;
    assert!(
        matches!(received, Err(crate::calls::NotDone::NotStarted(Error::SeenBefore))),
        "{received:?}"
    );
    assert_eq!(alice.holds(), Balance { unclaimed: Amount(1), ..spendable(999) });
}

#[tokio::test(start_paused = true)]
async fn small_notes_are_made_up_again_but_only_if_the_mint_answers() {
    let world = World::new(1);
    let mut alice = Member::funded(&world, 1000).await;
    assert!(alice.restock(&world.honest()).await.unwrap().is_empty());
    while alice.send(Amount(1)).is_ok() {}
    assert_eq!(alice.reach().unwrap(), Amount::ZERO);

    let before = alice.holds();
    let down = world.network(&[Conduct::Stalls], Conduct::Honest);
    assert_eq!(alice.restock(&down).await.unwrap_err().code(), 721);
    assert_eq!(alice.holds(), before);
    assert!(!alice.restock(&world.honest()).await.unwrap().is_empty());
    assert_eq!(alice.reach().unwrap(), before.spendable);
    assert!(alice.restock(&world.honest()).await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_payment_goes_to_whoever_is_first_of_payer_and_payee() {
    let world = World::new(1);
    let (mut alice, mut bob) = (Member::funded(&world, 100).await, Member::new(&world));
    let [(early, void), (late, good)] = [10, 20].map(|price| alice.send(Amount(price)).unwrap());
    alice.take_back(&world.honest(), early.number).await.unwrap();
    assert_eq!(bob.receive(&world.honest(), &void).await.unwrap_err().code(), 201);
    assert_eq!(alice.take_back(&world.honest(), early.number).await.unwrap_err().code(), 716);
    bob.receive(&world.honest(), &good).await.unwrap();
    assert_eq!(alice.take_back(&world.honest(), late.number).await.unwrap_err().code(), 201);
    alice.prove(&world, 80).await;
}

/// With a fee, the largest notes cannot be swapped one for one, and 256 would need more outputs.
#[tokio::test(start_paused = true)]
async fn the_largest_token_does_not_jam_a_wallet_that_pays_fees() {
    let world = World::with_fee(1, 1);
    let mut shop = Member::new(&world);
    let fee = shop.receive(&world.honest(), &token(&world, &[39; 256])).await.unwrap().fee;
    assert_eq!(shop.holds(), spendable((256 << 39) - fee.0));
}

#[tokio::test(start_paused = true)]
async fn small_payments_do_not_grind_up_savings() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::new(&world));
    alice.receive(&network, &token(&world, &[20])).await.unwrap();
    for price in (1..=100).map(|turn| Amount(turn * 7919 % 1000 + 1)) {
        alice.make_change(&network, price).await.unwrap();
        alice.send(price).unwrap();
    }
    // Of each of the 20 denominations, the stock and one from the last split.
    let all = alice.holds().spendable;
    let count = alice.send(all).unwrap().1.notes.len();
    assert!(count <= 80, "{count}");
}
