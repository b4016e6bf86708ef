//! Of all the devices on one seed, only one pays a request. `scenarios.rs` has more.

use std::{pin::pin, sync::Arc};

use harbormint_protocol::{Amount, Inputs, PaymentRequest, Payout, Request, Tag, Terms, Token};
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{AnyToken, Cause, Error, Failure, Order, Progress, Status};

use crate::{
    Member,
    copies::pays_with_new_money,
    fake::{
        Call,
        Conduct::{Honest, Stalls},
        World,
    },
    migration::{upgraded, upgraded_amid_a_takeover},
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
        let codes = [first, pay(&world, &mut heir, &request).await];
        assert!(
            matches!(codes, [None, Some(731)] | [Some(201 | 712), None]),
            "{codes:?} at {moment}"
        );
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
        assert_eq!(again, Some(731));
        assert_eq!(pay(&world, &mut heir, &request_for(&world, 999)).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_wallet_does_not_pay_what_the_device_after_it_has() {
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
    assert_eq!(pay(&world, &mut phone, &request).await, Some(731));
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_an_earlier_release_restored_learns_of_the_claimed_locks() {
    for upgrade in [upgraded, upgraded_amid_a_takeover] {
        let world = World::new(1);
        let (mut phone, mut stall) = (Member::funded(&world, 100).await, Member::new(&world));
        let request = stall.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
        // Those releases paid a request with a lock in their series.
        let (_, paid) =
            phone.lock(&world.honest(), Amount(8), request.terms().payee).await.unwrap();
        stall.accept(&world.honest(), &paid).await.unwrap();
        let heir = restored(&world, phone.seed(), None).await;
        let forget = "DELETE FROM operations WHERE number IN (SELECT operation FROM locked_tokens);
            DELETE FROM locked_tokens;";
        heir.file().execute_batch(forget).unwrap();

        let (mut heir, began) = (upgrade(heir), tokio::time::Instant::now());
        world.state().stuck.push(Call::Find);
        heir.read_notices(&world.honest()).await.unwrap();
        assert!(began.elapsed().is_zero(), "it has searched unasked");
        world.state().stuck.clear();
        assert_eq!(pay(&world, &mut heir, &request).await, Some(731));
        assert_eq!(pay(&world, &mut heir, &request_for(&world, 92)).await, None);
        assert_eq!(world.state().notices.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn past_a_silent_gateway_only_one_device_pays_a_request() {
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
    assert_eq!(phone.pay_in_person(&network, &request).await.unwrap_err().code(), 731);
}

/// Two devices that were restored empty, and have each got the price of the request since.
async fn two_heirs() -> (Arc<World>, PaymentRequest, [Member; 2]) {
    let (world, seed) = (World::new(1), crate::words());
    let mut heirs = [restored(&world, &seed, None).await, restored(&world, &seed, None).await];
    for heir in &mut heirs {
        heir.receive(&world.honest(), &token(&world, &[3])).await.unwrap();
    }
    let request = request_for(&world, 8);
    (world, request, heirs)
}

#[tokio::test(start_paused = true)]
async fn two_devices_that_were_restored_empty_do_not_both_pay_a_request_at_once() {
    let (world, request, [mut one, mut other]) = two_heirs().await;
    let codes = tokio::join!(pay(&world, &mut one, &request), pay(&world, &mut other, &request));
    assert!(matches!(codes, (Some(731), None) | (None, Some(731))), "{codes:?}");
}

#[tokio::test(start_paused = true)]
async fn nor_if_one_searches_while_the_others_lock_is_under_way() {
    let (world, request, [mut one, mut other]) = two_heirs().await;
    let network = world.honest();
    world.state().submits_left = Some((1, false));
    assert_eq!(pay(&world, &mut one, &request).await, Some(722));
    world.state().submits_left = None;
    assert_eq!(pay(&world, &mut other, &request).await, None);
    assert_eq!(one.resume(&network).await.unwrap()[0].failure(), Some(Failure::PaidBefore));
    // It gets the other's token, to show to the payee.
    let Err(Error::PaidBefore(first)) = one.pay_in_person(&network, &request).await else {
        panic!()
    };
    let others = other.locked_token(other.last_number().unwrap()).unwrap();
    assert_eq!(one.locked_token(first.number).unwrap(), others);
    assert_eq!(one.holds().spendable, Amount(8));
}

#[tokio::test(start_paused = true)]
async fn an_image_whose_next_tag_was_left_free_does_not_pay_again() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (mut image, void) = (alice.copy(), token(&world, &[3]));
    world.state().spent.insert(void.notes[0].note.serial.ledger_key());
    alice.receive(&network, &void).await.unwrap_err();
    let request = pays_with_new_money(&world, &mut alice).await;
    assert_eq!(image.pay_in_person(&network, &request).await.unwrap_err().code(), 731);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_has_missed_a_restores_notice_does_not_pay_the_same_request() {
    for submits in [None, Some(0), Some(1)] {
        let world = World::new(1);
        let (network, mut phone) = (world.honest(), Member::new(&world));
        let (mut heir, request) =
            (restored(&world, phone.seed(), None).await, request_for(&world, 8));
        if let Some(submits) = submits {
            phone.receive(&network, &token(&world, &[3])).await.unwrap();
            world.state().submits_left = Some((submits, false));
            assert!(matches!(pay(&world, &mut phone, &request).await, Some(722 | 724)));
            world.state().submits_left = None;
        }
        others_restore(&world, 300);
        heir.receive(&network, &token(&world, &[3])).await.unwrap();
        assert_eq!(pay(&world, &mut heir, &request).await, None);
        others_restore(&world, 300);
        if submits.is_none() {
            phone.read_notices(&network).await.unwrap();
            phone.receive(&network, &token(&world, &[3])).await.unwrap();
            assert_eq!(pay(&world, &mut phone, &request).await, Some(731));
        }
        phone.resume(&network).await.unwrap();
        assert_eq!(phone.holds().spendable, Amount(8));
    }
}

/// Both devices may be lost at any moment of a payment, and the words alone must find every unit.
#[tokio::test(start_paused = true)]
async fn no_moment_of_a_payment_strands_money() {
    for (is_offline, stalls_own) in [(false, 0), (true, 0), (true, 5)] {
        for moment in 0.. {
            let world = World::new(1);
            let (network, mut ada) = (world.honest(), Member::funded(&world, 20).await);
            let mut stall = match stalls_own {
                0 => Member::new(&world),
                _ => Member::funded(&world, stalls_own).await,
            };
            let request = stall.request(Order { amount: Amount(7), ..Order::default() }).unwrap();
            let died = if is_offline {
                dies(&world, moment, stall.receive(&network, &offline(&mut ada, &request))).await
            } else {
                dies(&world, moment, ada.pay_in_person(&network, &request)).await
            };
            let mut total = 0;
            for member in [ada, stall] {
                total += restored(&world, member.seed(), None).await.holds().spendable.0;
            }
            assert_eq!(total, 20 + stalls_own, "{is_offline} {stalls_own} at {moment}");
            if !died {
                break;
            }
        }
    }
}

fn offline(payer: &mut Member, request: &PaymentRequest) -> Token {
    payer.pay_by_token(request, &Proxy::default()).unwrap().saved().unwrap().1
}

#[tokio::test(start_paused = true)]
async fn a_token_counts_for_the_request_that_it_was_made_for_and_costs_its_quote() {
    let world = World::with_fee(1, 1);
    let (network, mut ada) = (world.honest(), Member::funded(&world, 9000).await);
    let mut stall = Member::new(&world);
    let ask = |memo: &str| Order { amount: Amount(740), memo: memo.into(), ..Order::default() };
    let [a, b, c, shown] = ["A", "B", "C", "D"].map(|memo| stall.request(ask(memo)).unwrap());
    let foreign = request_for(&world, 740);
    let open = [&a, &b, &foreign].map(|request| AnyToken::Open(offline(&mut ada, request)));
    assert_eq!(pay(&world, &mut ada, &c).await, None);
    let locked = AnyToken::Locked(ada.locked_token(ada.last_number().unwrap()).unwrap());
    let plain = AnyToken::Open(token(&world, &[9]));
    let tokens = open.into_iter().chain([locked, plain]);
    for (token, request) in tokens.zip([Some(a), Some(b), None, Some(c), Some(shown.clone())]) {
        let least = stall.holds().spendable.0 + token.amount().unwrap().0
            - stall.quote_receive(&token).unwrap().0;
        let taken = stall.take_token(Some(&network), &token, Some(&shown)).await.unwrap();
        let Progress::Done(taken) = taken else { panic!("{taken}") };
        assert_eq!(stall.request_of(taken.number).unwrap(), request);
        assert!(stall.holds().spendable.0 >= least);
    }
}

/// Whoever has seen a root can file anything under its tag, and a payer can make one up.
#[tokio::test(start_paused = true)]
async fn junk_under_a_tag_keeps_no_token_from_its_payee() {
    let world = World::new(1);
    let (network, mut ada) = (world.honest(), Member::funded(&world, 100).await);
    let mut stall = Member::funded(&world, 1).await;
    let request = stall.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
    let paid = offline(&mut ada, &request);
    let (junk, key) = (token(&world, &[0]), paid.root.unwrap().root.tag_key());
    let payout = Some(Payout { account: ada.address().0, amount: Amount(1) });
    let terms =
        Terms { tag: Tag::of(&key), keyset: junk.notes[0].note.keyset, outputs: vec![], payout };
    world.order(Request::spend(junk.federation, &junk.notes, terms, &key).into()).unwrap();
    stall.receive(&network, &paid).await.unwrap();
    restored(&world, stall.seed(), None).await.prove(&world, 9).await;
}

/// A gateway withholds the payee's claim. The payer then files its memo, or also its first output.
#[tokio::test(start_paused = true)]
async fn a_payer_who_imitates_a_claim_has_not_paid_by_that() {
    for copies_output in [false, true] {
        let world = World::new(1);
        let (network, mut ada) = (world.honest(), Member::funded(&world, 100).await);
        let mut stall = Member::funded(&world, 1).await;
        let request = stall.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
        let paid = offline(&mut ada, &request);
        let (mut before, key) = (stall.copy(), paid.root.unwrap().root.tag_key());
        let spent_before = world.state().spent.clone();
        let records_before = world.state().records.clone();
        stall.receive(&network, &paid).await.unwrap();
        let claim = world.state().seen.last().unwrap().clone();
        world.state().spent = spent_before;
        world.state().records = records_before;

        let (Inputs::WithSecondTag(_, salt, memo, _), mut terms) =
            (&claim.inputs, claim.terms.clone())
        else {
            panic!()
        };
        terms.outputs.truncate(copies_output.into());
        let spent = if copies_output { paid.clone() } else { token(&world, &[3]) };
        let amount = Amount(8 - u64::from(copies_output));
        terms.payout = Some(Payout { account: ada.address().0, amount });
        let inputs = Inputs::WithMemo(spent.plain_notes(), *salt, *memo);
        let keys = [&key].into_iter().chain(spent.notes.iter().map(|it| &it.key));
        world.order(Request::signed(paid.federation, inputs, terms, keys).into()).unwrap();
        assert!(world.state().records.contains_key(&Tag::of(&key)));

        let _ = before.receive(&network, &paid).await;
        let status = before.operation(before.last_number().unwrap()).unwrap().unwrap().status;
        assert_eq!(status, if copies_output { Status::Failed(Cause::Spent) } else { Status::Done });
    }
}

/// All its own notes are spent.
#[tokio::test(start_paused = true)]
async fn an_image_of_a_payee_claims_the_tag() {
    for price in [2, 9, 19, 37, 64] {
        let world = World::with_fee(1, 1);
        let (network, mut ada) = (world.honest(), Member::funded(&world, 9000).await);
        let (mut stall, mut twin) = (Member::funded(&world, 9000).await, ada.copy());
        let order = Order { amount: Amount(price + 2), ..Order::default() };
        let (request, mut image) = (stall.request(order).unwrap(), stall.copy());
        stall.restore(&network, None).await.unwrap();
        image.receive(&network, &offline(&mut ada, &request)).await.unwrap();
        assert_eq!(pay(&world, &mut twin, &request).await, Some(731), "at {price}");
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_tills_that_race_for_a_token_neither_calls_it_spent() {
    for moment in 0..20 {
        let world = World::new(1);
        let (network, mut ada) = (world.honest(), Member::funded(&world, 100).await);
        let mut till = Member::funded(&world, 1).await;
        let mut other = Member::with_seed(&world, till.seed());
        other.receive(&network, &token(&world, &[0])).await.unwrap();
        let request = till.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
        let paid = offline(&mut ada, &request);
        let number = till.last_number().unwrap() + 1;
        dies(&world, moment, till.receive(&network, &paid)).await;
        let second = other.receive(&network, &paid).await;
        till.resume(&network).await.unwrap();
        let first = till.operation(number).unwrap().unwrap().status;
        assert_eq!(first, if second.is_ok() { Status::Unknown } else { Status::Done });
    }
}

#[tokio::test(start_paused = true)]
async fn a_lock_that_one_till_has_accepted_offline_is_no_payment_at_another() {
    let world = World::new(1);
    let (network, mut ada, mut till) =
        (world.honest(), Member::funded(&world, 100).await, Member::new(&world));
    let (mut image, mut other_till) = (ada.copy(), Member::with_seed(&world, till.seed()));
    let request = till.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
    let open = offline(&mut image, &request);
    assert_eq!(pay(&world, &mut ada, &request).await, None);
    till.accept_offline(&ada.locked_token(ada.last_number().unwrap()).unwrap()).unwrap();
    assert_eq!(other_till.receive(&network, &open).await.unwrap_err().code(), 731);
    assert_eq!(till.receive(&network, &open).await.unwrap_err().code(), 731);
    till.resume(&network).await.unwrap();
    till.prove(&world, 8).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_shows_the_guardians_no_payees_key() {
    let world = World::new(1);
    let (mut ada, bob, request) =
        (Member::funded(&world, 100).await, Member::new(&world), request_for(&world, 8));
    ada.lock(&world.honest(), Amount(8), bob.payee().unwrap()).await.unwrap();
    assert_eq!(pay(&world, &mut ada, &request).await, None);
    assert_eq!(restored(&world, ada.seed(), None).await.holds().unclaimed, Amount(16));
    let keys = [bob.payee().unwrap().tag(), request.terms().payee.tag()];
    assert!(keys.iter().all(|key| !world.state().looked_up.contains(key)));
}

/// An heir that is offline cannot know of the first payment. Its payee sees to it that money leaves once.
#[tokio::test(start_paused = true)]
async fn a_request_that_is_paid_offline_before_and_after_a_restore_costs_once() {
    let world = World::new(1);
    let (network, mut ada, mut bob) =
        (world.honest(), Member::funded(&world, 100).await, Member::new(&world));
    let request = bob.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
    bob.receive(&network, &offline(&mut ada, &request)).await.unwrap();
    let mut heir = restored(&world, ada.seed(), None).await;
    let again = offline(&mut heir, &request);
    assert_eq!(bob.receive(&network, &again).await.unwrap_err().code(), 731);
    heir.receive(&network, &again).await.unwrap();
    assert_eq!(pay(&world, &mut heir, &request).await, Some(731));
    heir.prove(&world, 92).await;
    bob.prove(&world, 8).await;
}

#[tokio::test(start_paused = true)]
async fn what_is_left_of_a_partly_spent_token_keeps_its_payer_from_paying_again() {
    let world = World::new(1);
    let (network, mut payer) = (world.honest(), Member::funded(&world, 100).await);
    let (mut image, mut stall) = (payer.copy(), Member::new(&world));
    let request = stall.request(Order { amount: Amount(3), ..Order::default() }).unwrap();
    let _ = payer.pay_by_token(&request, &Proxy::default()).unwrap();
    let whole = payer.token(payer.last_number().unwrap()).unwrap();
    let part = Token { notes: whole.notes[..1].to_vec(), root: None, ..whole.clone() };
    Member::new(&world).receive(&network, &part).await.unwrap();
    assert_eq!(stall.receive(&network, &whole).await.unwrap_err().code(), 201);
    assert!(stall.holds().spendable > Amount::ZERO);
    assert_eq!(pay(&world, &mut image, &request).await, Some(731));
}
