//! A restore ends, however long the wallet's past is and however few calls a gateway lets through.

use std::{sync::Arc, time::Duration};

use harbormint_protocol::Amount;
use harbormint_wallet::{AnyToken, Balance, Payment, Progress, Recipient};
use tokio::time::Instant;

use crate::{Member, fake::World, losses::lose, many::payment, restores::restored, spendable};

/// A member with 1,000 who has locked so many wages of 1.
async fn employer(world: &Arc<World>, payee: &Member, count: u64) -> (Member, Vec<Payment>) {
    let (payer, to) = (Member::funded(world, 1000).await, Recipient::Payee(payee.payee().unwrap()));
    let wages = Vec::from_iter((0..count).map(|key| payment(key, to, 1)));
    payer.pay_many(&world.honest(), &wages).await.unwrap();
    (payer, wages)
}

fn with_unclaimed(wages: u64) -> Balance {
    Balance { unclaimed: Amount(wages), ..spendable(1000 - wages) }
}

#[tokio::test(start_paused = true)]
async fn a_restore_waits_out_a_rate_limit() {
    let world = World::new(1);
    let (payer, _) = employer(&world, &Member::new(&world), 150).await;
    world.state().read_gap = Some((Duration::from_secs(1), Instant::now()));
    assert_eq!(restored(&world, payer.seed(), None).await.holds(), with_unclaimed(150));
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_take_a_call_for_each_unclaimed_lock() {
    let mut reads = Vec::new();
    for wages in [50, 150] {
        let world = World::new(1);
        let (payer, _) = employer(&world, &Member::new(&world), wages).await;
        world.state().reads_left = Some(usize::MAX);
        assert_eq!(restored(&world, payer.seed(), None).await.holds(), with_unclaimed(wages));
        reads.push(usize::MAX - world.state().reads_left.unwrap());
    }
    harbormint_known_bug::fails(1320, "100 more locks take", || {
        assert!(reads[1] < reads[0] + 50, "100 more locks take {} more reads", reads[1] - reads[0]);
    });
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_cut_short_again_and_again_goes_on_where_it_was() {
    let world = World::new(1);
    let (payer, _) = employer(&world, &Member::new(&world), 150).await;
    let mut heir = Member::with_seed(&world, payer.seed());
    for _ in 0..8 {
        world.state().reads_left = Some(70);
        let progress = heir.wallet.0.restore(&world.honest(), &[]).await.unwrap();
        if matches!(progress, Progress::Done(_)) {
            break;
        }
        heir = heir.restart();
    }
    assert_eq!(heir.holds(), with_unclaimed(150));
    let kept = heir.file().query_row("SELECT count(*) FROM findings", (), |row| row.get(0));
    assert_eq!(kept, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn what_a_search_has_read_counts_for_nothing_after_a_loss() {
    let world = World::new(1);
    let mut payer = Member::funded(&world, 1000).await;
    let mut heir = Member::with_seed(&world, payer.seed());
    let lost = async {
        let wages = [payment(0, Recipient::Payee(Member::new(&world).payee().unwrap()), 1)];
        payer.pay_many(&world.honest(), &wages).await.unwrap();
        payer.redeem(&world.honest(), Amount(7), heir.address()).await.unwrap();
        world.state().reads_left = Some(20);
        let progress = heir.wallet.0.restore(&world.honest(), &[]).await.unwrap();
        assert!(matches!(progress, Progress::Pending { .. }), "{progress}");
    };
    lose(&world, lost).await;
    world.state().reads_left = None;
    heir.restore(&world.honest(), None).await.unwrap();
    heir.prove(&world, 1000).await;
}

#[tokio::test(start_paused = true)]
async fn a_claimed_lock_is_listed_once_and_is_collected_only_for_a_repeat_of_its_key() {
    let world = World::new(1);
    let mut payee = Member::new(&world);
    let (payer, wages) = employer(&world, &payee, 40).await;
    let token = |member: &Member, wage| {
        member.token_of(&member.paid_before(wage).unwrap().unwrap()).unwrap().unwrap()
    };
    for wage in &wages {
        let AnyToken::Locked(token) = token(&payer, wage) else { panic!("it is a lock") };
        payee.accept(&world.honest(), &token).await.unwrap();
    }
    let mut heir = restored(&world, payer.seed(), None).await;
    assert!(world.state().collected < 10);
    heir.restore(&world.honest(), None).await.unwrap();
    heir.pay_many(&world.honest(), &wages).await.unwrap();
    assert_eq!(token(&heir, &wages[7]).to_string(), token(&payer, &wages[7]).to_string());
    let history = heir.history(u32::MAX).unwrap();
    assert_eq!(history.iter().filter(|it| it.recipient().is_some()).count(), 40);
    heir.prove(&world, 960).await;
}
