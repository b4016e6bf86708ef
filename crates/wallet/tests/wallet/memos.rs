//! The words alone find a locked payment, and its memo tells the guardians nothing.

use std::collections::BTreeSet;

use harbormint_protocol::{Amount, Inputs};
use harbormint_wallet::{Balance, Kind, RestoreStep};

use crate::{
    Member,
    fake::{Conduct::*, World},
    restores::restored,
    spendable, token,
};

#[tokio::test(start_paused = true)]
async fn the_words_alone_bring_back_the_unclaimed_locked_payments() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let (mut bob, carol) = (Member::new(&world), Member::new(&world));
    let (_, claimed) = alice.lock(&network, Amount(100), bob.payee().unwrap()).await.unwrap();
    let (_, lost) = alice.lock(&network, Amount(400), carol.payee().unwrap()).await.unwrap();
    bob.accept(&network, &claimed).await.unwrap();

    // The first route has guardians that are behind say that there is no memo.
    let mut heir = Member::with_seed(&world, alice.seed());
    for routes in [&[Forgets, Honest][..], &[Honest]] {
        heir.restore(&world.network(routes, Honest), None).await.unwrap();
        assert_eq!(heir.holds(), Balance { unclaimed: Amount(400), ..spendable(500) });
    }
    assert_eq!(heir.locked_token(3).unwrap(), lost);
}

#[tokio::test(start_paused = true)]
async fn a_lock_with_no_memo_is_reported_and_found_by_its_payees_address() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let payee = Member::new(&world).payee().unwrap();
    alice.lock(&network, Amount(400), payee).await.unwrap();
    world.state().memos.clear();

    let mut heir = Member::with_seed(&world, alice.seed());
    for (paid, untraced) in [(None, 400), (Some(payee), 0), (None, 0)] {
        let restore = heir.restore(&network, paid).await.unwrap();
        assert_eq!(
            restore.kind,
            Kind::Restore(RestoreStep::Reissuing { untraced: Amount(untraced) })
        );
        assert_eq!(heir.holds().unclaimed, Amount(400 - untraced));
    }
}

#[tokio::test(start_paused = true)]
async fn every_request_in_the_shape_of_a_lock_has_a_memo_and_no_two_are_alike() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 10_000).await);
    let payee = Member::new(&world).payee().unwrap();
    world.state().seen.clear();
    for _ in 0..2 {
        alice.receive(&network, &token(&world, &[4])).await.unwrap();
        alice.lock(&network, Amount(16), payee).await.unwrap();
    }
    let mut pieces = BTreeSet::new();
    for request in world.state().seen.clone() {
        let Inputs::WithMemo(_, _, memo) = request.inputs else { panic!("{request:?}") };
        pieces.extend(memo.0.chunks(8).map(Vec::from));
    }
    assert_eq!(pieces.len(), 4 * 7);
    assert!(payee.key.encode().0.chunks(8).all(|piece| !pieces.contains(piece)));
    assert_eq!(restored(&world, alice.seed(), None).await.holds().unclaimed, Amount(32));
}
