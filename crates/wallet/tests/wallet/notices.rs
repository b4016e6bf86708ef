//! A wallet learns of a restore elsewhere, and asks nothing that tells it from other wallets.

use harbormint_protocol::{Amount, NoticeId, NoticeMac, NoticePage, RestoreNotice};
use harbormint_wallet::Status;

use crate::{
    Member,
    fake::{Call, Conduct::*, World},
    restores::{dies, restored},
    spendable, token,
};

pub fn others_restore(world: &World, count: usize) {
    let notice = |_| RestoreNotice {
        id: NoticeId(crate::host().random()),
        mac: NoticeMac(crate::host().random()),
    };
    world.state().notices.extend((0..count).map(notice));
}

#[tokio::test(start_paused = true)]
async fn asking_whether_it_is_overtaken_does_not_let_a_gateway_know_a_wallet_again() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let earlier = restored(&world, Member::funded(&world, 50).await.seed(), None).await;
    let mut bob = restored(&world, earlier.seed(), None).await;
    bob.restore(&network, None).await.unwrap();
    alice.send(Amount(5)).unwrap();
    world.state().asked.clear();
    world.state().listed.clear();
    for _ in 0..2 {
        for member in [&mut alice, &mut bob] {
            others_restore(&world, 7);
            assert_eq!(member.overtaken_by(&network).await, 0);
        }
    }
    assert!(world.state().asked.is_empty());
    assert_eq!(world.state().listed, [NoticePage(0); 4]);
}

#[tokio::test(start_paused = true)]
async fn a_notice_is_found_on_any_page_and_a_new_wallet_skips_the_old_pages() {
    for before in [0, 255, 256, 9000] {
        let world = World::new(1);
        let (network, mut old) = (world.honest(), Member::funded(&world, 100).await);
        others_restore(&world, before);
        let mut new = restored(&world, old.seed(), None).await;
        assert!(world.state().listed.len() <= 2);
        others_restore(&world, 511);
        old.receive(&network, &token(&world, &[20])).await.unwrap();
        assert_eq!((old.overtaken_by(&network).await, new.overtaken_by(&network).await), (100, 0));

        world.state().asked.clear();
        let mut old = old.restart();
        assert_eq!(old.overtaken_by(&network).await, 0);
        assert!(world.state().asked.is_empty(), "one notice has made it ask twice");
        old.prove(&world, 1 << 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_that_a_restore_may_have_taken_back_is_not_called_spent() {
    let world = World::new(1);
    let mut old = Member::funded(&world, 100).await;
    restored(&world, old.seed(), None).await;
    old.send(Amount(100)).unwrap();
    assert_eq!(old.read_notices(&world.honest()).await.unwrap()[0].status, Status::Overtaken);
    assert_eq!(old.holds(), spendable(0));
}

#[tokio::test(start_paused = true)]
async fn a_notice_that_was_read_before_a_late_answer_is_read_again() {
    let world = World::new(1);
    let (network, mut phone) = (world.honest(), Member::new(&world));
    assert!(dies(&world, 1, phone.receive(&network, &token(&world, &[6]))).await);
    restored(&world, phone.seed(), None).await;
    assert_eq!(phone.overtaken_by(&network).await, 0);
    phone.resume(&network).await.unwrap();
    assert_eq!(phone.overtaken_by(&network).await, 64);
}

#[tokio::test(start_paused = true)]
async fn the_notice_of_an_own_request_in_flight_makes_a_wallet_ask_nothing() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    alice.send(Amount(5)).unwrap();
    world.state().stuck.push(Call::Submit);
    alice.restore(&network, None).await.unwrap_err();
    world.state().stuck.clear();
    let request = world.state().seen.last().unwrap().clone();
    world.order(request).unwrap();
    world.state().asked.clear();
    for _ in 0..2 {
        assert_eq!(alice.overtaken_by(&network).await, 0);
        alice.resume(&network).await.unwrap();
    }
    assert!(world.state().asked.is_empty());
}

/// A notice takes f+1 guardians and "unspent" t, so with one cheat both can be said of one restore.
#[tokio::test(start_paused = true)]
async fn neither_guardians_that_are_behind_nor_a_liar_can_hide_a_restore() {
    for conduct in [Lags, ColludesWithF, Replays] {
        let world = World::new(1);
        let mut old = Member::funded(&world, 100).await;
        let (spent, records) = (world.state().spent.clone(), Default::default());
        world.state().stale = (spent, records);
        restored(&world, old.seed(), None).await;
        world.state().hides_spends = true;
        assert!(old.read_notices(&world.network(&[conduct], Honest)).await.is_err(), "{conduct:?}");
        assert_eq!(old.overtaken_by(&world.network(&[conduct, Honest], Honest)).await, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn notes_that_an_overdrawn_mint_did_not_reissue_file_a_notice_when_they_are_redeemed() {
    let world = World::new(1);
    let (network, mut old) = (world.honest(), Member::funded(&world, 100).await);
    world.state().closed_with = Some(Amount(8));
    let (mut new, address) = (Member::with_seed(&world, old.seed()), old.address());
    assert_eq!(new.restore(&network, None).await.unwrap_err().code(), 204);
    new.redeem(&network, Amount(8), address).await.unwrap();
    assert_eq!(old.overtaken_by(&network).await, 8);
}

#[tokio::test(start_paused = true)]
async fn only_payments_fall_back_on_the_guardians() {
    let world = World::new(1);
    let network = world.network(&[Stalls, Honest], Honest).with_fallbacks_after(1);
    let mut alice = Member::funded(&world, 100).await;
    let (payment, paid) = alice.send(Amount(5)).unwrap();
    alice.receive(&network, &token(&world, &[3])).await.unwrap();
    let paid = harbormint_wallet::AnyToken::Open(paid);
    assert_eq!(alice.read_notices(&network).await.unwrap_err().code(), 721);
    assert_eq!(alice.check_payment(&network, payment.number).await.unwrap_err().code(), 721);
    assert_eq!(alice.check_token(&network, &paid).await.unwrap_err().code(), 721);
    assert_eq!(alice.check_all(&network).await.unwrap_err().code(), 721);
    let mut heir = Member::with_seed(&world, alice.seed());
    assert_eq!(heir.restore(&network, None).await.unwrap_err().code(), 722);
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_device_doubts_only_the_tokens_that_the_restore_has_taken() {
    use Status::{Overtaken, Spent};
    let days: [&[_]; 3] = [
        &[(80, Spent), (300, Spent)],
        &[(80, Spent), (300, Overtaken), (500, Spent), (20, Overtaken)],
        &[(80, Spent), (80, Overtaken), (80, Spent)],
    ];
    for (fee, day) in [0, 3].into_iter().flat_map(|fee| days.map(|day| (fee, day))) {
        let world = World::with_fee(1, fee);
        let (network, mut alice) = (world.honest(), Member::funded(&world, 10_000).await);
        let mut expected = Vec::new();
        for &(amount, status) in day {
            alice.make_change(&network, Amount(amount)).await.unwrap();
            let (payment, token) = alice.send(Amount(amount)).unwrap();
            if status == Spent {
                Member::new(&world).receive(&network, &token).await.unwrap();
            }
            expected.push((payment.number, status));
        }
        restored(&world, alice.seed(), None).await;
        alice.read_notices(&network).await.unwrap();
        for (number, status) in expected {
            assert_eq!(alice.operation(number).unwrap().unwrap().status, status, "{fee} {day:?}");
        }
    }
}

/// The copy's 8 and the unclaimed 16 have the sum of the claimed 24.
#[tokio::test(start_paused = true)]
async fn a_restore_that_has_found_other_notes_too_leaves_every_token_in_doubt() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let (unclaimed, _) = alice.send(Amount(16)).unwrap();
    Member::new(&world).receive(&network, &alice.send(Amount(24)).unwrap().1).await.unwrap();
    alice.copy().receive(&network, &token(&world, &[3])).await.unwrap();
    restored(&world, alice.seed(), None).await;
    alice.read_notices(&network).await.unwrap();
    assert_eq!(alice.operation(unclaimed.number).unwrap().unwrap().status, Status::Overtaken);
}
