//! A payer's lock leaves its payee's words a way to it, so a final token outlasts the device that took it.

use harbormint_protocol::{Amount, LockedToken, PaymentRequest};
use harbormint_wallet::{
    Order, Progress,
    limits::{ABSENT_SLOTS_MIN, OPEN_SLOTS_MAX, SLOT_TAGS},
};

use crate::{Member, fake::World, restores::restored, spendable};

fn order() -> Order {
    Order { amount: Amount(16), ..Order::default() }
}

async fn pay(world: &std::sync::Arc<World>, request: &PaymentRequest) -> LockedToken {
    let mut payer = Member::funded(world, 20).await;
    let paid = payer.wallet.0.pay_in_person(&world.honest(), request).await.unwrap();
    let Progress::Done(lock) = paid else { panic!("{paid:?}") };
    assert_eq!(payer.holds().spendable, Amount(4));
    payer.locked_token(lock.number).unwrap()
}

#[tokio::test(start_paused = true)]
async fn unpaid_requests_leave_no_gap_that_a_restore_cannot_cross() {
    let world = World::new(1);
    let mut stall = Member::new(&world);
    for unpaid in [ABSENT_SLOTS_MIN + OPEN_SLOTS_MAX - 1, 63, 63, 63, 63] {
        (0..unpaid).for_each(|_| drop(stall.request_and_wait(order()).unwrap()));
        let mut waiting = stall.request_and_wait(order()).unwrap();
        let token = pay(&world, waiting.request().unwrap()).await;
        let _ = stall.wallet.0.accept_awaited(&mut waiting, &token).unwrap();
    }
    assert_eq!(restored(&world, stall.seed(), None).await.holds(), spendable(80));
}

#[tokio::test(start_paused = true)]
async fn a_restore_on_the_device_that_holds_a_final_token_counts_it_once() {
    let world = World::new(1);
    let mut stall = Member::funded(&world, 7).await;
    let mut waiting = stall.request_and_wait(order()).unwrap();
    let token = pay(&world, waiting.request().unwrap()).await;
    let _ = stall.wallet.0.accept_awaited(&mut waiting, &token).unwrap();
    stall.restore(&world.honest(), None).await.unwrap();
    assert_eq!(stall.holds(), spendable(23));
}

#[tokio::test(start_paused = true)]
async fn a_full_slot_stops_no_payment_and_the_token_brings_what_the_words_do_not() {
    let world = World::new(1);
    let stall = Member::new(&world);
    let (request, mut tokens) = (stall.request(order()).unwrap(), Vec::new());
    for _ in 0..=SLOT_TAGS {
        tokens.push(pay(&world, &request).await);
    }
    let mut heir = restored(&world, stall.seed(), None).await;
    assert_eq!(heir.holds(), spendable(16 * SLOT_TAGS));
    assert_eq!(heir.accept(&world.honest(), &tokens[0]).await.unwrap_err().code(), 718);
    heir.recover(&world.honest(), &tokens[0]).await.unwrap();
    heir.recover(&world.honest(), tokens.last().unwrap()).await.unwrap();
    assert_eq!(heir.holds(), spendable(16 * SLOT_TAGS + 16));
}
