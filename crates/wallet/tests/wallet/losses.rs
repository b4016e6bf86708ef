//! The words find the money after the mint or the reserve has lost a part of its history.

use std::sync::Arc;

use harbormint_protocol::Amount;
use harbormint_wallet::{Cause, Status};

use crate::{
    Member,
    copies::pays_with_new_money,
    fake::{Call, World},
    fees::{NOTES, holding},
    migration::upgraded,
    restores::restored,
    token,
};

/// Lets `lost` happen, and restarts the mint from the ledger that it had before.
pub async fn lose<T>(world: &Arc<World>, lost: impl Future<Output = T>) -> T {
    let kept = {
        let state = world.state();
        (state.spent.clone(), state.records.clone(), state.notices.clone())
    };
    let result = lost.await;
    let state = &mut *world.state();
    (state.spent, state.records, state.notices) = kept;
    state.leapt += 1_000_000_000_000;
    result
}

#[tokio::test(start_paused = true)]
async fn the_words_find_all_that_a_wallet_holds_whichever_of_its_requests_were_lost() {
    for (is_restored, sales, reads_notices) in
        [(true, 1, false), (true, 1, true), (false, 101, false), (false, 101, true)]
    {
        let world = World::new(1);
        let (network, mut shop) = (world.honest(), Member::new(&world));
        if is_restored {
            shop = restored(&world, shop.seed(), None).await;
        }
        let sell = async {
            for _ in 0..sales {
                shop.receive(&network, &token(&world, &[0])).await.unwrap();
            }
        };
        lose(&world, sell).await;
        if reads_notices {
            shop.read_notices(&network).await.unwrap();
            assert_eq!(shop.holds().spendable, Amount(sales));
        }
        shop.receive(&network, &token(&world, &[9])).await.unwrap();
        shop.resume(&network).await.unwrap();
        restored(&world, shop.seed(), None).await.prove(&world, sales + 512).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_has_read_lost_notices_does_not_miss_its_own() {
    let world = World::new(1);
    let network = world.honest();
    let (mut old, stranger) = (Member::funded(&world, 100).await, Member::funded(&world, 1).await);
    let look = async {
        restored(&world, stranger.seed(), None).await;
        old.overtaken_by(&network).await
    };
    assert_eq!(lose(&world, look).await, 0);
    let new = restored(&world, old.seed(), None).await;
    assert_eq!(old.overtaken_by(&network).await, 100);
    assert_eq!(old.holds(), Default::default());
    new.prove(&world, 100).await;
}

#[tokio::test(start_paused = true)]
async fn after_a_loss_the_restores_before_this_devices_are_no_news() {
    let world = World::new(1);
    let (network, first) = (world.honest(), Member::funded(&world, 100).await);
    restored(&world, first.seed(), None).await;
    let mut alice = restored(&world, first.seed(), None).await;
    let (payment, token) = alice.send(Amount(8)).unwrap();
    Member::new(&world).receive(&network, &token).await.unwrap();
    lose(&world, async {}).await;
    alice.read_notices(&network).await.unwrap();
    assert_eq!(alice.operation(payment.number).unwrap().unwrap().status, Status::Unclaimed);
}

#[tokio::test(start_paused = true)]
async fn a_copy_moves_no_money_when_it_learns_of_a_loss() {
    let world = World::new(1);
    let alice = Member::funded(&world, 100).await;
    lose(&world, async {}).await;
    alice.plain_copy().read_notices(&world.honest()).await.unwrap();
    alice.prove(&world, 100).await;
}

#[tokio::test(start_paused = true)]
async fn a_deposit_that_the_reserve_has_lost_and_refuses_fails_until_the_reserve_has_it_again() {
    for stuck in [Call::Attest, Call::Submit] {
        let world = World::new(1);
        let (network, mut alice) = (world.honest(), Member::new(&world));
        alice.faucet(&network, Amount(1)).await.unwrap();
        let old = world.reserve.backup();
        alice.faucet(&network, Amount(100)).await.unwrap();
        world.state().stuck = vec![stuck];
        let number = alice.deposit(&network, Amount(100)).await.unwrap_err().unfinished().unwrap();
        let newest = world.reserve.backup();

        world.reserve.restore(&old);
        alice.resume(&network).await.unwrap();
        alice.revive_deposits(&network).await.unwrap();
        let status = alice.operation(number).unwrap().unwrap().status;
        assert!(matches!(status, Status::Failed(Cause::Reserve(_))), "{status:?}");

        world.reserve.restore(&newest);
        world.state().stuck.clear();
        alice.revive_deposits(&network).await.unwrap();
        alice.resume(&network).await.unwrap();
        alice.prove(&world, 100).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposit_that_the_mint_cannot_find_holds_up_no_other() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::new(&world));
    let old = world.reserve.backup();
    world.state().stuck = vec![Call::Attest];
    for amount in [Amount(100), Amount(5)] {
        world.reserve.restore(&old);
        alice.faucet(&network, amount).await.unwrap();
        alice.deposit(&network, amount).await.unwrap_err();
    }
    world.state().stuck.clear();
    alice.resume(&network).await.unwrap();
    assert_eq!(alice.holds().spendable, Amount(5));
}

#[tokio::test(start_paused = true)]
async fn a_redemption_that_was_lost_unpaid_is_made_again_or_fails() {
    for is_restored in [false, true] {
        let world = World::with_fee(1, 1);
        let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
        let (address, fee) = (alice.address(), alice.quote_redeem(Amount(30)).unwrap());
        world.state().holds_payouts = true;
        lose(&world, alice.redeem(&network, Amount(30), address)).await.unwrap_err();
        world.state().holds_payouts = false;
        let (number, left) = (alice.last_number().unwrap(), alice.holds().spendable);
        if is_restored {
            restored(&world, alice.seed(), None).await;
        }
        let alice = alice.restart();
        alice.read_notices(&network).await.unwrap();
        let (ended, paid) =
            (alice.operation(number).unwrap().unwrap(), alice.at_reserve(&world).await);
        if is_restored {
            assert_eq!(
                (ended.status, ended.paid_out().0, paid),
                (Status::Failed(Cause::Spent), 0, 0)
            );
        } else {
            assert_eq!((ended.status, ended.fee, paid), (Status::Done, fee, 30));
            let reissue = alice.history(1).unwrap().remove(0);
            alice.prove(&world, left.0 - reissue.fee.0).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_redemption_whose_parts_were_all_lost_is_paid_whole_or_said_not_to_be() {
    for is_spent in [false, true] {
        let world = World::with_fee(1, 1);
        Member::funded(&world, 1 << 16).await;
        let mut shop = holding(&world, &[7; NOTES as usize]);
        let (network, address, amount) = (world.honest(), shop.address(), Amount(128 * NOTES));
        let (_, all) = shop.copy().send(amount).unwrap();
        world.state().holds_payouts = true;
        lose(&world, shop.redeem(&network, amount, address)).await.unwrap_err();
        world.state().holds_payouts = false;
        let spent = all.notes.iter().filter(|_| is_spent).map(|it| it.note.serial.ledger_key());
        world.state().spent.extend(spent);
        shop.read_notices(&network).await.unwrap();
        let said = shop.operation(1).unwrap().unwrap().paid_out().0;
        assert_eq!([said, shop.at_reserve(&world).await], [if is_spent { 0 } else { amount.0 }; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_hears_of_a_loss_by_a_receipt_goes_on_paying_requests() {
    let world = World::new(1);
    let first = Member::funded(&world, 100).await;
    restored(&world, first.seed(), None).await;
    let mut alice = restored(&world, first.seed(), None).await;
    lose(&world, async {}).await;
    alice.receive(&world.honest(), &token(&world, &[3])).await.unwrap();
    alice.resume(&world.honest()).await.unwrap();
    alice.read_notices(&world.honest()).await.unwrap();
    pays_with_new_money(&world, &mut alice).await;
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_finds_only_the_first_tag_of_its_series_used_goes_on_paying_requests() {
    let world = World::new(1);
    let mut alice = restored(&world, Member::new(&world).seed(), None).await;
    alice.copy().receive(&world.honest(), &token(&world, &[3])).await.unwrap();
    pays_with_new_money(&world, &mut alice).await;
}

/// A wallet of 1,000 whose redemption release `c2d3a44` left unpaid before a loss, and that one's number.
async fn left_unpaid(world: &Arc<World>, amount: u64, is_lost: bool) -> (Member, u64) {
    let (network, mut alice) = (world.honest(), Member::funded(world, 1000).await);
    world.state().holds_payouts = true;
    let address = alice.address();
    let redeem = alice.redeem(&network, Amount(amount), address);
    if is_lost { lose(world, redeem).await } else { redeem.await }.unwrap_err();
    lose(world, async {}).await;
    let number = alice.last_number().unwrap();
    (upgraded(alice), number)
}

#[tokio::test(start_paused = true)]
async fn a_restore_takes_back_a_redemption_of_an_earlier_release_only_if_it_was_lost() {
    for (amount, is_lost) in [(1000, false), (1000, true), (37, false), (37, true), (701, true)] {
        let world = World::new(1);
        let (mut alice, number) = left_unpaid(&world, amount, is_lost).await;
        for _ in 0..2 {
            alice.restore(&world.honest(), None).await.unwrap();
        }
        world.state().holds_payouts = false;
        alice.resume(&world.honest()).await.unwrap();
        let status = alice.operation(number).unwrap().unwrap().status;
        let (expected, paid) =
            if is_lost { (Status::Failed(Cause::GivenUp), 0) } else { (Status::Done, amount) };
        assert_eq!((status, alice.at_reserve(&world).await), (expected, paid));
        assert_eq!(alice.holds(), crate::spendable(1000 - paid));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_takes_back_such_a_redemption_after_its_change_is_spent() {
    for amount in [1, 37, 255, 513, 999] {
        let world = World::new(1);
        let (network, (mut alice, _)) = (world.honest(), left_unpaid(&world, amount, true).await);
        let (_, rest) = alice.send(Amount(1000 - amount)).unwrap();
        Member::new(&world).receive(&network, &rest).await.unwrap();
        for _ in 0..2 {
            alice.restore(&network, None).await.unwrap();
            assert_eq!((alice.holds().spendable.0, alice.pending().unwrap().len()), (amount, 0));
        }
        Member::new(&world)
            .receive(&network, &alice.send(Amount(amount)).unwrap().1)
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn with_a_fee_that_costs_only_the_notes_that_it_keeps() {
    let world = World::with_fee(1, 2);
    let (network, (mut alice, _)) = (world.honest(), left_unpaid(&world, 37, true).await);
    let rest = alice.holds().spendable;
    Member::new(&world).receive(&network, &alice.send(rest).unwrap().1).await.unwrap();
    alice.restore(&network, None).await.unwrap();
    let Amount(back) = alice.holds().spendable;
    assert!((37 - 3 * 2..37).contains(&back) && alice.pending().unwrap().is_empty(), "{back}");
}

#[tokio::test(start_paused = true)]
async fn a_loss_makes_no_news_of_the_restores_before_an_upgraded_wallets() {
    let world = World::new(1);
    let first = Member::funded(&world, 100).await;
    restored(&world, first.seed(), None).await;
    let mut alice = upgraded(restored(&world, first.seed(), None).await);
    lose(&world, alice.read_notices(&world.honest())).await.unwrap();
    alice.read_notices(&world.honest()).await.unwrap();
    pays_with_new_money(&world, &mut alice).await;
}

#[tokio::test(start_paused = true)]
async fn the_reissue_after_a_loss_does_not_hide_another_devices_restore() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let mut heir = restored(&world, alice.seed(), None).await;
    let request = pays_with_new_money(&world, &mut heir).await;
    lose(&world, async {}).await;
    for _ in 0..2 {
        alice.receive(&network, &token(&world, &[6])).await.unwrap();
    }
    alice.resume(&network).await.unwrap();
    alice.read_notices(&network).await.unwrap();
    let again = alice.pay_in_person(&network, &request).await;
    assert_eq!(again.map(|it| it.code()).map_err(|it| it.code()), Err(731));
}
