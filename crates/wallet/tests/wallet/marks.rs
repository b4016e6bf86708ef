//! A mark outlasts every store, and a closed key pays on no device.

use harbormint_protocol::Amount;
use harbormint_wallet::{Error, KeyUse, Mark, Progress, Recipient};

use crate::{
    Member,
    fake::World,
    many::payment,
    restores::{dies, restored},
    spendable,
};

fn mark(amount: u64) -> Mark {
    Mark { amount: Amount(amount), text: format!("mark {amount}") }
}

#[tokio::test(start_paused = true)]
async fn all_devices_find_the_same_marks_and_lose_no_money_by_them() {
    let world = World::new(1);
    let (ada, network) = (Member::funded(&world, 1000).await, world.honest());
    let image = ada.copy();
    for at in 0..10 {
        assert!(ada.add_mark(&network, ("list", at), &mark(at.into())).await.unwrap());
    }
    assert!(!image.add_mark(&network, ("list", 0), &mark(99)).await.unwrap());
    let heir = restored(&world, ada.seed(), None).await;
    assert!(!heir.add_mark(&network, ("list", 9), &mark(99)).await.unwrap());
    assert_eq!(heir.marks(&network, "list").await.unwrap(), Vec::from_iter((0..10).map(mark)));
    heir.prove(&world, 1000).await;
}

#[tokio::test(start_paused = true)]
async fn at_whatever_moment_its_closing_is_lost_a_key_is_either_closed_or_paid() {
    for moment in 0.. {
        let world = World::new(1);
        let (ada, network) = (Member::funded(&world, 1000).await, world.honest());
        let wage = payment(0, Recipient::Bearer, 30);
        let keys = [wage.label.key.clone()];
        let died = dies(&world, moment, ada.close_key(&network, &keys[0], &mark(30))).await;
        let heir = restored(&world, ada.seed(), None).await;
        assert_eq!(heir.holds(), spendable(1000));
        let (used, left) = match heir.pay_once(&network, &wage).await {
            Err(Error::KeyClosed(found)) => (KeyUse::Closed(found), 1000),
            Ok(Progress::Done(_)) if died => (KeyUse::Paid(Amount(30)), 970),
            other => panic!("{moment}: {other:?}"),
        };
        assert!(!heir.close_key(&network, &keys[0], &mark(1)).await.unwrap());
        assert_eq!(heir.uses_of(&network, &keys).await.unwrap(), [used]);
        assert_eq!(heir.holds().spendable, Amount(left));
        if !died {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_can_be_closed_at_a_mint_that_issues_no_notes() {
    let world = World::new(1);
    let (ada, network) = (Member::funded(&world, 1000).await, world.honest());
    world.state().closed_with = Some(Amount(1000));
    assert!(ada.close_key(&network, "rent", &mark(30)).await.unwrap());
    assert_eq!(ada.marks(&network, "rent").await.unwrap(), [mark(30)]);
    world.pay_out().await;
    assert_eq!(ada.holds().spendable.0 + ada.at_reserve(&world).await, 1000);
}
