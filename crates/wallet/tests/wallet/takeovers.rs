//! Of the devices before and after a restore, only one pays a request.

use std::{pin::pin, sync::Arc};

use harbormint_protocol::{Amount, PaymentRequest};
use harbormint_transport::proxy::Proxy;
use harbormint_wallet::Order;

use crate::{
    Member,
    fake::{
        Call,
        Conduct::{Honest, Stalls},
        World,
    },
    migration::upgraded,
    notices::others_restore,
    restores::{dies, restored},
    token,
};

pub fn request_for(world: &World, amount: u64) -> PaymentRequest {
    Member::new(world).request(Order { amount: Amount(amount), ..Order::default() }).unwrap()
}

/// Pays as the command line does, and returns the error's code.
pub async fn pay(world: &Arc<World>, payer: &mut Member, request: &PaymentRequest) -> Option<u16> {
    payer.read_notices(&world.honest()).await.unwrap();
    let paid = payer.pay_in_person(&world.honest(), request).await;
    paid.map_or_else(|error| Some(error.code()), |progress| progress.code())
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_paid_during_a_restore_is_not_paid_again() {
    let world = World::new(1);
    let (network, request) = (world.network(&[Honest, Honest], Honest), request_for(&world, 1));
    for moment in (0..).step_by(5) {
        let mut phone = Member::funded(&world, 3).await;
        let mut heir = Member::with_seed(&world, phone.seed());
        let first = {
            let mut restoring = pin!(heir.restore(&network, None));
            if !dies(&world, moment, &mut restoring).await {
                break;
            }
            let first = pay(&world, &mut phone, &request).await;
            let _ = restoring.await;
            first
        };
        let again = heir.check_payable(&request, &Proxy::default()).err().map(|it| it.code());
        let codes = [first, again];
        assert!([[None, Some(731)], [Some(727), None]].contains(&codes), "{codes:?} at {moment}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_new_money_pays_while_a_restore_is_unfinished() {
    let world = World::new(1);
    let (network, mut phone) = (world.honest(), Member::funded(&world, 100).await);
    let (mut heir, request) = (Member::with_seed(&world, phone.seed()), request_for(&world, 64));
    world.state().stuck.push(Call::Submit);
    heir.restore(&network, None).await.unwrap_err();
    world.state().stuck.clear();
    phone.receive(&network, &token(&world, &[6])).await.unwrap();
    assert_eq!(pay(&world, &mut phone, &request).await, None);

    let mut heir = heir.restart();
    heir.resume(&network).await.unwrap();
    world.state().stuck.push(Call::Find);
    assert_eq!(pay(&world, &mut heir, &request).await, Some(721));
    world.state().stuck.clear();
    assert_eq!(heir.pay_in_person(&network, &request).await.unwrap_err().code(), 731);
    assert_eq!(pay(&world, &mut heir, &request_for(&world, 100)).await, None);
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_that_found_nothing_one_device_pays_and_for_its_quote() {
    for (fee, heir_is_first) in [(0, false), (0, true), (1, false), (1, true)] {
        let world = World::with_fee(1, fee);
        let (network, mut phone) = (world.honest(), Member::new(&world));
        let (mut heir, request) =
            (restored(&world, phone.seed(), None).await, request_for(&world, 2));
        for device in [&mut phone, &mut heir] {
            device.faucet(&network, Amount(2000)).await.unwrap();
            device.deposit(&network, Amount(2000)).await.unwrap();
        }
        let [first, second] =
            if heir_is_first { [&mut heir, &mut phone] } else { [&mut phone, &mut heir] };
        let quote = first.quote_pay(&request, &Proxy::default()).unwrap();
        let left = first.holds().spendable.0 - 2 - quote.0;
        assert_eq!(pay(&world, first, &request).await, None);
        assert_eq!(first.holds().spendable.0, left);
        let again = pay(&world, second, &request).await;
        assert_eq!(again, Some(if heir_is_first { 727 } else { 731 }));
        assert_eq!(pay(&world, &mut heir, &request_for(&world, 999)).await, None);
        assert_eq!(world.state().notices.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_wallet_does_not_skip_the_notice_of_the_device_after_it() {
    let world = World::new(1);
    let (network, mut phone) = (world.honest(), Member::new(&world));
    others_restore(&world, 1);
    phone.read_notices(&network).await.unwrap();
    let (mut heir, request) = (restored(&world, phone.seed(), None).await, request_for(&world, 8));
    heir.receive(&network, &token(&world, &[3])).await.unwrap();
    others_restore(&world, 300);
    assert_eq!(pay(&world, &mut heir, &request).await, None);
    others_restore(&world, 300);
    phone.read_notices(&network).await.unwrap();
    phone.receive(&network, &token(&world, &[3])).await.unwrap();
    assert_eq!(pay(&world, &mut phone, &request).await, Some(727));
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_an_earlier_release_restored_learns_of_the_claimed_locks() {
    let world = World::new(1);
    let (mut phone, mut stall) = (Member::funded(&world, 100).await, Member::new(&world));
    let request = stall.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
    assert_eq!(pay(&world, &mut phone, &request).await, None);
    let paid = phone.locked_token(phone.last_number().unwrap()).unwrap();
    stall.accept(&world.honest(), &paid).await.unwrap();
    let heir = restored(&world, phone.seed(), None).await;
    let forget = "DELETE FROM operations WHERE number IN (SELECT operation FROM locked_tokens);
        DELETE FROM locked_tokens;";
    heir.file().execute_batch(forget).unwrap();

    let (mut heir, began) = (upgraded(heir), tokio::time::Instant::now());
    world.state().stuck.push(Call::Find);
    heir.read_notices(&world.honest()).await.unwrap();
    assert!(began.elapsed().is_zero(), "it has searched unasked");
    world.state().stuck.clear();
    assert_eq!(pay(&world, &mut heir, &request).await, Some(731));
    assert_eq!(pay(&world, &mut heir, &request_for(&world, 92)).await, None);
    assert_eq!(world.state().notices.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn past_a_silent_gateway_only_the_new_device_pays_a_request() {
    let world = World::new(1);
    let network = world.network(&[Stalls, Honest], Honest).with_fallbacks_after(1);
    let mut phone = Member::new(&world);
    let (mut heir, request) = (restored(&world, phone.seed(), None).await, request_for(&world, 8));
    for device in [&mut phone, &mut heir] {
        device.receive(&world.honest(), &token(&world, &[4])).await.unwrap();
    }
    let before = phone.pay_in_person(&network, &request_for(&world, 8)).await.unwrap();
    assert_eq!([before.code(), pay(&world, &mut heir, &request).await], [None, None]);
    assert_eq!(phone.read_notices(&network).await.unwrap_err().code(), 721);
    assert_eq!(phone.pay_in_person(&network, &request).await.unwrap_err().code(), 727);
}

#[tokio::test(start_paused = true)]
async fn two_devices_that_were_restored_empty_do_not_both_pay_a_request_at_once() {
    let world = World::new(1);
    let (network, request, phone) = (world.honest(), request_for(&world, 8), Member::new(&world));
    let mut one = restored(&world, phone.seed(), None).await;
    let mut other = restored(&world, phone.seed(), None).await;
    for device in [&mut one, &mut other] {
        device.receive(&network, &token(&world, &[3])).await.unwrap();
    }
    let codes = tokio::join!(pay(&world, &mut one, &request), pay(&world, &mut other, &request));
    assert!(matches!(codes, (Some(727 | 731), _) | (_, Some(727 | 731))), "{codes:?}");
}

#[tokio::test(start_paused = true)]
async fn nor_if_one_searches_while_the_others_lock_is_under_way() {
    let world = World::new(1);
    let (network, request, phone) = (world.honest(), request_for(&world, 8), Member::new(&world));
    let mut one = restored(&world, phone.seed(), None).await;
    let mut other = restored(&world, phone.seed(), None).await;
    for device in [&mut one, &mut other] {
        device.receive(&network, &token(&world, &[3])).await.unwrap();
        device.read_notices(&network).await.unwrap();
    }
    // This change files the notice, so the lock is the only request of the payment.
    let (_, own) = one.wallet.send_fresh(&network, Amount(8)).await.unwrap().saved().unwrap();
    one.receive(&network, &own).await.unwrap();
    world.state().stuck.push(Call::Submit);
    assert_eq!(pay(&world, &mut one, &request).await, Some(722));
    world.state().stuck.clear();
    let again = other.pay_in_person(&network, &request).await;
    assert_eq!(again.err().map(|it| it.code()), Some(727));
}
