//! A lost device's last request may be ordered during a restore, which must find its notes or say so.

use std::{pin::pin, sync::Arc};

use harbormint_protocol::{Amount, Request};
use harbormint_wallet::{Kind, Status};

use crate::{
    Member,
    fake::{
        Call,
        Conduct::{BacksOverstater, Honest, Lags, Overstates, Stalls, Trails},
        World,
    },
    restores::dies,
    spendable,
};

/// A phone is lost while a gateway holds its claim of a deposit of 100. Returns that, and the heir.
async fn lost_amid_a_deposit(world: &Arc<World>) -> (Arc<Request>, Member) {
    let mut phone = Member::new(world);
    phone.faucet(&world.honest(), Amount(100)).await.unwrap();
    world.state().stuck.push(Call::Submit);
    phone.deposit(&world.honest(), Amount(100)).await.unwrap_err();
    world.state().stuck.clear();
    let claim = world.state().seen.last().unwrap().clone();
    (claim, Member::with_seed(world, phone.seed()))
}

/// Restores while `request` is ordered at this moment, if there are so many, and again if that fails.
async fn restore_around(
    world: &Arc<World>,
    heir: &mut Member,
    request: Arc<Request>,
    moment: usize,
) -> bool {
    // By the second route the restore goes on after the call that is held up.
    let network = world.network(&[Honest, Honest], Honest);
    let said = {
        let mut restoring = pin!(heir.restore(&network, None));
        if !dies(world, moment, &mut restoring).await {
            return false;
        }
        world.order(request).unwrap();
        world.state().stuck.clear();
        restoring.await
    };
    if said.is_err() {
        heir.restore(&network, None).await.unwrap();
    }
    true
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_succeed_without_the_change_of_a_request_that_is_ordered_meanwhile() {
    let world = World::new(1);
    for moment in 0.. {
        let mut phone = Member::funded(&world, 20).await;
        let (address, mut heir) = (phone.address(), Member::with_seed(&world, phone.seed()));
        assert!(dies(&world, 0, phone.redeem(&world.honest(), Amount(3), address)).await);
        let request = world.state().seen.last().unwrap().clone();
        if !restore_around(&world, &mut heir, request, moment).await {
            break;
        }
        world.pay_out().await;
        let paid = heir.at_reserve(&world).await;
        assert_eq!(heir.holds(), spendable(20 - paid), "at moment {moment}");
    }
}

/// "Spent" takes f+1 guardians and "no record" t, so with one cheat both can be said of one request.
#[tokio::test(start_paused = true)]
async fn guardians_that_are_behind_do_not_make_a_restore_succeed_without_a_requests_change() {
    let world = World::new(1);
    let (network, mut phone) = (world.honest(), Member::funded(&world, 20).await);
    let (address, mut heir) = (phone.address(), Member::with_seed(&world, phone.seed()));
    assert!(dies(&world, 0, phone.redeem(&network, Amount(3), address)).await);
    let request = world.state().seen.last().unwrap().clone();
    let spent = world.state().spent.clone();
    let records = world.state().records.clone();
    world.state().stale = (spent, records);
    world.order(request).unwrap();

    let said = heir.restore(&world.network(&[Lags, Honest], Honest), None).await;
    assert_eq!(said.unwrap().amount, Amount(17));
    heir.prove(&world, 17).await;
}

#[tokio::test(start_paused = true)]
async fn neither_a_false_position_nor_a_busy_mint_stalls_a_restore() {
    for routes in [&[Overstates][..], &[BacksOverstater, Honest], &[Trails]] {
        let world = World::new(1);
        let mut phone = Member::funded(&world, 20).await;
        let (address, mut heir) = (phone.address(), Member::with_seed(&world, phone.seed()));
        phone.redeem(&world.honest(), Amount(20), address).await.unwrap();
        let said = heir.restore(&world.network(routes, Honest), None).await;
        assert!(said.is_ok(), "{routes:?}: {said:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_succeed_without_a_deposit_that_a_lost_device_claims_meanwhile() {
    let world = World::new(1);
    for moment in 0.. {
        let (claim, mut heir) = lost_amid_a_deposit(&world).await;
        if !restore_around(&world, &mut heir, claim, moment).await {
            break;
        }
        assert_eq!(heir.holds(), spendable(100), "at moment {moment}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_second_restore_that_finishes_the_deposit_of_the_first() {
    let world = World::new(1);
    for moment in 0.. {
        let (claim, mut heir) = lost_amid_a_deposit(&world).await;
        world.state().stuck.push(Call::Attest);
        heir.restore(&world.honest(), None).await.unwrap_err();
        world.state().stuck.clear();
        if !restore_around(&world, &mut heir, claim, moment).await {
            break;
        }
        assert_eq!(heir.holds(), spendable(100), "at moment {moment}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_does_not_succeed_without_the_change_of_a_request_that_overtakes_the_first()
 {
    for moment in 0.. {
        let world = World::new(1);
        let mut phone = Member::funded(&world, 20).await;
        let (address, mut heir) = (phone.address(), Member::with_seed(&world, phone.seed()));
        assert!(dies(&world, 0, phone.redeem(&world.honest(), Amount(3), address)).await);
        let request = world.state().seen.last().unwrap().clone();
        world.state().stuck.push(Call::Submit);
        heir.restore(&world.honest(), None).await.unwrap_err();
        if !restore_around(&world, &mut heir, request, moment).await {
            break;
        }
        assert_eq!(heir.holds(), spendable(17), "at moment {moment}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_that_finds_the_notes_of_a_pending_deposit_does_not_say_it_lacks_them() {
    let world = World::new(1);
    let (claim, mut heir) = lost_amid_a_deposit(&world).await;
    world.state().stuck.push(Call::Attest);
    heir.restore(&world.honest(), None).await.unwrap_err();
    world.state().stuck.clear();
    world.order(claim).unwrap();
    heir.restore(&world.honest(), None).await.unwrap();
    heir.prove(&world, 100).await;
}

#[tokio::test(start_paused = true)]
async fn a_deposit_that_a_lost_device_claims_while_the_reserve_is_silent_is_not_passed_over() {
    let world = World::new(1);
    let (claim, mut heir) = lost_amid_a_deposit(&world).await;
    heir.restore(&world.network(&[Honest], Stalls), None).await.unwrap_err();
    world.order(claim).unwrap();
    let ended = heir.resume(&world.honest()).await.unwrap();
    let is_told = ended.iter().any(|op| op.status == Status::Elsewhere);
    assert!(is_told, "the restore has ended without a word of the deposit");
    heir.restore(&world.honest(), None).await.unwrap();
    heir.prove(&world, 100).await;
}

#[tokio::test(start_paused = true)]
async fn a_deposit_that_the_search_has_found_claimed_is_not_taken_up_once_the_reserve_answers() {
    let world = World::new(1);
    let mut phone = Member::funded(&world, 100).await;
    let (_, paid) = phone.send(Amount(30)).unwrap();
    Member::new(&world).receive(&world.honest(), &paid).await.unwrap();
    let mut heir = Member::with_seed(&world, phone.seed());
    heir.restore(&world.network(&[Honest], Stalls), None).await.unwrap_err();
    let ended = heir.resume(&world.honest()).await.unwrap();
    assert_eq!(ended.iter().map(|op| op.kind).collect::<Vec<_>>(), [Kind::FindDeposits]);
}
