//! A token pays once, whatever a payer does to devices that share words.

use harbormint_protocol::Amount;

use crate::{Member, fake::World, restores::restored, token};

/// A copy has the same counter for certain, as two restored devices have one time in 1,023.
#[tokio::test(start_paused = true)]
async fn a_token_pays_one_of_two_tills_that_stand_at_the_same_counter() {
    let world = World::new(1);
    let (network, paid) = (world.honest(), token(&world, &[0]));
    let mut first = restored(&world, &crate::words(), None).await;
    let mut second = first.copy();
    // The payer holds both requests until both are made.
    world.state().withheld.push(paid.notes[0].note.serial);
    for till in [&mut first, &mut second] {
        till.receive(&network, &paid).await.unwrap_err();
    }
    world.state().withheld.clear();
    assert!(first.resume(&network).await.unwrap()[0].failure().is_none());
    assert_eq!(second.resume(&network).await.unwrap()[0].failure().unwrap().code(), 201);
    restored(&world, first.seed(), None).await.prove(&world, 1).await;
}

#[tokio::test(start_paused = true)]
async fn one_payout_is_not_reported_by_two_copies() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (mut copy, address) = (alice.copy(), alice.address());
    alice.redeem(&network, Amount(30), address).await.unwrap();
    assert_eq!(copy.redeem(&network, Amount(30), address).await.unwrap_err().code(), 201);
}

/// Each series that is in use shows the guardians 100 more tags in every later restore.
#[tokio::test(start_paused = true)]
async fn a_till_that_meets_its_own_tag_stays_in_its_series() {
    let world = World::new(1);
    let (network, words) = (world.honest(), crate::words());
    let mut till = restored(&world, &words, None).await;
    let bait = token(&world, &[0]);
    world.state().withheld.push(bait.notes[0].note.serial);
    till.receive(&network, &bait).await.unwrap_err();
    till.receive(&network, &token(&world, &[1])).await.unwrap();
    world.state().withheld.clear();
    let series = |till: &Member| -> u64 {
        till.file()
            .query_row("SELECT next_counter >> 32 FROM wallet", (), |row| row.get(0))
            .unwrap()
    };
    let before = series(&till);
    till.resume(&network).await.unwrap();
    assert_eq!(series(&till), before);
    restored(&world, &words, None).await.prove(&world, 3).await;
}
