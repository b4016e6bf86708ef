//! What the ledger cannot tell a wallet. Each test ends with what should hold, and does not.

use harbormint_known_bug::fails;
use harbormint_protocol::Amount;
use harbormint_transport::proxy::Proxy;
use harbormint_wallet::{Order, Progress, Status};

use crate::{
    Member,
    copies::pays_with_new_money,
    fake::{Call, World},
    notices::others_restore,
    restores::restored,
    takeovers::{pay, request_for},
    token,
};

#[tokio::test(start_paused = true)]
async fn a_request_that_was_paid_offline_is_not_paid_again_after_a_restore() {
    let world = World::new(1);
    let (mut alice, mut bob) = (Member::funded(&world, 100).await, Member::new(&world));
    let request = bob.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
    let (_, token) = alice.pay_by_token(&request, &Proxy::default()).unwrap().saved().unwrap();
    bob.receive(&world.honest(), &token).await.unwrap();
    let heir = restored(&world, alice.seed(), None).await;
    let again = heir.check_payable(&request, &Proxy::default());
    fails(255, "payable again", || assert!(again.is_err(), "payable again"));
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_device_doubts_no_token_that_was_claimed_before() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (payment, token) = alice.send(Amount(8)).unwrap();
    Member::new(&world).receive(&network, &token).await.unwrap();
    restored(&world, alice.seed(), None).await;
    alice.read_notices(&network).await.unwrap();
    let status = alice.operation(payment.number).unwrap().unwrap().status;
    fails(255, "Overtaken", || assert_eq!(status, Status::Spent));
}

#[tokio::test(start_paused = true)]
async fn a_disk_image_does_not_show_what_its_original_has_paid_offline() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let image = alice.copy();
    Member::new(&world).receive(&network, &alice.send(Amount(8)).unwrap().1).await.unwrap();
    image.read_notices(&network).await.unwrap();
    image.look_for_copy(&network).await.unwrap();
    fails(255, "too much", || assert!(image.holds().spendable <= Amount(92), "too much"));
}

#[tokio::test(start_paused = true)]
async fn an_image_whose_next_tag_was_left_free_does_not_pay_again() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (mut image, void) = (alice.copy(), token(&world, &[3]));
    world.state().spent.insert(void.notes[0].note.serial.ledger_key());
    alice.receive(&network, &void).await.unwrap_err();
    let request = pays_with_new_money(&world, &mut alice).await;
    let again = image.pay_in_person(&network, &request).await;
    fails(547, "paid again", || assert!(!matches!(again, Ok(Progress::Done(_))), "paid again"));
}

#[tokio::test(start_paused = true)]
async fn a_device_that_has_missed_a_restores_notice_does_not_pay_the_same_request() {
    for is_in_flight in [false, true] {
        let world = World::new(1);
        let (network, mut phone) = (world.honest(), Member::new(&world));
        let (mut heir, request) =
            (restored(&world, phone.seed(), None).await, request_for(&world, 8));
        if is_in_flight {
            phone.receive(&network, &token(&world, &[3])).await.unwrap();
            world.state().stuck.push(Call::Submit);
            assert_eq!(pay(&world, &mut phone, &request).await, Some(722));
            world.state().stuck.clear();
        }
        others_restore(&world, 300);
        heir.receive(&network, &token(&world, &[3])).await.unwrap();
        assert_eq!(pay(&world, &mut heir, &request).await, None);
        others_restore(&world, 300);
        if !is_in_flight {
            phone.read_notices(&network).await.unwrap();
            phone.receive(&network, &token(&world, &[3])).await.unwrap();
            pay(&world, &mut phone, &request).await;
        }
        phone.resume(&network).await.unwrap();
        fails(640, "paid again", || assert_eq!(phone.holds().spendable, Amount(8), "paid again"));
    }
}
