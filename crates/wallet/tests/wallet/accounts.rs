//! Each payout has an account of its own, which the words find and a deposit can use.

use std::collections::BTreeSet;

use harbormint_protocol::Amount;
use harbormint_reserve::Accounts;

use crate::{
    Member,
    fake::{Call, Conduct, World},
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

#[tokio::test(start_paused = true)]
async fn an_overtaken_device_finds_the_accounts_that_the_other_has_redeemed_to() {
    let world = World::new(1);
    let (network, alice) = (world.honest(), Member::funded(&world, 100).await);
    let mut heir = restored(&world, alice.seed(), None).await;
    heir.redeem(&network, Amount(8), alice.address()).await.unwrap();
    alice.read_notices(&network).await.unwrap();
    assert!(alice.may_lack_accounts().unwrap() && alice.accounts().unwrap().len() == 1);
    alice.find_accounts(&network).await.unwrap();
    assert_eq!(alice.accounts().unwrap(), heir.accounts().unwrap());
    heir.prove(&world, 92).await;
}

#[tokio::test(start_paused = true)]
async fn redeemed_money_is_transferred_once_although_the_answer_is_lost() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (own, bob) = (alice.address(), Member::new(&world));
    for amount in [30, 70] {
        alice.redeem(&network, Amount(amount), own).await.unwrap();
    }
    let mint = harbormint_protocol::Address(world.dealt.federation.account());
    assert!(alice.transfer(&network, Amount(1), mint).await.is_err());
    let lying = world.network(&[Conduct::Honest], Conduct::OrdersAndDenies);
    let unanswered = alice.transfer(&lying, Amount(10), bob.address()).await.unwrap();
    assert_eq!(unanswered.code(), Some(722));
    alice.resume(&network).await.unwrap();
    assert_eq!(bob.at_reserve(&world).await, 10);
    let all = alice.transferable(&network).await.unwrap();
    assert_eq!(alice.transfer(&network, all, bob.address()).await.unwrap().code(), None);
    assert_eq!([alice.at_reserve(&world).await, bob.at_reserve(&world).await], [0, 100]);
    assert_eq!(alice.transferable(&network).await.unwrap_err().code(), 602);
}
