//! Each payout has an account of its own, which the words find and a deposit can use.

use std::collections::BTreeSet;

use harbormint_protocol::Amount;
use harbormint_reserve::Accounts;

use crate::{
    Member,
    fake::{Call, World},
    restores::restored,
};

/// A member with 900 in notes, and 50, 30 and 20 in payout accounts.
async fn paid_thrice(world: &std::sync::Arc<World>) -> Member {
    let mut alice = Member::funded(world, 1000).await;
    let own = alice.address();
    for amount in [50, 30, 20] {
        alice.redeem(&world.honest(), Amount(amount), own).await.unwrap();
    }
    alice
}

#[tokio::test(start_paused = true)]
async fn no_two_payouts_share_an_account_and_a_restore_finds_them_all() {
    let world = World::new(1);
    let alice = paid_thrice(&world).await;
    let accounts = alice.accounts().unwrap();
    for (address, amount) in accounts.iter().zip([0, 50, 30, 20]) {
        assert_eq!(world.reserve.balance(address.0).await, Ok(Amount(amount)));
    }
    let set =
        |member: &Member| member.accounts().unwrap().iter().map(|it| it.0).collect::<BTreeSet<_>>();
    let heir = restored(&world, alice.seed(), None).await;
    assert_eq!((set(&heir), set(&heir).len()), (set(&alice), 4));
}

#[tokio::test(start_paused = true)]
async fn a_deposit_uses_one_payout_account_or_all_and_a_larger_one_moves_nothing() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), paid_thrice(&world).await);
    world.state().transfers.clear();
    assert_eq!(alice.deposit(&network, Amount(101)).await.unwrap_err().code(), 602);
    alice.deposit(&network, Amount(25)).await.unwrap();
    assert_eq!(world.state().transfers.len(), 1);
    alice.deposit(&network, Amount(75)).await.unwrap();
    alice.prove(&world, 1000).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_claims_a_deposit_that_came_from_a_payout_account() {
    let world = World::new(1);
    let mut alice = paid_thrice(&world).await;
    world.state().stuck.push(Call::Attest);
    alice.deposit(&world.honest(), Amount(70)).await.unwrap_err();
    world.state().stuck.clear();
    let heir = restored(&world, alice.seed(), None).await;
    assert_eq!(heir.at_reserve(&world).await, 30);
    heir.prove(&world, 970).await;
}
