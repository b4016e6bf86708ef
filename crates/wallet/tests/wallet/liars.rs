//! Promise 7: a gateway can delay a wallet, and can do nothing worse.

use std::time::Duration;

use harbormint_protocol::{Amount, Token};
use harbormint_wallet::{Balance, Error, Party};
use tokio::time::Instant;

use crate::{
    Member,
    fake::{Conduct, Conduct::*, World},
    spendable, token,
};

const LIARS: [Conduct; 6] = [Stalls, Denies, OrdersAndDenies, ColludesWithF, Alters, Replays];

#[tokio::test(start_paused = true)]
async fn the_wallet_goes_past_each_liar() {
    let world = World::new(1);
    for liar in LIARS {
        // A new network each time, since one remembers which route answered.
        let network = || world.network(&[liar, liar, Honest], Honest);
        let mut alice = Member::new(&world);
        let (address, whole) = (alice.address(), token(&world, &[2, 3]));
        let half = Token { notes: whole.notes[..1].to_vec(), ..whole.clone() };
        alice.faucet(&network(), Amount(50)).await.unwrap();
        alice.deposit(&network(), Amount(50)).await.unwrap();
        alice.redeem(&network(), Amount(20), address).await.unwrap();
        assert_eq!(alice.overtaken_by(&network()).await, 0, "{liar:?}");
        assert!(alice.check_held(&network()).await.unwrap().is_none(), "{liar:?}");
        Member::new(&world).receive(&network(), &half).await.unwrap();
        assert_eq!(alice.receive(&network(), &whole).await.unwrap_err().code(), 201);
        alice.prove(&world, 30 + 8).await;
    }
}

#[tokio::test(start_paused = true)]
async fn with_only_liars_the_notes_stay_locked_until_the_truth_is_known() {
    let world = World::new(1);
    for liar in LIARS {
        let mut alice = Member::funded(&world, 9).await;
        let address = alice.address();
        let unknown = alice.redeem(&world.network(&[liar], Honest), Amount(5), address).await;
        assert_eq!(unknown.unwrap_err().waits_for(), Some(Party::Mint), "{liar:?}");
        assert_eq!(alice.holds(), Balance { pending: Amount(5), ..spendable(4) });

        // Whatever it said, the liar has the request and can have it ordered at any time.
        let kept = world.state().seen.last().unwrap().clone();
        world.order(kept).unwrap();
        let alice = alice.restart();
        alice.resume(&world.honest()).await.unwrap();
        assert_eq!(alice.at_reserve(&world).await, 5);
        alice.prove(&world, 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_unsigned_no_from_the_reserve_does_not_end_a_deposit() {
    let world = World::new(1);
    let mut alice = Member::new(&world);
    alice.faucet(&world.honest(), Amount(50)).await.unwrap();
    let unknown = alice.deposit(&world.network(&[Honest], OrdersAndDenies), Amount(50)).await;
    assert_eq!(unknown.unwrap_err().waits_for(), Some(Party::Reserve));
    alice.resume(&world.honest()).await.unwrap();
    alice.prove(&world, 50).await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_party_is_waited_for_once_and_holds_up_no_other() {
    let world = World::new(1);
    let mut shop = Member::new(&world);
    let reserve_down = world.network(&[Honest], Stalls);
    for _ in 0..3 {
        shop.faucet(&reserve_down, Amount(1)).await.unwrap_err();
        shop.receive_offline(&token(&world, &[0])).unwrap();
    }
    let start = Instant::now();
    assert_eq!(shop.resume(&reserve_down).await.unwrap().len(), 3);
    assert!(start.elapsed() < reserve_down.timeout + Duration::from_secs(1));
    assert_eq!(shop.holds(), spendable(3));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_payouts_is_named_at_once_and_holds_up_only_the_redemption() {
    let world = World::new(1);
    let (mut alice, began) = (Member::funded(&world, 9).await, Instant::now());
    let (address, full) = (alice.address(), world.network(&[Backlogged, Backlogged], Honest));
    let waits = alice.redeem(&full, Amount(5), address).await.unwrap_err();
    assert!(matches!(waits.delay(), Some(Error::PayoutsBacklogged)), "{waits:?}");
    assert!(alice.resume(&full).await.unwrap().is_empty());
    alice.receive(&full, &token(&world, &[3])).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(3));

    alice.resume(&world.network(&[Backlogged, Honest], Honest)).await.unwrap();
    assert_eq!(alice.at_reserve(&world).await, 5);
    alice.prove(&world, 4 + 8).await;
}
