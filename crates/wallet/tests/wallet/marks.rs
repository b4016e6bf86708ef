//! A request that was paid offline is not paid again by any device with the same words.

use std::sync::Arc;

use harbormint_protocol::{Amount, PaymentRequest, Token};
use harbormint_transport::proxy::Proxy;
use harbormint_wallet::{AnyToken, Error, Kind, Order, Status};

use crate::{Member, fake::World, notices::others_restore, restores::restored};

/// A payer, its payee, the request for 8, and the token as the payee reads it.
pub async fn paid_offline(world: &Arc<World>) -> (Member, Member, PaymentRequest, Token) {
    let (mut alice, bob) = (Member::funded(world, 100).await, Member::new(world));
    let request = bob.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
    let (payment, token) =
        alice.pay_by_token(&request, &Proxy::default()).unwrap().saved().unwrap();
    assert_eq!(alice.token(payment.number).unwrap().to_string(), token.to_string());
    (alice, bob, request, token.to_string().parse().unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_request_that_was_paid_offline_is_not_paid_again_after_a_restore() {
    for others in [0, 700] {
        let world = World::new(1);
        let (alice, mut bob, request, token) = paid_offline(&world).await;
        others_restore(&world, others);
        bob.receive_offline(&token).unwrap();
        let mut bob = bob.restart();
        bob.resume(&world.honest()).await.unwrap();
        others_restore(&world, others);
        let another = bob.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
        for _ in 0..2 {
            let heir = restored(&world, alice.seed(), None).await;
            for _ in 0..2 {
                let Err(Error::PaidBefore(first)) = heir.check_payable(&request, &Proxy::default())
                else {
                    panic!("payable again");
                };
                assert_eq!(
                    (first.number, first.kind, first.status),
                    (2, Kind::Send, Status::Spent)
                );
            }
            heir.check_payable(&another, &Proxy::default()).unwrap();
            assert_eq!(heir.holds(), crate::spendable(92));
        }
        assert_eq!(bob.overtaken_by(&world.honest()).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_token_came_back_is_paid_after_a_restore() {
    for takes_back in [false, true] {
        let world = World::new(1);
        let (mut alice, mut bob, request, token) = paid_offline(&world).await;
        if takes_back {
            alice.receive(&world.honest(), &token).await.unwrap();
        }
        let mut heir = restored(&world, alice.seed(), None).await;
        bob.receive(&world.honest(), &token).await.unwrap_err();
        heir.read_notices(&world.honest()).await.unwrap();
        heir.check_payable(&request, &Proxy::default()).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_image_does_not_pay_the_request_that_its_original_has_paid_offline() {
    let world = World::new(1);
    let (mut alice, mut bob) = (Member::funded(&world, 100).await, Member::new(&world));
    let request = bob.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
    let mut image = alice.copy();
    let (_, token) = alice.pay_by_token(&request, &Proxy::default()).unwrap().saved().unwrap();
    bob.receive(&world.honest(), &token).await.unwrap();
    image.read_notices(&world.honest()).await.unwrap();
    assert_eq!(image.check_payable(&request, &Proxy::default()).unwrap_err().code(), 731);
}

#[tokio::test(start_paused = true)]
async fn a_mark_outlasts_pasting_and_a_damaged_one_spoils_no_token() {
    let (.., token) = paid_offline(&World::new(1)).await;
    let mark_in = |text: &str| match text.parse().unwrap() {
        AnyToken::Open(token) => token.mark,
        AnyToken::Locked(_) => panic!("it is not locked"),
    };
    let text = token.to_string();
    let (code, _) = text.split_once('-').unwrap();
    let wrapped: String = text.chars().flat_map(|c| [c, '\n', '>', ' ']).collect();
    for pasted in [text.to_uppercase(), wrapped, format!("[{code}](https://a.example/#{text}).")] {
        assert_eq!(mark_in(&pasted), token.mark);
    }
    for pasted in [code, &text[..text.len() - 1], &format!("{code} - thanks for the café, Bob")] {
        assert_eq!(mark_in(pasted), None);
    }
}
