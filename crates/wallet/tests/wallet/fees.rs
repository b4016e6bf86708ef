//! At a mint with a fee, what the wallet cannot do costs nothing.

use std::sync::Arc;

use harbormint_protocol::{Amount, OwnedNote, Token, encode};
use harbormint_wallet::{AnyToken, Balance, Status};

use crate::{
    Member,
    fake::{
        Conduct::{Honest, Stalls},
        World,
    },
    restores::dies,
    spendable, token,
};

pub const NOTES: u64 = 260;

/// A till with more notes than a request holds, each worth 4, at a mint with a fee of 1.
async fn till() -> (Arc<World>, Member) {
    let world = World::with_fee(1, 1);
    // The tokens come from nowhere, so another member's deposit backs them.
    Member::funded(&world, 8 * NOTES).await;
    let mut shop = Member::new(&world);
    for _ in 0..NOTES {
        shop.receive(&world.honest(), &token(&world, &[2, 0])).await.unwrap();
    }
    assert_eq!(shop.holds(), spendable(4 * NOTES));
    (world, shop)
}

/// A member with notes worth 2^exponent each. Receiving hundreds one by one takes long.
pub fn holding(world: &World, exponents: &[u8]) -> Member {
    let member = Member::new(world);
    let query = "INSERT INTO notes (serial, note, key, state, operation) VALUES (?, ?, ?, 0, 0)";
    let file = member.file();
    for OwnedNote { note, key } in &token(world, exponents).notes {
        file.execute(query, (note.serial.0, encode(note), key.seed())).unwrap();
    }
    member
}

#[tokio::test(start_paused = true)]
async fn the_whole_balance_is_redeemed_for_nothing_however_many_notes_it_is_in() {
    let (world, mut shop) = till().await;
    let address = shop.address();
    let redemption = shop.redeem(&world.honest(), Amount(4 * NOTES), address).await.unwrap();
    assert_eq!((redemption.fee, shop.holds()), (Amount::ZERO, spendable(0)));
    assert_eq!(shop.at_reserve(&world).await, 4 * NOTES);
}

#[tokio::test(start_paused = true)]
async fn a_redemption_in_parts_survives_a_crash_and_keeps_its_change() {
    let (world, mut shop) = till().await;
    let (network, address, amount) = (world.honest(), shop.address(), 4 * NOTES - 3);
    // Two reads come first, and then the first part is ordered but not answered.
    assert!(dies(&world, 5, shop.redeem(&network, Amount(amount), address)).await);
    assert_eq!(shop.holds(), Balance { pending: Amount(4 * NOTES), ..spendable(0) });
    for moment in 0.. {
        shop = shop.restart();
        if !dies(&world, moment, shop.resume(&network)).await {
            break;
        }
    }
    assert_eq!(shop.at_reserve(&world).await, amount);
    shop.prove(&world, 2).await;
}

#[tokio::test(start_paused = true)]
async fn no_part_is_paid_if_a_note_is_known_to_be_spent() {
    let (world, mut shop) = till().await;
    let (network, address) = (world.honest(), shop.address());
    shop.copy().redeem(&network, Amount(4), address).await.unwrap();
    assert_eq!(shop.redeem(&network, Amount(4 * NOTES), address).await.unwrap_err().code(), 712);
    assert_eq!((shop.at_reserve(&world).await, shop.holds()), (4, spendable(4 * NOTES - 4)));
}

/// Another device spends one of `all` that the parts so far have left.
fn spend_one_more(world: &World, all: &Token) {
    let is_unspent = |key: &_| !world.state().spent.contains(key);
    let last = all.notes.iter().map(|owned| owned.note.serial.ledger_key()).find(is_unspent);
    world.state().spent.insert(last.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_redemption_that_loses_a_race_between_its_parts_says_what_was_paid() {
    let (world, mut shop) = till().await;
    let (network, address) = (world.network(&[Honest, Honest], Honest), shop.address());
    let (_, all) = shop.copy().send(Amount(4 * NOTES)).unwrap();
    // The first route falls silent between the parts, and the same command goes on by the second.
    world.state().moments_left = Some(5);
    let (redeemed, ()) = tokio::join!(shop.redeem(&network, Amount(4 * NOTES), address), async {
        world.crashed.notified().await;
        spend_one_more(&world, &all);
    });

    let failure = redeemed.unwrap_err();
    assert_eq!(failure.code(), 723);
    assert!(failure.to_string().starts_with("only 1024 is paid"), "{failure}");
    world.pay_out().await;
    assert_eq!(shop.at_reserve(&world).await, 1024);
    shop.prove(&world, 12).await;
}

#[tokio::test(start_paused = true)]
async fn a_redemption_that_was_left_pending_between_its_parts_knows_only_what_it_has_paid() {
    let (world, mut shop) = till().await;
    let (network, address) = (world.honest(), shop.address());
    let (_, all) = shop.copy().send(Amount(4 * NOTES)).unwrap();
    assert!(dies(&world, 5, shop.redeem(&network, Amount(4 * NOTES), address)).await);
    spend_one_more(&world, &all);

    let ended = shop.resume(&network).await.unwrap().remove(0);
    assert_eq!((ended.failure().unwrap().code(), ended.paid_out()), (723, Amount(1024)));
    world.pay_out().await;
    assert_eq!(shop.at_reserve(&world).await, 1024);
    shop.prove(&world, 12).await;
}

#[tokio::test(start_paused = true)]
async fn no_merge_is_paid_for_on_the_way_to_a_payment_that_fails() {
    let (world, mut shop) = till().await;
    let payee = Member::new(&world).payee().unwrap();
    for amount in [4 * NOTES - 8, 4 * NOTES] {
        let refusal = shop.lock(&world.honest(), Amount(amount), payee).await.unwrap_err();
        assert_eq!(shop.holds(), spendable(4 * NOTES));
        assert!(refusal.code() == 712 && refusal.to_string().contains("fee"), "{refusal}");
    }
}

/// Small notes can leave a rest that falls into many pieces, and each of those costs a fee too.
#[tokio::test(start_paused = true)]
async fn a_stock_costs_at_most_a_hundredth_more_than_one_large_note() {
    let alice = Member::funded(&World::with_fee(1, 10), 1044).await;
    assert!(alice.holds().spendable >= Amount(1024 - 10), "{:?}", alice.holds());
}

/// Around these prices a payment takes a split, a merge, or one after the other.
#[tokio::test(start_paused = true)]
async fn a_payment_that_has_paid_for_change_is_made() {
    let (world, shop) = till().await;
    let (spent, records) = {
        let state = world.state();
        (state.spent.clone(), state.records.clone())
    };
    for price in (4 * NOTES - 26..4 * NOTES).map(Amount) {
        let mut shop = shop.copy();
        match shop.make_change(&world.honest(), price).await {
            Ok(()) => _ = shop.send(price).unwrap(),
            Err(_) => assert_eq!(shop.holds(), spendable(4 * NOTES), "{price}"),
        }
        world.state().spent.clone_from(&spent);
        world.state().records.clone_from(&records);
    }
}

/// The split leaves the rest of this price in so many pieces that a merge must follow, for another fee.
#[tokio::test(start_paused = true)]
async fn no_split_is_paid_for_on_the_way_to_a_merge_that_the_wallet_cannot_afford() {
    let world = World::with_fee(1, 1);
    let (mut shop, payee) = (holding(&world, &[7; 252]), Member::new(&world).payee().unwrap());
    let refusal = shop.lock(&world.honest(), Amount(32_240), payee).await.unwrap_err();
    assert_eq!((refusal.code(), shop.holds()), (712, spendable(252 * 128)));
    shop.lock(&world.honest(), Amount(32_000), payee).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_amid_a_redemption_in_parts_finds_that_all_of_it_was_paid() {
    let world = World::with_fee(1, 1);
    Member::funded(&world, 8 * NOTES).await;
    let (network, mut shop) = (world.honest(), holding(&world, &[2; NOTES as usize]));
    let address = shop.address();
    assert!(dies(&world, 5, shop.redeem(&network, Amount(4 * NOTES), address)).await);
    let mut backup = shop.copy();
    for device in [&mut shop, &mut backup] {
        assert_eq!(device.resume(&network).await.unwrap()[0].status, Status::Done);
    }
    assert_eq!(shop.at_reserve(&world).await, 4 * NOTES);
}

#[tokio::test(start_paused = true)]
async fn what_is_too_little_to_reissue_is_paid_out_and_not_taken_as_a_fee() {
    let world = World::with_fee(1, 40);
    let mut alice = Member::funded(&world, 112).await;
    let restore = alice.restore(&world.honest(), None).await.unwrap();
    world.pay_out().await;
    assert_eq!((restore.fee, restore.net()), (Amount::ZERO, Some(Amount(32))));
    assert_eq!(alice.at_reserve(&world).await, 32);
}

#[tokio::test(start_paused = true)]
async fn each_fee_is_what_was_quoted() {
    let world = World::with_fee(1, 3);
    let (network, mut alice, mut bob) = (world.honest(), Member::new(&world), Member::new(&world));
    let (own, payee) = (alice.address(), bob.payee().unwrap());
    alice.faucet(&network, Amount(1 << 20)).await.unwrap();
    for price in (1..=12).map(|turn| Amount(turn * 7919 % 1000 + 10)) {
        let has = |member: &Member| member.holds().spendable.0;
        let quote = alice.quote_deposit(Amount(4 * price.0)).unwrap();
        assert_eq!(alice.deposit(&network, Amount(4 * price.0)).await.unwrap().fee, quote);

        let left = has(&alice) - price.0 - alice.quote_send(price).unwrap().0;
        alice.make_change(&network, price).await.unwrap();
        let (_, open) = alice.send(price).unwrap();
        assert_eq!(has(&alice), left);
        let left = left - price.0 - alice.quote_lock(price).unwrap().0;
        let (_, locked) = alice.lock(&network, price, payee).await.unwrap();
        assert_eq!(has(&alice), left);
        let quote = alice.quote_redeem(price).unwrap();
        assert_eq!(alice.redeem(&network, price, own).await.unwrap().fee, quote);

        let (had, quote) = (has(&bob), bob.quote_receive(&AnyToken::Open(open.clone())).unwrap());
        let received = bob.receive(&network, &open).await.unwrap();
        assert_eq!((received.fee, received.net()), (quote, Some(Amount(has(&bob) - had))));
        let quote = bob.quote_receive(&AnyToken::Locked(locked.clone())).unwrap();
        assert_eq!(bob.accept(&network, &locked).await.unwrap().fee, quote);
    }
}

#[tokio::test(start_paused = true)]
async fn online_a_token_is_short_unless_the_fees_or_the_mint_forbid_it() {
    let notes_for = async |fee, amount, conduct, is_closed: bool| {
        let world = World::with_fee(1, fee);
        world.state().closed_with = is_closed.then_some(Amount(0));
        let mut shop = holding(&world, &[3; 300]);
        shop.make_change(&world.network(&[conduct], Honest), Amount(amount)).await.unwrap();
        shop.send(Amount(amount)).unwrap().1.notes.len()
    };
    for (fee, amount) in [(0, 960), (0, 2400), (1, 963), (1, 2041), (1, 2300)] {
        assert!(notes_for(fee, amount, Honest, false).await <= 20 + amount.count_ones() as usize);
    }
    assert_eq!(notes_for(1, 2400, Honest, false).await, 300);
    assert_eq!(notes_for(0, 960, Stalls, false).await, 120);
    assert_eq!(notes_for(0, 960, Honest, true).await, 120);
}

#[tokio::test(start_paused = true)]
async fn a_fresh_token_costs_what_was_quoted_and_no_image_of_the_wallet_has_its_notes() {
    for (fee, price) in [(0, 1), (0, 9999), (3, 740), (3, 8192)] {
        let world = World::with_fee(1, fee);
        let (network, mut alice) = (world.honest(), Member::funded(&world, 10_000).await);
        let (before, mut image) = (alice.holds().spendable, alice.copy());
        let quote = alice.quote_fresh(Amount(price), None).unwrap();
        let (_, fresh) = alice.send_fresh(&network, Amount(price)).await.unwrap().saved().unwrap();
        assert_eq!(alice.holds().spendable.0, before.0 - price - quote.0);
        assert!(world.state().asked.iter().all(|serials| serials.len() == 1));

        let (_, stale) = image.copy().send(before).unwrap();
        assert!(fresh.plain_notes().iter().all(|note| !stale.plain_notes().contains(note)));
        // With a fee, nothing is left to reissue the whole balance with.
        assert_eq!(image.send_fresh(&network, before).await.err().unwrap().code(), 201);
    }
}

#[tokio::test(start_paused = true)]
async fn fresh_tokens_leave_change_for_paying_offline() {
    let world = World::with_fee(1, 1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100_000).await);
    for price in (1..=15).map(|turn| Amount(turn * 7919 % 1900 + 100)) {
        let left = alice.holds().spendable.0 - price.0 - alice.quote_fresh(price, None).unwrap().0;
        alice.send_fresh(&network, price).await.unwrap().saved().unwrap();
        assert_eq!(alice.holds().spendable.0, left);
        assert!((1..=price.0).step_by(37).all(|it| alice.can_send(Amount(it))), "after {price}");
    }
}

#[tokio::test(start_paused = true)]
async fn fresh_tokens_pile_up_no_notes_where_those_are_free() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 500_000_000).await);
    for price in (1..=15).map(|turn| Amount(turn * 333_331)) {
        alice.send_fresh(&network, price).await.unwrap().saved().unwrap();
    }
    let all = alice.holds().spendable;
    let count = alice.send(all).unwrap().1.notes.len();
    assert!(count <= 256, "{count} notes");
}

#[tokio::test(start_paused = true)]
async fn a_token_that_was_taken_offline_costs_no_more_than_its_quote_whatever_is_paid_meanwhile() {
    for (amount, is_locked, spends) in
        [(5000, false, true), (5000, true, true), (323, true, true), (4098, true, false)]
    {
        let world = World::with_fee(1, 2);
        let (network, mut payer) = (world.honest(), Member::funded(&world, 100_000).await);
        let mut payee = Member::funded(&world, 100_000).await;
        let token = match is_locked {
            true => AnyToken::Locked(
                payer.lock(&network, Amount(amount), payee.payee().unwrap()).await.unwrap().1,
            ),
            false => AnyToken::Open(payer.send(Amount(amount)).unwrap().1),
        };
        let quote = payee.quote_receive(&token).unwrap();
        match &token {
            AnyToken::Locked(token) => payee.accept_offline(token).unwrap(),
            AnyToken::Open(token) => payee.receive_offline(token).unwrap(),
        };
        if spends {
            let all = payee.holds().spendable;
            payee.send(all).unwrap();
        }
        let fee = payee.resume(&network).await.unwrap()[0].fee;
        assert!(fee <= quote, "{amount} cost {fee}, and not {quote}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lock_that_a_restore_brings_back_shows_its_fee() {
    let world = World::with_fee(1, 2);
    let (mut alice, payee) =
        (Member::funded(&world, 1000).await, Member::new(&world).payee().unwrap());
    let (lock, _) = alice.lock(&world.honest(), Amount(7), payee).await.unwrap();
    let heir = crate::restores::restored(&world, alice.seed(), None).await;
    assert_eq!([lock.fee, heir.history(1).unwrap()[0].fee], [Amount(6); 2]);
}
