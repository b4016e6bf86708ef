//! What is stuck holds up nothing else.

use std::{sync::Arc, time::Duration};

use harbormint_protocol::Amount;
use harbormint_wallet::{Balance, Party};
use tokio::time::Instant;

use crate::{
    Member,
    fake::{Call, Conduct::*, World},
    restores::dies,
    spendable, token,
};

async fn reissues_a_later_token(world: &Arc<World>, mut shop: Member) {
    let before = shop.holds().spendable.0;
    shop.receive_offline(&token(world, &[3])).unwrap();
    shop.resume(&world.honest()).await.unwrap();
    assert_eq!((shop.holds().spendable.0, shop.pending().unwrap().len()), (before + 8, 1));
}

#[tokio::test(start_paused = true)]
async fn a_deposit_that_is_not_attested_does_not_keep_a_token_waiting() {
    let world = World::new(1);
    let (network, mut shop) = (world.honest(), Member::new(&world));
    world.state().stuck.push(Call::Attest);
    shop.faucet(&network, Amount(5)).await.unwrap();
    shop.deposit(&network, Amount(5)).await.unwrap_err();
    reissues_a_later_token(&world, shop).await;
}

#[tokio::test(start_paused = true)]
async fn a_search_that_is_not_answered_does_not_keep_a_token_waiting() {
    let world = World::new(1);
    let mut shop = Member::new(&world);
    world.state().stuck.push(Call::Find);
    shop.restore(&world.honest(), None).await.unwrap_err();
    reissues_a_later_token(&world, shop).await;
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_held_back_keeps_no_other_waiting() {
    let world = World::new(1);
    let (network, mut shop, bait) = (world.honest(), Member::new(&world), token(&world, &[0]));
    world.state().withheld.push(bait.notes[0].note.serial);
    shop.receive(&network, &bait).await.unwrap_err();
    assert!(dies(&world, 0, shop.receive(&network, &token(&world, &[1]))).await);
    shop.receive_offline(&token(&world, &[3])).unwrap();
    shop.resume(&network).await.unwrap();
    assert_eq!(shop.holds(), Balance { unconfirmed: Amount(1), ..spendable(10) });
}

#[tokio::test(start_paused = true)]
async fn a_restore_brings_back_the_notes_without_the_reserve_and_the_deposits_later() {
    let world = World::new(1);
    let mut lost = Member::funded(&world, 100).await;
    lost.faucet(&world.honest(), Amount(20)).await.unwrap();
    assert!(dies(&world, 2, lost.deposit(&world.honest(), Amount(20))).await);

    let mut heir = Member::with_seed(&world, lost.seed());
    let unfinished = heir.restore(&world.network(&[Honest], Stalls), None).await;
    assert_eq!(unfinished.unwrap_err().waits_for(), Some(Party::Reserve));
    assert_eq!(heir.holds(), spendable(100));
    heir.resume(&world.honest()).await.unwrap();
    heir.prove(&world, 120).await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_mint_is_not_waited_for_by_each_operation() {
    let world = World::new(1);
    let (down, mut shop) = (world.network(&[Stalls], Honest), Member::new(&world));
    shop.faucet(&down, Amount(20)).await.unwrap();
    for _ in 0..5 {
        shop.receive(&down, &token(&world, &[0])).await.unwrap_err();
        shop.receive_offline(&token(&world, &[0])).unwrap();
        shop.deposit(&down, Amount(1)).await.unwrap_err();
    }
    let start = Instant::now();
    assert!(shop.resume(&down).await.unwrap().is_empty());
    assert!(start.elapsed() < 2 * down.timeout + Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_deposit_that_is_deferred_is_not_blamed_on_payouts() {
    let world = World::new(1);
    let (mut alice, deferring) = (Member::new(&world), world.network(&[Defers], Honest));
    alice.faucet(&deferring, Amount(9)).await.unwrap();
    let waits = alice.deposit(&deferring, Amount(9)).await.unwrap_err();
    let why = waits.delay().unwrap().to_string();
    assert!(why.contains("the deposit's transfer") && !why.contains("redeem"), "{why}");
    alice.resume(&world.honest()).await.unwrap();
    alice.prove(&world, 9).await;
}
