//! The guardians share the verifying, and whoever is left takes over the part of those that fail.

use std::time::Duration;

use harbormint_testkit::attackers::Attack;

use crate::world::{DEPOSIT_GAP, WAIT_MAX, World, simulate, simulate_one_epoch};

/// How many guardians verified each request while the members paid, besides the one it came through.
async fn verifiers_per_request(world: &mut World) -> f64 {
    let counts = |world: &World| ["verified", "admitted"].map(|fate| world.requests(fate));
    world.sleep(Duration::from_secs(2)).await;
    let before = counts(world);
    world.pay_promptly(4).await;
    world.sleep(Duration::from_secs(1)).await;
    let after = counts(world);
    (after[0] - before[0]) as f64 / (after[1] - before[1]) as f64
}

#[test]
fn t_guardians_verify_each_lane_also_while_two_are_down() {
    simulate(7, async |world| {
        assert_eq!(verifiers_per_request(world).await, 4.0);
        world.stop(3);
        world.stop(4);
        assert_eq!(verifiers_per_request(world).await, 4.0);
    });
}

#[test]
fn others_stand_in_for_slow_verifiers() {
    simulate(7, async |world| {
        // They are first in line for the lane of guardian 2, through which a member pays.
        for slow in [3, 4] {
            world.delay(slow, Duration::from_secs(3));
        }
        let counts =
            |world: &World| ["stood_in", "verified", "admitted"].map(|it| world.requests(it));
        world.sleep(Duration::from_secs(2)).await;
        let before = counts(world);
        // Only the first payments need a stand-in: their authors then name other verifiers.
        world.pay_promptly(4).await;
        assert!(counts(world)[0] > before[0]);
        world.sleep(Duration::from_secs(1)).await;
        world.pay_promptly(1).await;
        // What the slow ones have admitted themselves is verified only once it has arrived.
        world.sleep(Duration::from_secs(10)).await;
        let [verified, admitted] = [1, 2].map(|fate| counts(world)[fate] - before[fate]);
        assert!(verified > 4 * admitted, "{verified} for {admitted}");
    });
}

/// They take eight seconds, which is too short for a connection to be given up.
const DEPOSITS: u32 = 200;

#[test]
fn a_guardian_that_comes_back_is_level_within_a_second_and_does_not_sign_all_that_it_missed() {
    simulate_one_epoch(4, async |world| {
        let wait = world.deposit_without(3, DEPOSITS).await;
        world.sleep(Duration::from_secs(1) - wait).await;
        assert_eq!(world.status(3).mark, world.status(0).mark);
        let unsigned = world.requests("left_to_collect");
        assert!(unsigned > 0);
        world.stop(2);
        world.pay_promptly(1).await;
        assert_eq!(world.requests("left_to_collect"), unsigned);
    });
}

#[test]
fn a_guardian_that_comes_back_signs_old_requests_that_still_lack_its_shares() {
    simulate_one_epoch(4, async |world| {
        world.cheat(2, Attack::WithholdShares, 1.0);
        let wait = world.deposit_without(3, DEPOSITS).await;
        assert!(wait < WAIT_MAX, "{wait:?}");
        assert!(world.requests("left_to_collect") > 0);
    });
}

/// Simulated cores take no time. So a guardian that was cut off applies its backlog almost as fast as
/// it reads it, and hardly learns that it is behind. One whose disk stalls hears of it all along.
#[test]
fn a_guardian_whose_disk_stalled_leaves_most_of_what_it_missed_unsigned() {
    // Only the first and the last 32 blocks get shares unasked. These deposits fill about 190.
    const MISSED: u32 = 400;
    simulate_one_epoch(4, async |world| {
        world.machines[3].disk.stall(DEPOSIT_GAP * MISSED);
        world.deposit(MISSED).await;
        world.sleep(Duration::from_secs(1)).await;
        assert_eq!(world.status(3).mark, world.status(0).mark);
        let unsigned = world.requests("left_to_collect");
        assert!(unsigned > u64::from(MISSED / 2), "{unsigned}");
        world.stop(2);
        world.pay_promptly(1).await;
        assert_eq!(world.requests("left_to_collect"), unsigned);
    });
}
