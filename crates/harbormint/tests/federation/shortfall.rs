//! The alarm for a reserve that holds too little, behind bad links and unclaimed deposits.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::iter};
use harbormint_guardian::Phase;
use harbormint_guardian_server::dashboard::{Backing, Overview, Verdict};
use harbormint_protocol::*;
use harbormint_reserve::{Reserve, limits::INQUIRY_TRANSFERS_MAX};
use harbormint_testkit::local::Local;
use tokio::time::sleep;

use crate::{
    audit::{bury_thefts, lose_deposit, rob},
    dashboard::overview,
    harness::{Member, guardian, issued, payout, with_federation},
    link::link,
    shell::wait_until,
};

#[test]
fn a_guardian_with_slow_links_calls_a_reserve_short_only_when_it_is() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0; 256]).await;
        reroute(local, Duration::from_secs(3), Arc::default()).await;
        for note in notes.chunks(1).take(60) {
            redeem(&member, note).await;
            sleep(Duration::from_millis(200)).await;
            let Overview { backing, headline, .. } = overview(local);
            assert!(!matches!(backing.map(|it| it.verdict), Some(Verdict::Short(_))), "{headline}");
        }
        rob(local, &member, Position(1), 70).await;
        wait_until(|| shortfall(local) == 70);
        // It stays on the dashboard while the next roll call is out.
        for _ in 0..40 {
            let verdict = overview(local).backing.map(|it| it.verdict);
            assert!(verdict.is_none_or(|it| it == Verdict::Short(70)), "{verdict:?}");
            sleep(Duration::from_millis(200)).await;
        }
    });
}

#[test]
fn a_guardian_that_is_cut_off_does_not_keep_a_false_shortfall() {
    with_federation(4, async |local, member| {
        let (notes, is_cut) = (member.deposit(&[0; 9]).await, Arc::new(AtomicBool::new(false)));
        reroute(local, Duration::ZERO, is_cut.clone()).await;
        // The cuts fall shortly before a reading of the balance, while the peers still seem up.
        for (note, quarter) in notes.chunks(1).zip([7, 6, 5]) {
            wait_until(|| {
                overview(local).backing.is_some_and(|it| it.age_ms % 2000 / 250 == quarter)
            });
            is_cut.store(true, Relaxed);
            redeem(&member, note).await;
            // Readings are 2 s apart, so this is the last to begin within 5 s.
            let due = Instant::now() + Duration::from_secs(3);
            wait_until(|| {
                let since_due = due.elapsed().as_millis() as u64;
                overview(local).backing.is_some_and(|it| it.age_ms < since_due)
            });
            assert_eq!(shortfall(local), 0);
            is_cut.store(false, Relaxed);
            local.settled_status().unwrap();
        }
    });
}

#[test]
fn deposits_that_a_guardian_has_yet_to_hear_of_do_not_make_up_for_a_loss() {
    with_federation(4, async |local, member| {
        let is_cut = Arc::new(AtomicBool::new(false));
        // A reserve that has gone back takes no deposit, so the loss is a theft.
        bury_thefts(local).await;
        reroute(local, Duration::ZERO, is_cut.clone()).await;
        member.deposit(&[6]).await;
        rob(local, &member, Position(1), 64).await;
        for quarter in [7, 6] {
            wait_until(|| {
                overview(local).backing.is_some_and(|it| {
                    it.verdict == Verdict::Short(64) && it.age_ms % 2000 / 250 == quarter
                })
            });
            is_cut.store(true, Relaxed);
            member.transfer(Amount(128)).await;
            for _ in 0..15 {
                let verdict = overview(local).backing.map(|it| it.verdict);
                assert!(!matches!(verdict, Some(Verdict::Backed(_))), "{verdict:?}");
                assert_eq!(shortfall(local), 64);
                sleep(Duration::from_millis(200)).await;
            }
            is_cut.store(false, Relaxed);
        }
    });
}

#[test]
fn a_deposit_that_is_never_claimed_does_not_make_up_for_a_loss() {
    with_federation(4, async |local, member| {
        member.transfer(Amount(64)).await;
        lose_deposit(local, &member, &[6]).await;
        // A reading from before the loss may have had that balance too.
        let lost_at = Instant::now();
        wait_until(|| {
            let since_loss = lost_at.elapsed().as_millis() as u64;
            overview(local).backing.is_some_and(|it| it.age_ms < since_loss)
        });
        until_short(local, 64, 64);

        // A guardian that starts now has seen none of this.
        local.restart(guardian(0)).unwrap();
        wait_until(|| local.status(guardian(0)).is_ok());
        until_short(local, 64, 64);
    });
}

#[test]
fn a_deposit_that_is_never_claimed_is_owed_and_does_not_make_up_for_a_theft() {
    with_federation(4, async |local, member| {
        bury_thefts(local).await;
        member.deposit(&[5]).await;
        member.transfer(Amount(64)).await;
        wait_until(|| {
            overview(local)
                .backing
                .is_some_and(|it| it.balance == 96 && matches!(it.verdict, Verdict::Backed(_)))
        });
        rob(local, &member, Position(1), 30).await;
        until_short(local, 66, 30);
    });
}

#[test]
fn a_list_of_credits_that_takes_several_calls_is_checked_again_when_the_reserve_restarts() {
    with_federation(4, async |local, member| {
        let count = INQUIRY_TRANSFERS_MAX + 4;
        iter(0..count).for_each_concurrent(16, async |_| drop(member.deposit(&[0]).await)).await;
        let is_backed = |it: Backing| it.verdict == Verdict::Backed(count as u128);
        wait_until(|| overview(local).backing.is_some_and(is_backed));
        member.transfer(Amount(128)).await;
        lose_deposit(local, &member, &[6]).await;
        until_short(local, count as u64 + 128, 64);
    });
}

/// Waits until this `balance` is called short `by` so much. It must not be called enough meanwhile.
fn until_short(local: &Local, balance: u64, by: u64) {
    wait_until(|| {
        let verdict =
            overview(local).backing.filter(|it| it.balance == balance).map(|it| it.verdict);
        assert!(!matches!(verdict, Some(Verdict::Backed(_))), "{verdict:?}");
        verdict == Some(Verdict::Short(by.into()))
    });
    assert_eq!(shortfall(local), by);
}

/// Redeems a note of 1 as a wallet does, which takes the receipt to the reserve itself.
async fn redeem(member: &Member, note: &[OwnedNote]) {
    let request = member.draft(&[]).paying(payout(1)).spend(note);
    let receipt = issued(member.submit_to(GuardianId(1), &request).await).unwrap().receipt;
    assert_eq!(member.reserve.present(receipt).await, Ok(true));
}

/// The gauge behind the alert `ReserveShort`.
fn shortfall(local: &Local) -> u64 {
    let metrics = local.get(guardian(0), "/metrics").unwrap();
    let gauge = metrics.lines().find_map(|it| it.strip_prefix("harbormint_health_shortfall "));
    gauge.unwrap().parse().unwrap()
}

/// Leads all of guardian 0's links to its peers through a [`link`]. It is the one that dials.
async fn reroute(local: &mut Local, delay: Duration, is_cut: Arc<AtomicBool>) {
    let mut peers = Vec::new();
    for id in local.federation().guardian_ids() {
        peers.push(link(local.ports().guardian(id)[0], delay, is_cut.clone()).await.to_string());
    }
    local.command_line(guardian(0)).extend(["--peers".into(), peers.join(",").into()]);
    local.restart(guardian(0)).unwrap();
    wait_until(|| local.status(guardian(0)).is_ok_and(|it| it.phase == Phase::Live));
}
