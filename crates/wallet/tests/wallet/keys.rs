//! A key pays once, from whichever device with the same words.

use std::sync::Arc;

use futures::future::join;
use harbormint_protocol::Amount;
use harbormint_wallet::{AnyToken, Destination, Operation, Payment, Progress, Recipient, Status};

use crate::{
    Member,
    fake::{Conduct, World},
    fees::holding,
    many::{payment, survives},
    restores::restored,
    spendable,
};

/// One payment of 30 of each kind.
fn each_kind(bob: &Member) -> Vec<Payment> {
    let to = [
        Recipient::Bearer,
        Recipient::Payee(bob.payee().unwrap()),
        Recipient::Reserve(Destination::Account(bob.address().0)),
        Recipient::Reserve(Destination::Own),
    ];
    (0..).zip(to).map(|(key, to)| payment(key, to, 30)).collect()
}

async fn pays(world: &Arc<World>, payer: &Member, payment: &Payment) -> Operation {
    match payer.pay_once(&world.honest(), payment).await.unwrap() {
        Progress::Done(paid) => paid,
        other => panic!("{other}"),
    }
}

/// What shows that two devices mean the same payment.
fn result(payer: &Member, payment: &Payment) -> impl PartialEq + std::fmt::Debug + use<> {
    let paid = payer.paid_before(payment).unwrap().unwrap();
    let mut notes = payer.token_of(&paid).unwrap().map(|it| it.plain_notes()).unwrap_or_default();
    notes.sort_by_key(|note| note.serial);
    (notes, Vec::from_iter(paid.receipts.iter().map(|it| it.fact.id)))
}

#[tokio::test(start_paused = true)]
async fn an_image_and_an_heir_report_the_first_payment_and_it_costs_what_was_quoted() {
    for fee in [0, 1] {
        let world = World::with_fee(1, fee);
        let (shop, mut bob) = (Member::funded(&world, 10_000).await, Member::new(&world));
        let (image, payments) = (shop.copy(), each_kind(&bob));
        for payment in &payments {
            let (before, fees) = (shop.holds(), shop.quote_once(payment.to, Amount(30)).unwrap());
            pays(&world, &shop, payment).await;
            assert_eq!(shop.holds().spendable.0, before.spendable.0 - 30 - fees.0);
        }
        let heir = restored(&world, shop.seed(), None).await;
        assert_eq!((heir.holds().unclaimed, heir.at_reserve(&world).await), (Amount(60), 30));
        let accepted = world.state().records.len();
        for copy in [&image, &heir] {
            for payment in &payments {
                let other = Payment { amount: Amount(31), ..payment.clone() };
                assert_eq!(copy.pay_once(&world.honest(), &other).await.unwrap_err().code(), 738);
                let paid = pays(&world, copy, payment).await;
                assert!(copy.is_recalled(paid.number).unwrap());
                assert_eq!(result(copy, payment), result(&shop, payment));
            }
            assert_eq!(copy.holds().unclaimed, Amount(60));
        }
        assert_eq!((bob.at_reserve(&world).await, world.state().records.len()), (30, accepted));
        for payment in &payments[..2] {
            let taken = match heir.token_of(&pays(&world, &heir, payment).await).unwrap().unwrap() {
                AnyToken::Open(token) => bob.receive(&world.honest(), &token).await,
                AnyToken::Locked(token) => bob.accept(&world.honest(), &token).await,
            };
            assert_eq!(taken.unwrap().failure(), None);
        }
        let last = restored(&world, shop.seed(), None).await;
        last.pay_many(&world.honest(), &payments).await.unwrap();
        assert_eq!(last.paid_before(&payments[0]).unwrap().unwrap().status, Status::Spent);
        assert_eq!(last.holds().unclaimed, Amount(0));
    }
}

/// Has two devices of one wallet pay the same keys at once, and tells whether one lost a race.
async fn two_devices_race(is_payroll: bool) -> bool {
    let world = World::new(1);
    let (mut one, bob) = (Member::funded(&world, 1_000).await, Member::new(&world));
    let (other, network) = (restored(&world, one.seed(), None).await, world.honest());
    one.read_notices(&network).await.unwrap();
    one.receive(&network, &crate::token(&world, &[10])).await.unwrap();
    let payments = each_kind(&bob);
    let pay = async |payer: &Member| {
        if is_payroll {
            return payer.pay_many(&network, &payments).await.unwrap();
        }
        for payment in &payments {
            pays(&world, payer, payment).await;
        }
    };
    join(pay(&one), pay(&other)).await;
    assert!(payments.iter().all(|it| result(&one, it) == result(&other, it)));
    assert_eq!(one.holds().spendable.0 + other.holds().spendable.0, 2_024 - 4 * 30);
    let history = [one.history(99).unwrap(), other.history(99).unwrap()].concat();
    history.iter().any(|it| it.failure().is_some())
}

#[tokio::test(start_paused = true)]
async fn two_devices_with_money_of_their_own_that_pay_at_once_pay_each_key_once() {
    for is_payroll in [false, true] {
        // Whether they race is left to chance. Each play checks the money.
        let mut tries = 1;
        while !two_devices_race(is_payroll).await {
            assert!(tries < 10, "they have not raced");
            tries += 1;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn whenever_the_device_is_lost_its_words_find_all_money_and_pay_what_is_missing() {
    for is_payroll in [false, true] {
        for moments in 0.. {
            let world = World::new(1);
            let (shop, bob) = (Member::funded(&world, 257).await, Member::new(&world));
            let (network, payments) = (world.honest(), each_kind(&bob));
            let pay = async |payer: &Member| {
                for some in payments.chunks(if is_payroll { 4 } else { 1 }) {
                    match is_payroll {
                        true => payer.pay_many(&network, some).await.unwrap(),
                        false => _ = pays(&world, payer, &some[0]).await,
                    }
                }
            };
            let has_ended = survives(&world, 3 * moments, pay(&shop)).await;
            let heir = restored(&world, shop.seed(), None).await;
            pay(&heir).await;
            let left = heir.holds();
            assert_eq!((left.spendable, left.unclaimed), (Amount(257 - 120), Amount(60)));
            assert_eq!([heir.at_reserve(&world).await, bob.at_reserve(&world).await], [30; 2]);
            if has_ended {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_that_was_taken_back_is_made_anew_and_an_heir_finds_the_new_one() {
    let world = World::new(1);
    let (mut shop, refund) = (Member::funded(&world, 100).await, payment(0, Recipient::Bearer, 30));
    let first = pays(&world, &shop, &refund).await;
    shop.take_back(&world.honest(), first.number).await.unwrap();
    assert_ne!(pays(&world, &shop, &refund).await.number, first.number);

    let mut heir = restored(&world, shop.seed(), None).await;
    let second = pays(&world, &heir, &refund).await;
    assert_eq!(result(&heir, &refund), result(&shop, &refund));
    heir.take_back(&world.honest(), second.number).await.unwrap();
    assert_eq!(heir.holds(), spendable(100));
    pays(&world, &heir, &refund).await;
    assert_eq!((heir.holds().spendable, heir.holds().unclaimed), (Amount(70), Amount(30)));
}

#[tokio::test(start_paused = true)]
async fn an_heir_pays_a_key_again_only_if_all_of_its_token_was_taken_back() {
    for claimed in [0, 1] {
        let world = World::new(1);
        let (mut shop, refund) =
            (Member::funded(&world, 100).await, payment(0, Recipient::Bearer, 30));
        let first = pays(&world, &shop, &refund).await;
        let mut part = shop.token(first.number).unwrap();
        part.notes.truncate(claimed);
        if claimed > 0 {
            Member::new(&world).receive(&world.honest(), &part).await.unwrap();
        }
        assert_eq!(shop.take_back(&world.honest(), first.number).await.is_ok(), claimed == 0);

        let heir = restored(&world, shop.seed(), None).await;
        let progress = heir.pay_once(&world.honest(), &refund).await.unwrap();
        assert_eq!(progress.code(), [None, Some(723)][claimed]);
        let status = heir.paid_before(&refund).unwrap().unwrap().status;
        assert_eq!(
            (status, heir.holds().unclaimed.0),
            [(Status::Unclaimed, 30), (Status::ReturnedElsewhere, 0)][claimed]
        );
    }
}

/// Gives `other` money of its own, since the device that it came from has spent the notes that both had.
async fn refill(world: &Arc<World>, other: &mut Member) {
    other.check_all(&world.honest()).await.unwrap();
    other.receive(&world.honest(), &crate::token(world, &[6])).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn whichever_device_takes_a_token_back_the_other_pays_its_key_again() {
    for (is_image_older, does_image_take, is_checked) in
        [(true, false, false), (false, false, false), (false, true, false), (false, false, true)]
    {
        let world = World::with_fee(1, 1);
        let (shop, refund) = (Member::funded(&world, 100).await, payment(0, Recipient::Bearer, 30));
        let older = shop.copy();
        let first = pays(&world, &shop, &refund).await;
        let image = if is_image_older { older } else { shop.copy() };
        let (mut taker, mut other) = if does_image_take { (image, shop) } else { (shop, image) };
        taker.take_back(&world.honest(), first.number).await.unwrap();
        if is_checked {
            let seen = other.check_payment(&world.honest(), first.number).await.unwrap();
            assert_eq!((seen.status, seen.lost), (Status::ReturnedElsewhere, Amount(0)));
        }
        if is_checked || is_image_older {
            refill(&world, &mut other).await;
        }

        let second = pays(&world, &other, &refund).await;
        assert_eq!((second.status, other.holds().unclaimed), (Status::Unclaimed, Amount(30)));
        let token = other.token(second.number).unwrap();
        let taken = Member::new(&world).receive(&world.honest(), &token).await.unwrap();
        assert_eq!(taken.failure(), None);
        assert_eq!(pays(&world, &taker, &refund).await.status, Status::Spent);
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_learns_that_its_heir_has_taken_a_token_back() {
    let world = World::new(1);
    let (shop, refund) = (Member::funded(&world, 100).await, payment(0, Recipient::Bearer, 30));
    let first = pays(&world, &shop, &refund).await;
    let mut heir = restored(&world, shop.seed(), None).await;
    let listed = pays(&world, &heir, &refund).await;
    heir.take_back(&world.honest(), listed.number).await.unwrap();

    shop.read_notices(&world.honest()).await.unwrap();
    assert_eq!(shop.operation(first.number).unwrap().unwrap().status, Status::ReturnedElsewhere);
    assert!(shop.paid_before(&refund).unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_silent_mint_leaves_a_repeat_unfinished() {
    let world = World::new(1);
    let (shop, refund) = (Member::funded(&world, 100).await, payment(0, Recipient::Bearer, 30));
    let first = pays(&world, &shop, &refund).await;
    let repeat =
        shop.pay_once(&world.network(&[Conduct::Stalls], Conduct::Honest), &refund).await.unwrap();
    assert!(matches!(repeat, Progress::Pending { number, .. } if number == first.number));
}

/// The fee leaves nothing for a pointer, and the notes take two requests.
#[tokio::test(start_paused = true)]
async fn a_whole_balance_is_redeemed_once_and_where_the_words_find_it() {
    for moments in 0.. {
        let world = World::with_fee(1, 1);
        let (_backer, shop) = (Member::funded(&world, 400).await, holding(&world, &[0; 300]));
        let payout = payment(0, Recipient::Reserve(Destination::Own), 300);
        let has_ended = survives(&world, moments, shop.pay_once(&world.honest(), &payout)).await;
        let (heir, parts) =
            (restored(&world, shop.seed(), None).await, world.state().records.len() - 1);
        let repeat = heir.pay_once(&world.honest(), &payout).await;
        assert_eq!(repeat.map(|it| it.code()).ok(), [None, Some(Some(726)), Some(None)][parts]);
        pays(&world, &shop.restart(), &payout).await;
        assert_eq!((heir.at_reserve(&world).await, world.state().records.len()), (300, 1 + 2));
        if has_ended {
            break;
        }
    }
}
