//! The 12 words bring back all of the money, and no more.

use std::sync::Arc;

use harbormint_protocol::{Amount, Payee};
use harbormint_wallet::{Balance, Kind, Seed, Status, Wallet};

use crate::{
    Member,
    fake::{Call, Conduct::*, World},
    spendable, token,
};

pub async fn restored(world: &Arc<World>, seed: &Seed, paid: Option<Payee>) -> Member {
    let mut member = Member::with_seed(world, seed);
    member.restore(&world.honest(), paid).await.unwrap();
    member
}

/// Whether `action` was cut short at this moment.
pub async fn dies(world: &World, moment: usize, action: impl Future) -> bool {
    world.state().moments_left = Some(moment);
    let died = tokio::select! {
        _ = action => false,
        () = world.crashed.notified() => true,
    };
    world.state().moments_left = None;
    died
}

#[tokio::test(start_paused = true)]
async fn what_is_spent_stays_spent_and_what_is_unclaimed_is_taken_back() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let (claimed, unclaimed) = (alice.send(Amount(100)).unwrap(), alice.send(Amount(30)).unwrap());
    let (mut bob, address) = (Member::new(&world), alice.address());
    bob.receive(&network, &claimed.1).await.unwrap();
    alice.redeem(&network, Amount(555), address).await.unwrap();
    alice.receive(&network, &token(&world, &[6])).await.unwrap();

    let mut again = restored(&world, alice.seed(), None).await;
    assert_eq!(bob.receive(&network, &unclaimed.1).await.unwrap_err().code(), 201);
    assert_eq!(again.restore(&network, None).await.unwrap().amount, Amount(1000 - 100 - 555 + 64));
    // The deposit was claimed long ago, and the counter is past every record.
    assert!(again.history(9).unwrap().iter().all(|op| matches!(op.kind, Kind::Restore(_))));
    let records = world.state().records.len();
    assert_eq!(world.state().seen.len(), records + 1, "only Bob was refused");
    again.prove(&world, 1000 - 100 - 555 + 64).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_past_with_the_longest_gaps_is_found() {
    let world = World::new(1);
    let mut alice = Member::new(&world);
    for _ in 0..3 {
        for _ in 0..70 {
            let racing = world.network(&[Races], Honest);
            alice.receive(&racing, &token(&world, &[0])).await.unwrap_err();
        }
        alice.receive(&world.honest(), &token(&world, &[39; 100])).await.unwrap();
    }
    world.state().asked.clear();
    let again = restored(&world, alice.seed(), None).await;
    assert_eq!(again.holds(), spendable(300 << 39));
    assert!(world.state().asked.iter().all(|serials| serials.is_sorted()));
}

#[tokio::test(start_paused = true)]
async fn a_liar_can_neither_hide_money_from_a_restore_nor_add_to_it() {
    let world = World::new(1);
    for liar in [Stalls, Denies, ColludesWithF, Miscollects, Replays] {
        let mut alice = Member::with_seed(&world, Member::funded(&world, 50).await.seed());
        let unknown = alice.restore(&world.network(&[liar], Honest), None).await;
        assert!(unknown.unwrap_err().waits_for().is_some(), "{liar:?}");
        assert_eq!(alice.holds(), spendable(0), "{liar:?}");
        alice.restore(&world.network(&[liar, Honest], Honest), None).await.unwrap();
        alice.prove(&world, 50).await;
    }
}

/// The device is lost at each moment of a day's business. Its last request may be ordered late.
#[tokio::test(start_paused = true)]
async fn losing_the_device_at_any_moment_loses_no_money() {
    let world = World::new(1);
    let network = world.honest();
    for (moment, is_late) in (0..).flat_map(|moment| [(moment, false), (moment, true)]) {
        let (mut alice, mut bob) = (Member::new(&world), Member::new(&world));
        let (address, payee) = (alice.address(), bob.payee().unwrap());
        alice.faucet(&network, Amount(40)).await.unwrap();
        let day = async {
            alice.deposit(&network, Amount(9)).await.unwrap();
            let payments = [1; 3].map(|amount| alice.send(Amount(amount)).unwrap().0);
            alice.lock(&network, Amount(1), payee).await.unwrap();
            alice.take_back(&network, payments[0].number).await.unwrap();
            alice.deposit(&network, Amount(20)).await.unwrap();
            alice.redeem(&network, Amount(5), address).await.unwrap();
        };
        let died = dies(&world, moment, day).await;
        let last = world.state().seen.last().cloned();

        let mut again = restored(&world, alice.seed(), None).await;
        if let Some(last) = last.filter(|_| is_late) {
            world.order(last).unwrap();
        }
        again.restore(&network, None).await.unwrap();
        for payment in again.history(9).unwrap().iter().filter(|op| op.status == Status::Unclaimed)
        {
            bob.accept(&network, &again.locked_token(payment.number).unwrap()).await.unwrap();
        }
        again.check_sent(&network).await.unwrap();
        world.pay_out().await;

        let left = 40 - again.at_reserve(&world).await - bob.holds().spendable.0;
        match left {
            0 => assert_eq!(again.holds(), spendable(0)),
            _ => again.prove(&world, left).await,
        }
        if !died {
            assert_eq!((moment, left), (24, 23));
            break;
        }
    }
}

/// Afterwards the member either carries on, or starts again on yet another device.
#[tokio::test(start_paused = true)]
async fn a_restore_that_dies_at_any_moment_loses_no_money() {
    let world = World::new(1);
    let network = world.honest();
    for (moment, carries_on) in (0..).flat_map(|moment| [(moment, false), (moment, true)]) {
        let mut alice = Member::funded(&world, 9).await;
        alice.faucet(&network, Amount(20)).await.unwrap();
        assert!(dies(&world, 2, alice.deposit(&network, Amount(20))).await);

        let mut again = Member::with_seed(&world, alice.seed());
        let died = dies(&world, moment, again.restore(&network, None)).await;
        if carries_on {
            again = again.restart();
            again.resume(&network).await.unwrap();
        } else {
            again = restored(&world, alice.seed(), None).await;
        }
        again.prove(&world, 29).await;
        if !died {
            assert_eq!(moment, 72);
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_leaves_what_the_wallet_is_doing_to_the_wallet() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (payment, _) = alice.send(Amount(10)).unwrap();
    alice.faucet(&network, Amount(20)).await.unwrap();
    assert!(dies(&world, 2, alice.deposit(&network, Amount(20))).await);
    assert!(dies(&world, 1, alice.receive(&network, &token(&world, &[3]))).await);

    assert_eq!(alice.restore(&network, None).await.unwrap().amount, Amount(90 + 8));
    alice.resume(&network).await.unwrap();
    assert!(alice.history(9).unwrap().iter().all(|op| op.failure().is_none()));
    assert_eq!(alice.holds(), Balance { unclaimed: Amount(10), ..spendable(118) });
    alice.take_back(&network, payment.number).await.unwrap();
    alice.prove(&world, 128).await;
}

#[tokio::test(start_paused = true)]
async fn two_devices_that_take_the_money_from_each_other_lose_none() {
    let world = World::new(1);
    let (network, mut phone) = (world.honest(), Member::funded(&world, 100).await);
    let (mut laptop, address) = (restored(&world, phone.seed(), None).await, phone.address());
    assert_eq!(phone.redeem(&network, Amount(7), address).await.unwrap_err().code(), 201);
    for device in [&mut phone, &mut laptop] {
        device.receive(&network, &token(&world, &[4])).await.unwrap();
    }
    laptop.redeem(&network, Amount(7), address).await.unwrap();

    phone.restore(&network, None).await.unwrap();
    assert_eq!(phone.holds(), spendable(125));
    laptop.restore(&network, None).await.unwrap();
    laptop.prove(&world, 125).await;
}

/// The tills are alike in all that a payer can see or change: both are empty, and equally old.
#[tokio::test(start_paused = true)]
async fn one_token_pays_only_one_of_the_tills_that_share_words() {
    let world = World::new(1);
    let (network, mut first) = (world.honest(), Member::new(&world));
    let mut second = restored(&world, first.seed(), None).await;
    let [one, other] = [(); 2].map(|()| token(&world, &[0]));
    first.receive(&network, &one).await.unwrap();
    assert_eq!(second.receive(&network, &one).await.unwrap_err().code(), 201);
    second.receive(&network, &other).await.unwrap();
    assert_eq!(first.receive(&network, &other).await.unwrap_err().code(), 201);

    // A restore makes a copy of the files into a device of its own.
    let (mut third, payment) = (second.copy(), token(&world, &[3]));
    third.restore(&network, None).await.unwrap();
    third.receive(&network, &payment).await.unwrap();
    for till in [&mut first, &mut second] {
        assert_eq!(till.receive(&network, &payment).await.unwrap_err().code(), 201);
    }
    restored(&world, first.seed(), None).await.prove(&world, 10).await;
}

#[tokio::test(start_paused = true)]
async fn a_device_whose_first_requests_were_refused_is_found_and_so_is_a_copy_of_it() {
    let world = World::new(1);
    let (network, words) = (world.honest(), crate::words());
    let mut phone = restored(&world, &words, None).await;
    phone.receive(&world.network(&[Races], Honest), &token(&world, &[0])).await.unwrap_err();
    let mut copy = phone.copy();
    phone.receive(&network, &token(&world, &[1])).await.unwrap();
    copy.receive(&network, &token(&world, &[2])).await.unwrap();
    restored(&world, &words, None).await.prove(&world, 6).await;
}

#[tokio::test(start_paused = true)]
async fn a_payee_who_claims_during_a_restore_gets_its_notes_and_no_others() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (_, payment) = alice.send(Amount(10)).unwrap();
    let mut again = Member::with_seed(&world, alice.seed());
    for moment in 0.. {
        assert!(dies(&world, moment, again.restore(&network, None)).await);
        if again.holds().unconfirmed == Amount(100) {
            break;
        }
    }
    Member::new(&world).receive(&network, &payment).await.unwrap();
    assert_eq!(again.resume(&network).await.unwrap()[0].lost, Amount(10));
    again.prove(&world, 90).await;
}

/// The phone dies between the mint's yes and its own write, and the member restores on a laptop.
#[tokio::test(start_paused = true)]
async fn a_restore_does_not_count_a_request_in_flight_beside_the_money_that_it_became() {
    let world = World::new(1);
    let (network, mut phone) = (world.honest(), Member::new(&world));
    assert!(dies(&world, 1, phone.receive(&network, &token(&world, &[6]))).await);
    assert_eq!(restored(&world, phone.seed(), None).await.holds(), spendable(64));

    phone.restore(&network, None).await.unwrap();
    phone.resume(&network).await.unwrap();
    phone.prove(&world, 64).await;
}

/// The backup holds as its own the notes that have since been put in a token.
#[tokio::test(start_paused = true)]
async fn a_restored_backup_does_not_share_its_notes_with_a_token_that_it_has_forgotten() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let mut backup = alice.copy();
    let (_, forgotten) = alice.send(Amount(600)).unwrap();

    backup.restore(&network, None).await.unwrap();
    let claimed = Member::new(&world).receive(&network, &forgotten).await;
    backup.prove(&world, if claimed.is_ok() { 400 } else { 1000 }).await;
}

/// The phone's request is still unanswered when it restores, and a copy of the phone has it too.
#[tokio::test(start_paused = true)]
async fn what_a_request_brings_after_a_restore_is_reissued_before_it_counts() {
    for copy_spends_first in [false, true] {
        let world = World::new(1);
        let (network, mut phone, paid) = (world.honest(), Member::new(&world), token(&world, &[6]));
        world.state().withheld.push(paid.notes[0].note.serial);
        phone.receive(&network, &paid).await.unwrap_err();
        let mut copy = phone.copy();
        _ = phone.restore(&network, None).await;

        world.state().withheld.clear();
        copy.resume(&network).await.unwrap();
        let (_, passed_on) = copy.send(Amount(64)).unwrap();
        if !copy_spends_first {
            phone.resume(&network).await.unwrap();
        }
        let claim = Member::new(&world).receive(&network, &passed_on).await;
        phone.resume(&network).await.unwrap();
        assert_eq!(claim.is_ok(), copy_spends_first);
        assert_eq!(phone.holds(), spendable(if copy_spends_first { 0 } else { 64 }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_pays_nobody_between_the_start_of_its_restore_and_the_end() {
    let world = World::new(1);
    let (network, mut backup) = (world.honest(), Member::funded(&world, 1000).await);
    let down = backup.restore(&world.network(&[Stalls], Honest), None).await;
    assert_eq!((down.unwrap_err().code(), backup.holds()), (721, spendable(1000)));

    world.state().stuck.push(Call::Find);
    assert_eq!(backup.restore(&network, None).await.unwrap_err().code(), 722);
    assert_eq!(backup.holds(), Balance { unconfirmed: Amount(1000), ..spendable(0) });
    world.state().stuck.clear();
    backup.resume(&network).await.unwrap();
    backup.prove(&world, 1000).await;
}

/// Both restores find the deposit, and one time in 1,023 both claim it under the same counter.
#[tokio::test(start_paused = true)]
async fn a_deposit_that_two_restores_claim_alike_is_spendable_on_one_device() {
    let world = World::new(1);
    let (network, mut lost) = (world.honest(), Member::new(&world));
    lost.faucet(&network, Amount(20)).await.unwrap();
    assert!(dies(&world, 2, lost.deposit(&network, Amount(20))).await);
    let mut first = Member::with_seed(&world, lost.seed());
    world.state().stuck.push(Call::Attest);
    first.restore(&network, None).await.unwrap_err();

    world.state().stuck.clear();
    let mut second = first.copy();
    for device in [&mut first, &mut second] {
        device.resume(&network).await.unwrap();
    }
    assert_eq!(second.holds(), spendable(0));
    first.prove(&world, 20).await;
}

/// No restore is run on the phone, which gets a newer note before its old answer.
#[tokio::test(start_paused = true)]
async fn a_late_answer_whose_notes_a_restore_has_taken_is_noticed() {
    let world = World::new(1);
    let (network, mut phone) = (world.honest(), Member::new(&world));
    assert!(dies(&world, 1, phone.receive(&network, &token(&world, &[6]))).await);
    restored(&world, phone.seed(), None).await;
    phone.receive(&network, &token(&world, &[3])).await.unwrap();

    phone.resume(&network).await.unwrap();
    assert_eq!(phone.overtaken_by(&network).await, 64);
    phone.prove(&world, 8).await;
}

#[test]
fn other_words_never_replace_a_wallet() {
    let (world, folder) = (World::new(1), tempfile::tempdir().unwrap());
    let recall = |seed| Wallet::recall(folder.path(), &world.dealt.federation, &[], seed).map(drop);
    let [ours, other] = [(); 2].map(|()| crate::words());
    recall(&ours).unwrap();
    assert_eq!(recall(&other).unwrap_err().code(), 705);
    recall(&ours).unwrap();
}
