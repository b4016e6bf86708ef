//! What guardians and clients say of the mint is true, and comes within five seconds.

use std::time::Duration;

use futures::future::{Either, join, select};
use harbormint_guardian::{Obstacle, Outage};
use harbormint_testkit::attackers::Attack;

use crate::world::{World, simulate_one_epoch};

/// Five seconds, less the one between two refreshes of the dashboard.
const NOTICE_MAX: Duration = Duration::from_secs(4);
const STEP: Duration = Duration::from_millis(50);

#[test]
fn one_request_shows_everyone_that_connected_guardians_order_nothing() {
    simulate_one_epoch(7, async |world| {
        stays_open(world, 2).await;
        // They go on reporting that they vote, but no vote leaves before it is on disk.
        (4..7).for_each(|guardian| world.machines[guardian].disk.hang("ordering-votes"));
        stays_open(world, 5).await;
        halts_with_a_request(world).await;
        for guardian in 0..7 {
            let readiness = world.status(guardian).readiness;
            assert_eq!((readiness.outage, readiness.census.voting), (Some(Outage::NotOrdering), 7));
        }
    });
}

#[test]
fn blocks_that_are_not_applied_make_one_guardian_unready_and_three_halt_the_mint() {
    simulate_one_epoch(7, async |world| {
        let stuck = (world.leader() + 3) % 7;
        world.machines[usize::from(stuck)].disk.hang("ordering-log");
        join(world.deposit(1), world.sleep(NOTICE_MAX)).await;
        for guardian in 0..7 {
            let readiness = world.status(guardian).readiness;
            let obstacle = (guardian == stuck).then_some(Obstacle::NotApplying);
            assert_eq!((readiness.obstacle, readiness.outage), (obstacle, None));
        }

        for other in [1, 2].map(|step| (stuck + step) % 7) {
            world.machines[usize::from(other)].disk.hang("ordering-log");
        }
        halts_with_a_request(world).await;
    });
}

#[test]
fn the_death_of_two_leaders_under_load_is_no_outage() {
    simulate_one_epoch(7, async |world| {
        stays_open(world, 1).await;
        let leader = world.leader();
        [leader, (leader + 1) % 7].into_iter().for_each(|guardian| world.stop(guardian));
        join(world.deposit(50), stays_open(world, 6)).await;
    });
}

#[test]
fn two_cheats_that_lead_badly_or_send_what_is_never_ordered_cause_no_false_alarm() {
    for (attack, share) in [(Attack::Censor, 1.0), (Attack::Dawdle, 1.0), (Attack::Flood, 0.01)] {
        simulate_one_epoch(7, async |world| {
            stays_open(world, 1).await;
            let leader = world.leader();
            [leader, (leader + 1) % 7].into_iter().for_each(|it| world.cheat(it, attack, share));
            join(world.deposit(10), stays_open(world, 8)).await;
            assert!(!world.deeds(leader, attack).is_empty());
        });
    }
}

#[test]
fn a_gateway_notices_that_withheld_shares_halt_the_mint_and_that_it_is_back() {
    simulate_one_epoch(7, async |world| {
        let away = withhold_while_one_is_away(world).await;
        let noticed = world.sleep(NOTICE_MAX + Duration::from_millis(750));
        let first = select(Box::pin(world.deposit(1)), Box::pin(noticed)).await;
        assert!(matches!(first, Either::Right(_)), "the request was served");
        drop(first);
        assert!(world.client.ready() < world.federation.t());
        world.start(away);
        world.wait_until_live().await;
        world.sleep(NOTICE_MAX).await;
        stays_open(world, 2).await;
    });
}

/// No guardian sees another's shares. See "What cannot be told" in `docs/security.md`.
#[test]
fn while_withheld_shares_halt_the_mint_guardians_say_only_that_ordering_works() {
    simulate_one_epoch(7, async |world| {
        withhold_while_one_is_away(world).await;
        let noticed = world.sleep(NOTICE_MAX + Duration::from_millis(750));
        let first = select(Box::pin(world.deposit(1)), Box::pin(noticed)).await;
        assert!(matches!(first, Either::Right(_)), "the request was served");
        for status in world.honest().into_iter().map(|guardian| world.status(guardian)) {
            assert_eq!(status.readiness.explain(&status.phase), "Ordering works.");
            assert!(status.mark.position.0 > 0, "the request was not ordered");
        }
        assert!(world.client.ready() < world.federation.t());
    });
}

#[test]
fn no_honest_guardian_is_ready_while_withheld_shares_halt_the_mint() {
    simulate_one_epoch(7, async |world| {
        withhold_while_one_is_away(world).await;
        let noticed = world.sleep(3 * NOTICE_MAX);
        let first = select(Box::pin(world.deposit(1)), Box::pin(noticed)).await;
        assert!(matches!(first, Either::Right(_)), "the request was served");
        let ready = world.honest().into_iter().filter(|it| world.status(*it).is_ready()).count();
        harbormint_known_bug::fails(1245, "are ready", || {
            assert!(ready == 0, "no note is issued, and {ready} honest guardians are ready");
        });
    });
}

#[test]
fn five_guardians_that_serve_with_one_link_cut_are_ready_until_one_of_them_stops() {
    simulate_one_epoch(7, async |world| {
        stays_open(world, 1).await;
        let [one, other, last, down @ ..] = [1, 2, 3, 5, 6].map(|step| (world.leader() + step) % 7);
        down.into_iter().for_each(|guardian| world.stop(guardian));
        world.cut_link(one, other);
        world.sleep(NOTICE_MAX).await;
        world.pay_promptly(2).await;
        assert_eq!(world.honest().len(), 5);
        stays_open(world, 20).await;

        world.stop(last);
        world.sleep(NOTICE_MAX).await;
        assert!(world.honest().into_iter().all(|it| !world.status(it).is_ready()));
        assert!(world.client.ready() < world.federation.t());
    });
}

#[test]
fn a_slow_mint_makes_no_more_blocks_once_it_is_idle() {
    simulate_one_epoch(4, async |world| {
        (0..4).for_each(|guardian| world.delay(guardian, Duration::from_millis(300)));
        world.deposit(1).await;
        world.sleep(Duration::from_secs(5)).await;
        let height = world.status(0).height;
        stays_open(world, 10).await;
        assert_eq!(world.status(0).height, height);
    });
}

/// Returns the one that is away.
async fn withhold_while_one_is_away(world: &mut World) -> u8 {
    stays_open(world, 1).await;
    let leader = world.leader();
    let [away, cheats @ ..] = [3, 4, 5].map(|step| (leader + step) % 7);
    world.stop(away);
    cheats.into_iter().for_each(|it| world.cheat(it, Attack::WithholdShares, 1.0));
    away
}

/// Every honest guardian, and the client, finds the mint open for so many seconds.
async fn stays_open(world: &World, seconds: u64) {
    for _ in 0..Duration::from_secs(seconds).div_duration_f64(STEP) as u32 {
        world.sleep(STEP).await;
        for guardian in world.honest() {
            let status = world.status(guardian);
            assert!(status.is_ready(), "guardian {guardian}: {:?}", status.readiness);
        }
        assert!(world.client.ready() >= world.federation.t());
    }
}

/// Makes one request, and sees that in time nobody takes the mint for open.
async fn halts_with_a_request(world: &World) {
    let told = async {
        // The deposit is attested first.
        world.sleep(NOTICE_MAX + Duration::from_millis(250)).await;
        let sees_outage = |guardian| world.status(guardian).readiness.outage.is_some();
        assert!(world.honest().into_iter().all(sees_outage), "a guardian calls the mint open");
        world.sleep(Duration::from_millis(500)).await;
        assert!(world.client.ready() < world.federation.t());
    };
    let first = select(Box::pin(world.deposit(1)), Box::pin(told)).await;
    assert!(matches!(first, Either::Right(_)), "the request was served");
}
